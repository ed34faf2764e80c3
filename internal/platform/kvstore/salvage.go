package kvstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// The replacement of a damaged database has incompleteSuffix until it is durable, and then completeSuffix.
const (
	incompleteSuffix = ".salvaging"
	completeSuffix   = ".salvaged"
)

// Salvage rebuilds a damaged database from the records whose checksums are intact. It ignores the
// manifest and deletions, so it suits only keys whose value never changes in meaning. The database
// must have Pebble's default format version.
type Salvage struct {
	Directory string
	Identity  Identity
	Options   *pebble.Options
	Logger    *slog.Logger
	// ResolveValue, if set, replaces each value before IsValidRecord. After errkind.ErrCorrupt the record is omitted.
	ResolveValue func(value []byte) ([]byte, error)
	// IsValidRecord selects the records to copy. It also receives entries of Pebble's own metadata.
	IsValidRecord func(key, value []byte) bool
	// WriteMetadata, if set, runs after the last record is copied.
	WriteMetadata func(*pebble.DB) error
}

// ReplaceDatabase returns the directory to which it has moved the damaged files, unchanged. After a
// crash, Open finds either the damaged database or the complete replacement.
func (s Salvage) ReplaceDatabase(ctx context.Context) (damagedDirectory string, err error) {
	filesystem := cmp.Or(s.Options.FS, vfs.Default)
	if err := errors.Join(filesystem.RemoveAll(s.Directory+incompleteSuffix), filesystem.RemoveAll(s.Directory+completeSuffix)); err != nil {
		return "", err
	}
	db, err := Open(s.Directory+incompleteSuffix, s.Identity, s.Options, s.Logger)
	if err != nil {
		return "", err
	}
	if err = s.copyRecords(ctx, filesystem, db); err == nil && s.WriteMetadata != nil {
		err = s.WriteMetadata(db)
	}
	if err := errors.Join(err, db.LogData(nil, pebble.Sync), db.Close()); err != nil {
		return "", err
	}
	if err := durablefs.RenamePath(filesystem, s.Directory+incompleteSuffix, s.Directory+completeSuffix); err != nil {
		return "", err
	}
	if damagedDirectory, err = durablefs.QuarantineDirectory(filesystem, s.Directory); err != nil {
		return "", err
	}
	return damagedDirectory, installSalvaged(filesystem, s.Directory)
}

// installSalvaged is the last step of ReplaceDatabase. It does nothing unless that step is due.
func installSalvaged(filesystem vfs.FS, directory string) error {
	if _, err := filesystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := filesystem.Stat(directory + completeSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durablefs.RenamePath(filesystem, directory+completeSuffix, directory)
}

func (s Salvage) copyRecords(ctx context.Context, filesystem vfs.FS, destination *pebble.DB) error {
	names, err := filesystem.List(s.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var content bytes.Buffer
	for _, name := range names {
		logNumber, isLog := parseFileNumber(name, logSuffix)
		if _, isTable := parseFileNumber(name, tableSuffix); !isTable && !isLog {
			continue
		}
		content.Reset()
		if _, err := copyPrefix(&content, filesystem, filesystem.PathJoin(s.Directory, name), math.MaxInt64); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		copyRecord := func(key, value []byte) {
			if bytes.Equal(key, identityKey) {
				_, identityErr := compareIdentity(value, s.Identity)
				err = cmp.Or(err, identityErr)
			} else if err == nil {
				err = s.copyRecord(key, value, destination)
			}
		}
		if isLog {
			scanLog(content.Bytes(), logNumber, copyRecord)
		} else {
			scanTable(content.Bytes(), copyRecord)
		}
		if err != nil {
			return fmt.Errorf("copy the records of %s: %w", name, err)
		}
	}
	return nil
}

func (s Salvage) copyRecord(key, value []byte, destination *pebble.DB) (err error) {
	if s.ResolveValue != nil {
		if value, err = s.ResolveValue(value); errors.Is(err, errkind.ErrCorrupt) {
			return nil
		}
	}
	if err != nil || !s.IsValidRecord(key, value) {
		return err
	}
	return destination.Set(key, value, pebble.NoSync)
}
