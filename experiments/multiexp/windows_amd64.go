package multiexp

// #cgo CFLAGS: -O2
// #include <stddef.h>
// #include <stdint.h>
// void sum_windows(const uint64_t *points, const uint8_t *digits, size_t digit_stride, size_t count, uint64_t *result);
import "C"

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the processor can run ComputeSum.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA }

// sumWindows stores in lane k the sum of the points, each multiplied by byte k of its scalar's word at wordIndex.
func sumWindows(points []affineLimbs, scalars []scalarWords, wordIndex int, sums *projectiveLanes) {
	C.sum_windows((*C.uint64_t)(&points[0][0][0]), (*C.uint8_t)(unsafe.Pointer(&scalars[0][wordIndex])),
		C.size_t(unsafe.Sizeof(scalars[0])), C.size_t(len(points)), (*C.uint64_t)(&sums[0][0][0]))
}
