package execution

import (
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/platform/process"
)

// priority puts speculation behind all other threads of the machine. A speculation starts on every core just when its
// block's votes need one, and nobody needs its result before those votes. See journal/decisions/critical-path.md.
type priority struct {
	// isAwaited is set while Chain.Execute waits for a finalized block.
	isAwaited atomic.Bool
}

// yieldIfSpeculative is called between two transactions, with no lock held.
func (p *priority) yieldIfSpeculative() {
	if !p.isAwaited.Load() {
		process.YieldCore()
	}
}
