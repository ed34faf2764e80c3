package continuity

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// ReadFileID returns the ID of the file at path. Its birth time is 0 on a filesystem that stores none.
func ReadFileID(path string) (FileID, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		status.Btime = unix.StatxTimestamp{}
	}
	return formatFileID(status.Ino, status.Btime.Sec, int64(status.Btime.Nsec)), nil
}
