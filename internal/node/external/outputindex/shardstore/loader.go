package shardstore

import (
	"fmt"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// Loader replaces the content of a store by writing each base table directly. The store must have
// no other writer until Release.
type Loader struct {
	store *Store
	bases []atomic.Pointer[table]
}

// NewLoader returns a Loader for shardCount shards, which the caller must release.
func (s *Store) NewLoader(shardCount int) *Loader {
	return &Loader{store: s, bases: make([]atomic.Pointer[table], shardCount)}
}

// WriteShard sets the content of a shard to records, as versions of branch. It returns
// errkind.ErrInvalid unless they are in the shard's range, in strictly ascending order of
// recordstore.CompareRecords. Calls may be concurrent and in any order.
func (l *Loader) WriteShard(shardIndex int, branch recordstore.BranchID, records []recordstore.Record) error {
	base, err := l.store.createBase(len(l.bases), len(records), func(add addVersionFunc) error {
		for index := range records {
			record := &records[index]
			if actual, _ := locateID(&record.ID, len(l.bases)); actual != shardIndex {
				return errkind.Invalidf("output id %x is in shard %d, expected %d", record.ID, actual, shardIndex)
			}
			if index > 0 && recordstore.CompareRecords(&records[index-1], record) >= 0 {
				return errkind.Invalidf("record %d with output id %x is not in ascending order", index, record.ID)
			}
			if err := add(record, branch); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		releaseTables(l.bases[shardIndex].Swap(base))
	}
	return err
}

// Commit atomically replaces the content of the store by the written shards and metadata.
func (l *Loader) Commit(metadata []byte) error {
	shards := make([]shard, len(l.bases))
	err := l.store.runWorkers(len(shards), func(index int) (err error) {
		base := l.bases[index].Load()
		if base == nil {
			return fmt.Errorf("shard %d has not been written", index)
		}
		shards[index], err = loadShard(base, index, len(shards))
		return err
	})
	if err != nil {
		return err
	}
	return l.store.publishShards(shards, 0, metadata)
}

// Release frees the loader. The next write or Open deletes the tables that were not committed.
func (l *Loader) Release() {
	for index := range l.bases {
		releaseTables(l.bases[index].Swap(nil))
	}
}
