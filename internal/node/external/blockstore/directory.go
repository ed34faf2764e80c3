package blockstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

const temporarySuffix = ".tmp"

// directory holds files of one frame each, and replaces them atomically.
type directory struct {
	filesystem vfs.FS
	path       string
	// temporaryCount gives concurrent writers of one name distinct temporary files.
	temporaryCount atomic.Uint64
	renames        groupCommit
}

func (d *directory) joinPath(name string) string {
	return d.filesystem.PathJoin(d.path, name)
}

// recoverFiles removes the temporary files that a crash left, and returns the other names.
func (d *directory) recoverFiles() ([]string, error) {
	names, err := d.filesystem.List(d.path)
	if err != nil {
		return nil, err
	}
	var completeNames []string
	for _, name := range names {
		if !strings.HasSuffix(name, temporarySuffix) {
			completeNames = append(completeNames, name)
		} else if err := d.removeFile(name); err != nil {
			return nil, err
		}
	}
	return completeNames, nil
}

// writeFile creates or replaces name. The change is durable after the next sync.
func (d *directory) writeFile(name string, payload []byte) error {
	temporaryPath := d.joinPath(fmt.Sprintf("%s.%d%s", name, d.temporaryCount.Add(1), temporarySuffix))
	frame := appendFrame(make([]byte, 0, len(payload)+frameOverheadBytes), payload)
	if err := durablefs.ReplaceFile(d.filesystem, d.joinPath(name), temporaryPath, frame); err != nil {
		return err
	}
	d.renames.recordWrite()
	return nil
}

func (d *directory) readFile(name string) ([]byte, error) {
	file, err := d.filesystem.Open(d.joinPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	frame := make([]byte, info.Size())
	if _, err := io.ReadFull(file, frame); err != nil {
		return nil, err
	}
	payload, err := decodeFrame(frame)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", d.joinPath(name), err)
	}
	return payload, nil
}

func (d *directory) removeFile(name string) error {
	if err := d.filesystem.Remove(d.joinPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *directory) sync() error {
	return d.renames.commit(func() error { return durablefs.SyncDirectory(d.filesystem, d.path) })
}

// groupCommit makes any number of writes durable with one fsync.
type groupCommit struct {
	writeCount atomic.Uint64

	mutex       sync.Mutex
	syncedCount uint64
	// err is permanent: after a failed fsync the kernel may have dropped the writes, and would
	// report success the next time.
	err error
}

// recordWrite must follow each completed write.
func (g *groupCommit) recordWrite() { g.writeCount.Add(1) }

// commit calls fsync unless an earlier call covered all recorded writes.
func (g *groupCommit) commit(fsync func() error) error {
	requiredCount := g.writeCount.Load()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.err == nil && g.syncedCount < requiredCount {
		g.syncedCount = g.writeCount.Load()
		g.err = fsync()
	}
	return g.err
}
