package check

import (
	"slices"
	"sort"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// checkPinLag requires that each pin had pin_lag descendants when it was finalized. A poll's content
// can be older than its arrival, so the check includes the second poll that arrived after the block.
// It skips a pin that is orphaned by then: its descendants may have existed only between two polls.
func (t *timeline) checkPinLag() {
	// hasLag is closed under ancestry.
	hasLag, pollCount := make(map[*chainmodel.Block]bool), 0
	for height := t.initialHeight + 1; height < len(t.seenAt); height++ {
		for ; pollCount < 2 || t.states[pollCount-2].Time < t.seenAt[height]; pollCount++ {
			if pollCount == len(t.states) {
				return
			}
			for _, hash := range t.states[pollCount].Tips {
				for block := t.getLaggedBlock(t.tree.GetBlock(hash)); block != nil && !hasLag[block]; block = block.Parent {
					hasLag[block] = true
				}
			}
		}
		if pin := t.blocks[height].pin; pin != t.blocks[height-1].pin && !hasLag[pin] && t.states[pollCount-1].tip.HasAncestor(pin) {
			t.addViolation(PinMonotonic, "block %d pins %s before it has %d descendants", height, formatExternalBlock(pin.ExternalBlock), t.network.PinLag)
		}
	}
}

// checkPinDelays measures the pin delay of each external block that is released during the run.
func (t *timeline) checkPinDelays() (samples []Sample[time.Duration]) {
	released := t.states[0].tip
	for _, state := range t.states {
		if !state.isVisible() || !state.tip.IsSuccessorOf(released) {
			continue
		}
		releasedAt := max(t.period.start, state.Time.Add(time.Duration(state.DeliveryDelayMs)*time.Millisecond))
		for height := released.Height + 1; height <= state.tip.Height; height++ {
			if delay, isPinned := t.checkPinDelay(t.getLaggedBlock(state.tip.GetAncestor(height)), releasedAt); isPinned {
				samples = append(samples, Sample[time.Duration]{releasedAt.ToTime(), delay})
			}
		}
		released = state.tip
	}
	return samples
}

// checkPinDelay accepts a pin on any branch with the height and work of target, because a reorg can
// remove target before it is pinned.
func (t *timeline) checkPinDelay(target *chainmodel.Block, releasedAt record.Time) (delay time.Duration, isPinned bool) {
	height := sort.Search(len(t.seenAt), func(height int) bool {
		pin := t.blocks[height].pin
		return pin.Height >= target.Height && pin.Work.Cmp(target.Work) >= 0
	})
	wait := interval{releasedAt, max(releasedAt, t.period.end)}
	if isPinned = height < len(t.seenAt) && t.seenAt[height] <= t.period.end; isPinned {
		wait.end = max(releasedAt, t.seenAt[height])
		t.addChecked(PinFreshness, 1)
	}
	if length := wait.findLongestRemainder(t.pinStalls); length > maxPinDelay {
		t.addViolation(PinFreshness, "external height %d could be pinned from %s, but was not for %s, expected at most %s", target.Height, releasedAt, length, maxPinDelay)
	}
	return wait.end.Sub(wait.start), isPinned
}

// checkPinRecoveries measures each recovery from the last poll that showed the split.
func (t *timeline) checkPinRecoveries() (samples []Sample[time.Duration]) {
	for index := 1; index < len(t.states); index++ {
		if !t.states[index-1].IsSplit || t.states[index].IsSplit {
			continue
		}
		healedAt := t.states[index-1].Time
		wait, hasRecovered := t.findRecovery(healedAt, t.states[index:])
		if hasRecovered {
			t.addChecked(PinRecovery, 1)
			samples = append(samples, Sample[time.Duration]{healedAt.ToTime(), wait.end.Sub(wait.start)})
		}
		if length := wait.findLongestRemainder(t.pinStalls); length > maxPinDelay {
			t.addViolation(PinRecovery, "after the heal at %s the pin trailed the lagged tip for %s, expected at most %s", healedAt, length, maxPinDelay)
		}
	}
	return samples
}

// findRecovery returns the wait until the pin is on the best chain and near its lagged tip, or else
// until the next split or the end of states. The wait starts once the lagged tip is a successor.
func (t *timeline) findRecovery(healedAt record.Time, states []externalState) (wait interval, hasRecovered bool) {
	if end := slices.IndexFunc(states, func(state externalState) bool { return state.IsSplit }); end >= 0 {
		states = states[:end]
	}
	wait.start = healedAt
	for _, state := range states {
		wait.end = state.Time
		pin, lagged := t.getPinAt(state.Time), t.getLaggedBlock(state.tip)
		if state.tip.HasAncestor(pin) && pin.Height+maxRecoveredDistance >= lagged.Height {
			return wait, true
		}
		if !lagged.IsSuccessorOf(pin) {
			wait.start = state.Time
		}
	}
	return wait, false
}
