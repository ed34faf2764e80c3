package kvstore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	logSuffix   = ".log"
	tableSuffix = ".sst"
	// An empty file NUMBER.synced exists from the first sync of NUMBER.log until its removal. Pebble
	// records no list of its logs, and would replay those on both sides of a missing one.
	presenceSuffix = ".synced"
)

// parseFileNumber returns false unless name is a decimal number followed by suffix.
func parseFileNumber(name, suffix string) (uint64, bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasSuffix && err == nil
}

func getPresencePath(logPath string) string {
	return strings.TrimSuffix(logPath, logSuffix) + presenceSuffix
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
	return verifyLogSequence(filesystem, directory, manifestName, names, isReadOnly)
}

// verifyLogSequence accepts the loss of the last logs, which leaves an earlier state of the database.
func verifyLogSequence(filesystem vfs.FS, directory, manifestName string, names []string, isReadOnly bool) error {
	logNumbers := []uint64{0}
	for _, name := range names {
		if number, isLog := parseFileNumber(name, logSuffix); isLog {
			logNumbers = append(logNumbers, number)
		}
	}
	for _, name := range names {
		number, isPresenceFile := parseFileNumber(name, presenceSuffix)
		if !isPresenceFile || slices.Contains(logNumbers, number) {
			continue
		}
		firstUnflushed, err := readFirstUnflushedLog(filesystem, filesystem.PathJoin(directory, manifestName))
		if err != nil {
			return classifyOpenError(err)
		}
		if firstUnflushed <= number && number < slices.Max(logNumbers) {
			return errkind.Corruptf("write-ahead log %06d%s is missing", number, logSuffix)
		}
		if isReadOnly {
			continue
		}
		if err := errors.Join(filesystem.Remove(filesystem.PathJoin(directory, name)), durablefs.SyncDirectory(filesystem, directory)); err != nil {
			return err
		}
	}
	return nil
}

// readFirstUnflushedLog returns the number of the lowest log that the manifest at path needs.
func readFirstUnflushedLog(filesystem vfs.FS, path string) (logNumber uint64, err error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for edits := record.NewReader(file, 0); ; {
		edit, err := edits.Next()
		if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
			return 0, err
		}
		if err != nil {
			return logNumber, nil // The sync mark has shown that any invalid record is a torn tail.
		}
		logNumber = max(logNumber, decodeLogNumber(bufio.NewReader(edit)))
	}
}

// decodeLogNumber returns the log number of a version edit, or 0. Only the comparator's name can precede it.
func decodeLogNumber(edit *bufio.Reader) uint64 {
	const comparatorTag, logNumberTag = 1, 2
	readNumber := func() uint64 {
		if number, err := binary.ReadUvarint(edit); err == nil {
			return number
		}
		return 0
	}
	tag := readNumber()
	if tag == comparatorTag {
		_, _ = edit.Discard(int(readNumber())) // After a failure the next read fails too.
		tag = readNumber()
	}
	if tag != logNumberTag {
		return 0
	}
	return readNumber()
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
