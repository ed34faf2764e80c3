package check

import (
	"slices"
	"sort"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// The limits of the liveness checks.
const (
	maxBlockGap = 10 * time.Second
	// maxServedBlockAge is a node's own limit of 5 s, plus a margin for the delay of a poll.
	maxServedBlockAge = 10 * time.Second
	// maxPinDelay bounds pin_recovery and pin_freshness.
	maxPinDelay = 30 * time.Second
	// maxRecoveredDistance is the number of blocks by which a recovered pin may trail the lagged tip.
	maxRecoveredDistance = 2
	// restartGracePeriod bounds the wait for the first block after more than f validators were faulty.
	restartGracePeriod = 30 * time.Second
)

// externalState is a poll of the simulator.
type externalState struct {
	*record.SimulatorStatus
	// tip is the first of Tips with the most work.
	tip *chainmodel.Block
}

// isVisible reports whether every observer can learn the tip.
func (s externalState) isVisible() bool { return !s.IsSplit && !s.IsWithholding }

// timeline places local and external blocks on the monitor's clock.
type timeline struct {
	*checker
	// period runs from the first answer of a serving validator to the last poll of the simulator.
	period interval
	states []externalState
	// seenAt has, by height, the time at which an honest validator first reported the block or a
	// descendant. The blocks up to initialHeight were finalized before period.
	seenAt        []record.Time
	initialHeight int
	// pinStalls has the periods in which the pin may stall, sorted by start.
	pinStalls []interval
}

func (t *timeline) checkLiveness() *Result {
	t.checkBlockGaps()
	t.countBlocksDuringDisagreement()
	t.checkReadFreshness()
	t.checkConvergence()
	t.checkPinLag()
	return &Result{
		Blocks: t.listBlockMetrics(), PinDelays: t.checkPinDelays(), PinRecoveries: t.checkPinRecoveries(),
		SuperfinalDistances: t.listSuperfinalDistances(), UnreadyPolls: t.listUnreadyPolls(), LeaderChanges: t.listLeaderChanges(),
		HonestLeaderReplacements: t.listHonestLeaderReplacements(),
	}
}

func (c *checker) buildTimeline() *timeline {
	t := &timeline{checker: c}
	for _, status := range c.statuses[slices.IndexFunc(c.statuses, (*record.ValidatorStatus).IsServing):] {
		height := int(min(status.CertifiedHeight, uint64(len(c.blocks)-1)))
		if t.seenAt == nil {
			t.period.start, t.initialHeight = status.Time, height
		}
		for len(t.seenAt) <= height {
			t.seenAt = append(t.seenAt, status.Time)
		}
	}
	t.period.end = max(t.period.start, c.simulatorStatuses[len(c.simulatorStatuses)-1].Time)
	t.pinStalls = t.listSuspensions(append(slices.Clone(faultyEffects), record.EffectFeedLoss)...)
	for index, status := range c.simulatorStatuses {
		state := externalState{status, c.tree.GetBlock(status.Tips[0])}
		for _, hash := range status.Tips {
			if tip := c.tree.GetBlock(hash); tip.Work.Cmp(state.tip.Work) > 0 {
				state.tip = tip
			}
		}
		switch {
		case state.isVisible():
		case index > 0 && !t.states[index-1].isVisible():
			t.pinStalls[len(t.pinStalls)-1].end = state.Time
		default:
			t.pinStalls = append(t.pinStalls, interval{state.Time, state.Time})
		}
		t.states = append(t.states, state)
	}
	sortIntervals(t.pinStalls)
	return t
}

// getPinAt returns the pin of the latest block that had been seen at instant.
func (t *timeline) getPinAt(instant record.Time) *chainmodel.Block {
	return t.blocks[max(t.countSeenBlocks(instant)-1, 0)].pin
}

func (t *timeline) countSeenBlocks(instant record.Time) int {
	return sort.Search(len(t.seenAt), func(height int) bool { return t.seenAt[height] > instant })
}

// getStateAt returns the last poll of the simulator up to instant, or else the first poll.
func (t *timeline) getStateAt(instant record.Time) externalState {
	pollCount := sort.Search(len(t.states), func(index int) bool { return t.states[index].Time > instant })
	return t.states[max(pollCount-1, 0)]
}

func (t *timeline) getLaggedBlock(tip *chainmodel.Block) *chainmodel.Block {
	return tip.GetAncestor(tip.Height - min(tip.Height, t.network.PinLag))
}

func (t *timeline) listBlockMetrics() (blocks []BlockMetrics) {
	for height := t.initialHeight + 1; height < len(t.seenAt) && t.seenAt[height] <= t.period.end; height++ {
		metrics := t.blocks[height].BlockMetrics
		metrics.SeenAt, metrics.Gap = t.seenAt[height].ToTime(), t.seenAt[height].Sub(t.seenAt[height-1])
		blocks = append(blocks, metrics)
	}
	return blocks
}

func (t *timeline) listSuperfinalDistances() (samples []Sample[int]) {
	nextHeight := t.initialHeight + 1
	for height, superfinalAt := range t.seenAt {
		for ; superfinalAt <= t.period.end && nextHeight < height && uint64(nextHeight) <= t.blocks[height].superfinalHeight; nextHeight++ {
			finalizedAt := t.seenAt[nextHeight]
			distance := int(t.getStateAt(superfinalAt).tip.Height) - int(t.getStateAt(finalizedAt).tip.Height)
			samples = append(samples, Sample[int]{finalizedAt.ToTime(), distance})
		}
	}
	return samples
}
