package prefetch

// prefetchRanges starts to load the cache lines of ranges, and does not wait for them.
//
//go:noescape
func prefetchRanges(ranges []memoryRange)
