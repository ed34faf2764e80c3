package load

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	botStream    = `{name="bots", keys=6, load={rate=100, mix.liquidate=1, operations.liquidators=6, fees.policy="outbid"}}`
	oracleStream = `{name="oracle", load={rate=50, mix.set_price=1, fees={policy="fixed", tip_gwei=3}}}`
)

func listStreamArrivals(plan *Plan, streamIndex int) []arrival {
	return slices.DeleteFunc(slices.Collect(plan.listTransactions), func(a arrival) bool { return a.stage.stream.index != streamIndex })
}

// Runs of different releases are compared by seed, so the schedule of a scenario must not change.
func TestScheduleWithoutStreamsIsThatOfEarlierReleases(t *testing.T) {
	plan := newTestPlan(t, "load.mix.release=2", "load.clients={invalid_share=0.1, read_rate=50}",
		`phase=[{at="5s", ramp="2s", load={rate=500, burst_size=20, burst_interval="3s", operations={liquidators=3, hot_liquidators=2}}}]`)
	hash := fnv.New64a()
	for _, a := range slices.AppendSeq(slices.Collect(plan.listTransactions), plan.listReads) {
		_, err := fmt.Fprintln(hash, a.offset, a.operation, a.sender, a.serial, a.seed)
		require.NoError(t, err)
	}
	require.Equal(t, uint64(0x77d1001f0209c4f6), hash.Sum64())
}

func TestRateOfOneStreamChangesNoArrivalOfAnother(t *testing.T) {
	streams := "stream=[" + botStream + "," + oracleStream + "]"
	plan, changed := newTestPlan(t, streams), newTestPlan(t, streams, "stream.0.load.rate=7")
	require.True(t, slices.IsSortedFunc(slices.Collect(plan.listTransactions), func(a, b arrival) int { return cmp.Compare(a.offset, b.offset) }))
	require.InEpsilon(t, 20*100*6, len(listStreamArrivals(plan, 1)), 0.06)
	require.InEpsilon(t, 20*50, len(listStreamArrivals(plan, 2)), 0.1)
	for _, index := range []int{0, 2} {
		require.True(t, slices.EqualFunc(listStreamArrivals(plan, index), listStreamArrivals(changed, index), func(a, b arrival) bool {
			return a.offset == b.offset && a.operation == b.operation && a.sender == b.sender && a.seed == b.seed
		}), "stream %d", index)
	}
}

func TestKeysOfAStreamSendForNoOtherAndEachJoinsEveryRace(t *testing.T) {
	plan := newTestPlan(t, slices.Concat(threeRegions, []string{
		"stream=[" + botStream + "]", "load.mix.release=5", "load.clients.account_skew=0", "load.operations.hot_liquidators=2",
	})...)
	isBot, isRaced := make(map[int]bool), make(map[int]bool)
	for race := range slices.Chunk(listStreamArrivals(plan, 1), 6) {
		generatorIndexes := make(map[int]bool)
		for _, a := range race {
			require.Equal(t, race[0].serial, a.serial)
			isBot[a.sender], generatorIndexes[plan.selectGenerator(a.sender, 6)] = true, true
		}
		require.Len(t, generatorIndexes, 6)
		isRaced[race[0].serial] = true
	}
	require.Len(t, isBot, 6)
	for _, a := range listStreamArrivals(plan, 0) {
		require.False(t, isBot[a.sender], "the main stream sends %s from account %d", a.operation, a.sender)
		require.False(t, a.operation == Liquidate && isRaced[a.serial], "both streams liquidate deposit %d", a.serial)
	}
}

func TestMoreKeysThanHealthyPositionsAreRefused(t *testing.T) {
	_, err := buildPlan(t, "stream=["+botStream+"]", "stream.0.keys=150")
	require.ErrorContains(t, err, "the streams have 150 keys")
}

func TestBotOutbidsTheSuggestionAndEveryEarlierTip(t *testing.T) {
	plan := newTestPlan(t, "stream=["+botStream+","+oracleStream+"]")
	g := &generator{Config: Config{Plan: plan}}
	var bids auction
	var highestTip int64
	for a := range plan.listTransactions {
		suggestedTip := int64(7)
		if a.offset > 10*time.Second {
			suggestedTip = 1000 * params.GWei
		}
		g.suggestion.Store(&Suggestion{Tip: float64(suggestedTip)})
		a.bid = bids.recordArrival(a, plan.selectTip(a, g.suggestion.Load()))
		tip := g.selectFees(a).Tip.Int64()
		expectedTips := []int64{suggestedTip, max(highestTip, suggestedTip) + params.GWei/1000, 3 * params.GWei}
		require.Equal(t, expectedTips[a.stage.stream.index], tip)
		highestTip = max(highestTip, tip)
	}
}

func TestStreamThatDropsRefusedTransactionsSendsEachOnce(t *testing.T) {
	t.Parallel()
	plan := newTestPlan(t, "duration=1s", "load.rate=0", "stream=["+botStream+"]", "stream.0.load.rate=20", "stream.0.load.clients.drop_refused=true")
	recorded, _ := recordRefusedAttempts(t, plan, time.Hour)
	operator := plan.dataset.Addresses[plan.dataset.OperatorIndex()]
	recorded = slices.DeleteFunc(recorded, func(s *record.Submission) bool { return s.Sender == operator })
	require.Len(t, recorded, len(listStreamArrivals(plan, 1)))
	tips := make(map[uint64]bool)
	for _, offer := range listOffers(t, plan, recorded) {
		tips[offer[1]] = true
	}
	require.Len(t, tips, len(recorded), "each transaction has its own bid")
}

func TestGapsAreFilledFromTheLowestNonce(t *testing.T) {
	nonces := nonceTable{next: map[int]uint64{7: 5}, gaps: make(map[int][]uint64)}
	for _, nonce := range []uint64{3, 1, 4} {
		require.True(t, nonces.releaseNonce(7, nonce, true))
	}
	require.Equal(t, []bool{false, true}, []bool{nonces.hasGapBelow(7, 0), nonces.hasGapBelow(7, 2)})
	require.Equal(t, []uint64{1, 3, 4, 5}, []uint64{nonces.takeNonce(7), nonces.takeNonce(7), nonces.takeNonce(7), nonces.takeNonce(7)})
}
