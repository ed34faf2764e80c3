// Package mappedfile reads immutable files through memory mappings.
package mappedfile

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// MapFile returns the first byteCount bytes of file, which outlast it. If isMapped, the caller must pass them to unix.Munmap.
// Otherwise they are a copy, because the files of an in-memory file system have no descriptor.
func MapFile(file vfs.File, byteCount int) (data []byte, isMapped bool, err error) {
	if file.Fd() != vfs.InvalidFd && byteCount > 0 {
		data, err = unix.Mmap(int(file.Fd()), 0, byteCount, unix.PROT_READ, unix.MAP_SHARED)
		return data, err == nil, err
	}
	data = make([]byte, byteCount)
	_, err = io.ReadFull(file, data)
	return data, false, err
}

// GetFaultAddress takes a result of recover under debug.SetPanicOnFault. It reports the SIGBUS of a failed read or a
// truncated file, and repeats any other panic.
func GetFaultAddress(recovered any) (address uintptr, isFault bool) {
	if recovered == nil {
		return 0, false
	}
	fault, isFault := recovered.(interface{ Addr() uintptr })
	if !isFault {
		panic(recovered)
	}
	return fault.Addr(), true
}
