// Package state stores the EVM state as a flat map of 32-byte words, and implements vm.StateDB on it.
//
// A balance, a nonce, a code hash and a storage slot are one word each. A zero word is not stored, so
// an account exists exactly if it is not empty (EIP-161). The state root is the digest of the LtHash
// of the non-zero words, and so depends only on the content of the state.
//
// A block executes in a Transition, whose commit is a Snapshot: an immutable layer on its parent.
// Siblings may coexist, and a losing one is simply garbage. A background writer applies each
// finalized layer atomically to Pebble and then to the cache, and replaces it by a Pebble snapshot.
// So a read probes only the layers that are not yet persisted, however old its block is.
//
// A failed read is an error of the Overlay, and is never cached.
package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// RecentStateCount is the number of finalized states that stay readable without the history index, and the
	// number of blocks that Open can undo. It is 100 s at 10 blocks a second.
	RecentStateCount = 1024
	// MaxUnwrittenLayers bounds the finalized layers that Pebble does not have yet.
	MaxUnwrittenLayers = 8

	codeCacheBytes = 32 << 20
)

// ErrPruned reports a state that the database no longer holds.
var ErrPruned = errors.New("historical state is not available")

func newPrunedError(height protocol.Height) error {
	return fmt.Errorf("state of block %d: %w", height, ErrPruned)
}

// Database holds the recent finalized states. Calls of FinalizeSnapshot and Close must not overlap,
// nor those of Sync and Close. Everything else is safe for concurrent use.
type Database struct {
	disk  *pebble.DB
	words *wordCache
	// Queries read code through queryCodes, and execution through codes.
	codes, queryCodes *lru.SizeConstrainedCache[common.Hash, []byte]

	// diskWaitNanoseconds is the result of Snapshot.GetDiskWaitTime.
	diskWaitNanoseconds atomic.Int64

	preloader      sync.WaitGroup
	preloadFailure watch.Value[error]
	isClosing      atomic.Bool

	countHistoryBlocks  func(protocol.Height) uint64
	hasHistoryIndex     atomic.Bool
	oldestIndexedHeight atomic.Uint64
	// historyReaders is read-locked during a read of the history index, which holds no diskVersion open.
	historyReaders sync.RWMutex

	writeQueue chan *Snapshot
	writer     sync.WaitGroup
	progress   watch.Value[writerProgress]

	mutex sync.Mutex
	// recent has consecutive heights, and ends with the last finalized state.
	recent []*Snapshot
	// referenceCounts has each open version. Its holders are recent and the exports.
	referenceCounts map[*diskVersion]int
}

// writerProgress is the last persisted height, and the error that stopped the writer.
type writerProgress struct {
	height protocol.Height
	err    error
}

// Open opens the database that an import created. If its state is above maxHeight, Open undoes
// the blocks above that height.
func Open(config Config, maxHeight protocol.Height) (*Database, error) {
	words, err := newWordCache(config.CacheBytes - config.CacheBytes/blockCacheDivisor)
	if err != nil {
		return nil, err
	}
	disk, err := config.openPebble()
	if err != nil {
		return nil, err
	}
	database := &Database{
		disk:               disk,
		words:              words,
		countHistoryBlocks: config.CountHistoryBlocks,
		codes:              lru.NewSizeConstrainedCache[common.Hash, []byte](codeCacheBytes),
		queryCodes:         lru.NewSizeConstrainedCache[common.Hash, []byte](codeCacheBytes),
		writeQueue:         make(chan *Snapshot, MaxUnwrittenLayers-1),
		referenceCounts:    make(map[*diskVersion]int),
	}
	if err := database.loadStates(maxHeight); err != nil {
		return nil, errors.Join(fmt.Errorf("load the state in %s: %w", config.Directory, err), database.Close())
	}
	database.writer.Go(database.runWriter)
	return database, nil
}

func (d *Database) loadStates(maxHeight protocol.Height) error {
	head, err := d.undoBlocksAbove(maxHeight)
	if err != nil {
		return err
	}
	if err := d.openHistory(head.Height); err != nil {
		return err
	}
	d.progress.Store(writerProgress{height: head.Height})
	if d.recent, err = d.restoreAncestors(d.newSnapshot(head, snapshotSource{version: d.openVersion(head.Height)})); err != nil {
		return err
	}
	d.startPreload(d.GetHead().source.Load().version)
	return nil
}

// GetHead returns the last finalized state.
func (d *Database) GetHead() *Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.recent[len(d.recent)-1]
}

// GetSnapshot returns the finalized state at height, ErrPruned, or errkind.ErrUnavailable above the head.
func (d *Database) GetSnapshot(height protocol.Height) (*Snapshot, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch firstHeight := d.recent[0].Height(); {
	case height < firstHeight:
		return d.getIndexedSnapshot(height)
	case height-firstHeight >= protocol.Height(len(d.recent)):
		return nil, errkind.Unavailablef("state of block %d is not finalized", height)
	default:
		return d.recent[height-firstHeight], nil
	}
}

// FinalizeSnapshot makes snapshot, a child of the head, the new head, and queues it for the writer.
// It waits while MaxUnwrittenLayers are queued, and returns the failure of an earlier write or of the preload.
func (d *Database) FinalizeSnapshot(snapshot *Snapshot) error {
	if err := cmp.Or(d.progress.Load().err, d.preloadFailure.Load()); err != nil {
		return err
	}
	if head := d.GetHead(); snapshot.source.Load().parent != head {
		return fmt.Errorf("state of block %d is not a child of the finalized state of block %d", snapshot.Height(), head.Height())
	}
	d.mutex.Lock()
	d.recent = append(d.recent, snapshot)
	d.mutex.Unlock()
	d.writeQueue <- snapshot
	return nil
}

// runWriter drains the queue even after a failure, so that FinalizeSnapshot never blocks indefinitely.
func (d *Database) runWriter() {
	progress := d.progress.Load()
	for snapshot := range d.writeQueue {
		if progress.err != nil {
			continue
		}
		if err := d.persistSnapshot(snapshot); err != nil {
			progress.err = fmt.Errorf("write the state of block %d: %w", snapshot.Height(), err)
		} else {
			progress.height = snapshot.Height()
		}
		d.progress.Store(progress)
	}
}

func (d *Database) persistSnapshot(snapshot *Snapshot) error {
	source := snapshot.source.Load()
	if err := d.writeLayer(source.parent, source.layer, &snapshot.head); err != nil {
		return err
	}
	// The cache must have every change of a height before any reader has its version.
	d.words.writeChanges(source.layer.changes.entries, snapshot.Height())
	snapshot.source.Store(&snapshotSource{version: d.openVersion(snapshot.Height())})
	if expired := d.removeExpiredState(snapshot.Height()); expired != nil {
		return d.releaseVersion(expired)
	}
	return nil
}

// removeExpiredState returns the version of the removed state, if there is one. It keeps one more than RecentStateCount,
// because the block at persistedHeight may not be published yet, and readers then count from its parent.
func (d *Database) removeExpiredState(persistedHeight protocol.Height) *diskVersion {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	oldest := d.recent[0]
	if oldest.Height()+RecentStateCount >= persistedHeight {
		return nil
	}
	d.recent = slices.Delete(d.recent, 0, 1)
	return oldest.source.Load().version
}

// openVersion returns the current content of Pebble, with one reference.
func (d *Database) openVersion(height protocol.Height) *diskVersion {
	version := &diskVersion{height: height, snapshot: d.disk.NewSnapshot(), history: d}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.referenceCounts[version] = 1
	return version
}

// acquireVersion adds a reference to version, or returns false if it is nil or has none left.
func (d *Database) acquireVersion(version *diskVersion) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isOpen := d.referenceCounts[version]
	if isOpen {
		d.referenceCounts[version]++
	}
	return isOpen
}

func (d *Database) releaseVersion(version *diskVersion) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.referenceCounts[version]--; d.referenceCounts[version] > 0 {
		return nil
	}
	delete(d.referenceCounts, version)
	return version.closeSnapshot()
}

// Sync makes the layers written so far durable, and returns a height below which no power loss
// can rewind the state.
func (d *Database) Sync() (protocol.Height, error) {
	progress := d.progress.Load()
	if progress.err != nil {
		return 0, progress.err
	}
	return progress.height, d.disk.LogData(nil, pebble.Sync)
}

// Close makes every finalized state durable, and invalidates all snapshots and exports.
func (d *Database) Close() error {
	d.historyReaders.Lock()
	d.isClosing.Store(true)
	d.historyReaders.Unlock()
	d.WaitForPreload()
	close(d.writeQueue)
	d.writer.Wait()
	_, err := d.Sync()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for version := range d.referenceCounts {
		err = errors.Join(err, version.closeSnapshot())
	}
	return errors.Join(err, d.disk.Close())
}
