package process

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// minGCPercent bounds the collector's work at four times that of the default GOGC.
	minGCPercent = 25
	// gcPacingInterval is shorter than a collection cycle of a node that indexes at full speed.
	gcPacingInterval = 250 * time.Millisecond
)

var (
	getInitialGCPercent = sync.OnceValue(func() int {
		percent := debug.SetGCPercent(-1)
		debug.SetGCPercent(percent)
		return percent
	})
	isGCRelaxed atomic.Bool
	// reservedCacheBytes is the sum of the arguments of ReservePageCache.
	reservedCacheBytes atomic.Int64
)

// SetGCRelaxed lets PaceCollector double GOGC. That halves the collector's work, and adds the size of the
// live heap to the process's memory.
func SetGCRelaxed(isRelaxed bool) { isGCRelaxed.Store(isRelaxed) }

// ReservePageCache tells PaceCollector that files of byteCount more bytes should stay in memory. A negative value ends a reservation.
func ReservePageCache(byteCount int) { reservedCacheBytes.Add(int64(byteCount)) }

// HeapBudget bounds a part of the heap together with its garbage.
type HeapBudget struct {
	CapacityBytes int64
	// GetUsage returns the live bytes of that part.
	GetUsage func() int64
}

// PaceCollector lowers GOGC while garbage would evict the reserved page cache, exhaust the memory, or exceed budget. The kernel
// always reclaims file pages in favor of the heap, and the Go runtime knows of neither. It returns when ctx ends.
func PaceCollector(ctx context.Context, budget HeapBudget) error {
	defer debug.SetGCPercent(getInitialGCPercent())
	for applied := getInitialGCPercent(); concurrency.Sleep(ctx, gcPacingInterval); {
		maxPercent := getInitialGCPercent()
		if isGCRelaxed.Load() {
			maxPercent *= 2
		}
		usage := readMemoryUsage()
		maxPercent = budget.limitGCPercent(maxPercent, usage.liveBytes)
		// SetGCPercent stops the world, so it is called only for a change.
		if percent := usage.selectGCPercent(maxPercent); percent != applied {
			applied = percent
			debug.SetGCPercent(percent)
		}
	}
	return nil
}

// limitGCPercent gives the garbage of b half of its unused capacity, and that of the other live bytes maxPercent.
// The other half is for the allocations during a collection.
func (b HeapBudget) limitGCPercent(maxPercent int, liveBytes uint64) int {
	usedBytes := b.GetUsage()
	totalBytes := max(int64(liveBytes), usedBytes, 1)
	garbageBytes := (totalBytes-usedBytes)*int64(maxPercent)/100 + (b.CapacityBytes-usedBytes)/2
	return roundGCPercent(100*float64(garbageBytes)/float64(totalBytes), maxPercent)
}

type memoryUsage struct {
	// liveBytes is the heap that the last collection marked. garbageBytes is the rest of the resident heap.
	liveBytes, garbageBytes uint64
	// availableBytes is the result of ReadAvailableMemory, and reservedBytes that of ReservePageCache.
	availableBytes, reservedBytes uint64
}

func readMemoryUsage() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	live, resident := samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64()
	return memoryUsage{
		liveBytes: live, garbageBytes: resident - min(resident, live),
		availableBytes: ReadAvailableMemory(), reservedBytes: uint64(reservedCacheBytes.Load()),
	}
}

// selectGCPercent gives garbage half of the memory that the live data and the reserved files leave. The other half
// is for the remaining files and for the growth of the live heap. The result is at most maxPercent.
func (u memoryUsage) selectGCPercent(maxPercent int) int {
	spareBytes := float64(u.availableBytes) + float64(u.garbageBytes) - float64(u.reservedBytes)
	return roundGCPercent(100*spareBytes/2/float64(max(u.liveBytes, 1)), maxPercent)
}

// roundGCPercent returns maxPercent, or a lower multiple of minGCPercent.
func roundGCPercent(percent float64, maxPercent int) int {
	if percent >= float64(maxPercent) {
		return maxPercent
	}
	return min(max(int(percent)/minGCPercent, 1)*minGCPercent, maxPercent)
}
