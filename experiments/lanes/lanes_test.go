package lanes

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/simulation"
	"github.com/pinchain/pinchain/internal/simulation/pathcheck"
)

// runScenario runs 7 validators in three regions for 4 s, with 1,500 transactions a second and the other streams.
func runScenario(t *testing.T, options Options, streams []simulation.Stream, faults ...simulation.Fault) simulation.Result {
	const duration = 4 * time.Second
	scenario := simulation.Scenario{
		Seed: 1, Machines: slices.Repeat([]simulation.Machine{{CoreCount: 4, Speed: 1}}, 7), HasRegions: true, TransactionScale: 8, Duration: duration,
		Streams: append(streams, simulation.Stream{Name: "users", To: duration, Rate: 1500, Tip: simulation.IdleTip}), Faults: faults,
	}
	ConfigureScenario(&scenario, options)
	result, err := scenario.Run()
	require.NoError(t, err)
	return result
}

func TestBurstAtOneEntryNodeOverflowsToOtherLanes(t *testing.T) {
	// The chain has five times the size of a base window.
	result := runScenario(t, Options{}, []simulation.Stream{{Name: "chain", From: time.Second, BurstSize: 1600, IsChain: true, SenderCount: 1, Tip: simulation.IdleTip}})
	require.NoError(t, result.Check(pathcheck.ListProperties()...))
	require.Less(t, result.MeasureWindow(0, result.Duration, "chain").P99, 1500*time.Millisecond)
	require.Less(t, result.MeasureWindow(0, result.Duration, "users").P50, 300*time.Millisecond)
}

func TestCensoringLeaderIsReplaced(t *testing.T) {
	censor := simulation.Fault{From: time.Second, To: 4 * time.Second, LeaderCount: 1, PayloadLies: simulation.Censorship}
	result := runScenario(t, Options{HasChainAge: true}, nil, censor)
	require.NoError(t, result.Check(pathcheck.ListProperties()...))
	window := result.MeasureWindow(0, result.Duration)
	require.Equal(t, 1, window.TermEndCount)
	require.Less(t, window.P99, 1500*time.Millisecond)
}

func TestCostlyLeaderKeepsItsTermWhileUsersExecute(t *testing.T) {
	result := runScenario(t, Options{}, nil, simulation.Fault{From: time.Second, To: 4 * time.Second, LeaderCount: 1, PayloadLies: simulation.CostlyPayloads})
	require.NoError(t, result.Check(pathcheck.ListProperties()...))
	window := result.MeasureWindow(0, result.Duration)
	require.Greater(t, window.BaseFee, result.Blocks[0].BaseFee, "the costly transactions fill blocks")
	require.Zero(t, window.TermEndCount)
	require.Less(t, window.P50, time.Second)
}

func TestOnlyAnOmissionBeyondHonestSelectionIsASkip(t *testing.T) {
	const laneCount = 7
	d := newDesign(laneCount, 1, Options{})
	fullCount, notFullCount := 0, 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		received := make(inbox, laneCount)
		var versions []*batch
		for lane := range laneCount {
			for sequence := range random.IntN(30) {
				for range 1 + random.IntN(2) {
					versions = append(versions, d.newBatch(lane, sequence, [][]byte{make([]byte, random.IntN(maxBatchBytes/simulation.MissionPayloadScale))}))
					received.addBatch(versions[len(versions)-1])
				}
			}
		}
		selectOrder := func() *order {
			o := d.newOrder(d.newOrder(nil, protocol.PayloadHeader{}), protocol.PayloadHeader{Height: protocol.Height(1 + seed)})
			d.selectBatches(o, received)
			return o
		}
		honest := selectOrder()
		for _, version := range versions {
			require.False(t, d.isSkipped(honest, version), "seed %d, lane %d, sequence %d", seed, version.lane, version.sequence)
			require.LessOrEqual(t, honest.sizes[version.lane], baseWindowBytes, "seed %d", seed)
		}
		if honest.isFull() {
			fullCount++
		} else {
			notFullCount++
		}
		if censored := received[0][0]; censored != nil {
			received[0] = nil
			require.True(t, d.isSkipped(selectOrder(), censored), "seed %d", seed)
		}
	}
	require.Positive(t, min(fullCount, notFullCount))
}
