package load

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario/scenariotest"
)

func buildPlan(t *testing.T, assignments ...string) (*Plan, error) {
	s := scenariotest.ParseScenario(t, `
warm_up = "0s"
duration = "20s"
dataset = { unspent_outputs = 1000, accounts = 200, deposits = 500, claimable_deposits = 4 }
load.rate = 2000`, assignments...)
	data, err := dataset.Open(t.Context(), t.TempDir(), dataset.Config{Dataset: s.Dataset, ValidatorCount: s.ValidatorCount}, slog.New(slog.DiscardHandler), func(*dataset.Dataset) {})
	require.NoError(t, err)
	return NewPlan(s, data)
}

func newTestPlan(t *testing.T, assignments ...string) *Plan {
	plan, err := buildPlan(t, assignments...)
	require.NoError(t, err)
	return plan
}

func countArrivals(plan *Plan, isCounted func(arrival) bool) (count int) {
	for next := range plan.listTransactions {
		if isCounted(next) {
			count++
		}
	}
	return count
}

func TestScheduleIsRepeatableAndFollowsTheMixAndSkew(t *testing.T) {
	plan := newTestPlan(t)
	require.True(t, slices.Equal(slices.Collect(plan.listTransactions), slices.Collect(plan.listTransactions)))
	for operation, percent := range map[Operation]int{CheckCollateral: 30, Borrow: 25, Repay: 20, Claim: 10, Transfer: 10, Audit: 4} {
		require.InEpsilon(t, 400*percent, countArrivals(plan, func(a arrival) bool { return a.operation == operation }), 0.06, operation)
	}
	countSends := func(sender int) int { return countArrivals(plan, func(a arrival) bool { return a.sender == sender }) }
	require.InEpsilon(t, countSends(0), 4*countSends(3), 0.06)
}

func TestArrivalsFollowRampsCyclesAndBursts(t *testing.T) {
	plan := newTestPlan(t, "load.rate=0", `phase=[
		{at="1s", ramp="4s", load.rate=2000},
		{at="5s", load={on="1s", off="4s"}},
		{at="15s", load={rate=0, burst_size=70, burst_interval="2s"}}]`)
	require.True(t, slices.IsSortedFunc(slices.Collect(plan.listTransactions), func(a, b arrival) int { return int(a.offset - b.offset) }))
	countBetween := func(from, to time.Duration) int {
		return countArrivals(plan, func(a arrival) bool { return a.offset >= from*time.Second && a.offset < to*time.Second })
	}
	require.Equal(t, 1, countBetween(0, 1), "the initial price update")
	require.InEpsilon(t, 1000, countBetween(1, 3), 0.1)
	require.InEpsilon(t, 3000, countBetween(3, 5), 0.1)
	require.Zero(t, countBetween(6, 10))
	require.InEpsilon(t, 2000, countBetween(10, 11), 0.1)
	require.Equal(t, 3*70, countBetween(15, 20))
}

func TestAuditsReachTheQueryTargets(t *testing.T) {
	plan := newTestPlan(t, "load.queries.per_transaction=110")
	depositCounts := make(map[common.Address]int)
	for index, position := range plan.dataset.Positions {
		depositCounts[plan.dataset.Addresses[index]] = len(position.Deposits)
	}
	supply, runQueries := newSupply(plan.dataset, new(Feed), func(int) bool { return true }), probeBinding.GetABI().Methods["runQueries"]
	var transactionCount, storedCount, calldataCount, singleCount int
	for next := range plan.listTransactions {
		transactionCount++
		content := (&request{next, plan, supply, rand.New(rand.NewPCG(next.seed, 0))}).buildCall()
		require.LessOrEqual(t, content.gasLimit, params.MaxTxGas)
		switch next.operation {
		case CheckCollateral:
			storedCount += depositCounts[common.BytesToAddress(content.input)]
		case Borrow:
			storedCount += len(plan.dataset.Positions[next.sender].Deposits)
		case Claim:
			calldataCount, singleCount = calldataCount+1, singleCount+1
		case Audit:
			arguments, err := runQueries.Inputs.Unpack(content.input[4:])
			require.NoError(t, err)
			for _, account := range arguments[1].([]common.Address) {
				storedCount += depositCounts[account]
			}
			calldataCount += len(arguments[2].([]byte))/36 + len(arguments[4].([][32]byte))
			singleCount += int(arguments[3].(uint32) + arguments[5].(uint32))
		}
	}
	queryCount := float64(storedCount + calldataCount)
	require.InEpsilon(t, 110*transactionCount, queryCount, 0.05)
	require.InEpsilon(t, 0.1*queryCount, calldataCount, 0.02)
	require.InEpsilon(t, 0.055*queryCount, singleCount, 0.02)
}

func TestOversizedAuditsAreRefused(t *testing.T) {
	_, err := buildPlan(t, "load.queries.per_transaction=500")
	require.ErrorContains(t, err, "raise load.mix.audit")
}

func TestSupplyPrefersConfirmedLiveDeposits(t *testing.T) {
	data, feed := newTestPlan(t).dataset, new(Feed)
	own, foreign := dataset.Deposit{AccountIndex: 100}, dataset.Deposit{AccountIndex: 101}
	supply := newSupply(data, feed, func(index int) bool { return index != foreign.AccountIndex })
	feed.AppendBlocks(FeedBlock{Height: 1000, Deposits: []dataset.Deposit{foreign, own}})
	supply.updatePin(1004)
	require.Equal(t, data.Claimable[0], supply.takeDeposit())
	supply.updatePin(1005)
	require.Equal(t, own, supply.takeDeposit())
	require.Equal(t, data.Claimable[1], supply.takeDeposit())
}
