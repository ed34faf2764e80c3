package execution

import (
	"context"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
)

// AccessListResult describes a call that ran with its own access list.
type AccessListResult struct {
	AccessList types.AccessList
	GasUsed    uint64
	// Failure is the text of the revert or exception that ended the call, or empty.
	Failure string
}

// CreateAccessList returns the accounts and slots that call accesses. A list changes the remaining
// gas, and so possibly the accesses: the call is repeated until the list is stable.
func (s *State) CreateAccessList(ctx context.Context, call ethereum.CallMsg) (AccessListResult, error) {
	warmAddresses, err := s.listWarmAddresses(call)
	if err != nil {
		return AccessListResult{}, err
	}
	simulation, err := s.newSimulation(ctx, call)
	if err != nil {
		return AccessListResult{}, err
	}
	defer simulation.view.Release()
	for previous := logger.NewAccessListTracer(call.AccessList, warmAddresses); ; {
		accessList := previous.AccessList()
		tracer := logger.NewAccessListTracer(accessList, warmAddresses)
		simulation.message.AccessList, simulation.tracer = accessList, tracer.Hooks()
		result, err := simulation.runMessage(ctx, limitCallGas(call.Gas))
		switch {
		case err != nil:
			return AccessListResult{}, err
		case !tracer.Equal(previous):
			previous = tracer
		case result.Failed():
			return AccessListResult{AccessList: accessList, GasUsed: result.UsedGas, Failure: result.Err.Error()}, nil
		default:
			return AccessListResult{AccessList: accessList, GasUsed: result.UsedGas}, nil
		}
	}
}

// listWarmAddresses returns the addresses that are warm in call without an access list.
func (s *State) listWarmAddresses(call ethereum.CallMsg) (map[common.Address]struct{}, error) {
	if call.To == nil {
		nonce, err := s.GetNonce(call.From)
		if err != nil {
			return nil, err
		}
		call.To = new(crypto.CreateAddress(call.From, nonce))
	}
	addresses := map[common.Address]struct{}{call.From: {}, *call.To: {}}
	for _, address := range s.listPrecompiles() {
		addresses[address] = struct{}{}
	}
	return addresses, nil
}
