package shardstore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// mergePolicy trades writes for space. One rotation of merges takes as many committed records as the
// base has, divided by rewritesPerRecord. That bounds the size of the runs, and gives large commits
// a write amplification of 1 + rewritesPerRecord. journal/decisions/output-index-shards.md has the measurements.
type mergePolicy struct {
	rewritesPerRecord int
	// minBaseRecords is the size that a smaller base table counts as.
	minBaseRecords int
}

func getMergePolicy(isCatchingUp bool) mergePolicy {
	if isCatchingUp {
		// The disk's write bandwidth is the limit, so the runs may grow to about 3 GB above any base.
		return mergePolicy{rewritesPerRecord: 1, minBaseRecords: 1 << 18}
	}
	return mergePolicy{rewritesPerRecord: 3, minBaseRecords: 1 << 17}
}

// ScheduleCompactions implements recordstore.Store. A compaction is the merge of one shard.
func (s *Store) ScheduleCompactions(isCatchingUp bool) int {
	// Runs that exceed memory turn lookups into disk reads, also after the catch-up, until a rotation has merged them.
	shards, policy := s.current.shards, getMergePolicy(isCatchingUp && !s.directory.exceedsMemory.Load())
	minCount := (len(shards)-1)/s.directory.MaxRotationCommits + 1
	for count := range shards {
		cost := max(shards[(s.nextShard+count)%len(shards)].base.recordCount, policy.minBaseRecords) / policy.rewritesPerRecord
		if cost > s.mergeBudget && count >= minCount {
			return count
		}
		s.mergeBudget = max(s.mergeBudget-cost, 0)
	}
	s.mergeBudget = 0
	return len(shards)
}

// Compact implements recordstore.Store. It replaces each of the next count shards by one without runs.
func (s *Store) Compact(count int, isObsolete recordstore.ObsoletePredicate) error {
	return s.mergeShards(count, isObsolete, s.ReadMetadata)
}

// mergeShards calls prepareMetadata after the last call of isObsolete, and before the result is durable.
func (s *Store) mergeShards(count int, isObsolete recordstore.ObsoletePredicate, prepareMetadata func() ([]byte, error)) error {
	shards, bases := slices.Clone(s.current.shards), make([]*table, count)
	defer releaseTables(bases...)
	err := s.runWorkers(count, func(offset int) (err error) {
		source := &shards[(s.nextShard+offset)%len(shards)]
		bases[offset], err = s.createBase(len(shards), source.recordCount, func(add addVersionFunc) error {
			return source.copyVersions(isObsolete, add)
		})
		if err == nil {
			*source, err = loadShard(bases[offset], source.index, len(shards))
		}
		return err
	})
	if err != nil {
		return err
	}
	metadata, err := prepareMetadata()
	if err != nil {
		return err
	}
	return s.publishShards(shards, (s.nextShard+count)%len(shards), metadata)
}

type addVersionFunc func(*recordstore.Record, recordstore.BranchID) error

// createBase returns the base table of a shard. fill adds at most maxRecordCount versions in key order.
func (s *Store) createBase(shardCount, maxRecordCount int, fill func(addVersionFunc) error) (*table, error) {
	if maxRecordCount == 0 {
		return s.directory.openTable(tableDescription{})
	}
	return s.directory.createTable(func(writer *tableWriter) error {
		buckets := newBucketDirectory(maxRecordCount, recordsPerBucket)
		var filter baseFilter
		if s.directory.needsFilter(maxRecordCount * shardCount) {
			filter = newBaseFilter(buckets)
		}
		err := fill(func(record *recordstore.Record, branch recordstore.BranchID) error {
			_, key := locateID(&record.ID, shardCount)
			buckets.countKey(key)
			if filter != nil {
				filter.addTxid(buckets.getBucket(key), &record.ID)
			}
			return writer.addVersion(record, branch)
		})
		if err != nil {
			return err
		}
		buckets.sumCounts()
		return errors.Join(writer.addDirectory(buckets), writer.addFilter(filter))
	})
}

func (s *shard) copyVersions(isObsolete recordstore.ObsoletePredicate, add addVersionFunc) error {
	var writeError error
	_, readError := s.scanRange(new(readBuffers), recordstore.NewPrefixRange(nil), func(versions []recordstore.Version) bool {
		for index := 0; index < len(versions) && writeError == nil; index++ {
			if !isObsolete(versions, index) {
				writeError = add(&versions[index].Record, versions[index].Branch)
			}
		}
		return writeError == nil
	})
	return cmp.Or(readError, writeError)
}
