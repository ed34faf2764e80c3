package shardstore

import (
	"cmp"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/prefetch"
)

const (
	// lookupsPerBatch is large enough to cover the memory latency, and its cache lines fit the L1 cache.
	lookupsPerBatch = 32
	// diskLookupsPerBatch replaces it while the tables exceed memory. It fills the queue of a disk.
	diskLookupsPerBatch = 256
	// The records that are prefetched from the start of a bucket, and of a runEntry.
	maxPrefetchedRecords = 8
	prefetchedRunRecords = 3
	// maxDiskPrefetchRecords is the part of a bucket that is read from disk at once: two or three pages.
	maxDiskPrefetchRecords = 64
)

// snapshot implements recordstore.Snapshot. It holds a reference to each of its tables.
type snapshot struct {
	directory *directory
	shards    []shard
}

func (s *snapshot) listTables() []*table {
	var tables []*table
	for _, group := range listGroups(s.shards) {
		tables = append(tables, listRuns(group)...)
	}
	for index := range s.shards {
		tables = append(tables, s.shards[index].base)
	}
	return tables
}

func newSnapshot(directory *directory, shards []shard) *snapshot {
	result := &snapshot{directory: directory, shards: shards}
	for _, member := range result.listTables() {
		member.referenceCount.Add(1)
	}
	return result
}

func (s *snapshot) Release() { releaseTables(s.listTables()...) }

// readBuffers lets a read run without allocating.
type readBuffers struct {
	probes     [diskLookupsPerBatch]probe
	prefetches prefetch.Queue
	versions   []recordstore.Version
	cursors    []cursor
	runEntries []runEntry
	// startedReads has the pages that the last prepareProbes requested from disk.
	startedReads [][]byte
}

var readBufferPool = sync.Pool{New: func() any { return new(readBuffers) }}

func (s *snapshot) ReadOutputs(ids []bitcoin.OutputID, visit func(int, []recordstore.Version)) (err error) {
	defer s.directory.recoverFault(debug.SetPanicOnFault(true), &err)
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	batchLength := lookupsPerBatch
	if s.directory.exceedsMemory.Load() {
		batchLength = diskLookupsPerBatch
	}
	for start := 0; start < len(ids); start += batchLength {
		batch := ids[start:min(start+batchLength, len(ids))]
		if err := buffers.prepareProbes(s.shards, batch); err != nil {
			return err
		}
		for index := range batch {
			if err := buffers.readVersions(&buffers.probes[index], &batch[index]); err != nil {
				return err
			}
			if len(buffers.versions) > 0 {
				visit(start+index, buffers.versions)
			}
		}
	}
	return nil
}

// prepareProbes sets b.probes[i] for ids[i]. A lookup has up to three dependent cache misses. Each
// stage prefetches what the next one reads, so that the misses of different lookups overlap.
func (b *readBuffers) prepareProbes(shards []shard, ids []bitcoin.OutputID) (err error) {
	b.startedReads = b.startedReads[:0]
	for index := range ids {
		b.probes[index].prefetchBounds(&b.prefetches, shards, &ids[index])
	}
	b.prefetches.IssuePrefetches()
	for index := range ids {
		b.probes[index].prefetchBuckets(b, &ids[index])
	}
	b.prefetches.IssuePrefetches()
	defer b.prefetches.IssuePrefetches() // also after a memory fault, to empty the queue
	for index := 0; index < len(ids) && err == nil; index++ {
		err = b.probes[index].prefetchRunRecords(b, &ids[index])
	}
	return err
}

// probe is the state of one lookup between the stages of prepareProbes.
type probe struct {
	shard              *shard
	key                shardKey
	baseStart, baseEnd int
	// runEntries are the entries whose records may include the id, oldest run first.
	runEntries []runEntry
}

func (p *probe) prefetchBounds(queue *prefetch.Queue, shards []shard, id *bitcoin.OutputID) {
	shardIndex, key := locateID(id, len(shards))
	p.shard, p.key = &shards[shardIndex], key
	p.shard.baseBuckets.prefetchBounds(queue, key)
	p.shard.runBuckets.prefetchBounds(queue, truncateToTag(key))
}

func (p *probe) prefetchBuckets(buffers *readBuffers, id *bitcoin.OutputID) {
	start, end := p.shard.runBuckets.getBounds(truncateToTag(p.key))
	prefetch.AddRange(&buffers.prefetches, p.shard.runEntries[start:min(end+1, len(p.shard.runEntries))])
	p.baseStart, p.baseEnd = p.shard.getBaseBounds(p.key, id)
	buffers.prefetchRecords(p.shard.base, p.baseStart, p.baseEnd)
}

func (p *probe) prefetchRunRecords(buffers *readBuffers, id *bitcoin.OutputID) (err error) {
	p.runEntries, err = p.shard.appendRunEntries(p.runEntries[:0], p.key, id[:], getVoutBit(id))
	for _, entry := range p.runEntries {
		run, start := p.shard.locateRunRecords(entry)
		buffers.prefetchRecords(run, start, start+prefetchedRunRecords)
	}
	return err
}

// readVersions replaces b.versions by the versions of id.
func (b *readBuffers) readVersions(p *probe, id *bitcoin.OutputID) error {
	b.versions = b.versions[:0]
	if err := b.addVersions(p.shard.base, id, p.baseStart, p.baseEnd); err != nil {
		return err
	}
	for _, entry := range p.runEntries {
		run, start := p.shard.locateRunRecords(entry)
		if err := b.addVersions(run, id, start, run.recordCount); err != nil {
			return err
		}
	}
	return nil
}

// addVersions adds the versions of id among the records of source from start to end.
func (b *readBuffers) addVersions(source *table, id *bitcoin.OutputID, start, end int) error {
	index, err := source.seekID(id, start, end)
	for isMatch := true; isMatch && index < end && err == nil; index++ {
		record := source.getRecord(index)
		if isMatch = *record.getID() == *id; isMatch {
			b.addVersion(record)
		}
		err = source.verifyRecord(index)
	}
	return err
}

// addVersion inserts record into b.versions in key order. It replaces a version with the same key,
// so tables must be read from the oldest to the newest.
func (b *readBuffers) addVersion(record *encodedRecord) {
	b.versions = append(b.versions, recordstore.Version{})
	record.decodeVersion(&b.versions[len(b.versions)-1])
	for index := len(b.versions) - 1; index > 0; index-- {
		previous, added := &b.versions[index-1], &b.versions[index]
		order := cmp.Or(cmp.Compare(previous.Height, added.Height), cmp.Compare(previous.Branch, added.Branch))
		if order == 0 {
			b.versions = slices.Delete(b.versions, index-1, index)
		}
		if order <= 0 {
			return
		}
		*previous, *added = *added, *previous
	}
}
