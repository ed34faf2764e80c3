package process

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxHugeHeapBytes is above the heap of a validator under load.
	maxHugeHeapBytes = 4 << 30
	// hugeHeapMemoryDivisor keeps the range so far below the machine's memory that the kernel grants it.
	hugeHeapMemoryDivisor = 4
)

// AdviseHugeHeap asks for transparent huge pages for the Go heap, which most distributions give only on
// request. Call it at start. It allocates, advises and frees one range that it never touches. The
// runtime keeps that mapping, and places later allocations there first. See journal/decisions/execution-speed.md.
func AdviseHugeHeap() {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	// Unlike make, a Builder does not zero the range, which would touch all of it if any page was used before.
	var builder strings.Builder
	builder.Grow(int(min(maxHugeHeapBytes, system.Totalram*uint64(system.Unit)/hugeHeapMemoryDivisor)))
	builder.WriteByte(0)
	AdviseHugePages(unsafe.Slice(unsafe.StringData(builder.String()), builder.Cap()))
	debug.FreeOSMemory()
}

// AdviseHugePages asks for transparent huge pages for memory, which starts at a page boundary.
func AdviseHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, which costs only time.
}
