package state

import (
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Snapshot is the immutable state after one block. It is safe for concurrent use, and needs no
// release. Once the database has dropped the state, reads fail with ErrPruned.
type Snapshot struct {
	database *Database
	head     headRecord
	// changeCount is the number of words that the block wrote, if this process executed it.
	changeCount int
	// source changes once, when the state has been persisted.
	source atomic.Pointer[snapshotSource]
}

// snapshotSource has either version, or layer and parent.
type snapshotSource struct {
	version *diskVersion
	layer   *layer
	parent  *Snapshot
}

func (d *Database) newSnapshot(head *headRecord, source snapshotSource) *Snapshot {
	snapshot := &Snapshot{database: d, head: *head}
	snapshot.source.Store(&source)
	return snapshot
}

// Height returns the height of the block.
func (s *Snapshot) Height() protocol.Height { return s.head.Height }

// ComputeRoot returns the commitment to the state.
func (s *Snapshot) ComputeRoot() common.Hash { return s.head.Sum.ComputeDigest() }

// NewOverlay returns an unmodified overlay on s, for reads that pay no fee.
func (s *Snapshot) NewOverlay() *Overlay { return s.newQueryReader().newOverlay() }

// reader reads one state: its layers from the newest, then the cache, then the disk.
type reader struct {
	database *Database
	layers   []*layer
	version  *diskVersion
	// isQuery marks reads that pay no fee. They add nothing to the caches of execution, and so evict nothing from them.
	isQuery bool
	// runDiskRead is nil outside NewPrefetchOverlay.
	runDiskRead func(read func())
}

// newReader returns a reader of s with topLayers applied.
func (s *Snapshot) newReader(topLayers ...*layer) *reader {
	layers, source := topLayers, s.source.Load()
	for ; source.version == nil; source = source.parent.source.Load() {
		layers = append(layers, source.layer)
	}
	return &reader{database: s.database, layers: layers, version: source.version}
}

// newQueryReader is newReader with isQuery set.
func (s *Snapshot) newQueryReader() *reader {
	r := s.newReader()
	r.isQuery = true
	return r
}

// findChange returns the newest change of the word with key in the layers, or nil.
func (r *reader) findChange(key *wordKey) *change {
	for _, layer := range r.layers {
		if !layer.mayContainHash(key.hash) {
			continue
		}
		if changed := layer.changes.findValue(key); changed != nil {
			return changed
		}
	}
	return nil
}

// readWords stores the word with keys[i] in values[i].
func (r *reader) readWords(keys []wordKey, values []common.Hash) (err error) {
	areCached := r.version.isCacheable() && r.database.words.readWords(keys, r.version.height, values)
	for index := 0; index < len(keys) && err == nil; index++ {
		if !areCached {
			err = r.readWord(&keys[index], &values[index])
		} else if changed := r.findChange(&keys[index]); changed != nil {
			values[index] = changed.current
		}
	}
	return err
}

// readWord stores the word with key in value.
func (r *reader) readWord(key *wordKey, value *common.Hash) error {
	mayFill, err := r.peekWord(key, value)
	if mayFill && !r.isQuery {
		r.database.words.fillWord(key, r.version.height, value)
	}
	return err
}

// peekWord is readWord without a change of the cache. mayFill reports a word from disk that fillWord can take.
func (r *reader) peekWord(key *wordKey, value *common.Hash) (mayFill bool, _ error) {
	if changed := r.findChange(key); changed != nil {
		*value = changed.current
		return false, nil
	}
	isCacheable := r.version.isCacheable()
	if isCacheable && r.database.words.readWord(key, r.version.height, value) {
		return false, nil
	}
	decoded, err := r.readUncachedRecord(key)
	*value = decoded.value
	return err == nil && isCacheable, err
}

// readCode returns the code of the account whose non-zero word with key is codeHash.
func (r *reader) readCode(key *wordKey, codeHash common.Hash) ([]byte, error) {
	codes := r.database.codes
	if r.isQuery {
		codes = r.database.queryCodes
	}
	if code, found := codes.Get(codeHash); found {
		return code, nil
	}
	for _, layer := range r.layers {
		if code, found := layer.codeByHash[codeHash]; found {
			return code, nil
		}
	}
	decoded, err := r.version.readRecord(key)
	if err != nil {
		return nil, err
	}
	if decoded.value != codeHash {
		return nil, errkind.Corruptf("stored code of %s has hash %s, expected %s", *key.getAddress(), decoded.value, codeHash)
	}
	codes.Add(codeHash, decoded.code)
	return decoded.code, nil
}
