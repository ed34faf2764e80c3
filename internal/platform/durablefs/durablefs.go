// Package durablefs holds the file operations that stores need to survive a power loss.
package durablefs

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the creations, renames and removals in path durable.
func SyncDirectory(filesystem vfs.FS, path string) error {
	handle, err := filesystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(filesystem vfs.FS, path string, mode fs.FileMode) error {
	parent := filesystem.PathDir(path)
	_, err := filesystem.Stat(parent)
	if errors.Is(err, fs.ErrNotExist) {
		err = CreateDirectory(filesystem, parent, mode)
	}
	if err != nil {
		return err
	}
	if err := filesystem.MkdirAll(path, mode); err != nil {
		return err
	}
	// Also if path existed: its creator may have been killed before this sync.
	return SyncDirectory(filesystem, parent)
}

// ReplaceFile syncs content under temporaryPath and renames it to path, so that after a crash path
// has its old content or the new one. The rename is durable after SyncDirectory.
func ReplaceFile(filesystem vfs.FS, path, temporaryPath string, content []byte) error {
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return filesystem.Rename(temporaryPath, path)
}
