package protocol

import "time"

// A leader that validates transactions more slowly than the rates cannot fill its blocks, so it sets Payload.IsSaturated. Nobody can
// verify that claim. It makes a block full, and so raises the base fee, only if the paid work of the recent blocks confirms it.
const (
	// MinLoadPercent is the share of the rates that a leader must sustain for its claims to be believed. It exceeds
	// sustainedLoadPercent, so no leader omits a transaction for long at a constant base fee.
	MinLoadPercent = 40
	// executionTimePercent makes a validator whose execution is busy for two thirds of the time accept any throughput.
	executionTimePercent = 60
	// sustainedLoadPercent is the share of the rates that confirms a claim with Rules.TracksSurplus.
	sustainedLoadPercent = 35
	// blockLoadPercent is the share that confirms it in rules version 4.
	blockLoadPercent = 40
)

// ComputeLocalCost returns what blocks of cost count toward MinLoadPercent on a validator that took executionTime for them. So machines
// that are slower than the rates expect less of their leader. No block depends on the result.
func ComputeLocalCost(cost, executionTime time.Duration) time.Duration {
	return max(cost, executionTime*executionTimePercent/100)
}

// GetLoadMargin returns the cost by which the sum over consecutive blocks may differ from their mean load. It exceeds MaxBudget,
// so a leader cannot reach it by moving work into one block.
func (c *Capacity) GetLoadMargin() time.Duration { return computeDefaultWindow(c.BlockInterval) / 2 }

// computeSurplus returns Balance.Surplus if the block ends here. Every block counts by its cost and its duration, so their sizes
// and timestamps do not matter. The upper bound ends the confirmation soon after the load.
func (m *BlockMeter) computeSurplus() time.Duration {
	c := m.capacity
	if !c.Rules.TracksSurplus {
		return 0
	}
	surplus := m.initial.Surplus + c.ComputeCost(m.paid.Sum) - convertMilliseconds(m.elapsedMilliseconds)*sustainedLoadPercent/100
	return min(max(surplus, 0), 2*c.GetLoadMargin())
}

func (m *BlockMeter) confirmsSaturation() bool {
	c := m.capacity
	if c.Rules.TracksSurplus {
		return m.computeSurplus() >= c.GetLoadMargin()
	}
	meanCost := c.ComputeCost(c.ComputeWork(c.Window).Subtract(m.GetWindowRoom())) / time.Duration(m.unacknowledgedCount)
	return max(c.ComputeCost(m.paid.Sum), meanCost) >= convertMilliseconds(m.elapsedMilliseconds)*blockLoadPercent/100
}
