package statesync

import (
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/external/observer"
)

const (
	// A rate is measured over at least minRateWindow, and at most about maxRateWindow.
	minRateWindow = 4 * time.Second
	maxRateWindow = 10 * time.Second

	// The special results of estimateDuration.
	unknownDuration time.Duration = -1
	stalledDuration time.Duration = math.MaxInt64

	progressLogInterval = 5 * time.Second
)

// progress counts the units of one stage.
type progress struct{ done, total uint64 }

func (p progress) countRemaining() uint64 { return p.total - min(p.done, p.total) }

func (p progress) buildStatus(stage pinapi.SyncStage) pinapi.SyncStatus {
	return pinapi.SyncStatus{Stage: stage, Done: p.done, Total: max(p.done, p.total)}
}

// rateMeter holds recent samples, oldest first.
type rateMeter []rateSample

type rateSample struct {
	time time.Time
	done uint64
}

// estimateDuration adds a sample, and returns the time that the remaining units take at the recent rate.
func (m *rateMeter) estimateDuration(now time.Time, current progress) time.Duration {
	samples := append(*m, rateSample{now, current.done})
	for now.Sub(samples[0].time) > maxRateWindow && now.Sub(samples[1].time) >= minRateWindow {
		samples = samples[1:]
	}
	*m = samples
	switch window := now.Sub(samples[0].time); {
	case window < minRateWindow:
		return unknownDuration
	case current.done <= samples[0].done:
		return stalledDuration
	default:
		return time.Duration(float64(window) * float64(current.countRemaining()) / float64(current.done-samples[0].done))
	}
}

// reporter publishes and logs the progress of catch-up and of backfill. It is safe for concurrent use.
type reporter struct {
	logger        *slog.Logger
	backfillMeter rateMeter

	mutex             sync.Mutex
	catchUp, backfill pinapi.SyncStatus
	lastLogTime       time.Time
}

// reportStatus publishes status, and logs it at intervals if isLogged.
func (r *reporter) reportStatus(status pinapi.SyncStatus, timeLeft time.Duration, isLogged bool) {
	if timeLeft != unknownDuration && timeLeft != stalledDuration {
		status.SecondsLeft = new(uint64(math.Ceil(timeLeft.Seconds())))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if status.Stage == pinapi.StageBackfilling {
		r.backfill = status
	} else {
		r.catchUp = status
	}
	if isLogged && time.Since(r.lastLogTime) >= progressLogInterval {
		r.lastLogTime = time.Now()
		r.logger.Info("catching up", "stage", status.String())
	}
}

// reportBackfill is called by one goroutine at a time. Each attempt starts at 0.
func (r *reporter) reportBackfill(doneCount, totalCount uint64) {
	if doneCount == 0 {
		r.backfillMeter = nil
	}
	heights := progress{doneCount, totalCount}
	r.reportStatus(heights.buildStatus(pinapi.StageBackfilling), r.backfillMeter.estimateDuration(time.Now(), heights), doneCount > 0)
}

// GetStatus returns the state and the stage that this node is in.
func (s *Syncer) GetStatus() pinapi.SyncStatus {
	state, report := s.config.Readiness.GetState(), s.History.ReportHistory()
	status, stage := s.History.BuildStatus(report), s.getStage(state, report.Missing.ListBlocks().CountHeights())
	status.Stage, status.Done, status.Total, status.SecondsLeft = stage.Stage, stage.Done, stage.Total, stage.SecondsLeft
	status.State, status.SnapshotHeight = state, s.snapshots.GetInstalledHeight()
	status.CachedQueryCount = observer.History{Observer: s.config.Observer}.CountReplayCacheHits()
	return status
}

// getStage returns the stage with its progress. backfillCount is the number of retained blocks that are incomplete.
func (s *Syncer) getStage(state pinapi.NodeState, backfillCount uint64) pinapi.SyncStatus {
	s.reporter.mutex.Lock()
	catchUp, backfill := s.reporter.catchUp, s.reporter.backfill
	s.reporter.mutex.Unlock()
	heights := s.config.Readiness.GetHeights()
	executed := progress{uint64(heights.Executed), uint64(max(heights.Finalized, heights.Network))}
	switch isCaughtUp := state.IsAnswering() && state != pinapi.StateBacklog; {
	case isCaughtUp && backfillCount > 0:
		backfill.Stage, backfill.Total = pinapi.StageBackfilling, max(backfill.Total, backfillCount)
		backfill.Done = backfill.Total - backfillCount
		return backfill
	case isCaughtUp:
		return pinapi.SyncStatus{Stage: pinapi.StageCurrent}
	case s.isNextPayloadPruned():
		return executed.buildStatus(pinapi.StageHistoryPruned)
	case state != pinapi.StateBacklog && catchUp.Done < catchUp.Total:
		return catchUp
	case state == pinapi.StateBacklog || executed.countRemaining() > 0:
		return executed.buildStatus(pinapi.StageExecuting)
	default:
		return pinapi.SyncStatus{Stage: pinapi.StageWaiting}
	}
}
