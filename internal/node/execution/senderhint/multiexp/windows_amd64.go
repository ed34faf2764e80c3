package multiexp

// #cgo CFLAGS: -O2
// #include <stddef.h>
// #include <stdint.h>
// void add_windows(const uint64_t *terms, size_t term_count, int window_bits, uint64_t *buckets, uint64_t *sums);
import "C"

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the processor can run ComputeSum.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA }

// addWindows multiplies sums by 2^(laneCount*windowBits), and adds to lane k the points of terms, each multiplied by its digit k.
// It overwrites buckets.
func addWindows(terms []term, windowBits int, buckets *bucketTable, sums *projectiveLanes) {
	C.add_windows((*C.uint64_t)(unsafe.Pointer(unsafe.SliceData(terms))), C.size_t(len(terms)), C.int(windowBits), (*C.uint64_t)(&buckets[0][0][0]), (*C.uint64_t)(&sums[0][0][0]))
}
