package custodian

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxTaskFailureTime is the time for which a task may fail at every node before that is a problem.
const maxTaskFailureTime = time.Minute

// maxStatusAge is the time without the end of a round after which the status itself is a problem.
const maxStatusAge = 10 * time.Minute

// minGasReserve covers the largest transaction, whose fee cap has twice the base fee.
const minGasReserve = 2 * params.MaxTxGas

// status is what the custodian last saw. Each field from a node is the statement of the last one that answered.
type status struct {
	// failures holds each task that has not succeeded at any node since a failure.
	failures map[string]taskFailure

	externalHeight bitcoin.Height
	// tipTime is the time at which externalHeight last changed, and scanTime the end of the last scan.
	tipTime, scanTime time.Time
	maxTipAge         time.Duration

	openPayoutCount, overduePayoutCount int
	sentPaymentCount, sentChildCount    int
	// walletValue is the balance of the fee wallet, and dailyFees what counts against its limit.
	walletValue, dailyFees uint64
	// backfillAccountCount counts the accounts whose earlier deposits may be unknown.
	backfillAccountCount int
	// thefts describes each stolen deposit.
	thefts []string
	// publishTime is the end of the last round.
	publishTime time.Time

	// totals is nil until a sweep has ended, and contract until it has been read. Neither is modified.
	totals           *lend.Totals
	isBookIncomplete bool
	contract         *contractStatus
}

type taskFailure struct {
	startTime  time.Time
	startRound int
	lastErr    error
}

type contractStatus struct {
	price, pool, gasBalance, minGasBalance *big.Int
	priceTime                              time.Time
	// pinAge is the age that the node reported. It does not grow with the clock, because the pin moves during a long round.
	pinAge, maxPriceAge, maxPinAge time.Duration
	version                        uint8
	minConfirmations               uint32
	isPriceDisputed                bool
	// recordErr is nil unless the deployment record lacks a key version.
	recordErr error
}

// problem is a condition that needs an operator.
type problem struct{ name, description string }

func (s *status) listProblems(now time.Time) (problems []problem) {
	addProblem := func(isPresent bool, name, format string, args ...any) {
		if isPresent {
			problems = append(problems, problem{name, fmt.Sprintf(format, args...)})
		}
	}
	checkAge := func(name string, age, maxAge time.Duration) {
		age = age.Truncate(time.Second)
		addProblem(age > maxAge, name, "its age is %s, and the limit is %s", age, maxAge)
	}
	for _, task := range slices.Sorted(maps.Keys(s.failures)) {
		failure := s.failures[task]
		addProblem(now.Sub(failure.startTime) > maxTaskFailureTime, "cannot "+task, "%v", failure.lastErr)
	}
	if len(s.thefts) > 0 {
		addProblem(true, "stolen deposits", "%d, including %s", len(s.thefts), s.thefts[0])
	}
	checkAge("stale status", now.Sub(s.publishTime), maxStatusAge)
	checkAge("stale external tip", s.scanTime.Sub(s.tipTime), s.maxTipAge)
	addProblem(s.overduePayoutCount > 0, "overdue payouts", "%d unpaid after %d external blocks", s.overduePayoutCount, lend.OverdueBlocks)
	if s.contract != nil {
		checkAge("stale price", now.Sub(s.contract.priceTime), s.contract.maxPriceAge)
		addProblem(s.contract.isPriceDisputed, "disputed price", "loans and liquidations are stopped")
		checkAge("stale pin", s.contract.pinAge, s.contract.maxPinAge)
		versionErr := lend.CheckVersion(s.contract.version)
		addProblem(versionErr != nil, "outdated contract", "%v", versionErr)
		addProblem(s.contract.recordErr != nil, "outdated deployment record", "%v", s.contract.recordErr)
		addProblem(s.contract.gasBalance.Cmp(s.contract.minGasBalance) < 0, "no gas", "the gas account has %d wei, expected at least %d", s.contract.gasBalance, s.contract.minGasBalance)
	}
	if s.totals != nil {
		addProblem(s.totals.BadDebt.Sign() > 0, "bad debt", "%s", lend.FormatAmount(&s.totals.BadDebt))
		addProblem(s.isBookIncomplete, "incomplete loan book", "only registered and recently credited accounts are audited through a pruned node: run `pinchain lend upgrade`")
	}
	return problems
}

// recordOutcome takes nil for a success of task.
func (s *status) recordOutcome(task string, round int, err error) {
	failure, exists := s.failures[task]
	switch {
	case err == nil:
		delete(s.failures, task)
	case exists:
		s.failures[task] = taskFailure{failure.startTime, failure.startRound, err}
	default:
		s.failures[task] = taskFailure{time.Now(), round, err}
	}
}

// publishStatus gives the monitoring endpoints a copy of the status, and logs its problems.
func (c *custodian) publishStatus() {
	published := c.status
	published.failures, published.thefts, published.publishTime = maps.Clone(published.failures), c.listThefts(), time.Now()
	published.backfillAccountCount = len(c.state.Searches)
	published.walletValue, published.dailyFees = c.sumWalletCoins(), c.feeLedger.SumCharges()
	// A task has failed at every node only after a round with each.
	maps.DeleteFunc(published.failures, func(_ string, failure taskFailure) bool { return c.roundCount-failure.startRound+1 < len(c.RPCURLs) })
	c.publishedStatus.Store(&published)
	for _, found := range published.listProblems(time.Now()) {
		c.logWarning(found.name, "unhealthy", "problem", found.name, "description", found.description)
	}
}

// readContractStatus measures the pin's age as the chain's time since the pin moved, plus the monotonic time for which
// the node has had no newer block.
func (c *custodian) readContractStatus(ctx context.Context, s session) error {
	header, err := s.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return err
	}
	if header.Time != s.headTimestamp {
		s.headTimestamp, s.headReadTime = header.Time, time.Now()
	}
	read := &contractStatus{pinAge: time.Since(s.headReadTime)}
	var reads errgroup.Group
	reads.Go(func() error {
		pin, err := s.lend.GetPin(ctx)
		read.pinAge += time.Duration(header.Time-min(header.Time, pin.MovedAt)) * time.Second
		return err
	})
	reads.Go(func() error {
		price, err := s.lend.GetPrice(ctx)
		read.price, read.priceTime = price.Price, time.Now().Add(-time.Duration(price.Age)*time.Second)
		return err
	})
	reads.Go(func() error {
		parameters, err := s.lend.GetParameters(ctx)
		read.maxPriceAge, read.maxPinAge = time.Duration(parameters.MaxPriceAge)*time.Second, time.Duration(parameters.MaxPinAge)*time.Second
		return err
	})
	reads.Go(func() (err error) { read.version, err = s.lend.GetVersion(ctx); return err })
	reads.Go(func() (err error) { read.pool, err = s.lend.GetBalance(ctx, c.Deployment.Lend); return err })
	reads.Go(func() error {
		if err := c.Deployment.CheckCurrent(ctx, s.node); !errors.Is(err, lend.ErrRecordOutdated) {
			return err
		}
		read.recordErr = lend.ErrRecordOutdated
		return nil
	})
	reads.Go(func() (err error) { read.minConfirmations, err = s.lend.GetMinConfirmations(ctx); return err })
	reads.Go(func() (err error) { read.isPriceDisputed, err = s.lend.IsPriceDisputed(ctx); return err })
	if err := reads.Wait(); err != nil {
		return err
	}
	if read.gasBalance, err = s.node.BalanceAt(ctx, s.lend.Address(), nil); err != nil {
		return err
	}
	tip, err := s.node.SuggestGasTipCap(ctx)
	if err != nil {
		return err
	}
	gasPrice := new(big.Int).Add(tip, cmp.Or(header.BaseFee, common.Big0))
	read.minGasBalance = gasPrice.Mul(gasPrice, new(big.Int).SetUint64(minGasReserve))
	c.status.contract = read
	return nil
}

// countPayouts includes the listed payouts, so that one which cannot be announced becomes overdue too.
func (c *custodian) countPayouts(s session) {
	c.status.openPayoutCount, c.status.overduePayoutCount = 0, 0
	waitHeights := make(map[bitcoin.OutputID]bitcoin.Height)
	countPayout := func(id bitcoin.OutputID, localHeight uint64, reported lend.PayoutStatus) {
		if _, isSpent := c.state.PaymentHeights[id]; isSpent || reported > lend.PayoutPayable {
			return
		}
		// A payout that no anchor covers waits from the round that first listed it.
		startHeight, isKnown := s.waitHeights[id]
		if covering, isAnchored := c.tracker.FindFirstAnchor(protocol.Height(localHeight)); !isKnown && isAnchored {
			startHeight = covering.ExternalHeight
		} else if !isKnown {
			startHeight = c.state.Cursor.Height
		}
		waitHeights[id] = startHeight
		c.status.openPayoutCount++
		if startHeight+lend.OverdueBlocks <= c.state.Cursor.Height {
			c.status.overduePayoutCount++
		}
	}
	for _, p := range c.state.Payouts[:min(s.firstNewIndex, len(c.state.Payouts))] {
		countPayout(p.OutputID, p.LocalHeight, p.attemptsByURL[s.url].reportedStatus)
	}
	for _, view := range s.newPayouts {
		countPayout(view.Deposit.OutputId, view.LocalHeight, lend.PayoutStatus(view.Status))
	}
	s.waitHeights = waitHeights
}
