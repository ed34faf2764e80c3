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
// preserve it, and a copy has another unless it is a hard link. It omits the device number, which a reboot can change.
type FileID string

func formatFileID(inode uint64, birthSeconds, birthNanoseconds int64) FileID {
	return FileID(fmt.Sprintf("%d %d.%09d\n", inode, birthSeconds, birthNanoseconds))
}

// writeID replaces the file at path by a new one that holds the ID of ownerPath, which is path or its directory.
// That content needs no checksum, because a damaged file reads as a copy.
func writeID(path, ownerPath string) (FileID, error) {
	if err := durablefs.CreateDirectory(vfs.Default, filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	id, err := ReadFileID(ownerPath)
	if err == nil {
		_, err = file.Write([]byte(id))
	}
	return id, errors.Join(err, file.Sync(), file.Close())
}

// readStoredID returns the content of the file at path, and whether that is the ID of ownerPath.
func readStoredID(path, ownerPath string) (stored FileID, isOwn bool, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", false, err
	}
	id, err := ReadFileID(ownerPath)
	return FileID(content), FileID(content) == id, err
}

// eraseStoredID durably empties the file at path in place, so that its hard links are empty too.
func eraseStoredID(path string) error {
	if err := os.Chmod(path, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
