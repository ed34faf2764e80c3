package durablefs

import (
	"errors"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const quarantineInfix = ".damaged-"

// RenamePath durably renames a file or directory within its parent.
func RenamePath(filesystem vfs.FS, oldPath, newPath string) error {
	if err := filesystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(filesystem, filesystem.PathDir(newPath))
}

// QuarantineDirectory renames path to the first unused PATH.damaged-N, and returns that. It returns
// an empty string if path does not exist.
func QuarantineDirectory(filesystem vfs.FS, path string) (string, error) {
	if _, err := filesystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	for number := 1; ; number++ {
		newPath := path + quarantineInfix + strconv.Itoa(number)
		if _, err := filesystem.Stat(newPath); errors.Is(err, fs.ErrNotExist) {
			return newPath, RenamePath(filesystem, path, newPath)
		} else if err != nil {
			return "", err
		}
	}
}

// RemoveQuarantined deletes every result of QuarantineDirectory for path.
func RemoveQuarantined(filesystem vfs.FS, path string) error {
	parent := filesystem.PathDir(path)
	names, err := filesystem.List(parent)
	for _, name := range names {
		if strings.HasPrefix(name, filesystem.PathBase(path)+quarantineInfix) {
			err = errors.Join(err, filesystem.RemoveAll(filesystem.PathJoin(parent, name)))
		}
	}
	return err
}
