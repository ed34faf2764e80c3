package kvstore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// Pebble records no list of its write-ahead logs, and accepts a log that ends at any record boundary. It would
// replay the logs on both sides of a missing or shortened one, which gives a state that never existed.
//
// So each NUMBER.log has a link, NUMBER.synced, with the final syncMark of the log before it. The link is durable before
// its log exists. It belongs to the later log because a backup that is copied over the directory replaces the earlier
// log together with every file beside it. Releases up to 0.2.0 wrote empty links.
const linkSuffix = ".synced"

func getLinkPath(logPath string) string { return strings.TrimSuffix(logPath, logSuffix) + linkSuffix }

func formatLogName(number uint64) string { return fmt.Sprintf("%06d%s", number, logSuffix) }

// listFileNumbers returns, in ascending order, the numbers of the names that end with suffix.
func listFileNumbers(names []string, suffix string) (numbers []uint64) {
	for _, name := range names {
		if number, hasSuffix := parseFileNumber(name, suffix); hasSuffix {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// writeLink precedes the creation of the log at logPath. Pebble has synced and closed the previous log.
func (m *markingFS) writeLink(logPath string) error {
	if !strings.HasSuffix(logPath, logSuffix) {
		return nil
	}
	predecessor, err := m.getLastLogMark(m.PathDir(logPath))
	if err != nil {
		return err
	}
	link, err := m.FS.Create(getLinkPath(logPath), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = link.Write(encodeMark(predecessor))
	return errors.Join(err, link.Sync(), link.Close())
}

// getLastLogMark covers no byte of a log from before Open, whose records Pebble has flushed.
func (m *markingFS) getLastLogMark(directory string) (syncMark, error) {
	if m.lastLog != nil {
		return m.lastLog.mark, nil
	}
	names, err := m.List(directory)
	return newMark(formatLogName(slices.Max(append(listFileNumbers(names, logSuffix), 0)))), err
}

func (m *markingFS) removeLink(path string) {
	if strings.HasSuffix(path, logSuffix) {
		_ = m.FS.Remove(getLinkPath(path)) // It need not exist, and Open removes one that remains.
	}
}

// verifyLogSequence accepts the loss of the last logs, which leaves an earlier state of the database.
func verifyLogSequence(filesystem vfs.FS, directory, manifestName string, names []string, isReadOnly bool) error {
	firstUnflushed, err := readFirstUnflushedLog(filesystem, filesystem.PathJoin(directory, manifestName))
	if err != nil {
		return classifyOpenError(err)
	}
	logNumbers := listFileNumbers(names, logSuffix)
	firstIndex, _ := slices.BinarySearch(logNumbers, firstUnflushed)
	unflushed := logNumbers[firstIndex:]
	for index, number := range unflushed {
		if err := verifyLink(filesystem, directory, number, unflushed[:index], firstUnflushed); err != nil {
			return err
		}
	}
	for _, number := range listFileNumbers(names, linkSuffix) {
		switch {
		case slices.Contains(logNumbers, number):
		case firstUnflushed <= number && number < slices.Max(append(unflushed, 0)):
			return errkind.Corruptf("write-ahead log %s is missing", formatLogName(number))
		case !isReadOnly:
			path := getLinkPath(filesystem.PathJoin(directory, formatLogName(number)))
			if err := errors.Join(filesystem.Remove(path), durablefs.SyncDirectory(filesystem, directory)); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyLink checks that the log with number continues earlierNumbers, the logs that Pebble replays before it.
func verifyLink(filesystem vfs.FS, directory string, number uint64, earlierNumbers []uint64, firstUnflushed uint64) error {
	name := formatLogName(number)
	predecessor, isIntact, err := readMark(filesystem, getLinkPath(filesystem.PathJoin(directory, name)))
	if err != nil || !isIntact {
		return err
	}
	switch expected, _ := parseFileNumber(predecessor.getFileName(), logSuffix); {
	case len(earlierNumbers) == 0 && (expected == 0 || expected < firstUnflushed):
		return nil
	case len(earlierNumbers) == 0 || earlierNumbers[len(earlierNumbers)-1] != expected:
		return errkind.Corruptf("write-ahead log %s continues %s, but the unflushed logs before it have the numbers %v", name, predecessor.getFileName(), earlierNumbers)
	}
	return predecessor.verifyFile(filesystem, directory)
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
