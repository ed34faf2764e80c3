// Package statesync brings a node's output index and state up to date, by replay or from a snapshot,
// and maintains its local history. It also serves snapshots and history to other validators.
//
// Replay runs by default, and its speed is measured. When a snapshot would be faster, replay stops,
// the payload log skips to the snapshot's height, and index and state are replaced in place.
// The skipped payloads and blocks are then backfilled downward along their hash chains.
//
// Invariants:
//   - Nothing from a peer is used unless it matches a hash that f+1 validators signed, or that a
//     stored descendant holds.
//   - Consensus never waits for this package.
//   - The payload log, the index and the chain each commit atomically, in that order. After a crash
//     between them, either route continues.
//   - A snapshot skips a retained block that no peer retains only if replay cannot derive it.
//   - Missing history is requested without end. Only the operator gives it up, in Config.GivenUpFile.
package statesync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// pollInterval is the period of the route decision, and of the search for history to backfill or prune.
const pollInterval = time.Second

const maxRequestBytes = 32

// Checkpoints is the part of checkpoint.Tracker that a Syncer needs.
type Checkpoints interface {
	ObtainCertificate(context.Context, gaps.Range) (protocol.CertifiedCheckpoint, error)
	FetchHighestCertificate(context.Context, gaps.Range) (protocol.CertifiedCheckpoint, error)
	ListUnprovableBlocks() gaps.Set
}

// Readiness is the part of readiness.Monitor that a Syncer needs.
type Readiness interface {
	GetHeights() readiness.Heights
	GetState() pinapi.NodeState
	CheckCurrent() error
	CountBlocks(time.Duration) protocol.Height
}

// Config holds the dependencies of a Syncer.
type Config struct {
	Settings
	Network *protocol.Network
	Signer  *quorum.Signer
	// NeedsEveryBlock is set if the node keeps what a snapshot skips: old states, or the bodies of unpinned forks.
	NeedsEveryBlock bool
	// HasConfiguredUpstream is set if the node, while it is a follower, dials only some validators.
	HasConfiguredUpstream bool
	GivenUpFile           inventory.GivenUpFile
	// Directory holds the downloaded chunks until their snapshot is installed. Its parent holds index and state.
	Directory string

	Mesh        *p2p.Mesh
	Payloads    *payloadlog.Log
	Observer    *observer.Observer
	Chain       *execution.Chain
	Readiness   Readiness
	Checkpoints Checkpoints
	// GetTopology is called only by FetchUnexecutedBlocks.
	GetTopology func() collectors.Topology
	// ExecutePayloads feeds Payloads to Chain until ctx ends. It is called again after each snapshot.
	ExecutePayloads func(ctx context.Context) error
	// ObserveOutputs receives the records of an imported index, concurrently. It must not retain them.
	ObserveOutputs func([]recordstore.Record)
	Logger         *slog.Logger
}

// Syncer runs execution, and replaces it by a snapshot when that is faster.
type Syncer struct {
	config         Config
	server         *server
	reporter       reporter
	snapshotServer *snapshot.Server
	snapshots      *snapshot.Client
	// hasFewArchives is the result of the last checkArchives.
	hasFewArchives atomic.Bool
	// unservedHeight is the highest payload that every peer lacked at the last poll, until a peer serves missing history.
	unservedHeight watch.Value[protocol.Height]
	// givenUp is the content of Config.GivenUpFile.
	givenUp watch.Value[inventory.Ranges]
	// hasSnapshotFailed is set once the validators have refused a snapshot, or have not delivered it in time.
	hasSnapshotFailed atomic.Bool
	// hasInstalledChunks is set from an installation until config.Directory is deleted.
	hasInstalledChunks bool
	// snapshotRetry lets replay continue after a failed download, because each attempt stops it.
	snapshotRetry backoff
	// historyRetry belongs to maintainHistory.
	historyRetry backoff
	// recordedLinker starts at hashes in the state, and storedLinker at stored blocks. They share no
	// result, because the only evidence for a block below a gap may be a certificate of retired keys.
	recordedLinker, storedLinker ancestorLinker

	gapReportService            *p2p.Service
	historyFetcher, nearFetcher *peerfetch.Fetcher
	selector                    routeSelector
	orphans                     orphanBackfill
	guard                       skipGuard
}

// New registers with config.Mesh, which must not run yet.
func New(config Config) *Syncer {
	config.Route = config.selectRoute()
	s := &Syncer{config: config, server: newServer(config), selector: routeSelector{route: config.Route}, reporter: reporter{logger: config.Logger}}
	s.guard.startHeight = config.Payloads.Last().Load().Height
	s.recordedLinker, s.storedLinker = newAncestorLinker(s), newAncestorLinker(s)
	s.orphans = orphanBackfill{
		config: config, getPruneLimit: s.getPruneLimit, getGivenUpRanges: s.givenUp.Load,
		warning: rate.Sometimes{Interval: historyWarnInterval}, orphanedHeights: make(map[bitcoin.Height]bool),
	}
	openService := func(id p2p.ChannelID, maxReplyBytes int, serve func(quorum.ValidatorIndex, []byte) ([]byte, error)) *p2p.Service {
		return config.Mesh.OpenService(p2p.ServiceConfig{
			ID: id, MaxRequestBytes: maxRequestBytes, MaxReplyBytes: maxReplyBytes, Serve: serve,
			IsOpenToFollowers: true, IsServedByFollowers: true,
		})
	}
	s.snapshotServer, s.snapshots = snapshot.Open(snapshot.Config{
		Network: config.Network, Signer: config.Signer, Directory: config.Directory, UploadLimiter: s.server.uploadLimiter,
		Payloads: config.Payloads, Observer: config.Observer, Chain: config.Chain, Readiness: config.Readiness,
		ObserveOutputs: config.ObserveOutputs, Logger: config.Logger,
	}, config.Mesh, s)
	s.gapReportService = openService(p2p.ChannelGapReport, maxGapReportBytes, s.serveGapReport)
	history := openService(p2p.ChannelHistory, getMaxHistoryReplyBytes(config.Network), s.server.serveHistory)
	s.historyFetcher = peerfetch.NewWithFallback(config.Mesh, p2p.Followers{Mesh: config.Mesh}, history)
	s.nearFetcher = peerfetch.New(nearPeers{config.Mesh, config.GetTopology}, history)
	_ = s.loadGivenUpRanges() // watchGivenUpRanges repeats the read, and logs its error.
	return s
}

// Run executes, catches up and serves until ctx ends or a local failure occurs.
func (s *Syncer) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.snapshotServer.Run(ctx) })
	group.Go(func() error { return s.watchGivenUpRanges(ctx) })
	group.Go(func() error { return s.scrubColdFiles(ctx) })
	group.Go(func() error { return s.watchArchives(ctx) })
	group.Go(func() error { return s.moveOldHistory(ctx) })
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
			s.snapshotRetry.interval = max(s.snapshotRetry.interval, minSnapshotRetryInterval/2)
			s.snapshotRetry.recordFailure(maxSnapshotRetryInterval)
			s.config.Logger.Warn("snapshot download failed; selecting a route again", "height", selected.Height, "retry_in", s.snapshotRetry.interval, "error", err)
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
	for _, run := range []func(context.Context) error{s.executePayloads, s.maintainHistory, s.resolveStalls, s.orphans.run, selectSnapshot} {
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
		if err := s.restorePayloads(ctx, unreadable.Heights); err != nil && !errors.Is(err, errkind.ErrUnavailable) {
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
