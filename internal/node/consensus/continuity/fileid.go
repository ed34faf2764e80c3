package continuity

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

// FileID is the inode number and the birth time of a file. A reboot, a rename and a change of owner or mode
// preserve it, and a copy has another. It omits the device number, which a reboot can change.
type FileID string

func formatFileID(inode uint64, birthSeconds, birthNanoseconds int64) FileID {
	return FileID(fmt.Sprintf("%d %d.%09d\n", inode, birthSeconds, birthNanoseconds))
}

// writeOwnID replaces the file at path by a new one that holds its own ID. That content needs no checksum,
// because a damaged file reads as a copy.
func writeOwnID(path string) (FileID, error) {
	if err := durablefs.CreateDirectory(vfs.Default, filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	id, err := ReadFileID(path)
	if err == nil {
		_, err = file.Write([]byte(id))
	}
	return id, errors.Join(err, file.Sync(), file.Close())
}

// readStoredID returns the content of the file at path, and whether that is the file's own ID.
func readStoredID(path string) (stored FileID, isOwn bool, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", false, err
	}
	id, err := ReadFileID(path)
	return FileID(content), FileID(content) == id, err
}
