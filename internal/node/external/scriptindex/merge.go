package scriptindex

import (
	"container/heap"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// iteratorHeap has the iterator with the lowest key first.
type iteratorHeap []*iterator

func (h iteratorHeap) Len() int           { return len(h) }
func (h iteratorHeap) Less(a, b int) bool { return compareKeys(&h[a].entry.key, &h[b].entry.key) < 0 }
func (h iteratorHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *iteratorHeap) Push(added any)    { *h = append(*h, added.(*iterator)) }

func (h *iteratorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// writeMerged writes the sum of sources.
func writeMerged(writer *tableWriter, sources []*table) (err error) {
	defer guardReads(debug.SetPanicOnFault(true), sources, &err)
	var active iteratorHeap
	for _, source := range sources {
		source.adviseAccess(unix.MADV_SEQUENTIAL)
		opened := new(iterator)
		if err := opened.openTable(source, &key{}); err != nil {
			return err
		}
		if !opened.isAtEnd {
			heap.Push(&active, opened)
		}
	}
	for len(active) > 0 {
		lowest := active[0]
		if err := writer.addEntry(&lowest.entry); err != nil {
			return err
		}
		if err := lowest.skipEntry(); err != nil {
			return err
		}
		if lowest.isAtEnd {
			heap.Pop(&active)
		} else {
			heap.Fix(&active, 0)
		}
	}
	return nil
}

func (t *table) adviseAccess(advice int) {
	if t.isMapped {
		_ = unix.Madvise(t.data, advice) // No result depends on it.
	}
}
