package inclusion

import "time"

const (
	// busyPercent is the share of the time from which the execution of blocks with room shows that the machines are slower than the rates.
	busyPercent = 66
	// Full blocks below maxLimitedLoad are limited by the machines, and not by the budget.
	maxLimitedLoad = 0.8
	// A leader whose machine is the limit takes longer than relayTimeout to validate a relay, and meanwhile proposes whatever it has
	// validated. Its order counter grows by at most 1/orderSlowdown of the chain's time.
	orderSlowdown = 3
)

// windowLoad describes the executed blocks of the last window.
type windowLoad struct {
	// load is the share of the rates that they have used.
	load float64
	// isLimited means that the machines limit the throughput: a block is saturated, or all are full at a low load.
	isLimited bool
	// isBusy also covers blocks with room that have kept this validator's execution busy. Transactions are then late although the
	// leader is honest, and each copy of one delays the others further.
	isBusy bool
}

func (m *Monitor) measureWindow() (measured windowLoad) {
	var duration, cost, executionTime time.Duration
	// Blocks that an earlier leader's work has filled say nothing about this one.
	areAllFull := len(m.recentBlocks) > 0 && m.recentBlocks[len(m.recentBlocks)-1].acknowledgedHeight >= m.witnessed.inheritedHeight
	for _, block := range m.recentBlocks[max(len(m.recentBlocks)-int(m.capacity.CountWindowBlocks()), 0):] {
		duration, cost, measured.isLimited = duration+block.duration, cost+block.cost, measured.isLimited || block.isSaturated
		if !block.isFull {
			areAllFull, executionTime = false, executionTime+block.executionTime
		}
	}
	measured.load = float64(cost) / float64(max(duration, 1))
	measured.isLimited = measured.isLimited || areAllFull && measured.load < maxLimitedLoad
	measured.isBusy = measured.isLimited || executionTime > duration*busyPercent/100
	return measured
}

// computeOrderDivisor returns the divisor of what last, the latest block of w, adds to an order counter. It follows the load, so a
// leader gets the same time whatever the sizes of its blocks.
func (w windowLoad) computeOrderDivisor(last *blockFacts) float64 {
	if last.isSaturated || w.isLimited && w.load < maxLimitedLoad {
		return max(orderSlowdown*w.load, 1)
	}
	return 1
}
