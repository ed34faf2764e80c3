package statesync

import (
	"math"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// The estimate of a snapshot's duration: the peers build the manifest, and this node downloads,
	// verifies and installs it on a link of 1 Gbit/s.
	manifestDuration       = 20 * time.Second
	installDuration        = 10 * time.Second
	snapshotBytesPerSecond = 100e6
	// maxSteadyIndexLag is the number of external blocks by which the index of a current node can
	// trail the headers.
	maxSteadyIndexLag = 16
)

// selectRoute returns Settings.Route, unless that is unsafe or impossible for this node in this epoch.
func (c Config) selectRoute() Route {
	if c.Signer == nil && c.HasConfiguredUpstream {
		return RouteReplay // A snapshot needs f+1 signers, which the upstream need not have.
	}
	route := c.Route
	if route == RouteSnapshot && c.Readiness.CheckCurrent() == nil {
		route = RouteAuto // A node that enters an epoch on time must not suspend its execution.
	}
	if route == RouteAuto && c.NeedsEveryBlock {
		return RouteReplay
	}
	return route
}

// replayProgress is one observation of the replay route.
type replayProgress struct {
	// executed counts local blocks, and indexed counts external ones.
	executed, indexed progress
	// needsSkippedPayload means that a snapshot was interrupted, or that pruned history must be executed again.
	needsSkippedPayload bool
	// isPreloading means that execution waits for the state cache.
	isPreloading bool
}

// routeSelector decides between the routes from the measured speed of replay. It has no clock or I/O.
type routeSelector struct {
	route Route
	// snapshotBytes is the size of the last manifest's snapshot, or 0.
	snapshotBytes uint64
	// residualLag is the least number of blocks by which this node has been behind since its last
	// snapshot, or 0. Another snapshot would leave it about as far behind.
	residualLag uint64
	trend       lagTrend

	observed                     replayProgress
	executionMeter, indexerMeter rateMeter
	// status is that of replay, without its time left.
	status         pinapi.SyncStatus
	replayDuration time.Duration
	// needsIndex is set if the index is too far behind to catch up during the download of the state.
	needsIndex bool
}

// isBehind reports whether a snapshot height lies between this node and the network, however both are aligned.
func (r *routeSelector) isBehind() bool {
	return r.observed.executed.countRemaining() >= snapshot.Interval
}

// observeReplay updates the estimate of replay's duration. Execution and indexing overlap, and
// execution may wait for the index.
func (r *routeSelector) observeReplay(now time.Time, observed replayProgress) {
	wasBehind := r.isBehind()
	if r.observed = observed; r.isBehind() && !wasBehind {
		// The speed before a pause or a partition says nothing about the speed of catching up.
		r.executionMeter, r.indexerMeter = nil, nil
	}
	if observed.isPreloading {
		r.executionMeter = nil
	}
	r.trend.observeLag(observed.executed)
	r.residualLag = min(r.residualLag, observed.executed.countRemaining())
	executing, indexing := r.executionMeter.estimateDuration(now, observed.executed), r.indexerMeter.estimateDuration(now, observed.indexed)
	// The height of the index is 0 until an external peer has announced a chain.
	r.needsIndex = observed.indexed.done == 0 ||
		observed.indexed.countRemaining() > maxSteadyIndexLag && (indexing == unknownDuration || indexing > installDuration)
	switch {
	case observed.indexed.countRemaining() <= maxSteadyIndexLag || indexing == stalledDuration:
		r.status, r.replayDuration = observed.executed.buildStatus(pinapi.StageExecuting), executing
	case executing == stalledDuration || indexing >= executing:
		r.status, r.replayDuration = observed.indexed.buildStatus(pinapi.StageIndexing), indexing
	default:
		r.status, r.replayDuration = observed.executed.buildStatus(pinapi.StageExecuting), executing
	}
}

// prefersSnapshot reports whether a snapshot, whose download can start after delay, beats replay.
func (r *routeSelector) prefersSnapshot(delay time.Duration) bool {
	if !r.isBehind() || r.route == RouteReplay {
		return false
	}
	snapshotDuration := delay + installDuration + time.Duration(r.snapshotBytes)*(time.Second/snapshotBytesPerSecond)
	isFaster := r.replayDuration > snapshotDuration && r.observed.executed.countRemaining()-r.residualLag >= snapshot.Interval
	return r.route == RouteSnapshot || r.observed.needsSkippedPayload || isFaster && !r.wouldFallBehindAgain()
}

// wouldFallBehindAgain reports whether the speed of execution causes the lag. A snapshot does remove the other causes:
// a stall, as on a pruned block, and an index that is far behind.
func (r *routeSelector) wouldFallBehindAgain() bool {
	isIndexBehind := r.needsIndex && r.observed.indexed.countRemaining() > maxSteadyIndexLag
	return r.trend.isExecutionTooSlow() && r.replayDuration != stalledDuration && !isIndexBehind
}

// shouldInstall counts only the blocks that the snapshot at height skips. The state that follows an index is selected later.
func (r *routeSelector) shouldInstall(kind snapshot.Kind, height protocol.Height) bool {
	skipping, executed := *r, r.observed.executed
	if kind == snapshot.KindState && r.replayDuration != stalledDuration && r.isBehind() {
		skippedCount := progress{executed.done, min(uint64(height), executed.total)}.countRemaining()
		skipping.replayDuration = r.replayDuration / time.Duration(executed.countRemaining()) * time.Duration(skippedCount)
	}
	return kind == r.selectFirstKind() && skipping.prefersSnapshot(0)
}

// selectFirstKind returns the snapshot with which a download starts.
func (r *routeSelector) selectFirstKind() snapshot.Kind {
	if r.needsIndex {
		return snapshot.KindIndex
	}
	return snapshot.KindState
}

// recordInstallation makes the blocks that follow a snapshot a new decision, whatever route was configured.
// The blocks that were finalized during the download do not count as an absence.
func (r *routeSelector) recordInstallation() {
	*r = routeSelector{route: RouteAuto, snapshotBytes: r.snapshotBytes, residualLag: math.MaxUint64, trend: lagTrend{networkHeight: math.MaxUint64}}
}
