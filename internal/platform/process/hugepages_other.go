//go:build !linux

package process

// AdviseHugeHeap does nothing: only Linux has transparent huge pages.
func AdviseHugeHeap() {}

// AdviseHugePages does nothing.
func AdviseHugePages([]byte) {}
