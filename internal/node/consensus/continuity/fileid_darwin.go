package continuity

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// ReadFileID returns the ID of the file at path.
func ReadFileID(path string) (FileID, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return formatFileID(status.Ino, status.Btim.Sec, status.Btim.Nsec), nil
}
