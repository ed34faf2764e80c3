package shardstore

import (
	"errors"

	"golang.org/x/sys/unix"
)

// waitForPages maps pages in a system call. Unlike a page fault, that lets another goroutine use the core meanwhile.
func waitForPages(pages []byte) {
	_ = unix.Madvise(pages, unix.MADV_POPULATE_READ) // It needs Linux 5.14. No result depends on it.
}

// evictPages removes a mapped table from the page cache.
func (d *directory) evictPages(evicted *table) error {
	file, err := d.FileSystem.Open(d.getPath(evicted.description.Number.getFileName()))
	if err != nil {
		return err
	}
	// Linux evicts only pages that are not mapped.
	return errors.Join(unix.Madvise(evicted.data, unix.MADV_DONTNEED), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}
