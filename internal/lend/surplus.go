package lend

import (
	"context"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// ListUncreditedSurpluses returns the seized outputs of the liquidations that owe to an address of scheme a surplus that can be claimed
// or released, and whose borrower has no deposit that is this surplus.
func (r *Reader) ListUncreditedSurpluses(ctx context.Context, scheme DepositScheme) (ids []bitcoin.OutputID, _ error) {
	minRecordableValue, err := r.getMinRecordableValue(ctx)
	if err != nil {
		return nil, err
	}
	var liquidations []contracts.PayoutView
	formerDeposits := make(map[common.Address][]contracts.DepositView)
	if err := r.VisitPayouts(ctx, 0, func(_ uint64, payout contracts.PayoutView) {
		account := payout.Deposit.Account
		formerDeposits[account] = append(formerDeposits[account], payout.Deposit)
		if slices.Equal(payout.SurplusScript, scheme.BuildOutputScript(account)) {
			liquidations = append(liquidations, payout)
		}
	}); err != nil {
		return nil, err
	}
	isMatched := make(map[[32]byte]bool)
	for _, payout := range liquidations {
		if PayoutStatus(payout.Status) != PayoutPaid {
			ids = append(ids, payout.Deposit.OutputId)
			continue
		} else if payout.SurplusValue < minRecordableValue {
			continue
		}
		if payment, err := r.GetPaymentTransaction(ctx, payout.Deposit.OutputId); err != nil {
			return nil, err
		} else if payment != nil {
			if isOwed, err := r.hasUncreditedOutput(ctx, payment, payout.SurplusScript, minRecordableValue); err != nil {
				return nil, err
			} else if isOwed {
				ids = append(ids, payout.Deposit.OutputId)
			}
			continue
		}
		position, err := r.GetPosition(ctx, payout.Deposit.Account)
		if err != nil {
			return nil, err
		}
		isExcluded := func(deposit contracts.DepositView) bool {
			return isMatched[deposit.OutputId] || deposit.KeyVersion != scheme.KeyVersion || !canBeSurplus(payout, deposit)
		}
		candidates := slices.DeleteFunc(slices.Concat(position.Deposits, formerDeposits[payout.Deposit.Account]), isExcluded)
		index, err := r.findSurplus(ctx, payout, candidates)
		if err == nil && index < 0 {
			candidates = slices.DeleteFunc(r.listEvictedDeposits(ctx, payout.Deposit.Account, payout.LocalHeight), isExcluded)
			index, err = r.findSurplus(ctx, payout, candidates)
		}
		if err != nil {
			return nil, err
		}
		if index >= 0 {
			isMatched[candidates[index].OutputId] = true
		} else if isTooSmall, err := r.isSurplusReducedBelow(ctx, payout, minRecordableValue); err != nil {
			return nil, err
		} else if !isTooSmall {
			ids = append(ids, payout.Deposit.OutputId)
		}
	}
	return ids, nil
}

// getMinRecordableValue returns the smallest output that the deployed contract can credit or release.
func (r *Reader) getMinRecordableValue(ctx context.Context) (uint64, error) {
	parameters, err := r.GetParameters(ctx)
	if err != nil {
		return 0, err
	}
	version, err := r.GetVersion(ctx)
	if version < FixedPaymentVersion {
		parameters.MinDepositValue = min(parameters.MinDepositValue, earlierMinReleaseValue)
	}
	return max(MinOutputValue, min(parameters.MinDepositValue, minReleaseValue)), err
}

// hasUncreditedOutput reports whether payment has an output to script of at least minValue that the contract has not recorded.
func (r *Reader) hasUncreditedOutput(ctx context.Context, payment *wire.MsgTx, script []byte, minValue uint64) (bool, error) {
	for vout, output := range payment.TxOut {
		if !slices.Equal(output.PkScript, script) || uint64(output.Value) < minValue {
			continue
		}
		if _, err := r.GetDeposit(ctx, wire.OutPoint{Hash: payment.TxHash(), Index: uint32(vout)}); IsRevert(err, "UnknownDeposit") {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// The txid of a payment from before contract version 4 is unknown, so the functions below recognize its surplus by value.

// canBeSurplus reports whether deposit has the value of the surplus of payout, or is the only output of its payment, which pays the fee.
func canBeSurplus(payout contracts.PayoutView, deposit contracts.DepositView) bool {
	return deposit.Value == payout.SurplusValue || GetOutpoint(deposit) == computeReducedSurplus(payout, deposit.Value)
}

// computeReducedSurplus returns the output of the payment of payout whose only output is a surplus of value.
func computeReducedSurplus(payout contracts.PayoutView, value uint64) wire.OutPoint {
	return wire.OutPoint{Hash: BuildPayment(GetOutpoint(payout.Deposit), wire.NewTxOut(int64(value), payout.SurplusScript)).TxHash()}
}

// isSurplusReducedBelow reports whether the fee of the pinned payment of payout has left a surplus below limit, which is at most minReleaseValue.
func (r *Reader) isSurplusReducedBelow(ctx context.Context, payout contracts.PayoutView, limit uint64) (bool, error) {
	var candidates []wire.OutPoint
	for value := uint64(MinOutputValue); value < limit; value++ {
		candidates = append(candidates, computeReducedSurplus(payout, value))
	}
	pinned, err := r.filterPinnedOutputs(ctx, candidates)
	return len(pinned) > 0, err
}

// listEvictedDeposits returns the deposits of account that verified receipts evict from the block at firstHeight on.
// No view lists them, so it omits those whose events a node has pruned or withholds.
func (r *Reader) listEvictedDeposits(ctx context.Context, account common.Address, firstHeight uint64) (deposits []contracts.DepositView) {
	head, err := r.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil
	}
	_ = r.visitLogs(ctx, firstHeight, head.Number.Uint64(), func(log *types.Log) {
		event, err := lendBinding.UnpackDepositEvictedEvent(log)
		if err != nil || event.Account != account {
			return
		}
		// An invented event must not cost the gas of a verified read.
		receipt, err := r.node.GetVerifiedReceipt(ctx, log.TxHash)
		if err != nil || !slices.ContainsFunc(receipt.Logs, func(verified *types.Log) bool {
			return verified.Address == r.Deployment.Lend && slices.Equal(verified.Topics, log.Topics)
		}) || slices.ContainsFunc(deposits, func(deposit contracts.DepositView) bool { return deposit.OutputId == event.OutputId }) {
			return
		}
		if deposit, err := readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetDeposit(event.OutputId), lendBinding.UnpackGetDeposit); err == nil {
			deposits = append(deposits, deposit)
		}
	}, contracts.DolmenLendDepositEvictedEventName)
	return deposits
}

// findSurplus returns the index of a candidate that was created in the block that spent
// the seized output, or -1. Once that block has left the spent window, every candidate matches.
func (r *Reader) findSurplus(ctx context.Context, payout contracts.PayoutView, candidates []contracts.DepositView) (int, error) {
	seized, err := r.GetOutput(ctx, GetOutpoint(payout.Deposit))
	for index := 0; err == nil && index < len(candidates); index++ {
		var output contracts.IExternalChainOutput
		if output, err = r.GetOutput(ctx, GetOutpoint(candidates[index])); seized.SpentHeight == 0 || output.Height == seized.SpentHeight {
			return index, err
		}
	}
	return -1, err
}
