// Package observer follows the external chain for one validator. It downloads headers and bodies
// from the configured Bitcoin peers, validates and indexes them, and serves the view of any pin.
//
// The scheduler is a deterministic state machine that decides which bodies to request, which
// blocks to index, and the tip. Goroutines around it do the I/O: one per peer connection, the body
// workers, the validator fetchers and one indexer.
//
// Invariants:
//   - Only a header that an external peer announced, or an ancestor of one, can be the tip.
//   - A stored body is the one to which its header commits, whoever sent it.
//   - The header and the body of a block are durable before the index connects it.
//   - Only a fault in committed data marks a block invalid. A missing or mutated body and a future
//     timestamp leave no mark.
//   - The executed pin is durable before anything is pruned relative to it.
package observer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/scriptindex"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

// Config configures an Observer.
type Config struct {
	Params *chaincfg.Params
	// Directory holds headers and bodies. Those of orphaned pins cannot be downloaded again from
	// the external network.
	Directory string
	// Filesystem contains Directory. Nil selects that of the operating system.
	Filesystem vfs.FS
	// ReplayDirectory, if set, is the Directory of a stopped observer. This observer reads its
	// headers and bodies in place, verifies them again, and indexes only the chains of pins.
	ReplayDirectory string
	// IndexDirectory holds the output index and the script index, which can be recomputed.
	IndexDirectory string
	// GetDiskUsage measures the disk of IndexDirectory. Nil selects the operating system.
	GetDiskUsage func(directory string) (vfs.DiskUsage, error)
	// IndexCacheBytes is outputindex.Config.MaxCachedBytes.
	IndexCacheBytes uint64
	// Peers has the host:port of each external peer. The observer dials no other address.
	Peers []string
	// Dial is peers.Config.Dial.
	Dial peers.DialFunc
	// GetNetworkTime is peers.Config.GetNetworkTime.
	GetNetworkTime func() (time.Time, bool)
	// Name is the comment in the BIP 14 user agent.
	Name        string
	SpentWindow uint32
	GenesisPin  bitcoin.BlockRef
	// RetainsPinnedBodies keeps the whole pinned chain, also below GenesisPin. A reorg of any
	// depth can orphan a pinned body, which a replay then needs and external peers no longer serve.
	// The index then also keeps the undo log from GenesisPin on.
	RetainsPinnedBodies bool
	// SpareBodyCount is the number of older pinned bodies that are kept for peers that are behind. A missing one is not fetched.
	SpareBodyCount bitcoin.Height
	// GetScannedHeight, unless nil, returns the height above which the scan for end anchors has yet to read the bodies.
	GetScannedHeight func() bitcoin.Height
	// KeepsUndoLog keeps that log also without RetainsPinnedBodies, down to the height of SetFirstRetainedPin.
	KeepsUndoLog bool
	// Archive disables the pruning of bodies.
	Archive bool
	Logger  *slog.Logger
	// FetchFromValidators returns the result of GetRawBlock on some other validator. The observer
	// calls it concurrently, verifies the result and retries, so it should vary the validator.
	FetchFromValidators func(ctx context.Context, hash chainhash.Hash) ([]byte, error)
}

// Status is a snapshot of the observer's progress.
type Status struct {
	// HeaderHeight is the height of the highest known header.
	HeaderHeight bitcoin.Height
	Tip          bitcoin.BlockRef
	// ScriptIndexHeight is scriptindex.Index.GetHeight.
	ScriptIndexHeight bitcoin.Height
	// PeerChains has one element for each configured external peer.
	PeerChains []PeerChain
	// ClockCorrection is peers.Set.GetClockCorrection.
	ClockCorrection time.Duration
	// TipAge is the time since Tip last changed, or since Open.
	TipAge time.Duration
	// PeerCount is the number of connected external peers.
	PeerCount    int
	PeerProblems []pinapi.PeerProblem
}

// PeerChain is the last chain that an external peer has announced since Open, also if it has disconnected since.
type PeerChain struct {
	// Tip excludes the blocks that are known to be invalid. It is the genesis block before the first announcement.
	Tip *headertree.Node
	// IsComplete means that the peer is connected, has sent all its headers, and is not known to be syncing.
	IsComplete bool
}

// Observer is one validator's view of the external chain. It is safe for concurrent use.
type Observer struct {
	config  Config
	store   blockStore
	headers *headerChain
	index   *outputindex.Index
	scripts *scriptindex.Index
	peers   *peers.Set
	// A body is parsed once. It moves from unindexedBlocks to indexedBlocks when the indexer reads it.
	unindexedBlocks, indexedBlocks *lru.Cache[chainhash.Hash, *rawblock.Block]

	// mutex guards scheduler and pinned. It is never held during I/O.
	mutex     sync.Mutex
	scheduler *scheduler
	pinned    pinnedBodies
	// givenUpBodies is the argument of SetGivenUpBodies.
	givenUpBodies watch.Value[gaps.Set]
	// exportedPins maps each unreleased result of ExportIndex to its pin.
	exportedPins sync.Map

	tip           watch.Value[*headertree.Node]
	tipChangeTime watch.Value[time.Time]
	// events changes after every input to the scheduler, and so after every connected block.
	events            watch.Value[struct{}]
	deliveries        chan delivery
	validatorRequests chan chainhash.Hash
	droppedBodyLog    rate.Sometimes
}

// Open loads the observer's data from disk. It makes no connection.
func Open(config Config) (*Observer, error) {
	if config.Filesystem == nil {
		config.Filesystem = vfs.Default
	}
	if config.GetDiskUsage == nil {
		config.GetDiskUsage = vfs.Default.GetDiskUsage
	}
	o := &Observer{
		config:            config,
		unindexedBlocks:   lru.NewCache[chainhash.Hash, *rawblock.Block](downloadWindow),
		indexedBlocks:     lru.NewCache[chainhash.Hash, *rawblock.Block](maxIndexedBlocks),
		deliveries:        make(chan delivery),
		validatorRequests: make(chan chainhash.Hash, maxQueuedValidatorRequests),
		droppedBodyLog:    rate.Sometimes{Interval: droppedBodyLogInterval},
	}
	var err error
	o.peers, err = peers.NewSet(peers.Config{
		Params: config.Params, Addresses: config.Peers, Dial: config.Dial, Name: config.Name, Handler: peerHandler{o}, Logger: config.Logger,
		GetNetworkTime: config.GetNetworkTime,
	})
	if err != nil {
		return nil, err
	}
	if o.store, err = openBlockStore(config); err != nil {
		return nil, err
	}
	if err := o.loadStores(); err != nil {
		return nil, errors.Join(err, o.store.Close())
	}
	return o, nil
}

func (o *Observer) loadStores() error {
	executedPin, err := o.store.LoadExecutedPin()
	if errors.Is(err, errkind.ErrCorrupt) {
		o.config.Logger.Warn("saved executed pin is damaged; using the genesis pin until execution sets another", "error", err)
	} else if err != nil {
		return err
	}
	if o.headers, err = loadHeaderChain(o.store, o.config); err != nil {
		return err
	}
	indexConfig := outputindex.Config{
		Directory:   o.config.IndexDirectory,
		SpentWindow: o.config.SpentWindow,
		Params:      o.config.Params,
		Headers:     o.Headers(),
		Logger:      o.config.Logger,

		MaxCachedBytes: o.config.IndexCacheBytes,
	}
	if o.config.RetainsPinnedBodies || o.config.KeepsUndoLog {
		indexConfig.MinUndoHeight = &o.config.GenesisPin.Height
	}
	if o.index, err = outputindex.Open(indexConfig); err != nil {
		return fmt.Errorf("open output index: %w", err)
	}
	if o.scripts, err = o.openScriptIndex(); err != nil {
		return errors.Join(err, o.index.Close())
	}
	o.scheduler = newScheduler(o.Headers(), o.store, o.index, len(o.config.Peers), o.config.GenesisPin)
	o.scheduler.ignoresAnnouncedTips = o.config.ReplayDirectory != ""
	if executedPin != nil {
		o.scheduler.setExecutedPin(*executedPin)
	}
	o.publishTip(o.scheduler.tip)
	return nil
}

func (o *Observer) publishTip(tip *headertree.Node) {
	o.tipChangeTime.Store(time.Now())
	o.tip.Store(tip)
}

// Run follows the external chain until ctx ends. It returns an error only on a local failure.
func (o *Observer) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return o.runScheduler(ctx) })
	group.Go(func() error { return newIndexer(o).run(ctx) })
	group.Go(func() error { return o.scripts.Run(ctx) })
	group.Go(func() error { return o.peers.Run(ctx) })
	group.Go(func() error { return o.logPeerProblems(ctx) })
	group.Go(func() error { return o.reclaimDiskSpace(ctx) })
	for range bodyWorkerCount {
		group.Go(func() error { return concurrency.ConsumeQueue(ctx, o.deliveries, o.acceptDelivery) })
	}
	for range validatorFetcherCount {
		group.Go(func() error { return concurrency.ConsumeQueue(ctx, o.validatorRequests, o.fetchFromValidators) })
	}
	return group.Wait()
}

// Close releases the stores. Call it after Run has returned and all views are released.
func (o *Observer) Close() error {
	return errors.Join(o.index.Close(), o.store.Close())
}

// Headers returns all known headers. The caller must not add to the tree; see AddCertifiedHeaders.
func (o *Observer) Headers() *headertree.Tree { return o.headers.tree }

// Tip holds the end of the most-work valid chain that the observer's own peers announced, with
// all bodies validated, indexed and durable. Its work falls only after a peer's rollback. After Open it is
// the external genesis block, until a peer announces a chain. While execution catches up, it waits maxLookaheadBlocks above its pin.
func (o *Observer) Tip() *watch.Value[*headertree.Node] { return &o.tip }

// GetStatus returns the observer's progress.
func (o *Observer) GetStatus() Status {
	tip := o.tip.Load()
	return Status{
		HeaderHeight: o.headers.getHeight(), Tip: tip.Ref(), PeerChains: o.listPeerChains(), TipAge: time.Since(o.tipChangeTime.Load()),
		PeerCount: o.peers.CountConnected(), PeerProblems: o.listPeerProblems(), ScriptIndexHeight: o.scripts.GetHeight(),
		ClockCorrection: o.peers.GetClockCorrection(),
	}
}

func (o *Observer) listPeerChains() []PeerChain {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	chains := make([]PeerChain, len(o.scheduler.peers))
	for index, peer := range o.scheduler.peers {
		hasAllHeaders := peer.lastHeader != nil && peer.lastHeader.Height() > 0 && !peer.hasMoreHeaders
		tip := o.scheduler.findValidPrefix(cmp.Or(peer.lastHeader, peer.previousLastHeader, o.Headers().Genesis()))
		chains[index] = PeerChain{Tip: tip, IsComplete: hasAllHeaders && o.peers.CheckSynced(sourceID(index), peer.lastHeader) == nil}
	}
	return chains
}

// updateScheduler applies one input to the scheduler and wakes all that depend on it.
func (o *Observer) updateScheduler(update func(*scheduler)) {
	o.mutex.Lock()
	update(o.scheduler)
	o.mutex.Unlock()
	o.signalEvent()
}

func (o *Observer) signalEvent() { o.events.Store(struct{}{}) }
