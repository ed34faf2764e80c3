package liquidator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/lend"
)

// evictionTimePerRound and one further step bound the time by which the searches for evicted deposits delay the next seizures.
const evictionTimePerRound = time.Second

// evictionCheck is the state of the search for the evicted deposits of one account.
type evictionCheck struct {
	// search is nil between two searches.
	search *lend.EvictionSearch
	// pin is that at the start of the last search, or zero if it must be repeated at the same pin.
	pin common.Hash
	// sequence is higher if the account had a later turn.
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
	deadline := time.Now().Add(cmp.Or(r.evictionTime, evictionTimePerRound))
	for _, account := range slices.SortedFunc(maps.Keys(r.isUncovered), func(a, b common.Address) int {
		return cmp.Compare(r.book.evictionChecks[a].sequence, r.book.evictionChecks[b].sequence)
	}) {
		check := r.book.evictionChecks[account]
		if check.search == nil && check.pin == pin.BlockHash {
			continue
		} else if check.search == nil {
			check.search, check.pin = &lend.EvictionSearch{Account: account}, pin.BlockHash
		}
		isLate := false
		for check.search != nil && !isLate {
			hasReinstated = r.runSearchStep(ctx, &check) || hasReinstated
			isLate = time.Now().After(deadline)
		}
		r.evictionCheckCount++
		check.sequence = r.evictionCheckCount
		if r.book.evictionChecks[account] = check; isLate {
			break
		}
	}
	return hasReinstated, nil
}

// runSearchStep ends the search at a failure. After a reinstatement another search follows, because the position may have been
// too full for all deposits.
func (r *round) runSearchStep(ctx context.Context, check *evictionCheck) (hasReinstated bool) {
	deposit, err := check.search.RunStep(ctx, r.Client.Reader)
	if deposit != nil {
		var receipt *types.Receipt
		if receipt, err = r.Client.ReinstateDeposit(ctx, deposit.OutputId); err == nil {
			hasReinstated, r.receiptHeight, r.book.staleAccounts[check.search.Account] = true, receipt.BlockNumber.Uint64(), true
			r.Logger.Info("reinstated an evicted deposit", "account", check.search.Account, "output", lend.GetOutpoint(*deposit))
		} else if lend.IsRevert(err, "PositionFull") {
			err = nil
		}
	}
	if hasReinstated || err != nil {
		check.pin = common.Hash{}
	}
	if err != nil || check.search.IsComplete() {
		check.search, check.err = nil, err
	}
	return hasReinstated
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
