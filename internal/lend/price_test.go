package lend_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func (f *fixture) feedPrice(tokenCount int64) (*types.Receipt, error) {
	return f.operator.SetPrice(f.t.Context(), lend.NewAmount(tokenCount))
}

func TestPriceCanAtMostHalveOrDoubleUnlessForced(t *testing.T) {
	for name, deploy := range lendtest.DeployerByVersion {
		t.Run(name, func(t *testing.T) {
			f := newVersionFixture(t, deploy)
			for _, tokenCount := range []int64{5, 24_999, 100_001} {
				f.requireRevert("PriceChangeTooLarge")(f.feedPrice(tokenCount))
			}
			f.requireSuccess(f.feedPrice(100_000))
			f.requireRevert("PriceChangeTooLarge")(f.feedPrice(49_999))
			f.requireSuccess(f.operator.ForcePrice(t.Context(), lend.NewAmount(5)))
			requireAmount(t, "6", requireOneEvent(t, f.requireSuccess(f.feedPrice(6)), binding.UnpackPriceUpdatedEvent).Price)
		})
	}
}

func TestRepeatedUpdatesShareTheBoundOfOneHour(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.operator.SetMaxPriceChange(t.Context(), 1000))
	f.requireSuccess(f.feedPrice(45_000))
	f.AdvanceTime(59 * time.Minute)
	f.requireRevert("PriceChangeTooLarge")(f.feedPrice(44_999))
	f.AdvanceTime(time.Minute)
	f.requireSuccess(f.feedPrice(40_500))
	f.requireRevert("PriceChangeTooLarge")(f.feedPrice(40_499))

	f.requireRevert("InvalidParameter")(f.operator.SetMaxPriceChange(t.Context(), 0))
	f.requireRevert("InvalidParameter")(f.operator.SetMaxPriceChange(t.Context(), lend.UnboundedPriceChangeBps+1))
	f.requireSuccess(f.operator.SetMaxPriceChange(t.Context(), lend.UnboundedPriceChangeBps))
	f.requireSuccess(f.feedPrice(1))
}

// newFeederFixture gives the role of a price feed to three accounts besides the operator, with a quorum of 2.
func newFeederFixture(t *testing.T) (*fixture, []*lend.Client) {
	f := newFixture(t)
	feeders := []*lend.Client{f.newClient(1), f.newClient(2), f.newClient(3)}
	for _, feeder := range feeders {
		f.requireSuccess(f.operator.GrantRole(t.Context(), lend.RolePriceFeed, feeder.Address()))
	}
	f.requireSuccess(f.operator.SetPriceQuorum(t.Context(), 2))
	return f, feeders
}

// requireMedian has feeder report tokenCount, and returns the age of the resulting price.
func (f *fixture) requireMedian(expected string, feeder *lend.Client, tokenCount int64) time.Duration {
	f.t.Helper()
	f.requireSuccess(feeder.SetPrice(f.t.Context(), lend.NewAmount(tokenCount)))
	price, err := feeder.GetPrice(f.t.Context())
	require.NoError(f.t, err)
	requireAmount(f.t, expected, price.Price)
	return time.Duration(price.Age) * time.Second
}

func TestOneFeederCannotMoveTheMedianBeyondTheOthers(t *testing.T) {
	f, feeders := newFeederFixture(t)
	f.requireMedian("50000", feeders[0], 1)
	f.requireMedian("49000", feeders[1], 49_000)
	f.requireMedian("49000", feeders[0], 30_000)
	f.requireMedian("48000", feeders[2], 48_000)
	f.requireMedian("49000", feeders[0], 1_000_000)
	f.requireSuccess(f.operator.RevokeRole(t.Context(), lend.RolePriceFeed, feeders[0].Address()))
	f.requireMedian("48000", feeders[1], 47_000)
	f.requireMedian("47000", feeders[2], 20_000)
	f.requireRevert("PriceChangeTooLarge")(feeders[1].SetPrice(t.Context(), lend.NewAmount(20_000)))
}

func TestOneFeederCannotKeepTheMedianFresh(t *testing.T) {
	f, feeders := newFeederFixture(t)
	f.requireMedian("50000", feeders[0], 45_000)
	require.Zero(t, f.requireMedian("45000", feeders[1], 45_000).Truncate(time.Minute))
	for _, expectedAge := range []time.Duration{40 * time.Minute, 80 * time.Minute} {
		f.AdvanceTime(40 * time.Minute)
		require.Equal(t, expectedAge, f.requireMedian("45000", feeders[0], 40_000).Truncate(time.Minute))
	}
	require.Zero(t, f.requireMedian("41000", feeders[2], 41_000).Truncate(time.Minute))
}

func TestForcedPriceNeedsAnAdminAndARecentApprovalOfAFeeder(t *testing.T) {
	f, feeders := newFeederFixture(t)
	ctx, price := t.Context(), lend.NewAmount(5)
	f.requireSuccess(f.operator.RevokeRole(ctx, lend.RolePriceFeed, f.operator.Address()))
	f.requireMedian("50000", feeders[2], 50_000)
	for _, invalidate := range []func(){
		func() { f.AdvanceTime(time.Hour) },
		func() { f.requireSuccess(feeders[1].ApproveForcedPrice(ctx, lend.NewAmount(6))) },
		func() {
			f.requireMedian("50000", feeders[2], 50_000)
			f.requireSuccess(f.operator.ForcePrice(ctx, price))
		},
		func() { f.requireSuccess(f.operator.RevokeRole(ctx, lend.RolePriceFeed, feeders[0].Address())) },
	} {
		f.requireSuccess(feeders[0].ApproveForcedPrice(ctx, price))
		invalidate()
		f.requireRevert("ForcedPriceNotApproved")(f.operator.ForcePrice(ctx, price))
	}
	f.requireRevert("AccessControlUnauthorizedAccount")(feeders[1].ForcePrice(ctx, price))
	f.requireMedian("5", feeders[1], 6) // The report from before the forced price would complete the quorum.
}

func TestFeeRateStaysWithinItsBounds(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for _, feeRate := range []uint16{0, 201} {
		f.requireRevert("FeeRateOutOfBounds")(f.operator.SetFeeRate(ctx, feeRate))
	}
	f.requireSuccess(f.operator.SetFeeRate(ctx, 200))
	f.requireRevert("InvalidParameter")(f.operator.SetFeeRateBounds(ctx, lend.FeeRateBounds{Max: 9}))
	f.requireSuccess(f.operator.SetFeeRateBounds(ctx, lend.FeeRateBounds{Min: 2, Max: 9}))
	feeRate, bounds, err := f.operator.GetFeeRate(ctx)
	require.NoError(t, err)
	require.Equal(t, []uint16{9, 2, 9}, []uint16{feeRate, bounds.Min, bounds.Max})
}
