package pricefeed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func TestOneNodeNeitherChoosesNorSuppressesAReport(t *testing.T) {
	for name, lies := range map[string]lendtest.Lies{
		"time":           {TimeOffset: 3600},
		"bounds":         {ResultsByView: map[string][]any{"getFeeRate": {uint16(200), uint16(200), uint16(200)}}},
		"earlier report": {ResultsByView: map[string][]any{"getFeeRateReport": {uint16(9), uint64(0)}}},
		"dispute":        {ResultsByView: map[string][]any{"isPriceDisputed": {false}}},
	} {
		t.Run(name, func(t *testing.T) {
			node, ctx := lendtest.NewNode(t), t.Context()
			// If a poll ends with only two answers, the system time then selects the honest one.
			node.AdvanceTime(max(0, time.Since(time.Unix(int64(node.GetHeadPayload().Timestamp.Seconds()), 0))) + time.Hour)
			feed := newFeed(t, node, node.Accounts[0].Key)
			honest := feed.Client
			chainTime, err := honest.GetChainTime(ctx)
			require.NoError(t, err)
			feed.Client = lend.NewClient(node.NewGroupWithLiar(lies, 3), honest.Deployment, node.Accounts[0].Key)
			priceSource, setPrice := startSource(t)
			priceSource, err = ParseSource(priceSource.url.String() + ".0,data.0.last.1")
			require.NoError(t, err)
			feeSource, setFeeRate := startSource(t)
			feed.PriceSources, feed.FeeRateSources, feed.MaxSourceAge = []Source{priceSource}, []Source{feeSource}, DefaultMaxSourceAge
			setPrice(fmt.Sprintf("[30000, %d]", chainTime.Unix()))
			for _, expected := range []uint16{7, 9} {
				setFeeRate(fmt.Sprint(expected))
				_, err = feed.RunRound(ctx)
				require.NoError(t, err)
				feeRate, _, err := honest.GetFeeRate(ctx)
				require.NoError(t, err)
				require.Equal(t, expected, feeRate)
			}
			requirePrice(t, feed, "30000")
			setPrice(fmt.Sprintf("[10, %d]", chainTime.Unix()))
			report, _ := feed.RunRound(ctx)
			require.Equal(t, []string{"the contract's price is disputed, so loans and liquidations are stopped"}, report.Problems)
		})
	}
}
