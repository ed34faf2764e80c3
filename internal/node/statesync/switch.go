package statesync

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// MinSnapshotLag is the number of blocks by which a node must be behind to install a snapshot.
	MinSnapshotLag = snapshot.Interval
	// The pause after a failed download doubles between these limits.
	minSnapshotRetryInterval = 20 * time.Second
	maxSnapshotRetryInterval = 5 * time.Minute
)

// selectSnapshot reports the progress of replay, until a snapshot is faster and available.
func (s *Syncer) selectSnapshot(ctx context.Context) (*snapshot.Selected, error) {
	var (
		search      *snapshot.Search
		isPreloaded atomic.Bool
	)
	go func() {
		s.config.Chain.WaitForPreload()
		isPreloaded.Store(true)
	}()
	for hasChunks := true; concurrency.Sleep(ctx, pollInterval); {
		// Deleting the chunks of an installed snapshot takes seconds, for which execution does not wait.
		if hasChunks && (s.hasInstalledChunks || s.config.Readiness.CheckCurrent() == nil) {
			if err := os.RemoveAll(s.config.Directory); err != nil {
				return nil, err
			}
			hasChunks, s.hasInstalledChunks = false, false
		}
		s.selector.observeReplay(time.Now(), s.measureReplay(!isPreloaded.Load()))
		if !s.selector.isBehind() {
			search = nil
		}
		if !s.selector.prefersSnapshot(manifestDuration) || !s.maySkipBlocks(ctx) || !s.snapshotRetry.IsDue() && !s.isReplayImpossible() {
			s.reporter.reportStatus(s.selector.status, s.selector.replayDuration, s.selector.isBehind())
			continue
		}
		if kind := s.selector.selectFirstKind(); search == nil || search.GetKind() != kind || search.HasFailed() {
			search = s.snapshots.NewSearch(kind, 0)
		}
		selected, err := s.advanceSearch(ctx, search)
		if errors.Is(err, errkind.ErrUnavailable) {
			s.config.Logger.Debug("no snapshot yet", "error", err)
			continue
		}
		if err != nil {
			return nil, err
		}
		s.selector.snapshotBytes = selected.EstimateBytes()
		s.selector.observeReplay(time.Now(), s.measureReplay(!isPreloaded.Load())) // Only now are the headers sure to reach the snapshot's pin.
		if s.selector.shouldInstall(selected.GetKind(), selected.Height) {
			return selected, nil
		}
	}
	return nil, ctx.Err()
}

// advanceSearch reports the progress and the failure of search.
func (s *Syncer) advanceSearch(ctx context.Context, search *snapshot.Search) (*snapshot.Selected, error) {
	selected, err := search.Advance(ctx)
	if search.HasFailed() {
		s.hasSnapshotFailed.Store(true)
	}
	threshold := s.config.Network.ValidatorSet.WeakQuorum()
	signatures := progress{uint64(min(search.CountSignatures(), threshold-1)), uint64(threshold)}
	s.reporter.reportStatus(signatures.buildStatus(pinapi.StageSnapshotManifest), unknownDuration, true)
	return selected, err
}

// installSnapshot is snapshot.Client.Install, after which the route is a new decision.
func (s *Syncer) installSnapshot(ctx context.Context, selected *snapshot.Selected) error {
	var meter rateMeter
	if err := s.snapshots.Install(ctx, selected, func(stage pinapi.SyncStage, done, total uint64) {
		current, timeLeft := progress{done, total}, unknownDuration
		if stage == pinapi.StageSnapshotDownload {
			timeLeft = meter.estimateDuration(time.Now(), current)
		}
		s.reporter.reportStatus(current.buildStatus(stage), timeLeft, true)
	}); err != nil {
		return err
	}
	s.hasInstalledChunks = true
	s.snapshotRetry.ResetInterval()
	s.History.ResetBackoff()
	s.selector.recordInstallation()
	return nil
}

func (s *Syncer) getExecutedHeight() protocol.Height { return s.config.Chain.Head().Load().Height() }

func (s *Syncer) measureReplay(isPreloading bool) replayProgress {
	executedHeight, observed := s.getExecutedHeight(), s.config.Observer.GetStatus()
	return replayProgress{
		executed:            progress{uint64(executedHeight), uint64(s.config.Readiness.GetHeights().Network)},
		indexed:             progress{uint64(observed.Tip.Height), uint64(observed.HeaderHeight)},
		needsSkippedPayload: s.History.NeedsSkippedPayload(),
		isPreloading:        isPreloading,
	}
}
