// Package liquidator seizes the deposits of liquidatable positions, with the tokens of one account.
//
// It keeps a copy of the loan book in memory only, so a restart loses nothing. The reads are not verified: the contract checks
// every seizure, so a lying node can cost only gas, and the time of one sweep.
package liquidator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/service"
)

const (
	// maxBatchLength seizures from full positions fit the gas limit of a transaction, unless their deposits have migrated.
	maxBatchLength = 32
	// maxPendingBatches transactions are sent at once. They bound the work behind which a borrower's transaction can wait.
	maxPendingBatches = 16
	// maxHeadAge is the time without a new block after which the copy of the loan book may be outdated.
	maxHeadAge = time.Minute
)

// Liquidator spends at most the token balance of its client's account.
type Liquidator struct {
	Client      *lend.Client
	PayeeScript []byte
	// MinRepayment excludes the seizures whose bonus would not cover the external fee.
	MinRepayment *big.Int
	Logger       *slog.Logger

	book *book
	// turnIndex selects the node of each round. Each serves one sweep from its start, so none can hide a position or the
	// price for longer. A failed read ends the sweep. A change of the node within a round does not change the order.
	turnIndex int64
	// receiptHeight is the block of the last seizure.
	receiptHeight uint64
	seizureCount  int
	// headTime is the monotonic time at which the book's height last changed.
	headTime time.Time
	// evictionCheckCount is the number of turns of the searches for evicted deposits so far.
	evictionCheckCount int
	// evictionTime replaces evictionTimePerRound in tests.
	evictionTime time.Duration
}

// round is the state of one call of RunRound.
type round struct {
	*Liquidator
	// refusals holds the reason for each account that is not tried again in this round, so that it cannot keep the others waiting.
	refusals    map[common.Address]string
	batchLength int
	isApproved  bool
	// balance and liquidatableCount are those of the first plan, and problems those of the last.
	balance           *big.Int
	liquidatableCount int
	problems          []string
	// isUncovered holds the accounts of the last plan whose collateral cannot repay their debt.
	isUncovered map[common.Address]bool
}

// RunRound implements service.Loop.RunRound. It seizes deposits, from the worst position on, until no further seizure is possible.
func (l *Liquidator) RunRound(ctx context.Context) (service.Report, error) {
	if l.book == nil {
		l.book = newBook(l.Client)
	} else if l.book.sweepIndex == 0 {
		l.turnIndex++
	}
	l.Client.PreferNode(l.turnIndex)
	startTime, wasLoaded, lastHeight := time.Now(), l.book.isLoaded, l.book.height
	err := l.book.updateLoans(ctx, l.receiptHeight)
	if err == nil && wasLoaded {
		_, err = l.book.advanceSweep(ctx)
	}
	if err != nil {
		l.book.sweepIndex = 0
		return service.Report{}, err
	}
	scanTime := time.Since(startTime)
	r := &round{Liquidator: l, refusals: make(map[common.Address]string), batchLength: maxBatchLength}
	if err = r.clearLoans(ctx); r.balance == nil {
		return service.Report{}, err
	}
	if l.book.height != lastHeight {
		l.headTime = time.Now()
	} else if time.Since(l.headTime) > maxHeadAge {
		r.problems = append(r.problems, fmt.Sprintf("the node has had no block after %d for over %s", lastHeight, maxHeadAge))
	}
	// Without this check, missing gas would show only in a crash.
	err = errors.Join(err, l.Client.CheckGasBalance(ctx))
	balanceUnits, _ := r.balance.Float64()
	return service.Report{Problems: r.problems, Metrics: []service.Metric{
		{Name: "liquidatable_positions", Value: float64(r.liquidatableCount), Help: "Liquidatable positions with collateral at the start of the last round."},
		{Name: "balance_tokens", Value: balanceUnits / math.Pow10(lend.TokenDecimals), Help: "Tokens of the account at the start of the last round."},
		{Name: "scan_seconds", Value: scanTime.Seconds(), Help: "Time in which the last round updated its copy of the loan book."},
		{Name: "seizures_total", Value: float64(l.seizureCount), Help: "Deposits that this process seized."},
	}}, err
}

// clearLoans plans again after each group of transactions, because prices, borrowers and other liquidators change the book.
func (r *round) clearLoans(ctx context.Context) error {
	for mayReinstate := true; ; {
		p, err := r.planSeizures(ctx)
		if err != nil {
			return err
		}
		hasChanged := len(p.seizures) > 0
		if hasChanged {
			err = r.sendSeizures(ctx, p)
		} else if mayReinstate {
			hasChanged, err = r.reinstateDeposits(ctx)
			mayReinstate = false
		}
		if err != nil || !hasChanged {
			r.problems = append(r.problems, r.describeEvictionFailure()...)
			return err
		}
		if err := r.book.updateLoans(ctx, r.receiptHeight); err != nil {
			return err
		}
	}
}

func (r *round) planSeizures(ctx context.Context) (*plan, error) {
	balance, balanceErr := r.Client.GetBalance(ctx, r.Client.Address())
	price, priceErr := r.Client.GetPrice(ctx)
	risk, riskErr := r.Client.GetParameters(ctx)
	isDisputed, disputeErr := r.Client.IsPriceDisputed(ctx)
	if err := errors.Join(balanceErr, priceErr, riskErr, disputeErr); err != nil {
		return nil, err
	}
	p := &plan{terms: terms{price.Price, risk}, minRepayment: r.MinRepayment, budget: new(big.Int).Set(balance)}
	loans := p.listLiquidatableLoans(r.book)
	if r.balance == nil {
		r.balance, r.liquidatableCount = balance, len(loans)
	}
	r.isUncovered = p.findUncoveredAccounts(r.book)
	maxCount := r.batchLength * maxPendingBatches
	var refused []common.Address
	for _, l := range loans {
		if _, isRefused := r.refusals[l.account]; isRefused {
			refused = append(refused, l.account)
		} else if len(p.seizures) < maxCount {
			p.addLoan(l)
		}
	}
	p.seizures = p.seizures[:min(len(p.seizures), maxCount)]
	if r.problems = nil; p.unfundedCount > 0 {
		r.problems = []string{fmt.Sprintf("the balance of %s is too low for %d positions", lend.FormatAmount(balance), p.unfundedCount)}
	}
	if price.Age > uint64(risk.MaxPriceAge) {
		r.problems = append(r.problems, "the contract's price is stale")
	}
	if isDisputed {
		r.problems = append(r.problems, "the contract's price is disputed, so liquidations are stopped")
	}
	if len(refused) > 0 {
		r.problems = append(r.problems, fmt.Sprintf("%d positions stay liquidatable after a refused seizure, including %s: %s", len(refused), refused[0], r.refusals[refused[0]]))
	}
	return p, nil
}

func (r *round) sendSeizures(ctx context.Context, p *plan) error {
	// A batch costs gas even if the contract refuses every item.
	if err := r.Client.CheckLiquidationsResumed(ctx); err != nil {
		return err
	}
	if !r.isApproved {
		if err := r.Client.ApproveBudget(ctx, r.balance); err != nil {
			return err
		}
		r.isApproved = true
	}
	batches := slices.Collect(slices.Chunk(p.seizures, r.batchLength))
	receipts, err := r.Client.LiquidateBatches(ctx, batches, r.PayeeScript)
	if err != nil {
		return err
	}
	owners, previousCount := p.owners, r.seizureCount
	refusalCounts := make(map[string]int)
	for index, receipt := range receipts {
		r.recordOutcome(receipt, owners[:len(batches[index])], refusalCounts)
		owners = owners[len(batches[index]):]
	}
	if r.seizureCount == previousCount { // The node may invent a new loan for each plan.
		r.Client.PreferNextNode()
	}
	r.Logger.Info("sent seizures", "block", r.receiptHeight, "transactions", len(receipts), "seized", r.seizureCount-previousCount, "refusals", refusalCounts)
	return nil
}

// recordOutcome takes the owner of each item of a batch. Each failure shortens the batches or excludes an account, so a round ends.
func (r *round) recordOutcome(receipt *types.Receipt, owners []common.Address, refusalCounts map[string]int) {
	r.receiptHeight = receipt.BlockNumber.Uint64()
	if receipt.Status != types.ReceiptStatusSuccessful {
		refusalCounts["out of gas"] += len(owners)
		if len(owners) == 1 {
			r.refusals[owners[0]] = "out of gas"
		} else {
			r.batchLength = min(r.batchLength, len(owners)/2)
		}
		return
	}
	refusals := r.Client.ListBatchRefusals(receipt)
	r.seizureCount += len(owners) - len(refusals)
	for index, refusal := range refusals {
		refusalCounts[refusal.Name]++
		r.refusals[owners[index]], r.book.staleAccounts[owners[index]] = refusal.Name, true
	}
}
