package lend

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

// EvictionSearch finds the spendable deposits of Account that are outside its position. The contract has no list of them, so it
// examines the unspent outputs of each deposit address. Anyone can add outputs, so the search advances in short steps.
type EvictionSearch struct {
	Account common.Address

	// keyVersion and cursor select the next page, unless hasListedAll.
	keyVersion   uint8
	cursor       common.Hash
	hasListedAll bool
	// outputs holds the rest of the last page.
	outputs []contracts.IExternalChainListedOutput
}

// IsComplete reports whether no step remains.
func (s *EvictionSearch) IsComplete() bool { return s.hasListedAll && len(s.outputs) == 0 }

// RunStep reads one page, or examines one output. It returns that if it is an evicted deposit, and otherwise nil.
func (s *EvictionSearch) RunStep(ctx context.Context, r *Reader) (*contracts.DepositView, error) {
	if len(s.outputs) == 0 {
		return nil, s.readPage(ctx, r)
	}
	output := s.outputs[0]
	s.outputs = s.outputs[1:]
	deposit, err := r.GetDeposit(ctx, wire.OutPoint{Hash: bitcoin.FromDisplayOrder(output.Txid), Index: output.Vout})
	if err == nil && deposit.Spendable && DepositState(deposit.State) == DepositEvicted {
		return &deposit, nil
	} else if IsRevert(err, "UnknownDeposit") {
		return nil, nil
	}
	return nil, err
}

func (s *EvictionSearch) readPage(ctx context.Context, r *Reader) error {
	script, err := readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetDepositScript(s.Account, s.keyVersion), lendBinding.UnpackGetDepositScript)
	if err != nil {
		return err
	}
	input := externalBinding.PackListOutputs(sha256.Sum256(script), s.cursor, pinapi.MaxListedOutputs)
	page, err := readContract(ctx, r.node, system.Address, input, externalBinding.UnpackListOutputs)
	if err != nil {
		return err
	}
	// No payment could move a smaller output.
	s.outputs = slices.DeleteFunc(page.Outputs, func(output contracts.IExternalChainListedOutput) bool { return output.Value < minReleaseValue })
	if s.cursor = page.NextCursor; s.cursor != (common.Hash{}) {
		return nil
	}
	newestVersion, err := readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetKeyVersion(), lendBinding.UnpackGetKeyVersion)
	s.hasListedAll = s.keyVersion >= newestVersion
	s.keyVersion++
	return err
}
