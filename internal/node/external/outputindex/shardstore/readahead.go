package shardstore

import (
	"os"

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
