package inclusion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// addLoadedBlocks adds a block for each of loadPercents, which are shares of the rates.
func (h *harness) addLoadedBlocks(isSaturated bool, loadPercents ...time.Duration) {
	h.isSaturated = isSaturated
	for _, percent := range loadPercents {
		work := protocol.Work{Total: h.capacity.ComputeWork(blockInterval * percent / 100).Total}
		h.addBlock(h.ledger.NewTransaction(spec{Sender: h.allocateSender(), Tip: ordinaryTip, Work: work}))
	}
}

// countExcusedBlocks returns the number of blocks until the wait exceeds the deadline, or at most limit.
func (h *harness) countExcusedBlocks(limit int, addBlocks func()) (blockCount int) {
	for start := h.last.Height; blockCount < limit && h.GetWait() <= leadership.InclusionDeadline; blockCount = int(h.last.Height - start) {
		addBlocks()
	}
	return min(blockCount, limit)
}

func TestSaturatedLeaderWithUnevenBlocksGetsNoWaitAndNoFurtherRelays(t *testing.T) {
	h := newHarness(t)
	h.addLoadedBlocks(true, 0)
	h.declareLate(spec{})
	h.submitTransaction()
	h.addLoadedBlocks(true, 0, 0, 0)
	h.declareLate(spec{Sender: 2})
	for range 2 {
		h.addLoadedBlocks(true, 0, 95, 10, 0, 100)
		require.Zero(t, h.GetWait())
	}
	require.Empty(t, h.listSent(mempool.KindLate))
	require.Len(t, h.listSent(mempool.KindRelayed), 1)
}

func TestSaturatedLeaderHasLongerToValidateAHighTip(t *testing.T) {
	for _, loadPercent := range []time.Duration{41, 70} {
		h := newHarness(t)
		h.addLoadedBlocks(true, loadPercent, loadPercent, loadPercent, loadPercent)
		h.declareLate(spec{Tip: 2 * ordinaryTip})
		require.Equal(t, relayLeadBlocks+10, h.countExcusedBlocks(100, func() { h.addLoadedBlocks(true, loadPercent) }))
	}
}

func TestBlockWithoutRoomCountsLessOnlyAtALowLoad(t *testing.T) {
	measureWait := func(loadPercent time.Duration) time.Duration {
		h := newHarness(t)
		h.addLoadedBlocks(true, loadPercent, loadPercent, loadPercent, loadPercent)
		h.declareLate(spec{Tip: 2 * ordinaryTip})
		h.addLoadedBlocks(true, loadPercent, loadPercent, 160)
		return h.GetWait() - relayLeadTime
	}
	require.InEpsilon(t, 160*time.Millisecond*10/18, measureWait(40), 0.001, "a load of 60%")
	require.Equal(t, 160*time.Millisecond, measureWait(90))
}

func TestSaturatedLeaderGetsFewerRelays(t *testing.T) {
	countItems := func(isSaturated bool) (drawnCount, relayedCount int) {
		h := newHarness(t)
		h.estimatedCost = 100 * time.Microsecond
		h.addLoadedBlocks(isSaturated, 50, 50)
		var backlog []spec
		for range 2000 {
			backlog = append(backlog, spec{Sender: h.allocateSender()})
		}
		h.declareLate(backlog...)
		for _, message := range h.sent {
			relayedCount += len(message.items)
		}
		return h.countWitnesses(), relayedCount
	}
	witnesses, relays := countItems(false)
	saturatedWitnesses, saturatedRelays := countItems(true)
	require.Equal(t, []int{witnessCount, minWitnessCount}, []int{witnesses, saturatedWitnesses})
	require.InDelta(t, relays/16, saturatedRelays, 1)
}

func TestBusyExecutionLimitsLateBatchesToTheLateSubmissions(t *testing.T) {
	for executionTime, expectedCount := range map[time.Duration]int{blockInterval / 2: 2, blockInterval * 7 / 10: 1} {
		h := newHarness(t)
		h.executionTime = executionTime
		h.addEmptyBlocks(2)
		h.submitTransaction()
		h.addEmptyBlocks(4)
		h.submitTransaction()
		h.addEmptyBlocks(1)
		require.Len(t, h.listSent(mempool.KindLate)[0].items, expectedCount, "execution takes %s", executionTime)
	}
}

func TestLeaderDeclaresNoSubmissionLate(t *testing.T) {
	h := newHarness(t)
	h.leader = self
	h.submitTransaction()
	h.addEmptyBlocks(20)
	require.Empty(t, h.sent)
}

func TestFalseClaimOfSaturationExcusesAnOmissionOnlyBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		addBlocks     func(*harness)
		expectedCount int
	}{
		"empty blocks":            {func(h *harness) { h.addLoadedBlocks(true, 0) }, 11},
		"the mission load":        {func(h *harness) { h.addLoadedBlocks(true, 19) }, 18},
		"that load in bursts":     {func(h *harness) { h.addLoadedBlocks(true, 76, 0, 0, 0) }, 20},
		"four blocks in five":     {func(h *harness) { h.addLoadedBlocks(true, 40, 40, 40, 40); h.addLoadedBlocks(false, 0) }, 45},
		"slow invalid entries":    {func(h *harness) { h.isSaturated, h.executionTime = true, blockInterval; h.addBlock([]byte{0xff}) }, 11},
		"an occasional true load": {func(h *harness) { h.addLoadedBlocks(true, 100, 100, 0, 0, 0, 0, 0, 0, 0, 0) }, 20},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.declareLate(spec{})
			require.Equal(t, test.expectedCount, h.countExcusedBlocks(100, func() { test.addBlocks(h) }))
		})
	}
}

func TestSlowMachinesExpectLessOfASaturatedLeader(t *testing.T) {
	for executionTime, isExcused := range map[time.Duration]bool{blockInterval / 2: false, blockInterval * 7 / 10: true} {
		h := newHarness(t)
		h.executionTime = executionTime
		h.declareLate(spec{})
		require.Equal(t, isExcused, h.countExcusedBlocks(90, func() { h.addLoadedBlocks(true, 20) }) == 90, "execution takes %s", executionTime)
	}
}

func TestDebtOfSaturationEndsWithTheTermOrTheClaims(t *testing.T) {
	for name, endDebt := range map[string]func(*harness){
		"new leader": func(h *harness) { h.leader = 3; h.runTick() },
		"no claims":  func(h *harness) { h.addLoadedBlocks(false, make([]time.Duration, 21)...) },
	} {
		h := newHarness(t)
		h.addLoadedBlocks(true, make([]time.Duration, 30)...)
		require.Zero(t, h.GetWait(), "a debt without a late transaction")
		endDebt(h)
		h.declareLate(spec{})
		h.addLoadedBlocks(true, make([]time.Duration, 7)...)
		require.Zero(t, h.GetWait(), name)
	}
}

func TestClosedWindowLimitsTheRelaysAndSlowsTheOrderCounter(t *testing.T) {
	h := newHarness(t)
	h.acknowledgementLag = 12
	for range 30 {
		h.addLoadedBlocks(false, 50)
	}
	require.Equal(t, minWitnessCount, h.countWitnesses())
	require.InDelta(t, 1.5, h.recentBlocks[len(h.recentBlocks)-1].orderDivisor, 0.01)
}

// An honest leader on such machines produces the same blocks.
func TestOmissionOnSlowMachinesEndsTheTermOrRaisesTheBaseFee(t *testing.T) {
	const blockCount = 40
	omitTransaction := func(tip int64) (isExcused, isFeeConstant bool) {
		h := newHarness(t)
		h.executionTime = blockInterval * 7 / 10
		h.declareLate(spec{Tip: tip})
		excusedCount := h.countExcusedBlocks(blockCount, func() { h.addLoadedBlocks(true, 30) })
		return excusedCount == blockCount, !h.chain.Head().Load().GetUsage().IsFull
	}
	isExcused, _ := omitTransaction(ordinaryTip + 1)
	require.False(t, isExcused, "ceiling: a higher tip than that of the blocks")
	knownbug.ExpectFailure(t, "omission at a constant base fee", func(t testing.TB) {
		isExcused, isFeeConstant := omitTransaction(ordinaryTip)
		require.False(t, isExcused && isFeeConstant, "omission at a constant base fee")
	})
}
