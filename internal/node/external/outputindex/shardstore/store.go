// Package shardstore implements recordstore.Store on immutable, memory-mapped sorted tables.
//
//	           shard 0   shard 1   shard 2   shard 3
//	run 9    [====================][====================]
//	run 8    [==========|  merged ][====================]
//	run 7                          [====================]
//	base     [=========][=========][=========][=========]
//
// A shard is a range of txids. Commit writes a run: one table for each group of adjacent shards.
// Compact merges the shards in rotation, each with its part of the runs, and a run's table is deleted
// once its group is merged. Txids are uniform, so a bucket directory locates an id in the base
// without a search tree, and one in-memory index per shard does so for all runs.
//
// Invariants:
//   - Every record on which a result depends, present or absent, is verified by that read.
//   - The manifest is replaced atomically, after the tables that it names are durable, and before
//     the tables that it no longer names are deleted.
//   - The data is recomputable, so Open empties a store in which corruption was detected.
package shardstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime/debug"
	"slices"
	"sort"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// maxWorkerCount bounds the shards that are loaded, indexed or merged at once.
const maxWorkerCount = 4

// Config configures a Store.
type Config struct {
	FileSystem vfs.FS
	Directory  string
	// NetworkHash is the external genesis hash. Open refuses the data of another network.
	NetworkHash chainhash.Hash
	// ShardCount applies to a new store.
	ShardCount int
	// MaxRotationCommits is the most commits that one rotation of merges takes, however small they are.
	MaxRotationCommits int
	// MaxCachedBytes, unless 0, limits the tables that stay in the page cache. The pages of the others stay for evictionPeriod.
	MaxCachedBytes uint64
	Logger         *slog.Logger
}

// Store is a recordstore.Store.
type Store struct {
	directory *directory
	evictor   *evictor
	current   *snapshot
	metadata  []byte
	// nextShard is the index of the shard whose last merge is the oldest.
	nextShard int
	// mergeBudget is the number of committed records for which no merge has been scheduled.
	mergeBudget int
}

// Open opens or creates the store in config.Directory.
func Open(config Config) (*Store, error) {
	directory, err := openDirectory(config)
	if err != nil {
		return nil, err
	}
	store := &Store{directory: directory}
	if err = store.loadTables(); errors.Is(err, errkind.ErrCorrupt) {
		config.Logger.Warn("discarding the corrupt output index", "directory", config.Directory, "reason", err)
		if err = directory.discardManifest(); err == nil {
			err = store.loadTables()
		}
	}
	if err != nil {
		return nil, errors.Join(err, directory.lock.Close())
	}
	store.evictor = startEvictor(directory)
	// After a process crash, the manifest that permits the deletions may not be durable yet.
	if err = directory.syncEntries(); err == nil {
		err = directory.removeOtherTables(store.current.listTables())
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	store.applyMemoryLimit(store.current.listTables())
	return store, nil
}

// applyMemoryLimit takes the current tables. Runs come first, so they stay cached: most lookups of recent outputs need them.
func (s *Store) applyMemoryLimit(tables []*table) {
	s.directory.adviseReadahead(tables, min(process.ReadAvailableMemory(), cmp.Or(s.directory.MaxCachedBytes, math.MaxUint64)))
	s.evictor.setTables(tables)
}

func (s *Store) loadTables() error {
	stored, err := s.directory.readManifest()
	if err != nil {
		return err
	}
	var bases []tableDescription
	for _, member := range stored.Shards {
		bases = append(bases, member.Base)
	}
	// The last element has the bases, and the others the runs of each group.
	var tables [][]*table
	defer func() { releaseTables(slices.Concat(tables...)...) }()
	for _, descriptions := range append(stored.Runs, bases) {
		opened, err := s.directory.openTables(descriptions)
		if err != nil {
			return err
		}
		tables = append(tables, opened)
	}
	shards := make([]shard, len(bases))
	groupSize := getGroupSize(len(shards))
	err = s.runWorkers(len(stored.Runs), func(group int) (err error) {
		runs := tables[group]
		directories := make([]runDirectory, len(runs))
		for index, run := range runs {
			if directories[index], err = loadRunDirectory(run, len(shards)); err != nil {
				return err
			}
		}
		for index := group * groupSize; index < min((group+1)*groupSize, len(shards)); index++ {
			if shards[index], err = loadShard(tables[len(tables)-1][index], index, len(shards)); err != nil {
				return err
			}
			firstRun := len(runs) - int(stored.Shards[index].RunCount)
			shards[index].loadRuns(runs[firstRun:], directories[firstRun:])
		}
		return nil
	})
	if err == nil {
		s.current, s.metadata, s.nextShard = newSnapshot(s.directory, shards), stored.Metadata, int(stored.NextShard)
	}
	return err
}

// runWorkers calls work, which may read tables, for each index below count.
func (s *Store) runWorkers(count int, work func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(maxWorkerCount)
	for index := range count {
		group.Go(func() (err error) {
			defer s.directory.recoverFault(debug.SetPanicOnFault(true), &err)
			return work(index)
		})
	}
	return group.Wait()
}

// ReadMetadata implements recordstore.Store.
func (s *Store) ReadMetadata() ([]byte, error) { return s.metadata, nil }

// Commit implements recordstore.Store.
func (s *Store) Commit(branch recordstore.BranchID, records []*recordstore.Record, metadata []byte) error {
	if len(records) > maxRunRecords {
		return fmt.Errorf("the commit has %d records, limit %d", len(records), maxRunRecords)
	}
	// Runs reach their limit only if restarts keep preventing Compact.
	for len(s.current.shards[s.nextShard].runs) == maxRunsPerShard {
		if err := s.Compact(1, func([]recordstore.Version, int) bool { return false }); err != nil {
			return err
		}
	}
	shards := slices.Clone(s.current.shards)
	groups := listGroups(shards)
	runs := make([]*table, len(groups))
	defer releaseTables(runs...)
	err := s.runWorkers(len(groups), func(index int) (err error) {
		parts := make(runDirectory, len(shards))
		runs[index], err = s.createRun(selectGroupRecords(groups[index], records), branch, parts)
		groupRuns := append(slices.Clip(listRuns(groups[index])), runs[index])
		for member := 0; member < len(groups[index]) && err == nil; member++ {
			err = groups[index][member].addRun(groupRuns, parts[groups[index][member].index])
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := s.publishShards(shards, s.nextShard, metadata); err != nil {
		return err
	}
	s.mergeBudget += len(records)
	return nil
}

func selectGroupRecords(group []shard, records []*recordstore.Record) []*recordstore.Record {
	findShardStart := func(shardIndex int) int {
		return sort.Search(len(records), func(index int) bool {
			actual, _ := locateID(&records[index].ID, group[0].shardCount)
			return actual >= shardIndex
		})
	}
	return records[findShardStart(group[0].index):findShardStart(group[0].index+len(group))]
}

// createRun also indexes records in parts, which is empty.
func (s *Store) createRun(records []*recordstore.Record, branch recordstore.BranchID, parts runDirectory) (*table, error) {
	if len(records) == 0 {
		return s.directory.openTable(tableDescription{})
	}
	return s.directory.createTable(func(writer *tableWriter) error {
		for index, record := range records {
			parts.addRecord(&record.ID, index)
			if err := writer.addVersion(record, branch); err != nil {
				return err
			}
		}
		return writer.addDirectory(parts.encodeWords())
	})
}

// publishShards makes its arguments the durable, current content of the store.
func (s *Store) publishShards(shards []shard, nextShard int, metadata []byte) error {
	next, stored := newSnapshot(s.directory, shards), manifest{NextShard: uint(nextShard), Metadata: metadata}
	for _, group := range listGroups(shards) {
		descriptions := []tableDescription{}
		for _, run := range listRuns(group) {
			descriptions = append(descriptions, run.description)
		}
		stored.Runs = append(stored.Runs, descriptions)
	}
	for _, member := range shards {
		stored.Shards = append(stored.Shards, shardDescription{Base: member.base.description, RunCount: uint8(len(member.runs))})
	}
	if err := s.directory.writeManifest(stored); err != nil {
		next.Release()
		return fmt.Errorf("write manifest: %w", err)
	}
	s.applyMemoryLimit(next.listTables())
	// Releasing the tables after their deletion leaves the work of freeing them to unmapFile.
	defer s.current.Release()
	s.current, s.nextShard, s.metadata = next, nextShard, metadata
	return s.directory.removeOtherTables(next.listTables())
}

// NewSnapshot implements recordstore.Store.
func (s *Store) NewSnapshot() recordstore.Snapshot { return newSnapshot(s.directory, s.current.shards) }

// Close implements recordstore.Store.
func (s *Store) Close() error {
	s.evictor.stop()
	s.current.Release()
	return s.directory.lock.Close()
}
