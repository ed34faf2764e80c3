// Package corepool runs as many tests of whole networks at once as the machine has cores for.
package corepool

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

// admissionDelay lets the parallel tests, which resume together, all queue before one is selected.
const admissionDelay = 100 * time.Millisecond

// coreCountVariable names the environment variable that lowers the number of cores to share, on a host that steals CPU time.
const coreCountVariable = "PINCHAIN_TEST_CORES"

var (
	machineCoreCount, machineError = parseCoreCount(os.Getenv(coreCountVariable), runtime.GOMAXPROCS(0))
	machine                        = pool{freeCount: machineCoreCount}
)

func parseCoreCount(text string, availableCount int) (int, error) {
	count, err := strconv.Atoi(cmp.Or(text, strconv.Itoa(availableCount)))
	if err != nil || count < 1 {
		return 0, fmt.Errorf("%s is %q, expected a positive integer", coreCountVariable, text)
	}
	return min(count, availableCount), nil
}

// RunInParallel marks t as parallel, and reserves coreCount cores, or all of a smaller machine, until its cleanup has ended.
// Tests start in descending order of coreCount times expectedDuration, which may be zero, as far as their cores are free.
func RunInParallel(t *testing.T, coreCount int, expectedDuration time.Duration) {
	if machineError != nil {
		t.Fatal(machineError)
	}
	t.Parallel()
	t.Cleanup(machine.reserveCores(min(coreCount, machineCoreCount), expectedDuration))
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
