// Package liquidationbench measures how fast the shipped price feed and liquidator clear a large loan book after a
// fall of the price, while borrowers repay. Every validator and service is a real process on this machine.
// Afterwards it reconciles every token and deposit with the dataset.
package liquidationbench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// remainingPriceShare is the price after the fall, as a share of that before it.
	remainingPriceShare = 0.7
	// maxInitialDebtRatio is the highest ratio of debt to collateral value before the fall. The threshold is 0.8.
	maxInitialDebtRatio = 0.79
	warmUpDuration      = 5 * time.Second
	// idleDuration without a seizure ends the measurement. It exceeds a round of the feed plus one of the liquidator.
	idleDuration = 15 * time.Second
	pollInterval = 100 * time.Millisecond
)

// Config describes one run.
type Config struct {
	// Executable is the pinchain binary. Directory must be empty, and receives the chain data and the logs.
	Executable, Directory string
	Seed                  uint64
	ValidatorCount        int
	// The book has at least PositionCount positions, each of 1 to MaxPositionDeposits deposits.
	PositionCount, MaxPositionDeposits int
	RepaymentsPerSecond                int
	// Timeout bounds each wait for a service.
	Timeout time.Duration
	Logger  *slog.Logger
}

// Report holds the figures of a run. Its times count from the fall of the source's price.
type Report struct {
	PositionCount           int     `json:"positions"`
	DepositCount            int     `json:"deposits"`
	LiquidatorStartSeconds  float64 `json:"liquidator_start_s"`
	PriceReportedSeconds    float64 `json:"price_reported_s"`
	FirstSeizureSeconds     float64 `json:"first_seizure_s"`
	ClearedSeconds          float64 `json:"cleared_s"`
	LiquidatedPositionCount int     `json:"liquidated_positions"`
	SeizureCount            int     `json:"seizures"`
	// The repayments are those scheduled before the fall, from the fall until the last seizure, and from the feed's report until then.
	RepaymentsBefore       Latency `json:"repayments_before"`
	RepaymentsUntilCleared Latency `json:"repayments_until_cleared"`
	RepaymentsAfterReport  Latency `json:"repayments_after_report"`
	PaidSeconds            float64 `json:"paid_s"`
	ExportSeconds          float64 `json:"export_duration_s"`
	ReconcileSeconds       float64 `json:"reconcile_duration_s"`
}

// benchmark is the state of one run.
type benchmark struct {
	Config
	*environment
	report   Report
	fallTime time.Time
}

// Run returns the figures that it has measured, also with an error. Only a wrong result or a timeout is an error.
func Run(ctx context.Context, config Config) (Report, error) {
	b := &benchmark{Config: config, environment: new(environment)}
	defer b.stopProcesses()
	err := b.runPhases(ctx)
	return b.report, err
}

func (b *benchmark) runPhases(ctx context.Context) error {
	if err := b.startNetwork(ctx); err != nil {
		return err
	}
	b.report.PositionCount, b.report.DepositCount = len(b.dataset.Positions), b.dataset.Config.DepositCount
	initialPrice, err := b.computeInitialPrice(ctx)
	if err != nil {
		return err
	}
	if err := b.startServices(ctx, initialPrice); err != nil {
		return err
	}
	load, err := b.startRepayments(ctx)
	if err != nil {
		return err
	}
	concurrency.Sleep(ctx, warmUpDuration)
	err = b.measureFall(ctx, int64(float64(initialPrice)*remainingPriceShare))
	repayments := load.stop()
	if err != nil {
		return err
	}
	getTime := func(seconds float64) time.Time { return b.fallTime.Add(time.Duration(seconds * float64(time.Second))) }
	b.report.RepaymentsBefore = summarizeLatency(repayments, time.Time{}, b.fallTime)
	b.report.RepaymentsUntilCleared = summarizeLatency(repayments, b.fallTime, getTime(b.report.ClearedSeconds))
	b.report.RepaymentsAfterReport = summarizeLatency(repayments, getTime(b.report.PriceReportedSeconds), getTime(b.report.ClearedSeconds))
	b.Logger.Info("the seizures have ended", "report", fmt.Sprintf("%+v", b.report))
	if err := b.waitForPayments(ctx); err != nil {
		return err
	}
	return errors.Join(b.countAssets(ctx, repayments), b.runReconciliation(ctx))
}

// computeInitialPrice returns the price, in whole tokens, at which the worst position has maxInitialDebtRatio.
// All debts have grown by the same factor since the genesis time.
func (b *benchmark) computeInitialPrice(ctx context.Context) (int64, error) {
	first, err := b.reader.GetPosition(ctx, b.dataset.Addresses[0])
	if err != nil {
		return 0, err
	}
	var maxRatio float64
	for _, position := range b.dataset.Positions {
		var collateral int64
		for _, deposit := range position.Deposits {
			collateral += deposit.Value
		}
		maxRatio = max(maxRatio, float64(position.Principal)/float64(collateral))
	}
	growth := float64(first.Debt.Int64()) / float64(b.dataset.Positions[0].Principal)
	return int64(math.Ceil(maxRatio * growth / maxInitialDebtRatio * math.Pow10(lend.CoinDecimals-lend.TokenDecimals))), nil
}

// waitUntil polls isDone, whose errors count as false until the timeout.
func (b *benchmark) waitUntil(ctx context.Context, description string, isDone func() (bool, error)) (lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, b.Timeout)
	defer cancel()
	if concurrency.PollUntil(ctx, pollInterval, func() (result bool) { result, lastErr = isDone(); return result && lastErr == nil }) {
		return nil
	}
	return fmt.Errorf("wait for %s (the logs are in %s): %w", description, b.Directory, errors.Join(ctx.Err(), lastErr))
}

func (b *benchmark) waitForPrice(ctx context.Context, price int64) error {
	return b.waitUntil(ctx, "the price", func() (bool, error) {
		current, err := b.reader.GetPrice(ctx)
		return err == nil && current.Price.Cmp(lend.NewAmount(price)) == 0, err
	})
}

// measureFall lowers the price just after the feed has read the source, which is the moment that delays its report most.
func (b *benchmark) measureFall(ctx context.Context, price int64) error {
	readCount := b.source.readCount.Load()
	if err := b.waitUntil(ctx, "a round of the feed", func() (bool, error) { return b.source.readCount.Load() > readCount, nil }); err != nil {
		return err
	}
	b.source.price.Store(price)
	b.fallTime, b.finalPrice = time.Now(), lend.NewAmount(price)
	b.Logger.Info("the price has fallen", "price", price)
	if err := b.waitForPrice(ctx, price); err != nil {
		return err
	}
	b.report.PriceReportedSeconds = time.Since(b.fallTime).Seconds()
	return b.waitUntil(ctx, "the last seizure", func() (bool, error) {
		count, err := b.reader.GetPayoutCount(ctx)
		elapsedSeconds := time.Since(b.fallTime).Seconds()
		if int(count) > b.report.SeizureCount {
			if b.report.SeizureCount == 0 {
				b.report.FirstSeizureSeconds = elapsedSeconds
			}
			b.report.SeizureCount, b.report.ClearedSeconds = int(count), elapsedSeconds
		}
		return count > 0 && elapsedSeconds > b.report.ClearedSeconds+idleDuration.Seconds(), err
	})
}

func (b *benchmark) waitForPayments(ctx context.Context) error {
	var paidCount uint64
	err := b.waitUntil(ctx, "the custodian's payments", func() (bool, error) {
		for {
			page, err := b.reader.ListPayouts(ctx, paidCount)
			for _, payout := range page {
				if status := lend.PayoutStatus(payout.Status); status != lend.PayoutPaid {
					return false, fmt.Errorf("payout %d is %s", paidCount, status)
				}
				paidCount++
			}
			if len(page) == 0 {
				return true, err
			}
		}
	})
	if err == nil {
		b.report.PaidSeconds = time.Since(b.fallTime).Seconds()
	}
	return err
}
