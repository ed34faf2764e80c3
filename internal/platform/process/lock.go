package process

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// LockDirectory creates directory if needed, and excludes other processes from it until the lock
// is closed or this process exits.
func LockDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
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
