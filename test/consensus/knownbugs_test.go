package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/simulation"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// Each of these tests asserts the correct behavior as an expected failure, and outside of it a ceiling on the present one.

func TestTenFaultyLeadersInARowStopBlocksForUnderFiveSeconds(t *testing.T) {
	t.Parallel()
	const faultyLeaderCount = 10
	s := startRegions(t, func(config *simulation.Config) { config.ValidatorCount = 3*faultyLeaderCount + 1 })
	for _, index := range s.GetLeaders().Leaders[:faultyLeaderCount] {
		s.SetLie(index, simulation.WithholdPayload)
	}
	gap := measureWindow(t, s, "onset", 7*time.Second).MaxBlockGap
	require.Less(t, gap, 6*time.Second, "ceiling")
	knownbug.ExpectFailure(t, "block gap", func(t testing.TB) { require.Less(t, gap, 5*time.Second, "block gap") })
}

func TestFalseSaturationRaisesNoBaseFeeAtHalfOfTheRates(t *testing.T) {
	t.Parallel()
	const duration = 5 * second
	result := runScenario(t, scenario{
		Seed: *firstSeed, Machines: repeatMachine(4, 8, 1), TransactionScale: 32, Duration: duration,
		Streams: []stream{{Name: "users", To: duration, Rate: simulation.GetBudgetRate() / 2, Tip: idleTip}},
		Faults:  []fault{{To: duration, LeaderCount: 1, PayloadLies: simulation.FalseSaturation}},
	})
	checkProperties(t, *firstSeed, result)
	requireP99("users", 0, 450*time.Millisecond)(t, result)
	require.Less(t, float64(result.MeasureWindow(0, duration).BaseFee), 1.3*float64(protocol.GetCurrentRules().MinBaseFee), "ceiling")
	knownbug.ExpectFailure(t, "the base fee is", func(t testing.TB) { requireMinimumBaseFee(t, result) })
}

func TestBusyKeyKeepsItsThroughputBesideWalletsWithSmallTransactions(t *testing.T) {
	t.Parallel()
	test := newBusyKey()
	const divisor = 32 // A transaction then takes less than a turn.
	wallets := &test.Streams[1]
	wallets.Rate, wallets.Work = wallets.Rate*divisor/2, protocol.Work{Total: wallets.Work.Total / divisor, Serial: wallets.Work.Serial / divisor}
	test.Seed = *firstSeed
	result := runScenario(t, test.scenario)
	window := result.MeasureWindow(4*second, result.Duration, "key")
	require.Greater(t, float64(window.ReceiptsPerSecond), test.Streams[0].Rate/30, "ceiling")
	knownbug.ExpectFailure(t, "receipts/s", func(t testing.TB) { test.check(t, result) })
}

// A transaction takes up to 450 ms of the budget, as one of the highest gas limit does at half of the default rates. These seeds are the
// four of the first 200 in which a leader is replaced.
func TestWrongEstimatesOfCostlyTransactionsReplaceNoHonestLeader(t *testing.T) {
	t.Parallel()
	const duration = 20 * second
	var replacedCount int
	for _, seed := range []uint64{44, 53, 168, 188} {
		result := runScenario(t, scenario{Seed: seed, Machines: repeatMachine(4, 4, 1), TransactionScale: 8, Duration: duration, Streams: []stream{
			{Name: "wallets", To: duration, Rate: 8, SenderCount: 10, Tip: idleTip, Work: simulation.CostliestWork.Scale(2), IsVaried: true},
		}})
		replacedCount += result.MeasureWindow(0, 2*duration).ReplacedHonestCount
	}
	require.LessOrEqual(t, replacedCount, 4, "ceiling")
	knownbug.ExpectFailure(t, "replaced honest leaders", func(t testing.TB) { require.Zero(t, replacedCount, "replaced honest leaders") })
}
