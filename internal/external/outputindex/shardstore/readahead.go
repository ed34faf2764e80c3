package shardstore

import (
	"math"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readAvailableMemory returns the bytes to which the page cache can grow, or no limit if they are unknown.
func readAvailableMemory() uint64 {
	if procFS, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := procFS.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			return *memory.MemAvailableBytes
		}
	}
	return math.MaxUint64
}

// adviseReadahead disables readahead for tables while they exceed availableBytes. The kernel reads up
// to several megabytes for one page fault. That loads an index quickly if it fits in memory, and
// otherwise evicts the pages that other lookups need.
func adviseReadahead(tables []*table, availableBytes uint64) {
	var totalBytes uint64
	for _, counted := range tables {
		totalBytes += uint64(len(counted.data))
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
