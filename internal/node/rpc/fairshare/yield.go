package fairshare

import (
	"context"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// While a Pool yields, a worker or permit pauses for pauseFactor times as long as it was used.
	pauseFactor = 3
	// Shorter pauses than minPause are accumulated, because a timer can be a millisecond late.
	minPause = 10 * time.Millisecond
)

// SetYieldCondition makes p use a quarter of its time while shouldYield reports that more urgent work needs the cores.
// It must precede the first task.
func (p *Pool) SetYieldCondition(shouldYield func() bool) {
	p.workers.shouldYield, p.longPermits.shouldYield = shouldYield, shouldYield
}

// endRequest passes the worker on, after a pause that does not delay the caller. An attempt that DeclareLong discarded always causes
// a pause, so that a burst of long tasks cannot keep every worker busy.
func (w *worker) endRequest(isDiscarded bool) {
	s, duration := w.scheduler, time.Since(w.startTime)
	shouldPause := func() bool { return isDiscarded || s.shouldYield != nil && s.shouldYield() }
	if !shouldPause() || s.pendingPause.Add(int64(min(pauseFactor*duration, s.maxPause))) < int64(minPause) {
		w.releaseWorker(duration)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(s.pendingPause.Swap(0)))
	go func() {
		defer cancel()
		concurrency.PollUntil(ctx, minPause, func() bool { return !shouldPause() })
		w.releaseWorker(duration)
	}()
}
