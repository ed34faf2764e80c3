package gaps

import (
	"math"

	"github.com/pinchain/pinchain/internal/protocol"
)

// Retention returns the number of blocks that a pruning node keeps while its last one is at lastHeight. nil keeps all.
// The height below those blocks must not fall as lastHeight rises.
type Retention func(lastHeight protocol.Height) uint64

// RetainBlocks returns the Retention of a fixed blockCount, or nil for 0.
func RetainBlocks(blockCount uint64) Retention {
	if blockCount == 0 {
		return nil
	}
	return func(protocol.Height) uint64 { return blockCount }
}

// CountBlocks calls r, or returns 0 if r is nil.
func (r Retention) CountBlocks(lastHeight protocol.Height) uint64 {
	if r == nil {
		return 0
	}
	return r(lastHeight)
}

// CountSteadyBlocks is CountBlocks once all retained blocks are of the latest epoch. Nodes at different heights can compare it.
func (r Retention) CountSteadyBlocks() uint64 { return r.CountBlocks(math.MaxInt64) }

// FindPruneLimit returns the highest height that is not retained, or 0.
func (r Retention) FindPruneLimit(lastHeight protocol.Height) protocol.Height {
	if r == nil {
		return 0
	}
	return lastHeight - min(lastHeight, protocol.Height(r(lastHeight)))
}
