package netchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// ErrNoQuorum means that the change would stop the network or endanger its history until more validators are ready.
var ErrNoQuorum = errors.New("too few validators are ready")

// Readiness holds the state of each validator of a change.
type Readiness struct {
	change     *protocol.NetworkChange
	validators []pinapi.ValidatorReadiness
	// The end of the current epoch needs endQuorum of its validators. endVoterCount of them are known to be current.
	endVoterCount, endQuorum int
	// removesKey is set if the change lacks the identity key of a current validator, whose node may then be retired.
	removesKey bool
	// departingHolder is the name of such a validator that retains more blocks than every ready one, or "".
	departingHolder string
}

// ProbeValidators makes the node admit the new validators of change as followers, and ask each validator for its
// state. It signs only the request, which authorizes no change.
func (o *Operator) ProbeValidators(ctx context.Context, change *protocol.NetworkChange) (Readiness, error) {
	readiness, err := o.requestStates(ctx, change)
	// A node counts the branch of a new reorg as missing until its next poll.
	for deadline := time.Now().Add(maxPreparationTime); err == nil && readiness.isQuorumFetchingHistory() && time.Now().Before(deadline); {
		concurrency.Sleep(ctx, pollInterval)
		readiness, err = o.requestStates(ctx, change)
	}
	if err != nil {
		return readiness, err
	}
	isDeparting := func(current protocol.NamedValidator) bool {
		return !slices.ContainsFunc(change.Validators, func(next protocol.NamedValidator) bool { return slices.Equal(next.IdentityKey, current.IdentityKey) })
	}
	readiness.removesKey = slices.ContainsFunc(o.Validators, isDeparting)
	readiness.endVoterCount, readiness.endQuorum = o.countEndVoters(readiness), o.Network.ValidatorSet.Quorum()
	if readiness.endVoterCount >= readiness.endQuorum && (!readiness.removesKey || readiness.hasHistoryHolder(0)) {
		return readiness, nil
	}
	unchanged, err := o.ProposeChange(Edits{})
	if err != nil {
		return readiness, err
	}
	current, err := o.requestStates(ctx, unchanged)
	if err != nil {
		return readiness, err
	}
	readiness.endVoterCount = o.countEndVoters(readiness, current)
	for index, state := range current.validators {
		if validator := unchanged.Validators[index]; state.Error == "" && isDeparting(validator) && !readiness.hasHistoryHolder(state.RetainedBlocks) {
			readiness.departingHolder = validator.Name
		}
	}
	return readiness, nil
}

// countEndVoters returns the number of validators of the current epoch that are current in one of probes. One that
// is catching up votes in consensus, which then stops at the last block, but it cannot sign that block's checkpoint.
func (o *Operator) countEndVoters(probes ...Readiness) (count int) {
	isCurrent := make(map[string]bool)
	for _, probe := range probes {
		for index, state := range probe.validators {
			if state.Current {
				isCurrent[string(probe.change.Validators[index].IdentityKey)] = true
			}
		}
	}
	for _, validator := range o.Validators {
		if isCurrent[string(validator.IdentityKey)] {
			count++
		}
	}
	return count
}

func (o *Operator) requestStates(ctx context.Context, change *protocol.NetworkChange) (Readiness, error) {
	readiness := Readiness{change: change}
	if err := o.Network.CheckChange(change); err != nil {
		return readiness, err
	}
	signer, err := o.loadSigner()
	if err != nil {
		return readiness, err
	}
	encoding, signature := hexutil.Bytes(protocol.MustEncodeRLP(change)), signer.SignCompressed(change.ProbeStatement())
	err = o.client.Client.Client().CallContext(ctx, &readiness.validators, "pin_checkNetworkChange", encoding, signature)
	if err == nil && len(readiness.validators) != len(change.Validators) {
		err = fmt.Errorf("pin_checkNetworkChange lists %d validators, expected %d", len(readiness.validators), len(change.Validators))
	}
	return readiness, err
}

// describeProblem returns why the validator at index is not ready for the new epoch, or "" if it is.
func (r Readiness) describeProblem(index int) string {
	switch state := r.validators[index]; {
	case state.Error != "":
		return fmt.Sprintf("unreachable: %.200q", state.Error)
	case state.MaxRulesVersion < r.change.RulesVersion:
		return fmt.Sprintf("implements rules up to version %d", state.MaxRulesVersion)
	case !state.Current:
		return fmt.Sprintf("catching up, at height %d", state.Height)
	case lacksHistory(state):
		return fmt.Sprintf("fetching history: lacks %d blocks and %d external branches", state.MissingBlockCount, state.MissingBranchCount)
	default:
		return ""
	}
}

// CountReady returns the number of validators that are reachable, are current, hold their history and implement the rules version.
func (r Readiness) CountReady() (count int) {
	for index := range r.validators {
		if r.describeProblem(index) == "" {
			count++
		}
	}
	return count
}

// CheckQuorum returns an error that wraps ErrNoQuorum unless a quorum of the new validators is ready, and a quorum
// of the current ones can end their epoch. If a key leaves, some validator must also hold the blocks that any other one is fetching,
// or may have to fetch once it has caught up.
func (r Readiness) CheckQuorum() error {
	validatorCount := len(r.change.Validators)
	if count, expected := r.CountReady(), quorum.ComputeQuorum(validatorCount); count < expected {
		return fmt.Errorf("%w: %d of %d are ready, expected at least %d", ErrNoQuorum, count, validatorCount, expected)
	}
	for index, state := range r.validators {
		if r.removesKey && state.MissingBlockCount > 0 && !r.hasHistoryHolder(state.RetainedBlocks) {
			return fmt.Errorf("%w: %s lacks %d blocks, and every ready validator retains fewer than it does", ErrNoQuorum, r.change.Validators[index].Name, state.MissingBlockCount)
		}
		// An unreachable validator has RetainedBlocks 0, so it counts as retaining all.
		if r.departingHolder != "" && !r.hasHistoryHolder(state.RetainedBlocks) {
			return fmt.Errorf("%w: %s is not ready, and every ready validator retains fewer blocks than %s, whose key leaves",
				ErrNoQuorum, r.change.Validators[index].Name, r.departingHolder)
		}
	}
	if r.endVoterCount < r.endQuorum {
		return fmt.Errorf("%w: %d validators of epoch %d are reachable and current, but its end needs %d", ErrNoQuorum, r.endVoterCount, r.change.Epoch-1, r.endQuorum)
	}
	return nil
}

// hasHistoryHolder reports whether a ready validator keeps at least retainedBlocks, where 0 stands for all.
func (r Readiness) hasHistoryHolder(retainedBlocks uint64) bool {
	for index, state := range r.validators {
		if r.describeProblem(index) == "" && (state.RetainedBlocks == 0 || retainedBlocks > 0 && state.RetainedBlocks >= retainedBlocks) {
			return true
		}
	}
	return false
}

func lacksHistory(state pinapi.ValidatorReadiness) bool {
	return state.MissingBlockCount > 0 || state.MissingBranchCount > 0
}

func (r Readiness) isQuorumFetchingHistory() bool {
	return r.CountReady() < quorum.ComputeQuorum(len(r.validators)) && slices.ContainsFunc(r.validators, lacksHistory)
}

func (r Readiness) canAllSkipRecovery() bool {
	return !slices.ContainsFunc(r.validators, func(state pinapi.ValidatorReadiness) bool { return state.Current && !state.CanSkipRecovery })
}
