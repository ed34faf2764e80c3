package lend

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
)

// CountUncreditedSurpluses counts the liquidations that owe to an address of scheme a surplus that can be claimed
// or released, and whose borrower has no deposit that is this surplus.
func (r *Reader) CountUncreditedSurpluses(ctx context.Context, scheme DepositScheme) (count int, _ error) {
	parameters, err := r.GetParameters(ctx)
	if err != nil {
		return 0, err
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
		return 0, err
	}
	isMatched := make(map[[32]byte]bool)
	for _, payout := range liquidations {
		if status := PayoutStatus(payout.Status); status.HasOrphanedBlock() {
			// A paid copy has created the surplus instead, and is checked for its own key.
			if effective, err := r.GetEffectivePayout(ctx, payout.Deposit.OutputId); err != nil {
				return 0, err
			} else if effective.Deposit.OutputId == payout.Deposit.OutputId || PayoutStatus(effective.Status) != PayoutPaid {
				count++
			}
			continue
		} else if status != PayoutPaid {
			count++
			continue
		} else if payout.SurplusValue < max(MinOutputValue, min(parameters.MinDepositValue, minReleaseValue)) {
			continue
		}
		position, err := r.GetPosition(ctx, payout.Deposit.Account)
		if err != nil {
			return 0, err
		}
		candidates := slices.DeleteFunc(slices.Concat(position.Deposits, formerDeposits[payout.Deposit.Account]), func(deposit contracts.DepositView) bool {
			return isMatched[deposit.OutputId] || deposit.KeyVersion != scheme.KeyVersion || deposit.Value != payout.SurplusValue
		})
		if index, err := r.findSurplus(ctx, payout, candidates); err != nil {
			return 0, err
		} else if index < 0 {
			count++
		} else {
			isMatched[candidates[index].OutputId] = true
		}
	}
	return count, nil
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
