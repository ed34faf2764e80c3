//go:build !amd64

package multiexp

// IsSupported reports whether the processor can run ComputeSum.
func IsSupported() bool { return false }

func sumWindows([]term, *bucketTable, *projectiveLanes) { panic("multiexp needs amd64") }
