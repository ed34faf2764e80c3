package netchange

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// ErrNoQuorum means that the change would stop the network until more of the new validators are ready.
var ErrNoQuorum = errors.New("the new validators have no ready quorum")

// Readiness holds the state of each validator of a change.
type Readiness struct {
	change     *protocol.NetworkChange
	validators []pinapi.ValidatorReadiness
}

// ProbeValidators makes the node admit the new validators of change as followers, and ask each validator for its
// state. It signs only the request, which authorizes no change.
func (o *Operator) ProbeValidators(ctx context.Context, change *protocol.NetworkChange) (Readiness, error) {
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

// describeProblem returns why the validator at index cannot vote in the new epoch, or "" if it can.
func (r Readiness) describeProblem(index int) string {
	switch state := r.validators[index]; {
	case state.Error != "":
		return fmt.Sprintf("unreachable: %.200q", state.Error)
	case state.MaxRulesVersion < r.change.RulesVersion:
		return fmt.Sprintf("implements rules up to version %d", state.MaxRulesVersion)
	case !state.Current:
		return fmt.Sprintf("catching up, at height %d", state.Height)
	default:
		return ""
	}
}

// CountReady returns the number of validators that are reachable, are current and implement the rules version.
func (r Readiness) CountReady() (count int) {
	for index := range r.validators {
		if r.describeProblem(index) == "" {
			count++
		}
	}
	return count
}

// CheckQuorum returns an error that wraps ErrNoQuorum unless a quorum of the validators is ready.
func (r Readiness) CheckQuorum() error {
	validatorCount := len(r.change.Validators)
	if count, expected := r.CountReady(), quorum.ComputeQuorum(validatorCount); count < expected {
		return fmt.Errorf("%w: %d of %d are ready, expected at least %d", ErrNoQuorum, count, validatorCount, expected)
	}
	return nil
}

func (r Readiness) canAllSkipRecovery() bool {
	return !slices.ContainsFunc(r.validators, func(state pinapi.ValidatorReadiness) bool { return state.Current && !state.CanSkipRecovery })
}
