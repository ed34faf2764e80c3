package kvstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	logSuffix   = ".log"
	tableSuffix = ".sst"
)

// parseFileNumber returns false unless name is a decimal number followed by suffix.
func parseFileNumber(name, suffix string) (uint64, bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasSuffix && err == nil
}

// IsCreated reports whether directory has any file of a database. Open creates a database otherwise.
func IsCreated(filesystem vfs.FS, directory string) (bool, error) {
	names, err := filesystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return len(names) > 0, err
}

// verifyFiles returns errkind.ErrCorrupt for the damage that pebble.Open would accept.
func verifyFiles(filesystem vfs.FS, directory string, isReadOnly bool) error {
	names, err := filesystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) && !isReadOnly {
		return nil
	}
	if err != nil {
		return err
	}
	if _, err := readLineage(filesystem, directory, names); err != nil {
		return err
	}
	for _, markName := range []string{manifestMarkName, logMarkName} {
		if err := verifyMark(filesystem, directory, markName, isReadOnly); err != nil {
			return err
		}
	}
	manifestName, err := atomicfs.ReadMarker(filesystem, directory, "manifest")
	if err != nil {
		return err
	}
	holdsRecords := func(name string) bool {
		return strings.HasSuffix(name, logSuffix) || strings.HasSuffix(name, tableSuffix)
	}
	// Pebble would create a new database, and delete every table as obsolete.
	if manifestName == "" && slices.ContainsFunc(names, holdsRecords) {
		return errkind.Corruptf("the directory has tables or logs, but no file marker.manifest.*")
	}
	if manifestName == "" {
		return nil
	}
	return verifyLogSequence(filesystem, directory, manifestName, names, isReadOnly)
}

// tableFile reports a read beyond its end as corruption: Pebble reads only ranges that it has written.
type tableFile struct{ vfs.File }

func (f tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if count < len(buffer) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: the table ends before offset %d", pebble.ErrCorruption, offset+int64(len(buffer)))
	}
	return count, err
}

// classifyOpenError is ClassifyError for an operation that opens files of a database. Pebble does
// not mark a missing or truncated file as corruption, and has no error value for a wrong size.
func classifyOpenError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch") {
		return errkind.Corruptf("%w", err)
	}
	return ClassifyError(err)
}
