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

// ErrNoQuorum means that the change would stop the network until more validators are ready.
var ErrNoQuorum = errors.New("too few validators are ready")

// Readiness holds the state of each validator of a change.
type Readiness struct {
	change     *protocol.NetworkChange
	waiver     Waiver
	validators []validatorState
	// The end of the current epoch needs endQuorum of its validators. endVoterCount of them are known to be current.
	endVoterCount, endQuorum int
	// departing has the current validators whose identity keys the change lacks. Their nodes may then be retired.
	departing []validatorState
}

// ProbeValidators makes the node admit the new validators of change as followers, and ask each validator for its
// state. It signs only the request, which authorizes no change.
func (o *Operator) ProbeValidators(ctx context.Context, change *protocol.NetworkChange, waiver Waiver) (Readiness, error) {
	readiness, err := o.probeBothSets(ctx, change, waiver)
	for deadline := time.Now().Add(maxPreparationTime); err == nil && !waiver.IsForced && readiness.isPreparing() && time.Now().Before(deadline); {
		concurrency.Sleep(ctx, pollInterval)
		readiness, err = o.probeBothSets(ctx, change, waiver)
	}
	return readiness, err
}

// probeBothSets asks the current validators too, unless those of change include all that it needs to know.
func (o *Operator) probeBothSets(ctx context.Context, change *protocol.NetworkChange, waiver Waiver) (Readiness, error) {
	readiness, err := o.requestStates(ctx, change)
	if err != nil {
		return readiness, err
	}
	isDeparting := func(current protocol.NamedValidator) bool { return !hasIdentityKey(change.Validators, current) }
	readiness.waiver, readiness.endVoterCount, readiness.endQuorum = waiver, o.countEndVoters(readiness), o.Network.ValidatorSet.Quorum()
	if readiness.endVoterCount >= readiness.endQuorum && !slices.ContainsFunc(o.Validators, isDeparting) {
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
	for index, validator := range unchanged.Validators {
		if isDeparting(validator) {
			readiness.departing = append(readiness.departing, current.validators[index])
		}
	}
	return readiness, nil
}

func hasIdentityKey(validators []protocol.NamedValidator, sought protocol.NamedValidator) bool {
	return slices.ContainsFunc(validators, func(validator protocol.NamedValidator) bool {
		return slices.Equal(validator.IdentityKey, sought.IdentityKey)
	})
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
	var replies []pinapi.ValidatorReadiness
	if err := o.client.Client.Client().CallContext(ctx, &replies, "pin_checkNetworkChange", encoding, signature); err != nil {
		return readiness, err
	}
	if len(replies) != len(change.Validators) {
		return readiness, fmt.Errorf("pin_checkNetworkChange lists %d validators, expected %d", len(replies), len(change.Validators))
	}
	for index, reply := range replies {
		state := parseState(change.Validators[index], reply)
		state.isJoining = !hasIdentityKey(o.Validators, change.Validators[index])
		readiness.validators = append(readiness.validators, state)
	}
	return readiness, nil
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
	case r.lacksHistory(state):
		return "fetching history: lacks " + state.report.Missing.RemoveRanges(r.waiver.GivenUp).String()
	case !state.CanSkipRecovery:
		return "may be unable to vote, because fewer than a quorum of the current validators have told it that their epoch is open: " +
			"let it reach their addresses, or remove its follower.upstream and run `pinchain network check` on each of them"
	default:
		return ""
	}
}

// CountReady returns the number of validators that are reachable, are current, hold their history, implement the rules
// version, and can vote from the first block of the new epoch.
func (r Readiness) CountReady() (count int) {
	for index := range r.validators {
		if r.describeProblem(index) == "" {
			count++
		}
	}
	return count
}

// CheckQuorum returns an error that wraps ErrNoQuorum unless a quorum of the new validators is ready, and a quorum
// of the current ones can end their epoch. Otherwise it returns the errors of checkHistory and checkFollowers.
func (r Readiness) CheckQuorum() error {
	validatorCount := len(r.change.Validators)
	if count, expected := r.CountReady(), quorum.ComputeQuorum(validatorCount); count < expected {
		return fmt.Errorf("%w: %d of %d are ready, expected at least %d", ErrNoQuorum, count, validatorCount, expected)
	}
	if r.endVoterCount < r.endQuorum {
		return fmt.Errorf("%w: %d validators of epoch %d are reachable and current, but its end needs %d", ErrNoQuorum, r.endVoterCount, r.change.Epoch-1, r.endQuorum)
	}
	return errors.Join(r.checkHistory(), r.checkFollowers())
}

func (r Readiness) lacksHistory(state validatorState) bool {
	return !state.report.Missing.RemoveRanges(r.waiver.GivenUp).IsEmpty()
}

func (r Readiness) isQuorumFetchingHistory() bool {
	return r.CountReady() < quorum.ComputeQuorum(len(r.validators)) && slices.ContainsFunc(r.validators, r.lacksHistory)
}

// isPreparing reports a state that usually ends within maxPreparationTime. A node counts the branch of a new reorg as
// missing until its next poll, and a follower may need a probe before it asks whether the current epoch is open.
func (r Readiness) isPreparing() bool {
	awaitsOpenClaims := func(state validatorState) bool {
		return state.Current && state.MaxRulesVersion >= r.change.RulesVersion && !state.CanSkipRecovery
	}
	return r.isQuorumFetchingHistory() || slices.ContainsFunc(r.validators, awaitsOpenClaims)
}
