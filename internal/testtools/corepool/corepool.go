// Package corepool runs as many tests of whole networks at once as the machine has cores for.
package corepool

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

// admissionDelay lets the parallel tests, which resume together, all queue before one is selected.
const admissionDelay = 100 * time.Millisecond

var machine = pool{freeCount: runtime.GOMAXPROCS(0)}

// RunInParallel marks t as parallel, and reserves coreCount cores, or all of a smaller machine, until its cleanup has ended.
// Tests start in descending order of coreCount times expectedDuration, which may be zero, as far as their cores are free.
func RunInParallel(t *testing.T, coreCount int, expectedDuration time.Duration) {
	t.Parallel()
	t.Cleanup(machine.reserveCores(min(coreCount, runtime.GOMAXPROCS(0)), expectedDuration))
}

type pool struct {
	mutex     sync.Mutex
	freeCount int
	waiting   []request
}

type request struct {
	coreCount int
	duration  time.Duration
	granted   chan struct{}
}

func (r request) getCoreTime() time.Duration { return time.Duration(r.coreCount) * r.duration }

func (p *pool) reserveCores(coreCount int, duration time.Duration) (release func()) {
	granted := make(chan struct{})
	p.mutex.Lock()
	p.waiting = append(p.waiting, request{coreCount, duration, granted})
	p.mutex.Unlock()
	time.Sleep(admissionDelay)
	p.grantRequests(0)
	<-granted
	return func() { p.grantRequests(coreCount) }
}

func (p *pool) grantRequests(releasedCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeCount += releasedCount
	slices.SortStableFunc(p.waiting, func(a, b request) int { return cmp.Compare(b.getCoreTime(), a.getCoreTime()) })
	var remaining []request
	for _, next := range p.waiting {
		if next.coreCount > p.freeCount {
			remaining = append(remaining, next)
			continue
		}
		p.freeCount -= next.coreCount
		close(next.granted)
	}
	p.waiting = remaining
}
