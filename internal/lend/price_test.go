package lend_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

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
