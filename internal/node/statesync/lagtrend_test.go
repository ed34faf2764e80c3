package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// chainRate is the growth of a simulated chain, in blocks a second.
const chainRate = 9

// replaySimulation gives a routeSelector one observation a second.
type replaySimulation struct {
	routeSelector
	now     time.Time
	current replayProgress
}

func newReplaySimulation(lag uint64) *replaySimulation {
	return &replaySimulation{current: replayProgress{executed: progress{1000, 1000 + lag}, indexed: progress{9, 9}}}
}

// countRequests executes executionRate blocks a second, and returns the number of seconds in which the node prefers a snapshot.
func (s *replaySimulation) countRequests(secondCount int, executionRate uint64) (requestCount int) {
	for range secondCount {
		executed := &s.current.executed
		executed.total += chainRate
		executed.done, s.now = min(executed.done+executionRate, executed.total), s.now.Add(time.Second)
		if s.observeReplay(s.now, s.current); s.prefersSnapshot(manifestDuration) {
			requestCount++
		}
	}
	return requestCount
}

func TestSlowNodeRequestsASnapshotOnlyOnceItIsFasterThanTheChain(t *testing.T) {
	s := newReplaySimulation(0)
	require.Zero(t, s.countRequests(600, chainRate-4))
	for range 5 {
		require.Zero(t, s.countRequests(20, chainRate+4)+s.countRequests(20, chainRate-4), "the lag varies by 80 blocks")
	}
	require.Positive(t, s.countRequests(15, 2*chainRate))
	s.countRequests(20, chainRate-4)
	require.Zero(t, s.countRequests(600, chainRate-4), "the overload has resumed")
}

func TestSlowNodeRequestsOneSnapshotAfterAnAbsence(t *testing.T) {
	s := newReplaySimulation(10_000)
	require.Equal(t, 56, s.countRequests(60, chainRate-4), "expected a request in each second after minRateWindow")
	s.recordInstallation()
	s.current.executed.done = s.current.executed.total - 450
	require.Zero(t, s.countRequests(600, chainRate-4))
}

func TestSlowNodeRequestsASnapshotThatItNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		executionRate uint64
		edit          func(*replayProgress)
	}{
		"the next block is pruned": {0, func(*replayProgress) {}},
		"a payload was skipped":    {1, func(p *replayProgress) { p.needsSkippedPayload = true }},
		"the index is far behind":  {1, func(p *replayProgress) { p.indexed.total += 20_000 }},
		"a partition has ended":    {1, func(p *replayProgress) { p.executed.total += 3000 }},
	} {
		s := newReplaySimulation(0)
		require.Zero(t, s.countRequests(100, chainRate-4), name)
		test.edit(&s.current)
		require.Positive(t, s.countRequests(12, test.executionRate), name)
	}
}
