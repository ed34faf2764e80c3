// Package state stores the EVM state, in go-ethereum's state.StateDB on pathdb and Pebble.
// No other package names a go-ethereum state type.
//
// Every committed Transition is an in-memory layer on its parent, and siblings may coexist. A
// commit at height h writes the layer of its ancestor at h - MemoryLayerCount to Pebble, atomically
// but unsynced, and drops every state that does not descend from that ancestor. So the caller must
// not commit more than MemoryLayerCount blocks above a block that is finalized and durable.
package state

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	gethstate "github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// MemoryLayerCount is the number of diff layers that pathdb keeps in memory.
	MemoryLayerCount = 128

	// The clean caches have go-ethereum's default shares. Pebble has its default 50% plus the 25% of
	// the write buffer.
	pebbleCachePercent = 75
	trieCachePercent   = 15
	flatCachePercent   = 10
	// writeBufferBytes is zero because pathdb flushes its buffer only when it is full, which a
	// lightly loaded chain never achieves: a crash would rewind without bound. See journal/execution.md.
	writeBufferBytes = 0
	maxOpenFiles     = 4096
)

// ErrPruned reports a state that the database no longer holds.
var ErrPruned = errors.New("historical state is not available")

// Version identifies the state after one block.
type Version struct {
	Height protocol.Height
	Root   common.Hash
}

// Database holds the recent states. It is safe for concurrent use.
type Database struct {
	disk   *checkedStore
	tries  *triedb.Database
	states *gethstate.MPTDatabase

	mutex sync.Mutex
	// highestCommit is the greatest height at which a commit has started.
	highestCommit protocol.Height
}

// Open opens the database that ImportGenesis created in directory.
func Open(directory string, cacheBytes int64) (*Database, error) {
	getShare := func(percent int64) int { return int(cacheBytes * percent / 100) }
	store, err := pebble.New(filepath.Join(directory, "pebble"), getShare(pebbleCachePercent)>>20, maxOpenFiles, "", false)
	if err != nil {
		return nil, fmt.Errorf("open state database in %s: %w", directory, err)
	}
	disk := &checkedStore{KeyValueStore: store}
	tries := triedb.NewDatabase(rawdb.NewDatabase(disk), &triedb.Config{PathDB: &pathdb.Config{
		TrieCleanSize:    getShare(trieCachePercent),
		StateCleanSize:   getShare(flatCachePercent),
		WriteBufferSize:  writeBufferBytes,
		JournalDirectory: directory,
		TrienodeHistory:  -1,
		SnapshotNoBuild:  true, // ImportGenesis writes the flat state
	}})
	database := &Database{disk: disk, tries: tries, states: gethstate.NewMPTDatabase(tries, nil)}
	if err := disk.getFailure(); err != nil {
		return nil, fmt.Errorf("open state database in %s: %w", directory, cmp.Or(database.Close(), err))
	}
	return database, nil
}

// HasState reports whether the state with the given root is readable.
func (d *Database) HasState(root common.Hash) bool {
	_, err := d.tries.NodeReader(root)
	return err == nil
}

// Sync makes the layers written so far durable, and returns a height below which no power loss
// can rewind the state.
func (d *Database) Sync() (protocol.Height, error) {
	// pathdb numbers layers from 0 at genesis, and every block adds one. The read precedes the
	// fsync, so that the fsync covers the layer that it names.
	height := protocol.Height(rawdb.ReadPersistentStateID(d.disk))
	return height, errors.Join(d.disk.getFailure(), d.disk.SyncKeyValue())
}

// SaveLayers durably stores the in-memory layers up to headRoot for the next Open. No commit may follow.
func (d *Database) SaveLayers(headRoot common.Hash) error {
	if err := d.tries.Journal(headRoot); err != nil {
		return fmt.Errorf("write state journal: %w", err)
	}
	return d.disk.SyncKeyValue()
}

// Close releases the database, and discards the in-memory layers unless SaveLayers stored them.
func (d *Database) Close() error {
	return errors.Join(d.tries.Close(), d.disk.Close())
}

func (d *Database) recordCommit(height protocol.Height) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.highestCommit = max(d.highestCommit, height)
}

// isExpiring reports whether the layer at height is leaving memory or has left. pathdb still lists
// such a state for one more block, but a read that overlaps the flush may fail.
func (d *Database) isExpiring(height protocol.Height) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return height+MemoryLayerCount <= d.highestCommit
}

// checkRead returns the error, if any, of reads from version for which go-ethereum reported readErr.
func (d *Database) checkRead(version Version, readErr error) error {
	if err := d.disk.getFailure(); err != nil {
		return err
	}
	if readErr == nil {
		return nil
	}
	if d.isExpiring(version.Height) || !d.HasState(version.Root) {
		readErr = ErrPruned
	}
	return fmt.Errorf("state of block %d: %w", version.Height, readErr)
}
