package multiexp

// #cgo CFLAGS: -O2
// #include <stddef.h>
// #include <stdint.h>
// void sum_windows(const uint64_t *terms, size_t term_count, uint64_t *buckets, uint64_t *result);
import "C"

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the processor can run ComputeSum.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA }

// sumWindows stores in lane k the sum of the points of terms, each multiplied by byte k of its digits. It overwrites buckets.
func sumWindows(terms []term, buckets *bucketTable, sums *projectiveLanes) {
	C.sum_windows((*C.uint64_t)(unsafe.Pointer(unsafe.SliceData(terms))), C.size_t(len(terms)), (*C.uint64_t)(&buckets[0][0][0]), (*C.uint64_t)(&sums[0][0][0]))
}
