package inclusion

import "time"

const (
	// busyPercent is the share of the time from which the execution of blocks with room shows that the machines are slower than the rates.
	busyPercent = 66
	// A saturated leader validates in batches, so a single block can use up the budget. Below maxSaturatedLoad, that block does not
	// show that the leader has caught up.
	maxSaturatedLoad = 0.8
)

// windowLoad describes the executed blocks of the last window.
type windowLoad struct {
	// load is the share of the rates that they have used.
	load              float64
	hasSaturatedBlock bool
	// isBusy means that one of them is saturated, or that they have kept this validator's execution busy. Transactions are then late
	// although the leader is honest, and each copy of one delays the others further.
	isBusy bool
}

func (m *Monitor) measureWindow() (measured windowLoad) {
	var duration, cost, executionTime time.Duration
	for _, block := range m.recentBlocks[max(len(m.recentBlocks)-int(m.capacity.CountWindowBlocks()), 0):] {
		duration, cost = duration+block.duration, cost+block.cost
		measured.hasSaturatedBlock = measured.hasSaturatedBlock || block.isSaturated
		if !block.isFull {
			executionTime += block.executionTime
		}
	}
	measured.load = float64(cost) / float64(max(duration, 1))
	measured.isBusy = measured.hasSaturatedBlock || executionTime > duration*busyPercent/100
	return measured
}
