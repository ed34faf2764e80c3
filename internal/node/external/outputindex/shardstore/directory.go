package shardstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime/debug"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/mappedfile"
)

// ErrTableCorrupt accompanies errkind.ErrCorrupt from a read of a table, which then returns no record.
var ErrTableCorrupt = errors.New("output index")

// The entries of Config.Directory, apart from tables.
const (
	manifestName          = "MANIFEST"
	temporaryManifestName = "MANIFEST.tmp"
	lockName              = "LOCK"
	// corruptionMarkerName is an empty file whose presence makes Open discard the store.
	corruptionMarkerName = "CORRUPT"
)

// directory is the locked directory of a store. It is safe for concurrent use.
type directory struct {
	Config
	lock            io.Closer
	lastTableNumber atomic.Uint64
	// exceedsMemory is set while the current tables do not fit the page cache.
	exceedsMemory atomic.Bool
	// memoryBytes is the size of that cache, at most MaxCachedBytes.
	memoryBytes atomic.Uint64
}

func openDirectory(config Config) (*directory, error) {
	d := &directory{Config: config}
	err := durablefs.CreateDirectory(d.FileSystem, d.Directory, 0o755)
	if err != nil {
		return nil, err
	}
	if d.lock, err = d.FileSystem.Lock(d.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", d.Directory, err)
	}
	return d, nil
}

func (d *directory) getPath(name string) string { return d.FileSystem.PathJoin(d.Directory, name) }

func (d *directory) syncEntries() error { return durablefs.SyncDirectory(d.FileSystem, d.Directory) }

func (d *directory) createCorruptionMarker() error {
	file, err := d.FileSystem.Create(d.getPath(corruptionMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// discardManifest empties the store. The marker is removed last, so a crash cannot revive the manifest.
func (d *directory) discardManifest() error {
	for _, name := range []string{manifestName, corruptionMarkerName} {
		if err := d.FileSystem.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := d.syncEntries(); err != nil {
			return err
		}
	}
	return nil
}

// removeOtherTables deletes the tables that were replaced, or that a crash left behind. Snapshots
// read a deleted table through its mapping.
func (d *directory) removeOtherTables(retained []*table) error {
	names, err := d.FileSystem.List(d.Directory)
	if err != nil {
		return err
	}
	isRetained := make(map[string]bool, len(retained))
	for _, member := range retained {
		isRetained[member.description.Number.getFileName()] = true
	}
	for _, name := range names {
		if strings.HasSuffix(name, tableSuffix) && !isRetained[name] {
			if err := d.FileSystem.Remove(d.getPath(name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// recoverFault must be deferred around every access to a table:
//
//	defer d.recoverFault(debug.SetPanicOnFault(true), &err)
//
// It turns the SIGBUS of a failed read or a truncated file into an error. After any corruption it
// creates the marker. If a crash loses the marker, the corruption is detected again.
func (d *directory) recoverFault(previousPanicOnFault bool, err *error) {
	debug.SetPanicOnFault(previousPanicOnFault)
	if address, isFault := mappedfile.GetFaultAddress(recover()); isFault {
		*err = errkind.Corruptf("a table in %s is truncated or unreadable: memory fault at address %#x", d.Directory, address)
	}
	if *err != nil && errors.Is(*err, errkind.ErrCorrupt) {
		*err = errors.Join(fmt.Errorf("%w: %w", ErrTableCorrupt, *err), d.createCorruptionMarker())
	}
}
