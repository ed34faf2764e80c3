// Package costtest asserts that the cost of untrusted input is proportional to its size. It counts allocated bytes
// and the length of the error text, which do not depend on the load of the machine.
package costtest

import (
	"runtime"
	"testing"

	"github.com/pinchain/pinchain/internal/testtools/costtest/extremerlp"
)

const (
	// MaxErrorBytes limits the text of an error, which may be logged, for an input of any size.
	MaxErrorBytes = 1024
	// SeedFieldBytes is the size of an enlarged field in the seeds of AddRLPSeeds. It is large enough that
	// DefaultLimit.BaseBytes cannot hide a cost per item.
	SeedFieldBytes = 128 << 10
)

// Limit allows the allocation of BaseBytes + BytesPerInputByte * inputSize bytes.
type Limit struct {
	BaseBytes         uint64
	BytesPerInputByte uint64
}

// DefaultLimit suits code that copies its input a few times.
var DefaultLimit = Limit{BaseBytes: 256 << 10, BytesPerInputByte: 8}

// Check is DefaultLimit.Check.
func Check(t testing.TB, inputSize int, process func() error) error {
	t.Helper()
	return DefaultLimit.Check(t, inputSize, process)
}

// Check calls process once and returns its error. It fails t if process and the formatting of its error allocate
// more than the limit, or if the error text exceeds MaxErrorBytes.
// The allocations of all goroutines count, so the test must not be parallel.
func (l Limit) Check(t testing.TB, inputSize int, process func() error) error {
	t.Helper()
	var before, after runtime.MemStats
	var errorText string
	runtime.ReadMemStats(&before)
	err := process()
	if err != nil {
		errorText = err.Error()
	}
	runtime.ReadMemStats(&after)

	if len(errorText) > MaxErrorBytes {
		t.Fatalf("error text has %d bytes, limit %d: %.200s", len(errorText), MaxErrorBytes, errorText)
	}
	allocatedBytes, maxBytes := after.TotalAlloc-before.TotalAlloc, l.BaseBytes+l.BytesPerInputByte*uint64(inputSize)
	if allocatedBytes > maxBytes {
		t.Fatalf("input of %d bytes allocated %d bytes, limit %d (error: %v)", inputSize, allocatedBytes, maxBytes, err)
	}
	return err
}

// AddRLPSeeds adds the valid RLP value encoded, and all its variants with one extreme field, to the corpus of a fuzz
// target that takes one []byte.
func AddRLPSeeds(f *testing.F, encoded []byte) {
	f.Add(encoded)
	for variant := range extremerlp.GenerateVariants(encoded, SeedFieldBytes) {
		f.Add(variant)
	}
}
