package process

import "golang.org/x/sys/unix"

// usageBlockBytes is the unit of unix.Rusage.Inblock.
const usageBlockBytes = 512

// CountDiskReadBytes returns the bytes that this process has read from storage devices. It excludes hits in the page cache.
func CountDiskReadBytes() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return usage.Inblock * usageBlockBytes
}
