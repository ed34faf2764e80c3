// Package prefetch loads memory into the CPU cache ahead of its use, so that independent cache misses overlap.
package prefetch

import "unsafe"

// memoryRange is not empty, and its address is 4-byte aligned. prefetch_amd64.s depends on the layout.
type memoryRange struct {
	address   unsafe.Pointer
	byteCount int
}

// Queue collects prefetches in order to issue them in one tight loop. A prefetch that misses
// the TLB stalls for its page walk, and only the walks of nearby instructions overlap.
type Queue []memoryRange

// AddRange adds the memory of elements to queue.
func AddRange[Element any](queue *Queue, elements []Element) {
	if len(elements) > 0 {
		*queue = append(*queue, newMemoryRange(elements))
	}
}

// IssuePrefetches starts to load the ranges of q, and empties it.
func (q *Queue) IssuePrefetches() {
	ranges := *q
	*q = ranges[:0]
	prefetchRanges(ranges)
	// The garbage collector must not see an address that is later unmapped.
	clear(ranges)
}

// IssuePrefetch starts to load elements, which is not empty.
func IssuePrefetch[Element any](elements []Element) {
	prefetchRanges([]memoryRange{newMemoryRange(elements)})
}

func newMemoryRange[Element any](elements []Element) memoryRange {
	return memoryRange{unsafe.Pointer(&elements[0]), len(elements) * int(unsafe.Sizeof(elements[0]))}
}
