// Package history keeps a node's payloads, blocks and external bodies: it backfills the missing ones downward
// along their hash chains, prunes or moves the old ones, and serves them to peers.
//
// Invariants:
//   - Nothing from a peer is used unless it matches a hash that f+1 validators signed, or that a
//     stored descendant holds.
//   - Missing history is requested without end. Only the operator gives it up, in Config.GivenUpFile.
package history

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// pollInterval is the period of the search for history to backfill, prune or move.
const pollInterval = time.Second

// MinRetainedBlocks keeps every block that a crash makes the node execute again.
const MinRetainedBlocks = max(512, execution.MaxRewindBlocks)

const maxRequestBytes = 32

// Checkpoints is the part of checkpoint.Tracker that catching up needs.
type Checkpoints interface {
	ObtainCertificate(context.Context, gaps.Range) (protocol.CertifiedCheckpoint, error)
	FetchHighestCertificate(context.Context, gaps.Range) (protocol.CertifiedCheckpoint, error)
	CertifyAncestor(protocol.Height) (protocol.CertifiedCheckpoint, quorum.Epoch, error)
	ListUnprovableBlocks() gaps.Set
	GetVotedHeight() protocol.Height
}

// Readiness is the part of readiness.Monitor that catching up needs.
type Readiness interface {
	GetHeights() readiness.Heights
	GetState() pinapi.NodeState
	CheckCurrent() error
	CountBlocks(time.Duration) protocol.Height
}

// Config holds the dependencies of a Keeper.
type Config struct {
	// These four are the keys of [sync]. Retention is retained_blocks, and the others have the same names.
	ServeMiBPerSecond uint16
	Retention         gaps.Retention
	ColdDirectory     string
	ColdAfter         time.Duration

	Network *protocol.Network
	// Signer is nil on a follower.
	Signer      *quorum.Signer
	GivenUpFile inventory.GivenUpFile

	Mesh        *p2p.Mesh
	Payloads    *payloadlog.Log
	Observer    *observer.Observer
	Chain       *execution.Chain
	Readiness   Readiness
	Checkpoints Checkpoints
	// GetTopology is called only by FetchUnexecutedBlocks.
	GetTopology func() collectors.Topology
	Logger      *slog.Logger
}

// Keeper maintains and serves the history of one node during one epoch.
type Keeper struct {
	config         *Config
	server         *server
	reportProgress func(doneCount, totalCount uint64)
	// hasFewArchives is the result of the last checkArchives.
	hasFewArchives atomic.Bool
	// unservedHeight is the highest payload that every peer lacked at the last poll, until a peer serves missing history.
	unservedHeight watch.Value[protocol.Height]
	// givenUp is the content of Config.GivenUpFile.
	givenUp watch.Value[inventory.Ranges]
	// historyRetry belongs to MaintainHistory.
	historyRetry peerpoll.Backoff
	// recordedLinker starts at hashes in the state, and storedLinker at stored blocks. They share no
	// result, because the only evidence for a block below a gap may be a certificate of retired keys.
	recordedLinker, storedLinker ancestorLinker
	// unexecutedLinker starts at the ends of epochs and at certificates of the current one, and serves only heights above the head.
	unexecutedLinker ancestorLinker
	// adoptionMutex guards maxAdoptedHeight, above which the cold files may be of another history.
	adoptionMutex    sync.Mutex
	maxAdoptedHeight protocol.Height

	gapReportService            *p2p.Service
	historyFetcher, nearFetcher *peerfetch.Fetcher
	orphans                     orphanBackfill
}

// NewKeeper registers with config.Mesh, which must not run yet. reportProgress receives the heights of each attempt to backfill.
func NewKeeper(config *Config, reportProgress func(doneCount, totalCount uint64)) *Keeper {
	k := &Keeper{config: config, server: newServer(config), reportProgress: reportProgress, maxAdoptedHeight: math.MaxUint64}
	k.recordedLinker, k.storedLinker, k.unexecutedLinker = newAncestorLinker(k), newAncestorLinker(k), newAncestorLinker(k)
	k.orphans = orphanBackfill{
		config: config, getPruneLimit: k.getPruneLimit, getGivenUpRanges: k.givenUp.Load,
		warning: rate.Sometimes{Interval: historyWarnInterval}, orphanedHeights: make(map[bitcoin.Height]bool),
	}
	openService := func(id p2p.ChannelID, maxReplyBytes int, serve func(quorum.ValidatorIndex, []byte) ([]byte, error)) *p2p.Service {
		return config.Mesh.OpenService(p2p.ServiceConfig{
			ID: id, MaxRequestBytes: maxRequestBytes, MaxReplyBytes: maxReplyBytes, Serve: serve,
			IsOpenToFollowers: true, IsServedByFollowers: true,
		})
	}
	k.gapReportService = openService(p2p.ChannelGapReport, maxGapReportBytes, k.serveGapReport)
	history := openService(p2p.ChannelHistory, getMaxHistoryReplyBytes(config.Network), k.server.serveHistory)
	k.historyFetcher = peerfetch.NewWithFallback(config.Mesh, p2p.Followers{Mesh: config.Mesh}, history)
	k.nearFetcher = peerfetch.New(nearPeers{config.Mesh, config.GetTopology}, history)
	_ = k.loadGivenUpRanges() // watchGivenUpRanges repeats the read, and logs its error.
	return k
}

// Run does the work that continues during the installation of a snapshot, until ctx ends or a local failure occurs.
func (k *Keeper) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return k.watchGivenUpRanges(ctx) })
	group.Go(func() error { return k.scrubColdFiles(ctx) })
	group.Go(func() error { return k.watchArchives(ctx) })
	group.Go(func() error { return k.moveOldHistory(ctx) })
	return group.Wait()
}

// BackfillBranches keeps the external bodies that a replay needs, until ctx ends or a local failure occurs.
func (k *Keeper) BackfillBranches(ctx context.Context) error { return k.orphans.run(ctx) }

// ResetBackoff makes the next backfill due. MaintainHistory must not be running.
func (k *Keeper) ResetBackoff() { k.historyRetry.ResetInterval() }

// GetUploadLimiter returns the limit in bytes that snapshots share with history.
func (k *Keeper) GetUploadLimiter() *rate.Limiter { return k.server.uploadLimiter }

// GetUnservedHeight returns the highest payload that every peer lacked at the last poll, or 0.
func (k *Keeper) GetUnservedHeight() protocol.Height { return k.unservedHeight.Load() }

func (k *Keeper) getExecutedHeight() protocol.Height { return k.config.Chain.Head().Load().Height() }
