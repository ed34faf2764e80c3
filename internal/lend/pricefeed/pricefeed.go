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
	"time"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/service"
)

// Feed is the work of one account with lend.RolePriceFeed.
type Feed struct {
	Client                       *lend.Client
	PriceSources, FeeRateSources []Source
	// A price is reported if it differs from the last report by the fraction Deviation, or that report is Heartbeat old.
	Deviation float64
	Heartbeat time.Duration
	Logger    *slog.Logger

	reportedPrice            float64
	reportTime               time.Time
	reportCount, failedCount int
}

// RunRound implements service.Loop.RunRound.
func (f *Feed) RunRound(ctx context.Context) (report service.Report, _ error) {
	f.failedCount = 0
	err := errors.Join(f.updatePrice(ctx), f.updateFeeRate(ctx))
	report.Metrics = []service.Metric{
		{Name: "reported_price_tokens", Value: f.reportedPrice, Help: "Price of one coin in the last report."},
		{Name: "reports_total", Value: float64(f.reportCount), Help: "Prices that this process reported."},
		{Name: "failing_sources", Value: float64(f.failedCount), Help: "Sources without a valid answer in the last round."},
	}
	price, priceErr := f.Client.GetPrice(ctx)
	parameters, parametersErr := f.Client.GetParameters(ctx)
	if readErr := errors.Join(priceErr, parametersErr); readErr != nil {
		return report, errors.Join(err, readErr)
	}
	if maxAge := time.Duration(parameters.MaxPriceAge) * time.Second; f.Heartbeat >= maxAge {
		report.Problems = append(report.Problems, fmt.Sprintf("the heartbeat of %s is not below the contract's max-price-age of %s", f.Heartbeat, maxAge))
	}
	if price.Age > uint64(parameters.MaxPriceAge) {
		report.Problems = append(report.Problems, "the contract's price is stale: too few feeds report")
	}
	return report, err
}

func (f *Feed) fetchMedian(ctx context.Context, sources []Source) (float64, error) {
	median, failures, err := fetchMedian(ctx, sources)
	if f.failedCount += len(failures); err == nil && len(failures) > 0 {
		f.Logger.Warn("a minority of the sources failed", "error", service.FormatError(errors.Join(failures...)))
	}
	return median, err
}

func (f *Feed) updatePrice(ctx context.Context) error {
	price, err := f.fetchMedian(ctx, f.PriceSources)
	if err != nil {
		return fmt.Errorf("read the price: %w", err)
	}
	if math.Abs(price-f.reportedPrice) < f.Deviation*f.reportedPrice && time.Since(f.reportTime) < f.Heartbeat {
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

// updateFeeRate rounds the rate up, and moves it into the contract's bounds.
func (f *Feed) updateFeeRate(ctx context.Context) error {
	if len(f.FeeRateSources) == 0 {
		return nil
	}
	median, fetchErr := f.fetchMedian(ctx, f.FeeRateSources)
	currentRate, bounds, readErr := f.Client.GetFeeRate(ctx)
	err := errors.Join(fetchErr, readErr)
	if feeRate := uint16(min(max(math.Ceil(median), float64(bounds.Min)), float64(bounds.Max))); err == nil && feeRate != currentRate {
		_, err = f.Client.SetFeeRate(ctx, feeRate)
	}
	if err != nil {
		return fmt.Errorf("update the fee rate: %w", err)
	}
	return nil
}
