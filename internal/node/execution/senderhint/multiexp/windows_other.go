//go:build !amd64

package multiexp

// IsSupported reports whether the processor can run ComputeSum.
func IsSupported() bool { return false }

func addWindows([]term, int, *bucketTable, *projectiveLanes) { panic("multiexp needs amd64") }
