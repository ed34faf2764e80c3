package snapshot

import (
	"time"

	"golang.org/x/time/rate"
)

// Load is the state of a validator's own work, which has priority over the snapshots of its peers.
type Load struct {
	IsLeader, IsNextLeader bool
	// IsBusy means that finalized blocks wait for execution, or that recent blocks are full.
	IsBusy bool
}

// The CPU time for snapshots in each second, to all peers together. A leader's is not 0, because a term can last
// indefinitely, and the leader may be one of only f+1 honest validators that hold a snapshot.
const (
	busyBudget   = time.Second / 8
	leaderBudget = time.Second / 32
)

// byteCosts has the CPU time to read and hash one byte, as measured at full size. Unlike the elapsed time of a read,
// it does not rise when the goroutine is preempted.
var byteCosts = [kindCount]time.Duration{KindIndex: 5 * time.Nanosecond, KindState: 20 * time.Nanosecond}

// pacer limits the builds and the chunk reads of a Server to the spare CPU time. It is safe for concurrent use.
type pacer struct {
	getLoad func() Load
	// The limiters count nanoseconds.
	busyLimiter, leaderLimiter *rate.Limiter
}

func newPacer(getLoad func() Load) *pacer {
	burst := int(targetChunkBytes * byteCosts[KindState])
	return &pacer{getLoad, rate.NewLimiter(rate.Limit(busyBudget), burst), rate.NewLimiter(rate.Limit(leaderBudget), burst)}
}

// waitForBudget charges a chunk of byteCount bytes to the budget of the current load. It returns early once stopped is closed.
//
// The next leader counts as the leader only while it is busy, because that is when terms end. Otherwise it reads at
// most one more chunk in its term, and a small network would lack f+1 fast builders without it.
func (p *pacer) waitForBudget(stopped <-chan struct{}, kind Kind, byteCount int) {
	cost := byteCount * int(byteCosts[kind])
	switch load := p.getLoad(); {
	case load.IsLeader || load.IsNextLeader && load.IsBusy:
		waitForTokens(stopped, p.leaderLimiter, cost)
	case load.IsBusy:
		waitForTokens(stopped, p.busyLimiter, cost)
	}
}

// waitForTokens takes tokenCount tokens, a burst at a time, so that concurrent callers alternate. It returns early once stopped is closed.
func waitForTokens(stopped <-chan struct{}, limiter *rate.Limiter, tokenCount int) {
	for ; tokenCount > 0; tokenCount -= limiter.Burst() {
		select {
		case <-time.After(limiter.ReserveN(time.Now(), min(tokenCount, limiter.Burst())).Delay()):
		case <-stopped:
			return
		}
	}
}
