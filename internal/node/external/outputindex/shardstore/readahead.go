package shardstore

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// adviseReadahead disables readahead for tables while they exceed availableBytes. The kernel reads up
// to several megabytes for one page fault. That loads an index quickly if it fits in memory, and
// otherwise evicts the pages that other lookups need.
func (d *directory) adviseReadahead(tables []*table, availableBytes uint64) {
	var totalBytes uint64
	for _, counted := range tables {
		totalBytes += uint64(len(counted.data))
	}
	d.exceedsMemory.Store(totalBytes > availableBytes)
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

// startRead makes the kernel read the bytes from start to end, and no others, without waiting for them.
func (t *table) startRead(start, end int) {
	if t.isMapped && start < end {
		_ = unix.Madvise(t.data[start-start%os.Getpagesize():end], unix.MADV_WILLNEED) // No result depends on it.
	}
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
		run.startRead(ranges[index].start*recordBytes, ranges[index].end*recordBytes)
	}
}
