package process

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

// LockDirectory durably creates directory if needed, and excludes other processes from it until the lock
// is closed or this process exits.
func LockDirectory(directory string) (io.Closer, error) {
	if err := durablefs.CreateDirectory(vfs.Default, filepath.Clean(directory), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, "LOCK"))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("directory %s is in use by another process", directory)
	}
	return lock, nil
}
