//go:build !amd64

package prefetch

import (
	"sync/atomic"
	"unsafe"
)

// prefetchRanges loads the cache lines of ranges. The compiler keeps an unused load only if it is atomic.
func prefetchRanges(ranges []memoryRange) {
	const cacheLineBytes = 64
	for _, loaded := range ranges {
		for offset := 0; offset < loaded.byteCount; offset += cacheLineBytes {
			atomic.LoadUint32((*uint32)(unsafe.Add(loaded.address, offset)))
		}
	}
}
