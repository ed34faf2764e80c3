// Package outputindex answers output queries at any recent block of any branch of the external chain.
//
//	              floor                  branch 0       deltas
//	genesis - - - - o=====o=====o=====o=====o=====o-----o-----o
//	                       \                             \----o
//	                        o=====o=====o-----o
//	                          branch 1
//
// The newest blocks of every chain are immutable in-memory deltas. A background flush merges the
// older ones into the base, a recordstore.Store. A record holds its creation and spend heights,
// so reading the base at an earlier block is a filter by height. Blocks that fork from the middle
// of the base are written under a new branch id: nothing is undone, and both branches stay readable.
//
// The floor trails the executed pin by the spent window plus a margin. Records that were already
// spent at the floor, and branches that fork below it, are deleted lazily. For a chain that forks below
// the floor, LowerFloor restores the deleted records from the undo log. Where that log does not reach,
// the chain is connected again from genesis, as a second generation beside the first.
//
// Invariants:
//   - An answer is a function of the pin and the spent window. It does not depend on the connection
//     order or Mode, on flushes or restarts, or on whether obsolete records have been deleted.
//   - A published state is immutable, and readers never wait for a writer.
//   - The catalog is committed atomically with the records that it describes, and before the
//     deletions that it permits. A crash therefore loses only deltas.
package outputindex

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/shardstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// Mode selects the checks of ConnectBlock. A valid block has the same effect in both modes.
type Mode uint8

const (
	// Validate checks that inputs exist, are unspent and mature, that no value is created, and
	// BIP 30 and BIP 34. The caller has checked the block's structure.
	Validate Mode = iota
	// Certified accepts every block. An input that names no unspent output has no effect, a repeated
	// txid replaces the earlier outputs, and a negative value counts as 0.
	Certified
)

var errClosed = errors.New("the output index is closed")

// Config configures an Index.
type Config struct {
	Directory   string
	SpentWindow uint32
	Params      *chaincfg.Params
	// Headers holds the header of every block that was connected before Open.
	Headers *headertree.Tree
	Logger  *slog.Logger
	// MinUndoHeight is the lowest fork that the undo log must serve. Nil disables the log, which grows until SetMinUndoHeight raises this.
	MinUndoHeight *bitcoin.Height
	// MaxCachedBytes is shardstore.Config.MaxCachedBytes.
	MaxCachedBytes uint64
}

// Index is the output index. It is safe for concurrent use.
type Index struct {
	config Config
	limits limits
	store  recordstore.Store
	cache  *unspentCache
	// undoStore is store, or nil if that has no undo files.
	undoStore *shardstore.Store
	// minUndoHeight is the argument of SetMinUndoHeight, or 0.
	minUndoHeight atomic.Uint32
	// state is replaced under mutex and read without it. It is nil after Close.
	state atomic.Pointer[state]
	// changesParentHeight is nil before RetainChanges.
	changesParentHeight atomic.Pointer[bitcoin.Height]
	// retainedHeight is nil before RetainViews. orphanedDeltas is the cache of openHistoricalReader.
	retainedHeight atomic.Pointer[bitcoin.Height]
	orphanedDeltas *lru.Cache[chainhash.Hash, *delta]

	mutex sync.Mutex
	// flushProgressed is signaled when a flush publishes a base, and when it ends.
	flushProgressed sync.Cond
	flushing        bool
	// The next three fields describe the running flush, or else the last one.
	stopPacing            context.CancelFunc
	flushStartTime        time.Time
	blocksSinceFlushStart int

	executedPin *headertree.Node
	isImporting bool
	// failure is errClosed or the error of a flush. It fails every later write.
	failure error
}

// Open opens or creates the index in config.Directory. An index that is corrupt, or that names a
// header outside config.Headers, opens empty.
func Open(config Config) (*Index, error) {
	return openIndex(config, getDefaultLimits(), vfs.Default)
}

func openIndex(config Config, limits limits, fileSystem vfs.FS) (*Index, error) {
	store, err := openStore(config, limits, fileSystem)
	if err != nil {
		return nil, fmt.Errorf("open output index: %w", err)
	}
	return newIndex(config, limits, store)
}

func openStore(config Config, limits limits, fileSystem vfs.FS) (*shardstore.Store, error) {
	return shardstore.Open(shardstore.Config{
		FileSystem:         fileSystem,
		Directory:          config.Directory,
		NetworkHash:        *config.Params.GenesisHash,
		ShardCount:         limits.shardCount,
		MaxRotationCommits: limits.maxRotationCommits,
		MaxCachedBytes:     config.MaxCachedBytes,
		Logger:             config.Logger,
	})
}

// OpenOnStore is Open with another base, for comparisons of stores. The index closes store.
func OpenOnStore(config Config, store recordstore.Store) (*Index, error) {
	return newIndex(config, getDefaultLimits(), store)
}

func newIndex(config Config, limits limits, store recordstore.Store) (*Index, error) {
	catalog, err := loadCatalog(store, config)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open output index in %s: %w", config.Directory, err), store.Close())
	}
	index := &Index{config: config, limits: limits, store: store, executedPin: config.Headers.Genesis()}
	index.orphanedDeltas = lru.NewCache[chainhash.Hash, *delta](limits.maxUnflushedBlocks)
	index.cache = newUnspentCache(limits.cacheChunkBits, config.Headers.Genesis())
	index.undoStore, _ = store.(*shardstore.Store)
	index.flushProgressed.L = &index.mutex
	index.state.Store(&state{catalog: catalog, base: newSharedSnapshot(store.NewSnapshot())})
	return index, nil
}

// Close waits for a running flush and discards the deltas. Existing views stay valid.
func (x *Index) Close() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.failure = errClosed
	x.waitForFlush()
	last := x.state.Swap(nil)
	if last == nil {
		return nil
	}
	last.base.Release()
	return x.store.Close()
}

// HasBlock reports whether node is connected, which means that its children can be connected.
// It is always true for the genesis block. It turns false when the floor passes node, when a stale
// side chain is evicted from memory, and for unflushed blocks after a restart.
func (x *Index) HasBlock(node *headertree.Node) bool {
	current := x.state.Load()
	return current != nil && current.hasBlock(node)
}

// FindConnectedAncestor returns the highest connected block on the chain that ends at target.
// Connecting the blocks above it makes target available. The result is the genesis block if
// target forks below the floor; without LowerFloor, the index is then rebuilt while existing blocks stay available.
func (x *Index) FindConnectedAncestor(target *headertree.Node) *headertree.Node {
	current := x.state.Load()
	if current == nil {
		return x.config.Headers.Genesis()
	}
	return current.findConnectedAncestor(target)
}

// GetView returns the view at pin. It returns errkind.ErrUnavailable if pin is not connected, or
// is so far below the executed pin that records of its spent window may have been deleted.
func (x *Index) GetView(pin *headertree.Node) (View, error) {
	reader, err := x.openViewReader(pin)
	if err != nil {
		return nil, err
	}
	return x.newView(reader, pin), nil
}

// GetExecutionView is GetView for the pin of the block that is executed next. It fills the cache, however far that pin is behind.
func (x *Index) GetExecutionView(pin *headertree.Node) (View, error) {
	reader, err := x.openViewReader(pin)
	if err != nil {
		return nil, err
	}
	if current := x.state.Load(); current != nil {
		x.cache.moveTip(current, pin)
	}
	result := x.newView(reader, pin)
	result.EnableCacheFill()
	if tip := x.cache.tip.Load().node; tip.Height() > pin.Height() {
		if tipReader, err := x.openReader(tip); err == nil { // The answers do not need it.
			result.filler = &cacheFiller{reader: tipReader, tip: tip}
		}
	}
	return result, nil
}

// CountReplayCacheHits returns the lookups that the cache has answered for execution views whose pins were behind it.
func (x *Index) CountReplayCacheHits() uint64 { return x.cache.replayHitCount.Load() }

func (x *Index) newView(reader *reader, pin *headertree.Node) *view {
	return &view{reader: reader, cache: x.cache, pin: pin, window: spentWindow{pin.Ref(), x.config.SpentWindow}, headers: x.config.Headers}
}

// openViewReader is openReader for a pin whose whole spent window is needed.
func (x *Index) openViewReader(pin *headertree.Node) (*reader, error) {
	reader, err := x.openReader(pin)
	if err != nil {
		return nil, err
	}
	if !isWindowRetained(reader.floorHeight, pin.Height(), x.config.SpentWindow) {
		reader.release()
		return nil, newExpiredError(pin)
	}
	return reader, nil
}

// ConnectBlock indexes block, unless it is connected. It returns errkind.ErrUnavailable if the parent is
// not connected, and errkind.ErrInvalid if a check of mode fails. It waits while the flush is behind.
func (x *Index) ConnectBlock(block *PreparedBlock, mode Mode) error {
	node := block.delta.node
	if x.HasBlock(node) {
		return nil
	}
	parent, err := x.openReader(node.Parent())
	if err != nil {
		return err
	}
	delta, err := block.completeDelta(parent, mode, x.config.Params)
	parent.release()
	if err != nil {
		return fmt.Errorf("connect external block %s: %w", node.Ref(), err)
	}
	return x.insertDelta(delta)
}

func (x *Index) insertDelta(added *delta) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	parent := added.node.Parent()
	for x.failure == nil && !x.isImporting && len(x.state.Load().listDeltas(parent)) >= x.limits.maxUnflushedBlocks {
		x.startFlushIfDue(parent)
		x.stopPacing()
		x.flushProgressed.Wait()
	}
	if x.failure != nil {
		return x.failure
	}
	if x.isImporting {
		return errkind.Unavailablef("an import is replacing the output index")
	}
	// The state may have changed since the delta was built. The delta is still correct, because it
	// depends only on its chain.
	current := x.state.Load()
	if current.hasBlock(added.node) {
		return nil
	}
	if !current.hasBlock(parent) {
		return newNotConnectedError(parent)
	}
	x.state.Store(current.addDelta(added, x.limits.getMaxDeltaCount(), x.executedPin))
	x.blocksSinceFlushStart++
	x.startFlushIfDue(added.node)
	return nil
}

// SetExecutedPin sets the block from which expiry counts: the oldest pin that execution may need.
// pin need not be connected. Nothing expires between Open and the first call. If the spent window
// of pin has already expired, because execution lost its state, the index is rebuilt.
func (x *Index) SetExecutedPin(pin *headertree.Node) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.failure != nil {
		return x.failure
	}
	hasExpiredPin := func(candidate generation) bool {
		return !isWindowRetained(candidate.floor.Height(), pin.Height(), x.config.SpentWindow)
	}
	rewound := pin.Height() < x.executedPin.Height()
	x.executedPin = pin
	if !rewound && !slices.ContainsFunc(x.state.Load().catalog.generations, hasExpiredPin) {
		return nil
	}
	x.waitForFlush() // its catalog was computed for the previous pin
	if x.failure != nil {
		return x.failure
	}
	if current := x.state.Load(); slices.ContainsFunc(current.catalog.generations, hasExpiredPin) {
		x.config.Logger.Warn("rebuilding the output index", "reason", "the executed pin has expired", "pin", pin.Ref())
		x.state.Store(current.replaceBase(current.catalog.dropGenerations(hasExpiredPin), current.base))
	}
	return nil
}

// openReader returns a reader at node, which the caller must release.
func (x *Index) openReader(node *headertree.Node) (*reader, error) {
	for {
		current := x.state.Load()
		if current == nil {
			return nil, errClosed
		}
		if !current.hasBlock(node) {
			return nil, newNotConnectedError(node)
		}
		// A failure means that a newer state has been published.
		if current.base.tryAcquire() {
			return current.newReader(node), nil
		}
	}
}

func newNotConnectedError(node *headertree.Node) error {
	return errkind.Unavailablef("external block %s is not in the output index", node.Ref())
}

func newExpiredError(pin *headertree.Node) error {
	return errkind.Unavailablef("the spent window of external block %s has expired", pin.Ref())
}
