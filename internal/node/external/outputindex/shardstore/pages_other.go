//go:build !linux

package shardstore

import "golang.org/x/sys/unix"

// waitForPages leaves the wait to the page fault of the first access.
func waitForPages([]byte) {}

// evictPages makes the pages of a mapped table the first that the kernel reclaims.
func (d *directory) evictPages(evicted *table) error {
	return unix.Madvise(evicted.data, unix.MADV_DONTNEED)
}
