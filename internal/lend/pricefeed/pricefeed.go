// Package pricefeed reports the price of a coin, and optionally the external fee rate, from HTTP sources to Dolmen Lend.
// It keeps no state on disk: after a start it reports at once.
package pricefeed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/service"
)

const (
	// DefaultMaxSourceAge is below the default heartbeat, so no heartbeat repeats a frozen price.
	DefaultMaxSourceAge = 5 * time.Minute
	// maxPriceSpread is the fraction by which two honest prices may differ.
	maxPriceSpread = 0.02
	// maxDivergenceTime is the time for which the contract's price may differ from the sources', while the other feeds report.
	maxDivergenceTime = time.Minute
	// disputeHeartbeat replaces the heartbeat while the contract's price is disputed, because new reports can end that. It also
	// does while that price differs from the sources', because they can start a dispute.
	disputeHeartbeat = 15 * time.Second
)

// Feed is the work of one account with lend.RolePriceFeed.
type Feed struct {
	Client                       *lend.Client
	PriceSources, FeeRateSources []Source
	// A price is reported if it differs from the last report by the fraction Deviation, or that report is Heartbeat old.
	// It is also reported once after each change by which the contract's price differs from it by Deviation.
	Deviation float64
	Heartbeat time.Duration
	// MaxSourceAge is the age from which a source counts as failed, unless it is 0. That is the age of its timestamp, or
	// for a price without one the time since its last change.
	MaxSourceAge time.Duration
	Logger       *slog.Logger

	priceChanges []change
	// sourcePrice is the median of this round, or 0.
	sourcePrice, reportedPrice float64
	// contractPrice is from the end of the last round, and answeredPrice from the end of the last round with a report.
	contractPrice, answeredPrice float64
	// divergenceTime is zero, or the time since which the contract's price differs from the sources'.
	reportTime, divergenceTime time.Time
	reportCount, failedCount   int
	isDisputed                 bool
	lastFeeReport              feeReport
}

// feeReport has a verified receipt.
type feeReport struct {
	feeRate    uint16
	bounds     lend.FeeRateBounds
	reportTime time.Time
}

// RunRound implements service.Loop.RunRound.
func (f *Feed) RunRound(ctx context.Context) (report service.Report, _ error) {
	f.failedCount = 0
	previousCount := f.reportCount
	err := errors.Join(f.updatePrice(ctx), f.updateFeeRate(ctx))
	report.Metrics = []service.Metric{
		{Name: "reported_price_tokens", Value: f.reportedPrice, Help: "Price of one coin in the last report."},
		{Name: "reports_total", Value: float64(f.reportCount), Help: "Prices that this process reported."},
		{Name: "failing_sources", Value: float64(f.failedCount), Help: "Sources without a valid and fresh answer in the last round."},
	}
	state, readErr := f.readContractState(ctx)
	if readErr != nil {
		return report, errors.Join(err, readErr)
	}
	if f.contractPrice = state.price; f.reportCount > previousCount {
		f.answeredPrice = f.contractPrice
	}
	if maxAge := time.Duration(state.maxAge) * time.Second; f.Heartbeat >= maxAge {
		report.Problems = append(report.Problems, fmt.Sprintf("the heartbeat of %s is not below the contract's max-price-age of %s", f.Heartbeat, maxAge))
	}
	if state.age > state.maxAge {
		report.Problems = append(report.Problems, "the contract's price is stale: too few feeds report")
	}
	if f.isDisputed = state.isDisputed; f.isDisputed {
		report.Problems = append(report.Problems, "the contract's price is disputed, so loans and liquidations are stopped")
	}
	switch {
	case f.sourcePrice == 0 || !isDeviating(f.sourcePrice, f.contractPrice, maxPriceSpread+f.Deviation):
		f.divergenceTime = time.Time{}
	case f.divergenceTime.IsZero():
		f.divergenceTime = time.Now()
	case time.Since(f.divergenceTime) > maxDivergenceTime:
		report.Problems = append(report.Problems, "the contract's price differs from that of the sources: too few feeds agree")
	}
	return report, err
}

func isDeviating(price, reference, fraction float64) bool {
	return math.Abs(price-reference) >= fraction*reference
}

// fetchMedian compares timestamps with the chain's time, because this machine's clock may be wrong.
func (f *Feed) fetchMedian(ctx context.Context, group sourceGroup) (_ float64, err error) {
	if group.maxAge = f.MaxSourceAge; slices.ContainsFunc(group.sources, func(s Source) bool { return s.timePath != nil }) {
		if group.chainTime, err = f.Client.GetChainTime(ctx); err != nil {
			return 0, err
		}
	}
	median, failures, err := group.fetchMedian(ctx)
	if f.failedCount += len(failures); err == nil && len(failures) > 0 {
		f.Logger.Warn("a minority of the sources failed", "error", service.FormatError(errors.Join(failures...)))
	}
	return median, err
}

func (f *Feed) updatePrice(ctx context.Context) error {
	if f.priceChanges == nil {
		f.priceChanges = make([]change, len(f.PriceSources))
	}
	price, err := f.fetchMedian(ctx, sourceGroup{sources: f.PriceSources, changes: f.priceChanges, maxSpread: maxPriceSpread})
	if f.sourcePrice = price; err != nil {
		return fmt.Errorf("read the price: %w", err)
	}
	isReplaced := f.contractPrice != f.answeredPrice && isDeviating(price, f.contractPrice, f.Deviation)
	isDue := time.Since(f.reportTime) >= f.Heartbeat || ((f.isDisputed || !f.divergenceTime.IsZero()) && time.Since(f.reportTime) >= disputeHeartbeat)
	if !isReplaced && !isDue && !isDeviating(price, f.reportedPrice, f.Deviation) {
		return nil
	}
	amount := big.NewInt(int64(math.Round(price * math.Pow10(lend.TokenDecimals))))
	if _, err := f.Client.SetPrice(ctx, amount); err != nil {
		f.reportTime = time.Time{} // The transaction may have executed, so the next round reports whatever the price is.
		return fmt.Errorf("report the price: %w", err)
	}
	f.reportedPrice, f.reportTime = price, time.Now()
	f.reportCount++
	f.Logger.Info("reported a price", "price", lend.FormatAmount(amount))
	return nil
}

// updateFeeRate rounds the rate up, and moves it into the contract's bounds. The feed's last report counts toward
// the quorum only while it is fresh, so it is repeated at the heartbeat.
func (f *Feed) updateFeeRate(ctx context.Context) error {
	if len(f.FeeRateSources) == 0 {
		return nil
	}
	median, err := f.fetchMedian(ctx, sourceGroup{sources: f.FeeRateSources})
	if err == nil && f.isFeeReportDue(ctx, median) {
		err = f.reportFeeRate(ctx, median)
	}
	if err != nil {
		return fmt.Errorf("update the fee rate: %w", err)
	}
	return nil
}

func clampFeeRate(median float64, bounds lend.FeeRateBounds) uint16 {
	return uint16(min(max(math.Ceil(median), float64(bounds.Min)), float64(bounds.Max)))
}

// isFeeReportDue lets a node cause a report, as after a change of the bounds, but never suppress one.
func (f *Feed) isFeeReportDue(ctx context.Context, median float64) bool {
	own := f.lastFeeReport
	if time.Since(own.reportTime) >= f.Heartbeat || clampFeeRate(median, own.bounds) != own.feeRate {
		return true
	}
	_, bounds, boundsErr := f.Client.GetFeeRate(ctx)
	last, reportErr := f.Client.GetFeeRateReport(ctx, f.Client.Address())
	return boundsErr == nil && reportErr == nil && (clampFeeRate(median, bounds) != last.FeeRate || float64(last.Age) >= f.Heartbeat.Seconds())
}

// reportFeeRate takes the bounds from a verified receipt, because they decide what it signs.
func (f *Feed) reportFeeRate(ctx context.Context, median float64) error {
	f.lastFeeReport = feeReport{} // After an error the transaction may have executed.
	_, bounds, err := f.Client.NewVerifiedReader().GetFeeRate(ctx)
	if err != nil {
		return err
	}
	feeRate := clampFeeRate(median, bounds)
	if _, err := f.Client.SetFeeRate(ctx, feeRate); err != nil {
		return err
	}
	f.lastFeeReport = feeReport{feeRate, bounds, time.Now()}
	return nil
}
