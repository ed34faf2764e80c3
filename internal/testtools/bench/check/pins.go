package check

import (
	"slices"

	"github.com/pinchain/pinchain/client/pinapi"
)

// checkPins derives every move and reorg of the pin from the simulator's headers.
func (c *checker) checkPins() {
	var reorgs []pinapi.Reorg
	previous := c.blocks[0].pin
	for _, block := range c.blocks {
		pin, reported := block.pin, block.reportedPin
		c.addChecked(PinMonotonic, 1)
		if reported.ExternalBlock != pin.ExternalBlock || reported.Work.Cmp(pin.Work) != 0 {
			c.addViolation(PinMonotonic, "block %d pins %s with work %d, but the simulator has no such header",
				block.Height, formatExternalBlock(reported.ExternalBlock), reported.Work)
		}
		if pin != previous && !pin.IsSuccessorOf(previous) {
			c.addViolation(PinMonotonic, "block %d moves the pin from height %d and work %d to height %d and work %d",
				block.Height, previous.Height, previous.Work, pin.Height, pin.Work)
		}
		var expected []pinapi.Reorg
		if fork := pin.FindForkPoint(previous); fork != previous {
			depth := previous.Height - fork.Height
			expected = []pinapi.Reorg{{
				Index: uint64(len(reorgs)), LocalHeight: block.Height, OldPin: previous.ExternalBlock, NewPin: pin.ExternalBlock,
				ForkPoint: fork.ExternalBlock, Depth: depth, Deep: depth >= c.network.ConfirmationDepth,
			}}
		}
		reorgs, previous = append(reorgs, expected...), pin
		if !slices.Equal(block.reorgs, expected) || reported.ReorgCount != uint64(len(reorgs)) {
			c.addViolation(ReorgVisible, "block %d has reorg count %d and events %+v, expected %d and %+v",
				block.Height, reported.ReorgCount, block.reorgs, len(reorgs), expected)
		}
	}
	c.addChecked(ReorgVisible, len(reorgs))
	if !slices.Equal(c.reorgList.Reorgs, reorgs) {
		c.addViolation(ReorgVisible, "pin_getReorgs returned %+v, expected %+v", c.reorgList.Reorgs, reorgs)
	}
}
