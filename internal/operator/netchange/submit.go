package netchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	ethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	pollInterval = 250 * time.Millisecond
	// A validator that has just started may need maxPreparationTime before it can vote from the first block of the next epoch.
	maxPreparationTime = 3 * time.Second
)

// ErrSuperseded means that another change has started the epoch.
var ErrSuperseded = errors.New("the change is superseded")

// SubmitChange returns once the node runs in the epoch of change, also if that was so before the call. Unless
// waiver is forced, it fails as Readiness.CheckQuorum does. If ctx ends, the change may still take effect.
func (o *Operator) SubmitChange(ctx context.Context, change *protocol.NetworkChange, signatures []Signature, waiver Waiver) error {
	if change.Epoch <= o.Network.Epoch() {
		return o.checkAppliedChange(ctx, change)
	}
	signed, err := combineSignatures(o.Network, change, signatures)
	if err == nil && waiver.IsForced {
		o.prepareJoiners(ctx, change)
	} else if err == nil {
		var readiness Readiness
		if readiness, err = o.ProbeValidators(ctx, change, waiver); err == nil {
			err = readiness.CheckQuorum()
		}
	}
	if err != nil {
		return err
	}
	var lastStatusErr error
	// A node keeps a submitted change only in memory, and may restart.
	isDone := concurrency.PollUntil(ctx, pollInterval, func() bool {
		err = o.client.Client.Client().CallContext(ctx, nil, "pin_submitNetworkChange", hexutil.Bytes(protocol.MustEncodeRLP(signed)))
		status, statusErr := o.client.GetStatus(ctx)
		if !errors.Is(statusErr, context.DeadlineExceeded) && ctx.Err() == nil {
			lastStatusErr = statusErr
		}
		if statusErr == nil && status.Epoch >= uint32(change.Epoch) {
			err = o.checkAppliedChange(ctx, change)
			return !client.IsRetryable(err)
		}
		refusal, isRefusal := errors.AsType[ethrpc.Error](err)
		return statusErr == nil && isRefusal && refusal.ErrorCode() == pinapi.CodeInvalidParams
	})
	if !isDone && lastStatusErr != nil {
		return fmt.Errorf("%w: the node does not answer, so epoch %d may have started: see its log: %w", ctx.Err(), change.Epoch, lastStatusErr)
	}
	if !isDone {
		return fmt.Errorf("epoch %d has not started, but the change may still take effect: %w", change.Epoch, ctx.Err())
	}
	return err
}

// prepareJoiners probes the new validators of a forced change for at most maxPreparationTime, and ignores every failure. Only a probe
// makes a joiner ask whether the current epoch is open. Without that answer, it could not vote while another validator is down.
func (o *Operator) prepareJoiners(ctx context.Context, change *protocol.NetworkChange) {
	ctx, cancel := context.WithTimeout(ctx, maxPreparationTime)
	defer cancel()
	if !slices.ContainsFunc(change.Validators, func(validator protocol.NamedValidator) bool { return !hasIdentityKey(o.Validators, validator) }) {
		return
	}
	concurrency.PollUntil(ctx, pollInterval, func() bool {
		readiness, err := o.requestStates(ctx, change)
		return err != nil || !slices.ContainsFunc(readiness.validators, func(state validatorState) bool {
			return state.isJoining && state.Error == "" && !state.CanSkipRecovery
		})
	})
}

// checkAppliedChange checks that change is the one that started its epoch.
func (o *Operator) checkAppliedChange(ctx context.Context, change *protocol.NetworkChange) error {
	network, err := o.fetchEpoch(ctx, change.Epoch)
	if err != nil {
		return err
	}
	if hash := network.ParentCheckpoint.ChangeHash; hash != change.Hash() {
		return fmt.Errorf("%w: change %s started epoch %d, so propose and sign a new one", ErrSuperseded, hash, change.Epoch)
	}
	return nil
}
