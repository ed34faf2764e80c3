package snapshot

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Load is the state of a validator's own work, which has priority over the snapshots of its peers.
type Load struct {
	IsLeader, IsNextLeader bool
	// IsBusy means that finalized blocks wait for execution, or that recent blocks are full.
	IsBusy bool
}

// The CPU time for snapshots in each second, to all peers together. A leader's is not 0, because a term can last
// indefinitely, and while further validators are behind, the leader may be one of only f+1 that hold a snapshot.
const (
	// reducedBudget applies to a validator that is busy or leads, and minBudget to one that is both.
	reducedBudget = time.Second / 8
	minBudget     = time.Second / 32
)

// byteCosts has the CPU time to read and hash one byte, as measured at full size. Unlike the elapsed time of a read,
// it does not rise when the goroutine is preempted.
var byteCosts = [kindCount]time.Duration{KindIndex: 5 * time.Nanosecond, KindState: 20 * time.Nanosecond}

// pacer limits the builds and the chunk reads of a Server to the spare CPU time. It is safe for concurrent use.
type pacer struct {
	getLoad func() Load
	// isLeaderNeeded is set if fewer than f+1 validators remain without f faulty ones, the requester and the leader.
	isLeaderNeeded bool
	// The limiters count nanoseconds.
	reducedLimiter, minLimiter *rate.Limiter
}

func newPacer(getLoad func() Load, set *quorum.Set) *pacer {
	burst := int(targetChunkBytes * byteCosts[KindState])
	return &pacer{
		getLoad: getLoad, isLeaderNeeded: set.Size() <= 2*set.WeakQuorum(),
		reducedLimiter: rate.NewLimiter(rate.Limit(reducedBudget), burst), minLimiter: rate.NewLimiter(rate.Limit(minBudget), burst),
	}
}

// waitForBudget charges a chunk of byteCount bytes to the budget of the current load. It returns early once stopped is closed.
//
// The next leader counts as the leader only while it is busy, because that is when terms end. Otherwise it reads at
// most one more chunk in its term, and a small network would lack f+1 fast builders without it.
func (p *pacer) waitForBudget(stopped <-chan struct{}, kind Kind, byteCount int) {
	cost := byteCount * int(byteCosts[kind])
	load := p.getLoad()
	if p.isLeaderNeeded {
		load = Load{IsBusy: load.IsBusy}
	}
	switch {
	case load.IsBusy && (load.IsLeader || load.IsNextLeader):
		waitForTokens(stopped, p.minLimiter, cost)
	case load.IsBusy || load.IsLeader:
		waitForTokens(stopped, p.reducedLimiter, cost)
	}
}

// waitForTokens takes tokenCount tokens, a burst at a time, so that concurrent callers alternate. It returns early once stopped is closed.
func waitForTokens(stopped <-chan struct{}, limiter *rate.Limiter, tokenCount int) {
	for ; tokenCount > 0; tokenCount -= limiter.Burst() {
		delay := limiter.ReserveN(time.Now(), min(tokenCount, limiter.Burst())).Delay()
		if delay == 0 { // Concurrent selects on expired timers crash the race detector in a synctest bubble.
			continue
		}
		select {
		case <-time.After(delay):
		case <-stopped:
			return
		}
	}
}
