package shardstore

import (
	"cmp"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// recordsPerBucket costs 2 bytes of heap per record.
	recordsPerBucket = 2
	// runEntriesPerBucket is half a cache line. The directory is resized when the mean exceeds the maximum.
	runEntriesPerBucket    = 4
	maxRunEntriesPerBucket = 5

	// maxGroupCount limits the merged, undeleted part of the runs to about an eighth.
	maxGroupCount = 8

	maxRunsPerShard = 1 << 7
	maxRunRecords   = 1 << 25
)

// runEntry locates the consecutive records of one run that share a tag. Sizes are in bits.
//
//	| tag, 24 | index in shard.runs, 7 | index of the first record, 25 | one bit for each vout modulo 8 that occurs, 8 |
//
// A tag has at most one entry per run, however many outputs or ground txids share it.
type runEntry uint64

// getTag returns the leading bits of a shardKey or a runEntry.
func getTag[Word shardKey | runEntry](word Word) uint32 { return uint32(word >> 40) }

func newRunEntry(key shardKey, runIndex, recordIndex int) runEntry {
	return runEntry(getTag(key))<<40 | runEntry(runIndex)<<33 | runEntry(recordIndex)<<8
}

func (e runEntry) getRunIndex() int { return int(e >> 33 % maxRunsPerShard) }

func getVoutBit(id *bitcoin.OutputID) runEntry { return 1 << (id[len(id)-1] % 8) }

// shard is the immutable content of one key range: a base table, and its part of the later runs.
type shard struct {
	base        *table
	baseBuckets bucketDirectory
	// baseFilter is empty if base was written with ample memory.
	baseFilter baseFilter
	// runEntries are in ascending order: by tag, then from the oldest run to the newest.
	runEntries []runEntry
	runBuckets bucketDirectory
	// overflowEntries are like runEntries, with tags from hashOverflowKey. See maxDirectEntries.
	overflowEntries []runEntry
	// getLoadedOverflow, unless nil, returns the overflow entries of the runs that Open found.
	getLoadedOverflow func() ([]runEntry, error)
	// runs are oldest first. The shards of a group share the array, which keeps it in the CPU cache.
	runs []*table
	// recordCount counts the shard's records in base and in runs.
	recordCount       int
	index, shardCount int
}

func getGroupSize(shardCount int) int { return (shardCount-1)/maxGroupCount + 1 }

// listGroups divides shards into the groups that share the tables of their runs.
func listGroups[Shard any](shards []Shard) [][]Shard {
	return slices.Collect(slices.Chunk(shards, getGroupSize(len(shards))))
}

// listRuns returns the runs that any shard of group needs, oldest first.
func listRuns(group []shard) []*table {
	return slices.MaxFunc(group, func(a, b shard) int { return cmp.Compare(len(a.runs), len(b.runs)) }).runs
}

// loadShard returns a shard without runs.
func loadShard(base *table, index, shardCount int) (shard, error) {
	emptyBuckets := newBucketDirectory(0, 1)
	buckets, err := base.readDirectory()
	if len(buckets) == 0 {
		buckets = emptyBuckets
	}
	filter, filterErr := base.readFilter()
	if len(filter) > 0 && len(filter) != getFilterLength(buckets) {
		filterErr = errkind.Corruptf("the filter of table %s has %d words, expected %d", base.description.Number.getFileName(), len(filter), getFilterLength(buckets))
	}
	return shard{
		base: base, baseBuckets: buckets, baseFilter: filter, runBuckets: emptyBuckets,
		recordCount: base.recordCount, index: index, shardCount: shardCount,
	}, cmp.Or(err, filterErr)
}

// addRun adds part, which it modifies, of the last of groupRuns, which s.runs precedes there. It does
// not modify the slices that copies of s share.
func (s *shard) addRun(groupRuns []*table, part runPart) error {
	for index := range part.entries {
		part.entries[index] |= newRunEntry(0, len(s.runs), 0)
	}
	s.runs, s.recordCount = groupRuns[len(groupRuns)-len(s.runs)-1:], s.recordCount+part.recordCount
	added, err := s.buildOverflowEntries(s.insertRunEntries(part.entries))
	if len(added) > 0 {
		s.overflowEntries = mergeRunEntries(s.overflowEntries, added)
	}
	return err
}

// insertRunEntries adds the entries of the newest run, and returns those that follow maxDirectEntries
// with the same tag. It copies the existing entries in bulk, and reads only the neighbors of the added.
func (s *shard) insertRunEntries(added []runEntry) (overflowing []runEntry) {
	merged, copiedCount := make([]runEntry, 0, len(s.runEntries)+len(added)), 0
	for _, entry := range added {
		start, end := s.runBuckets.getBounds(truncateToTag(shardKey(entry)))
		offset, _ := slices.BinarySearch(s.runEntries[start:end], entry)
		merged = append(merged, s.runEntries[copiedCount:start+offset]...)
		if isOverflowing(merged, entry) {
			overflowing = append(overflowing, entry)
		}
		merged, copiedCount = append(merged, entry), start+offset
	}
	s.runEntries = append(merged, s.runEntries[copiedCount:]...)

	previous := s.runBuckets
	if len(s.runEntries) > maxRunEntriesPerBucket*(len(previous)-1) {
		s.runBuckets, previous, added = newBucketDirectory(len(s.runEntries), runEntriesPerBucket), nil, s.runEntries
	} else {
		s.runBuckets = make(bucketDirectory, len(previous))
	}
	for _, entry := range added {
		s.runBuckets.countKey(truncateToTag(shardKey(entry)))
	}
	s.runBuckets.sumCounts()
	for index, start := range previous {
		s.runBuckets[index] += start
	}
	return overflowing
}

// truncateToTag returns the key under which runBuckets holds the entries for key.
func truncateToTag(key shardKey) shardKey { return shardKey(newRunEntry(key, 0, 0)) }

// seekRunEntries returns the entries whose tag is at least that of key.
func (s *shard) seekRunEntries(key shardKey) []runEntry {
	start, end := s.runBuckets.getBounds(truncateToTag(key))
	offset, _ := slices.BinarySearch(s.runEntries[start:end], newRunEntry(key, 0, 0))
	return s.runEntries[start+offset:]
}

func (s *shard) locateRunRecords(entry runEntry) (run *table, start int) {
	return s.runs[entry.getRunIndex()], int(entry >> 8 % maxRunRecords)
}
