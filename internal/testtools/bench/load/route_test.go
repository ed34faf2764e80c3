package load

import (
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

var threeRegions = []string{"validators=6", "groups={a={to=3}, b={from=3, to=5}, c={from=5, to=6}}", `regions=["a", "b", "c"]`}

// feeOracle suggests a gas price of 100 wei, and a tip of 7 that doubles at riseTime.
type feeOracle struct{ riseTime time.Time }

func (o feeOracle) MaxPriorityFeePerGas() hexutil.Uint64 {
	if time.Now().After(o.riseTime) {
		return 14
	}
	return 7
}

func (feeOracle) GasPrice() hexutil.Uint64 { return 100 }

// recordRefusedLoad runs plan against overloaded nodes, whose suggested tip rises at riseOffset.
func recordRefusedLoad(t *testing.T, plan *Plan, riseOffset time.Duration) []*record.Submission {
	submissions, _ := recordRefusedAttempts(t, plan, riseOffset)
	return submissions
}

// recordingNode is an overloadedNode that records each transaction before it refuses it.
type recordingNode struct {
	overloadedNode
	arrivals *memoryRecorder
}

func (n recordingNode) SendRawTransactionWithProof(raw hexutil.Bytes) error {
	n.arrivals.Write(&record.Submission{Transaction: raw})
	return n.overloadedNode.SendRawTransactionWithProof(raw)
}

// recordRefusedAttempts returns the attempts as the generator recorded them, and as the nodes received them.
func recordRefusedAttempts(t *testing.T, plan *Plan, riseOffset time.Duration) (recorded, received []*record.Submission) {
	var recorder, arrivals memoryRecorder
	verifier, err := client.LoadVerifier(plan.dataset.Directory().GenesisPath())
	require.NoError(t, err)
	methods, clock := rpc.NewServer(), Clock{time.Now().Add(2 * time.Second)}
	require.NoError(t, methods.RegisterName("pin", recordingNode{overloadedNode{verifier.GenesisHash()}, &arrivals}))
	require.NoError(t, methods.RegisterName("eth", feeOracle{clock.Start.Add(riseOffset)}))
	server := httptest.NewServer(methods)
	defer server.Close()
	_, err = Run(t.Context(), Config{
		Plan: plan, Clock: clock, Drain: 5 * time.Second, Count: 1,
		URLs: slices.Repeat([]string{server.URL}, 4), Verifier: verifier, Feed: new(Feed), Recorder: &recorder,
	})
	require.NoError(t, err)
	server.Close() // It waits for the handlers that write to arrivals.
	return recorder.submissions, arrivals.submissions
}

// listOffers returns the nonce offset, tip and fee cap of each of submissions.
func listOffers(t *testing.T, plan *Plan, submissions []*record.Submission) (offers [][3]uint64) {
	for _, submission := range submissions {
		var transaction types.Transaction
		require.NoError(t, transaction.UnmarshalBinary(submission.Transaction))
		offers = append(offers, [3]uint64{transaction.Nonce() - plan.dataset.OperatorNonce, transaction.GasTipCap().Uint64(), transaction.GasFeeCap().Uint64()})
	}
	return offers
}

func TestRefusedTransactionIsReplacedOnceWhenTheSuggestionRises(t *testing.T) {
	t.Parallel()
	plan := newTestPlan(t, "duration=1s", "load.rate=0", "load.fees.cap_factor=1", "load.clients.retry_refused=true")
	offers := listOffers(t, plan, recordRefusedLoad(t, plan, time.Second))
	// An attempt is recorded when it ends, which can be after its replacement was sent.
	slices.SortFunc(offers, func(a, b [3]uint64) int { return slices.Compare(a[:], b[:]) })
	require.Equal(t, [][3]uint64{{0, 7, 107}, {0, 14, 120}}, slices.Compact(offers))
}

// Without failover there is no hedge, so the order of arrival is the order of sending.
func TestOlderOfferIsNotSentAfterItsReplacement(t *testing.T) {
	t.Parallel()
	plan := newTestPlan(t, "duration=1s", "load.rate=0", "load.fees.cap_factor=1", "load.clients.retry_refused=true", "load.clients.failover=false")
	_, received := recordRefusedAttempts(t, plan, time.Second)
	require.Equal(t, [][3]uint64{{0, 7, 107}, {0, 14, 120}}, slices.Compact(listOffers(t, plan, received)))
}

func TestAccountsAreSpreadLikeTheValidatorsAndHaveAGeneratorInTheirRegion(t *testing.T) {
	plan := newTestPlan(t, threeRegions...)
	var homeCounts [6]int
	for account := range 6000 {
		regionIndex, home := plan.getHome(arrival{stage: plan.streams[0].stages[0], sender: account})
		require.Equal(t, []int{0, 0, 0, 1, 1, 2}[home], regionIndex)
		require.Contains(t, [][]int{{0, 3}, {1}, {2}}[regionIndex], plan.selectGenerator(account, 4))
		homeCounts[home]++
	}
	require.InEpsilonSlice(t, slices.Repeat([]int{1000}, 6), homeCounts[:], 0.1)
}

func TestAccountLeavesItsRegionOnlyWhileNoNodeServesThere(t *testing.T) {
	plan := newTestPlan(t, threeRegions...)
	synctest.Test(t, func(t *testing.T) {
		g, next := &generator{Config: Config{Plan: plan}, regions: make([]regionHealth, 3)}, arrival{stage: plan.streams[0].stages[0]}
		regionIndex, home := plan.getHome(next)
		for range 2 {
			g.regions[regionIndex].markServing()
			route, validity := g.getRoute(next)
			require.Equal(t, client.Route{NodeIndexes: next.stage.regionEntries[regionIndex], PreferredIndex: &home}, route)
			time.Sleep(regionTimeout / 2)
			g.regions[regionIndex].markServing()
			lastAnswer := time.Now()
			<-validity.Done()
			require.Equal(t, regionTimeout, time.Since(lastAnswer))
			route, _ = g.getRoute(next)
			require.Len(t, route.NodeIndexes, 6)
		}
	})
}

func TestCohortsFollowTheSuggestedFeesAndStockAccountsUseOneNode(t *testing.T) {
	t.Parallel()
	plan := newTestPlan(t, "duration=1s", "load.rate=100", "load.fees={cap_factor=2, priority_share=0.3}", "load.clients.stock_share=0.3",
		"load.mix.liquidate=20", "load.operations.hot_liquidators=2")
	hasSent := make(map[Cohort]bool)
	for _, submission := range recordRefusedLoad(t, plan, time.Hour) {
		var transaction types.Transaction
		require.NoError(t, transaction.UnmarshalBinary(submission.Transaction))
		sent := arrival{stage: plan.streams[0].stages[0], sender: slices.Index(plan.dataset.Addresses, submission.Sender)}
		cohort := plan.getCohort(sent)
		tip := map[Cohort]int64{Ordinary: 7, Stock: 7, Priority: 700, Liquidator: 700}[cohort]
		require.Equal(t, []int64{tip, 200 + tip}, []int64{transaction.GasTipCap().Int64(), transaction.GasFeeCap().Int64()}, cohort)
		if _, home := plan.getHome(sent); cohort == Stock {
			require.EqualValues(t, home, submission.Validator)
		}
		hasSent[cohort] = true
	}
	require.Len(t, hasSent, int(Wallet), "the cohorts of the shared accounts")
	require.Zero(t, countArrivals(plan, func(a arrival) bool { return a.operation == Liquidate && plan.getCohort(a) != Liquidator }))
}
