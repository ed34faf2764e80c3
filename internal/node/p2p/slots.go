package p2p

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// fairSlots is a semaphore that gives a free slot to the waiting peer that was least recently given one.
// So peers that request without pause do not delay one that requests occasionally.
type fairSlots struct {
	mutex      sync.Mutex
	freeCount  int
	waiters    []*slotWaiter
	grantCount uint64
	// lastGrants holds the value of grantCount at each peer's last grant.
	lastGrants map[quorum.ValidatorIndex]uint64
}

type slotWaiter struct {
	peer    quorum.ValidatorIndex
	granted chan struct{}
}

func newFairSlots(slotCount int) *fairSlots {
	return &fairSlots{freeCount: slotCount, lastGrants: make(map[quorum.ValidatorIndex]uint64)}
}

// acquireSlot reports whether peer got a slot. It fails only if ctx ends.
func (s *fairSlots) acquireSlot(ctx context.Context, peer quorum.ValidatorIndex) bool {
	waiter := &slotWaiter{peer, make(chan struct{})}
	s.mutex.Lock()
	s.waiters = append(s.waiters, waiter)
	s.grantSlot()
	s.mutex.Unlock()
	select {
	case <-waiter.granted:
		return true
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return !s.removeWaiter(waiter)
	}
}

func (s *fairSlots) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeCount++
	s.grantSlot()
}

func (s *fairSlots) grantSlot() {
	if s.freeCount == 0 || len(s.waiters) == 0 {
		return
	}
	next := slices.MinFunc(s.waiters, func(a, b *slotWaiter) int { return cmp.Compare(s.lastGrants[a.peer], s.lastGrants[b.peer]) })
	s.removeWaiter(next)
	s.freeCount--
	s.grantCount++
	s.lastGrants[next.peer] = s.grantCount
	close(next.granted)
}

// removeWaiter reports whether waiter was still waiting.
func (s *fairSlots) removeWaiter(waiter *slotWaiter) bool {
	index := slices.Index(s.waiters, waiter)
	if index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
	}
	return index >= 0
}
