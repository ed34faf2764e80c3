package netchange

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Edits lists the differences between the current epoch and the next. A zero field keeps the current value.
type Edits struct {
	Added []protocol.NamedValidator
	// Removed and the keys of Replaced are names of current validators.
	Removed      []string
	Replaced     map[string]protocol.NamedValidator
	Limits       protocol.BlockLimits
	RulesVersion uint32
	// ExpiresAt is a result of ComputeExpiry. Zero means never.
	ExpiresAt protocol.Timestamp
}

// defaultValidity leaves new validators weeks to fetch the history.
const defaultValidity = 30 * 24 * time.Hour

// GetDefaultValidity returns the default validFor of ComputeExpiry. It is 0 if the rules of the current epoch have no expiry.
func (o *Operator) GetDefaultValidity() time.Duration {
	if o.Network.AllowsChangeExpiry() {
		return defaultValidity
	}
	return 0
}

// ComputeExpiry returns the time validFor after the latest block, because block timestamps decide whether a change has
// expired. It uses the local clock if the node is not current, and returns 0 if validFor is 0.
func (o *Operator) ComputeExpiry(ctx context.Context, validFor time.Duration) (protocol.Timestamp, error) {
	if validFor < 0 {
		return 0, errkind.Invalidf("--valid-for is %s, expected a duration that is not negative", validFor)
	}
	if validFor == 0 {
		return 0, nil
	}
	status, err := o.client.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	now := time.Now()
	if !status.Syncing && status.CertifiedHeight > 0 {
		blocks, err := o.client.GetBlockSummaries(ctx, status.CertifiedHeight, 1)
		if err != nil {
			return 0, fmt.Errorf("read the time of block %d: %w", status.CertifiedHeight, err)
		}
		if len(blocks) != 1 {
			return 0, fmt.Errorf("pin_getBlockSummaries lists %d blocks, expected 1", len(blocks))
		}
		now = time.UnixMilli(int64(blocks[0].TimestampMs))
	}
	return protocol.Timestamp(now.Add(validFor).UnixMilli()), nil
}

// ProposeChange returns the current epoch with edits applied. Every error wraps errkind.ErrInvalid.
func (o *Operator) ProposeChange(edits Edits) (*protocol.NetworkChange, error) {
	names := slices.Concat(edits.Removed, slices.Sorted(maps.Keys(edits.Replaced)))
	for index, name := range names {
		if !slices.ContainsFunc(o.Validators, func(validator protocol.NamedValidator) bool { return validator.Name == name }) {
			return nil, errkind.Invalidf("epoch %d has no validator named %q: see `pinchain network show`", o.Network.Epoch(), name)
		}
		if slices.Contains(names[:index], name) {
			return nil, errkind.Invalidf("validator %q is removed or replaced twice", name)
		}
	}
	change := &protocol.NetworkChange{
		Epoch: o.Network.Epoch() + 1, RulesVersion: cmp.Or(edits.RulesVersion, o.Network.GetRulesVersion()),
		Limits: o.Network.Limits.ApplyEdits(edits.Limits), ExpiresAt: edits.ExpiresAt,
	}
	for _, validator := range o.Validators {
		if replacement, isReplaced := edits.Replaced[validator.Name]; isReplaced {
			isMove := replacement.Address != validator.Address && slices.Equal(replacement.IdentityKey, validator.IdentityKey)
			if isMove && !o.config.CanDetectMove(o.Network) {
				return nil, errkind.Invalidf("nodes with validators.peer_addresses and no peers.json would ignore a move of %q in the first change: "+
					"apply a change without flags first, which signs the present addresses", validator.Name)
			}
			change.Validators = append(change.Validators, replacement)
		} else if !slices.Contains(edits.Removed, validator.Name) {
			change.Validators = append(change.Validators, validator)
		}
	}
	change.Validators = append(change.Validators, edits.Added...)
	if err := o.Network.CheckChange(change); err != nil {
		return nil, err
	}
	return change, nil
}
