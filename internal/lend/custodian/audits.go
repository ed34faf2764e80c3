package custodian

import (
	"context"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// sweepPagesPerRound bounds the time by which a sweep delays the next payments.
	sweepPagesPerRound = 128
	// maxAffectedAccounts bounds the memory that a node can consume with an endless sweep. Above it the accounts
	// are dropped, and the next sweep finds those that still need an audit.
	maxAffectedAccounts = 1 << 17
	// auditBatchLength accounts fit one transaction even if all their deposits are being migrated.
	auditBatchLength = 16
	// Without a reorg, the next sweep starts after minSweepInterval plus sweepIdleFactor times the
	// duration of the last one, which bounds the load on a node.
	minSweepInterval = 5 * time.Second
	sweepIdleFactor  = 10
)

// sweep is one pass over all positions at one node. No event tells which deposits a reorg removed,
// because an earlier reorg may have moved a deposit to any height.
type sweep struct {
	// reorgCount is that of the pin before the first page.
	reorgCount uint64
	// duration excludes the time between rounds.
	duration  time.Duration
	nextIndex int
	totals    lend.Totals
	// nextSweepTime is zero until the sweep has ended.
	nextSweepTime time.Time
}

func isImpaired(d contracts.DepositView) bool {
	return lend.DepositState(d.State) == lend.DepositImpaired
}

// hasChanged reports whether the recorded state of d differs from the pin's.
func hasChanged(d contracts.DepositView) bool { return isImpaired(d) == d.Spendable }

// sweepPositions continues the node's sweep, which sums the loan book and finds the accounts to audit.
func (c *custodian) sweepPositions(ctx context.Context, s session) error {
	if last := s.sweep; last == nil || !last.nextSweepTime.IsZero() {
		if last != nil && last.reorgCount == s.pin.ReorgCount && time.Now().Before(last.nextSweepTime) {
			return nil
		}
		s.sweep = &sweep{reorgCount: s.pin.ReorgCount}
	}
	if len(s.affectedAccounts) > maxAffectedAccounts {
		clear(s.affectedAccounts)
	}
	for range sweepPagesPerRound {
		startTime := time.Now()
		positions, err := s.book.ListPositions(ctx, s.lend.Reader, s.sweep.nextIndex)
		if err != nil {
			return err
		}
		if err := s.clearWrittenOffDebts(ctx, positions); err != nil {
			return err
		}
		s.sweep.duration += time.Since(startTime)
		for _, position := range positions {
			s.sweep.totals.AddPosition(position)
			if slices.ContainsFunc(position.Deposits, hasChanged) || slices.ContainsFunc(position.Deposits, isImpaired) {
				s.affectedAccounts[position.Account] = common.Hash{}
			}
		}
		if s.sweep.nextIndex += len(positions); len(positions) < lend.PositionPageLength {
			s.sweep.nextSweepTime = time.Now().Add(minSweepInterval + sweepIdleFactor*s.sweep.duration)
			c.status.totals, c.status.isBookIncomplete = &s.sweep.totals, !s.book.IsComplete()
			break
		}
	}
	return nil
}

// clearWrittenOffDebts sets the bad debt of each written-off position to 0. The lenders have borne it, so it needs no operator.
func (s session) clearWrittenOffDebts(ctx context.Context, positions []lend.Position) error {
	return concurrency.RunParallel(ctx, len(positions), searchRequestCount, func(ctx context.Context, index int) error {
		if positions[index].BadDebt.Sign() == 0 {
			return nil
		}
		isWrittenOff, err := s.lend.IsWrittenOff(ctx, positions[index].Account)
		if isWrittenOff {
			positions[index].BadDebt = new(big.Int)
		}
		return err
	})
}

// auditPositions records the impairments and restorations of the affected accounts.
func (c *custodian) auditPositions(ctx context.Context, s session) error {
	c.reportFailure(ctx, "find the account of a stolen deposit", c.locateThefts(ctx, s))
	for accounts := range slices.Chunk(slices.Collect(maps.Keys(s.affectedAccounts)), auditBatchLength) {
		changedAccounts, err := c.selectChangedAccounts(ctx, s, accounts)
		if err != nil {
			return err
		}
		if len(changedAccounts) == 0 {
			continue
		}
		receipt, err := s.lend.AuditPositions(ctx, changedAccounts)
		if err != nil {
			return err
		}
		c.Logger.Info("audited positions", "transaction", receipt.TxHash, "events", s.lend.Deployment.DescribeEvents(receipt))
	}
	return nil
}

// locateThefts adds the account of each theft that the pin has reached to the affected ones. Lenders can leave ahead of the
// loss until its audit, so that must not wait for the next sweep.
func (c *custodian) locateThefts(ctx context.Context, s session) error {
	startTime := time.Now()
	for id, checked := range c.state.Spends {
		if checked.Theft == "" || uint32(checked.Height) > s.pin.Height || s.locatedThefts[id] || time.Since(startTime) > c.searchTime {
			continue
		}
		if deposit, err := s.lend.GetDeposit(ctx, checked.Outpoint); err == nil {
			s.affectedAccounts[deposit.Account] = common.Hash{}
		} else if !lend.IsRevert(err, "UnknownDeposit") {
			return err
		}
		s.locatedThefts[id] = true
	}
	return nil
}

// selectChangedAccounts returns those of accounts whose recorded state differs from the pin's.
func (c *custodian) selectChangedAccounts(ctx context.Context, s session, accounts []common.Address) (changedAccounts []common.Address, err error) {
	for _, account := range accounts {
		if s.affectedAccounts[account] == s.pin.BlockHash {
			continue
		}
		position, err := s.lend.GetPosition(ctx, account)
		if err != nil {
			return nil, err
		}
		for _, deposit := range position.Deposits {
			c.reportFailure(ctx, "find the spend of a deposit", c.findReportedSpend(ctx, s, deposit))
		}
		switch {
		case slices.ContainsFunc(position.Deposits, hasChanged):
			changedAccounts = append(changedAccounts, account)
		case slices.ContainsFunc(position.Deposits, isImpaired):
			s.affectedAccounts[account] = s.pin.BlockHash
		default:
			delete(s.affectedAccounts, account)
		}
	}
	return changedAccounts, nil
}
