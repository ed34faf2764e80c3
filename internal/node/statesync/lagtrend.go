package statesync

import "github.com/pinchain/pinchain/internal/node/statesync/snapshot"

// The changes of the lag, in blocks, that reverse a lagTrend. The lag of a node that barely keeps up varies by about
// 100 blocks, so a rate over maxRateWindow cannot show whether it is faster than the chain.
const (
	minLagDecrease = snapshot.Interval
	minLagIncrease = snapshot.Interval / 2
)

// lagTrend tracks whether a node would stay current after a snapshot. Its zero value is that of a node at its start.
type lagTrend struct {
	// networkHeight is that of the last observation.
	networkHeight uint64
	// followsAbsence is set while the lag stems from a shutdown, a suspension or a partition, and so is no measure of execution.
	followsAbsence bool
	isDecreasing   bool
	// extremeLag is the minimum lag since isDecreasing was set, or the maximum since it was cleared.
	extremeLag uint64
}

// observeLag must be called every pollInterval, because it treats snapshot.Interval new blocks between two calls as an absence.
func (t *lagTrend) observeLag(executed progress) {
	lag, newBlockCount := executed.countRemaining(), progress{t.networkHeight, executed.total}.countRemaining()
	t.networkHeight = executed.total
	t.followsAbsence = lag >= snapshot.Interval && (t.followsAbsence || newBlockCount >= snapshot.Interval)
	switch {
	case t.isDecreasing && lag >= t.extremeLag+minLagIncrease, !t.isDecreasing && lag+minLagDecrease <= t.extremeLag:
		t.isDecreasing, t.extremeLag = !t.isDecreasing, lag
	case t.isDecreasing:
		t.extremeLag = min(t.extremeLag, lag)
	default:
		t.extremeLag = max(t.extremeLag, lag)
	}
}

// isExecutionTooSlow reports whether the lag arose while the node was running, and has not decreased since.
func (t *lagTrend) isExecutionTooSlow() bool { return !t.followsAbsence && !t.isDecreasing }
