package executor

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const lookaheadCheckInterval = 250 * time.Millisecond

// ControlLookahead lets the observer wait for execution only while execution is behind the network. Otherwise it
// is the pin that trails the external chain, and attestations and the scan for end anchors need the blocks above it.
func (e *Executor) ControlLookahead(ctx context.Context) error {
	for concurrency.Sleep(ctx, lookaheadCheckInterval) {
		heights := e.Readiness.GetHeights()
		isCaughtUp := heights.Network > 0 && max(heights.Network, heights.Finalized) < heights.Executed+e.Readiness.CountBlocks(minLongReplay)
		e.Observer.SetExecutionCaughtUp(isCaughtUp)
	}
	return nil
}
