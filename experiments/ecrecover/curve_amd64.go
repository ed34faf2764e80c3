package ecrecover

// #include "curve.h"
import "C"

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// This fails to compile unless C and Go agree on the size of a term.
var _ [C.sizeof_term_lanes]byte = [unsafe.Sizeof(termLanes{})]byte{}

func isSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA }

func computeY(points *pointLanes) { C.ecrecover_compute_y((*C.point_lanes)(unsafe.Pointer(points))) }

func sumTerms(sum *pointLanes, terms *[2]termLanes) {
	C.ecrecover_sum_terms((*C.point_lanes)(unsafe.Pointer(sum)), (*C.term_lanes)(unsafe.Pointer(terms)))
}
