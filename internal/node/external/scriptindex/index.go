// Package scriptindex answers queries by script, and names spenders. It derives all its data from the output index and
// the stored bodies, in the background, so neither the pin nor a block without such queries waits for it, and no peer supplies it.
//
//	     files                          memory
//	[ all outputs at A ][ A to B ][ B to C ][ C to pin ]
//
// The unspent outputs at a pin are a sum of layers: sorted tables of added and removed outputs, with running totals.
// A balance is the difference of two totals in each layer. Moving to another pin adds one layer for each block on the way,
// with inverted signs for a block that is left, so a reorg needs no undo data. Where a block is not available, the index
// is built again from a scan of the output index. Spenders have one table for each block of the spent window.
//
// Invariants:
//   - An answer is a function of the pin. It does not depend on the path to it, on merges or on restarts.
//   - Every page on which an answer depends is verified by that read. Damage causes a rebuild.
//   - A query that the index cannot answer yet waits, or fails with errkind.ErrUnavailable. One that it will never answer
//     fails with errkind.ErrNotRetained.
//   - A query outside execution writes no file and waits for no other query. It calls longwork.Declare before it processes a block.
package scriptindex

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

// Config configures an Index.
type Config struct {
	FileSystem  vfs.FS
	Directory   string
	SpentWindow uint32
	Headers     *headertree.Tree
	Outputs     *outputindex.Index
	// LoadBlock returns a body that matches its header, or errkind.ErrUnavailable.
	LoadBlock func(chainhash.Hash) (*rawblock.Block, error)
	// RequestBlock starts the download of a body that execution needs. It does not block.
	RequestBlock func(*headertree.Node)
	// ExpectsBlock reports whether a missing body at a height is one that the node will download.
	ExpectsBlock func(bitcoin.Height) bool
	// IsDiskFull reports whether the disk of Directory has too little free space for background work.
	IsDiskFull func() bool
	// ObserveSave is called when the result of FindResumeHeight may have risen. It does not block.
	ObserveSave func()
	Logger      *slog.Logger
}

// Index is the script index. It is safe for concurrent use.
type Index struct {
	config    Config
	limits    limits
	directory *directory
	spenders  *spenderStore
	// head is the version that the follower extends, or nil. Only the follower stores it.
	head     atomic.Pointer[version]
	versions *lru.Cache[chainhash.Hash, *version]
	// savedBlock is that of the layers on disk, or of the running build, or nil. Only the follower stores it.
	savedBlock atomic.Pointer[headertree.Node]
	// derivedVersions has the results of deriveVersion.
	derivedVersions *lru.Cache[chainhash.Hash, *version]
	// changeCounts has the number of entries of recently applied blocks, so that deriveVersion refuses a distant pin without work.
	changeCounts *lru.Cache[chainhash.Hash, int]

	// target is the argument of FollowPin.
	target   watch.Value[*headertree.Node]
	requests chan versionRequest
	// waiterCount counts the queries that wait for the follower.
	waiterCount atomic.Int32
	// stopped is closed when Run returns.
	stopped chan struct{}
}

// versionRequest asks the follower for the version at pin. The follower releases exporter, and sends one result. A background build has no result.
type versionRequest struct {
	pin      *headertree.Node
	exporter *outputindex.Exporter
	result   chan *version
}

// Open opens or creates the index in config.Directory. A damaged one opens empty. It needs no Close.
func Open(config Config) (*Index, error) { return openIndex(config, getDefaultLimits()) }

func openIndex(config Config, limits limits) (*Index, error) {
	directory, stored, err := openDirectory(config)
	if err != nil {
		return nil, fmt.Errorf("open script index in %s: %w", config.Directory, err)
	}
	index := &Index{
		config: config, limits: limits, directory: directory, spenders: newSpenderStore(config, directory),
		versions:        lru.NewCache[chainhash.Hash, *version](retainedVersionCount),
		derivedVersions: lru.NewCache[chainhash.Hash, *version](derivedVersionCount),
		changeCounts:    lru.NewCache[chainhash.Hash, int](2 * limits.maxReaderWeight / minReaderBlockWeight),
		requests:        make(chan versionRequest), stopped: make(chan struct{}),
	}
	if stored != nil {
		index.publishHead(stored)
		index.savedBlock.Store(stored.getBlock())
	}
	return index, nil
}

// Run maintains the index until ctx ends. It returns an error only on a local failure. Call it once.
func (x *Index) Run(ctx context.Context) error {
	defer close(x.stopped)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return (&follower{Index: x}).followPins(groupCtx) })
	group.Go(func() error { return x.spenders.followPins(groupCtx, &x.target) })
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("script index: %w", err)
	}
	return nil
}

// FollowPin makes the index prepare the queries at pin, which the output index holds. It does not block.
func (x *Index) FollowPin(pin *headertree.Node) {
	if x.target.Load() != pin || x.findVersion(pin) == nil {
		x.target.Store(pin)
	}
}

// GetHeight returns the height of the pin up to which the index has followed, or 0 while it is being built.
func (x *Index) GetHeight() bitcoin.Height {
	if head := x.head.Load(); head.isUsable() {
		return min(head.getBlock().Height(), bitcoin.Height(x.spenders.followedHeight.Load()))
	}
	return 0
}

// FindResumeHeight returns the height above which the index still has to apply the ancestors of pin, now or after a restart.
// It needs their bodies and outputindex.Index.ListChanges. An index that is too far from pin needs none, because a build is faster.
func (x *Index) FindResumeHeight(pin *headertree.Node) bitcoin.Height {
	height, blocks := pin.Height(), []*headertree.Node{x.savedBlock.Load()}
	if head := x.head.Load(); head.isUsable() {
		blocks = append(blocks, head.getBlock())
	}
	for _, block := range blocks {
		if block != nil && countSteps(block, pin) <= x.limits.maxFollowedBlocks {
			height = min(height, headertree.FindFork(block, pin).Height())
		}
	}
	return height
}

func (x *Index) setSavedBlock(block *headertree.Node) {
	x.savedBlock.Store(block)
	x.config.ObserveSave()
}

func (x *Index) publishHead(head *version) {
	x.head.Store(head)
	x.versions.Add(head.getBlock().Hash(), head)
}

// findVersion returns nil unless pin has a usable version.
func (x *Index) findVersion(pin *headertree.Node) *version {
	if found, _ := x.versions.Get(pin.Hash()); found.isUsable() {
		return found
	}
	return nil
}

// waitForVersion moves the head to pin, which is that of outputs.
func (x *Index) waitForVersion(ctx context.Context, pin *headertree.Node, outputs outputindex.View) (*version, error) {
	x.waiterCount.Add(1)
	defer x.waiterCount.Add(-1)
	request := versionRequest{pin, outputs.NewExporter(), make(chan *version, 1)}
	for requests := x.requests; ; {
		var err error
		select {
		case requests <- request:
			requests = nil
			continue
		case result := <-request.result:
			return result, nil
		case <-x.stopped:
			err = errkind.Unavailablef("the script index has stopped")
		case <-ctx.Done():
			err = ctx.Err()
		}
		if requests != nil {
			request.exporter.Release()
		}
		return nil, err
	}
}

// step applies the changes of block with sign, and leads to destination.
type step struct {
	block, destination *headertree.Node
	sign               int64
}

func countSteps(source, destination *headertree.Node) int {
	return int(source.Height() + destination.Height() - 2*headertree.FindFork(source, destination).Height())
}

// listSteps returns the way from source to destination, or false if it has more than maxCount steps.
func listSteps(source, destination *headertree.Node, maxCount int) (steps []step, isNear bool) {
	if countSteps(source, destination) > maxCount {
		return nil, false
	}
	fork := headertree.FindFork(source, destination)
	for block := source; block.Height() > fork.Height(); block = block.Parent() {
		steps = append(steps, step{block, block.Parent(), -1})
	}
	for _, block := range headertree.ListPath(fork, destination) {
		steps = append(steps, step{block, block, 1})
	}
	return steps, true
}

func (x *Index) listChanges(ctx context.Context, next step) ([]entry, error) {
	added, removed, err := x.config.Outputs.ListChanges(ctx, next.block, x.config.LoadBlock)
	if err != nil {
		return nil, err
	}
	x.changeCounts.Add(next.block.Hash(), len(added)+len(removed))
	hasher, entries := x.directory.newHasher(), make([]entry, 0, len(added)+len(removed))
	appendEntries := func(records []*recordstore.Record, sign int64) {
		for _, record := range records {
			entries = append(entries, hasher.newOutputEntry(record, sign))
		}
	}
	appendEntries(added, next.sign)
	appendEntries(removed, -next.sign)
	return entries, nil
}

func buildSortedTable(entries []entry) (*table, error) {
	return buildMemoryTable(len(entries)*(typicalEntryBytes+5), func(writer *tableWriter) error { return writeSorted(writer, entries) })
}

func (x *Index) buildMemoryLayer(block *headertree.Node, entries []entry) (layer, error) {
	built, err := buildSortedTable(entries)
	return layer{table: built, block: block, weight: max(len(entries), x.limits.minBlockWeight)}, err
}

// recordDamage makes the follower rebuild damaged, if err is errDamaged, and reports whether it is.
func (x *Index) recordDamage(damaged *version, err error) bool {
	isDamage := errors.Is(err, errDamaged)
	if isDamage && damaged != nil && !damaged.isDamaged.Swap(true) {
		x.config.Logger.Warn("discarding the script index", "reason", err)
	}
	return isDamage
}
