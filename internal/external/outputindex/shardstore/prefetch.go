package shardstore

import "unsafe"

// memoryRange is not empty, and its address is 4-byte aligned. prefetch_amd64.s depends on the layout.
type memoryRange struct {
	address   unsafe.Pointer
	byteCount int
}

// prefetchQueue collects prefetches in order to issue them in one tight loop. A prefetch that misses
// the TLB stalls for its page walk, and only the walks of nearby instructions overlap.
type prefetchQueue []memoryRange

func enqueuePrefetch[Element any](queue *prefetchQueue, elements []Element) {
	if len(elements) > 0 {
		*queue = append(*queue, memoryRange{unsafe.Pointer(&elements[0]), len(elements) * int(unsafe.Sizeof(elements[0]))})
	}
}

func (q *prefetchQueue) issuePrefetches() {
	ranges := *q
	*q = ranges[:0]
	prefetchRanges(ranges)
	// The garbage collector must not see an address whose table is later unmapped.
	clear(ranges)
}
