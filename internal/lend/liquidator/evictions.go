package liquidator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

// evictionTimePerRound bounds the time by which the searches for evicted deposits delay the next seizures.
const evictionTimePerRound = time.Second

// evictionCheck is the last search for the evicted deposits of one account.
type evictionCheck struct {
	// pin is zero if the search must be repeated at the same pin. sequence is higher for a later search.
	pin      common.Hash
	sequence int
	err      error
}

// reinstateDeposits returns evicted deposits to the positions whose collateral does not cover their debt, so that they can
// be seized. Only a new pin can make such a deposit spendable, so it searches each account once for each pin.
func (r *round) reinstateDeposits(ctx context.Context) (hasReinstated bool, _ error) {
	maps.DeleteFunc(r.book.evictionChecks, func(account common.Address, _ evictionCheck) bool { return !r.isUncovered[account] })
	if len(r.isUncovered) == 0 {
		return false, nil
	}
	pin, err := r.Client.GetPin(ctx)
	if err != nil {
		return false, err
	}
	startTime := time.Now()
	for _, account := range slices.SortedFunc(maps.Keys(r.isUncovered), func(a, b common.Address) int {
		return cmp.Compare(r.book.evictionChecks[a].sequence, r.book.evictionChecks[b].sequence)
	}) {
		if r.book.evictionChecks[account].pin == pin.BlockHash || time.Since(startTime) > evictionTimePerRound {
			continue
		}
		r.evictionCheckCount++
		check := evictionCheck{sequence: r.evictionCheckCount}
		var count int
		if count, check.err = r.reinstateAccountDeposits(ctx, account); count == 0 && check.err == nil {
			check.pin = pin.BlockHash
		}
		r.book.evictionChecks[account], hasReinstated = check, hasReinstated || count > 0
	}
	return hasReinstated, nil
}

// reinstateAccountDeposits starts with the largest, and stops once the position refuses one.
func (r *round) reinstateAccountDeposits(ctx context.Context, account common.Address) (count int, _ error) {
	deposits, err := r.Client.ListEvictedDeposits(ctx, account)
	if err != nil {
		return 0, err
	}
	slices.SortFunc(deposits, func(a, b contracts.DepositView) int { return cmp.Compare(b.Value, a.Value) })
	for _, deposit := range deposits[:min(len(deposits), lend.MaxPositionDeposits)] {
		receipt, err := r.Client.ReinstateDeposit(ctx, deposit.OutputId)
		if lend.IsRevert(err, "PositionFull") {
			break
		} else if err != nil {
			return count, err
		}
		count++
		r.receiptHeight, r.book.staleAccounts[account] = receipt.BlockNumber.Uint64(), true
		r.Logger.Info("reinstated an evicted deposit", "account", account, "output", lend.GetOutpoint(deposit))
	}
	return count, nil
}

// describeEvictionFailure returns at most one problem.
func (r *round) describeEvictionFailure() []string {
	for account, check := range r.book.evictionChecks {
		if check.err != nil {
			return []string{fmt.Sprintf("cannot reinstate the evicted deposits of %s: %v", account, check.err)}
		}
	}
	return nil
}
