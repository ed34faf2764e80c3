package shardstore

import (
	"os"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/prefetch"
)

// adviseReadahead disables readahead for tables while they exceed availableBytes. The kernel reads up
// to several megabytes for one page fault. That loads an index quickly if it fits in memory, and
// otherwise evicts the pages that other lookups need.
func (d *directory) adviseReadahead(tables []*table, availableBytes uint64) {
	var totalBytes uint64
	for _, counted := range tables {
		totalBytes += uint64(len(counted.data))
	}
	d.memoryBytes.Store(availableBytes)
	if exceedsMemory := totalBytes > availableBytes; d.exceedsMemory.Swap(exceedsMemory) != exceedsMemory {
		d.Logger.Info("the output index crossed its memory limit", "exceeds_memory", exceedsMemory, "index_mib", totalBytes>>20, "memory_mib", availableBytes>>20)
	}
	for _, advised := range tables {
		advised.setReadahead(totalBytes <= availableBytes)
	}
}

func (t *table) setReadahead(isEnabled bool) {
	if !t.isMapped || t.lacksReadahead.Swap(!isEnabled) == !isEnabled {
		return
	}
	advice := unix.MADV_RANDOM
	if isEnabled {
		advice = unix.MADV_NORMAL
	}
	_ = unix.Madvise(t.data, advice) // No result depends on it.
}

// getPages returns the mapping from the page of offset start to offset end, or nil.
func (t *table) getPages(start, end int) []byte {
	if !t.isMapped || start >= end {
		return nil
	}
	return t.data[start-start%os.Getpagesize() : end]
}

// startRead makes the kernel read pages, and no others, without waiting for them.
func startRead(pages []byte) {
	if pages != nil {
		_ = unix.Madvise(pages, unix.MADV_WILLNEED) // No result depends on it.
	}
}

// ExceedsMemory implements recordstore.DiskSnapshot.
func (s *snapshot) ExceedsMemory() bool { return s.directory.exceedsMemory.Load() }

// StartReads implements recordstore.DiskSnapshot.
func (s *snapshot) StartReads(ids []bitcoin.OutputID) (wait func()) {
	var err error // The query of ids fails in the same way.
	defer s.directory.recoverFault(debug.SetPanicOnFault(true), &err)
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	var started [][]byte
	for start := 0; start < len(ids) && err == nil; start += diskLookupsPerBatch {
		err = buffers.prepareProbes(s.shards, ids[start:min(start+diskLookupsPerBatch, len(ids))])
		started = append(started, buffers.startedReads...)
	}
	if len(started) == 0 {
		return nil
	}
	return func() {
		for _, pages := range started {
			waitForPages(pages)
		}
	}
}

// prefetchRecords moves records toward the CPU cache: from memory, or from disk if the tables exceed memory.
func (b *readBuffers) prefetchRecords(source *table, start, end int) {
	end = min(end, source.recordCount)
	if source.lacksReadahead.Load() {
		if pages := source.getPages(start*recordBytes, min(end, start+maxDiskPrefetchRecords)*recordBytes); pages != nil {
			startRead(pages)
			b.startedReads = append(b.startedReads, pages)
		}
	}
	prefetch.AddRange(&b.prefetches, source.data[start*recordBytes:min(end, start+maxPrefetchedRecords)*recordBytes])
}

// startRunReads calls startRead for the records of entries in each run without readahead. A scan would otherwise wait for one page at a time.
func (s *shard) startRunReads(entries []runEntry) {
	if !slices.ContainsFunc(s.runs, func(run *table) bool { return run.lacksReadahead.Load() }) {
		return
	}
	var ranges [maxRunsPerShard]struct{ start, end int }
	for _, entry := range entries {
		_, index := s.locateRunRecords(entry)
		records := &ranges[entry.getRunIndex()]
		if records.end == 0 {
			records.start = index
		}
		records.end = index + 1
	}
	for index, run := range s.runs {
		startRead(run.getPages(ranges[index].start*recordBytes, ranges[index].end*recordBytes))
	}
}
