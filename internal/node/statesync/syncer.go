// Package statesync runs a node's execution, and brings its output index and state up to date by replay or from a snapshot.
//
// Replay runs by default, and its speed is measured. When a snapshot would be faster, replay stops, the payload log
// skips to the snapshot's height, and package snapshot replaces index and state in place. Package history then
// backfills the skipped payloads and blocks.
//
// Invariants:
//   - Consensus never waits for this package.
//   - The payload log, the index and the chain each commit atomically, in that order. After a crash
//     between them, either route continues.
//   - A snapshot skips a retained block that no peer retains only if replay cannot derive it.
package statesync

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// pollInterval is the period of the route decision, and of the search for a stall.
const pollInterval = time.Second

// Config holds the dependencies of a Syncer.
type Config struct {
	history.Config
	Route Route
	// NeedsEveryBlock is set if the node keeps what a snapshot skips: old states, or the bodies of unpinned forks.
	NeedsEveryBlock bool
	// HasConfiguredUpstream is set if the node, while it is a follower, dials only some validators.
	HasConfiguredUpstream bool
	// Directory holds the downloaded chunks until their snapshot is installed. Its parent holds index and state.
	Directory string

	// GetLoad is that of snapshot.Config.
	GetLoad func() snapshot.Load
	// ExecutePayloads feeds Payloads to Chain until ctx ends. It is called again after each snapshot.
	ExecutePayloads func(ctx context.Context) error
	// ObserveOutputs receives the records of an imported index, concurrently. It must not retain them.
	ObserveOutputs func([]recordstore.Record)
}

// Syncer runs execution, and replaces it by a snapshot when that is faster.
type Syncer struct {
	// History shares the embedded history.Config of config.
	History        *history.Keeper
	config         Config
	reporter       reporter
	snapshotServer *snapshot.Server
	snapshots      *snapshot.Client
	// hasSnapshotFailed is set once the validators have refused a snapshot, or have not delivered it in time.
	hasSnapshotFailed atomic.Bool
	// hasInstalledChunks is set from an installation until config.Directory is deleted.
	hasInstalledChunks bool
	// snapshotRetry lets replay continue after a failed download, because each attempt stops it.
	snapshotRetry peerpoll.Backoff
	selector      routeSelector
	guard         skipGuard
}

// New registers with config.Mesh, which must not run yet.
func New(config Config) *Syncer {
	config.Route = config.selectRoute()
	s := &Syncer{config: config, selector: routeSelector{route: config.Route}, reporter: reporter{logger: config.Logger}}
	s.guard.startHeight = config.Payloads.Last().Load().Height
	s.History = history.NewKeeper(&s.config.Config, s.reporter.reportBackfill)
	s.snapshotServer, s.snapshots = snapshot.Open(snapshot.Config{
		Network: config.Network, Signer: config.Signer, Directory: config.Directory, UploadLimiter: s.History.GetUploadLimiter(),
		Payloads: config.Payloads, Observer: config.Observer, Chain: config.Chain, Readiness: config.Readiness,
		ObserveOutputs: config.ObserveOutputs, GetLoad: config.GetLoad, Logger: config.Logger,
	}, config.Mesh, s.History)
	return s
}

// Run executes, catches up and serves until ctx ends or a local failure occurs.
func (s *Syncer) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.snapshotServer.Run(ctx) })
	group.Go(func() error { return s.History.Run(ctx) })
	group.Go(func() error { return s.alternateRoutes(ctx) })
	return group.Wait()
}

func (s *Syncer) alternateRoutes(ctx context.Context) error {
	for {
		selected, err := s.replayUntilSnapshot(ctx)
		if err != nil {
			return err
		}
		switch err := s.installSnapshot(ctx, selected); {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, errkind.ErrUnavailable):
			s.hasSnapshotFailed.Store(true)
			pause := s.snapshotRetry.RecordFailure(minSnapshotRetryInterval, maxSnapshotRetryInterval)
			s.config.Logger.Warn("snapshot download failed; selecting a route again", "height", selected.Height, "retry_in", pause, "error", err)
		case err != nil:
			return fmt.Errorf("install the snapshot of block %d: %w", selected.Height, err)
		}
	}
}

// replayUntilSnapshot runs every writer of the chain, and returns with all of them stopped. On a
// node that keeps up it returns only when ctx ends.
func (s *Syncer) replayUntilSnapshot(ctx context.Context) (*snapshot.Selected, error) {
	phaseCtx, endPhase := context.WithCancel(ctx)
	defer endPhase()
	var (
		selected *snapshot.Selected
		group    errgroup.Group
	)
	selectSnapshot := func(ctx context.Context) (err error) {
		selected, err = s.selectSnapshot(ctx)
		return err
	}
	for _, run := range []func(context.Context) error{s.executePayloads, s.History.MaintainHistory, s.resolveStalls, s.History.BackfillBranches, selectSnapshot} {
		group.Go(func() error {
			defer endPhase()
			if err := run(phaseCtx); !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return selected, ctx.Err()
}

func (s *Syncer) executePayloads(ctx context.Context) error {
	if s.config.Route == RouteSnapshot && s.snapshots.GetInstalledHeight() == 0 {
		if err := s.suspendReplayWhileBehind(ctx); err != nil {
			return err
		}
	}
	for {
		err := s.config.ExecutePayloads(ctx)
		unreadable, isUnreadable := errors.AsType[*coldstore.UnreadableError](err)
		if !isUnreadable {
			return err
		}
		// Until a peer serves the payloads, the operator may restore the file, or a snapshot may skip it.
		if err := s.History.RestorePayloads(ctx, unreadable.Heights); err != nil && !errors.Is(err, errkind.ErrUnavailable) {
			return err
		}
		if !concurrency.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// suspendReplayWhileBehind first waits minRateWindow for the votes that show the network's height.
// The first f+1 votes can understate it, because they may include those of returning validators.
func (s *Syncer) suspendReplayWhileBehind(ctx context.Context) error {
	s.config.Observer.SetSuspended(true)
	defer s.config.Observer.SetSuspended(false)
	for startTime := time.Now(); concurrency.Sleep(ctx, pollInterval/10); {
		if s.hasSnapshotFailed.Load() {
			s.config.Logger.Warn("the validators serve no snapshot; replaying until they do")
			break
		}
		if time.Since(startTime) > minRateWindow && s.config.Readiness.GetHeights().Network < s.getExecutedHeight()+snapshot.Interval {
			break
		}
	}
	return ctx.Err()
}
