package kvstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// Pebble takes a damaged record in its manifest or its last write-ahead log for a torn tail, and
// silently drops it and all later records. A sync mark tells the two apart: it records how much of
// the file was synced, and the checksum of that prefix.
//
// A mark is written after each fsync, so it never covers more than is durable. It is not synced
// itself, which would double the cost of a commit: after a power loss it may cover less.
const (
	logMarkName      = "SYNCED-WAL"
	manifestMarkName = "SYNCED-MANIFEST"
	markVersion      = 1
)

// syncMark is stored big-endian, followed by the CRC-32C of that encoding.
type syncMark struct {
	Version uint8
	// FileName is padded with zero bytes.
	FileName [32]byte
	Length   int64
	Checksum uint32
}

func newChecksum() hash.Hash32 { return crc32.New(castagnoliTable) }

func encodeMark(mark syncMark) []byte {
	encoding, _ := binary.Append(nil, binary.BigEndian, mark) // A fixed-size value cannot fail.
	checksum := newChecksum()
	checksum.Write(encoding)
	return checksum.Sum(encoding)
}

func decodeMark(encoding []byte) (mark syncMark, isIntact bool) {
	_, err := binary.Decode(encoding, binary.BigEndian, &mark)
	return mark, err == nil && mark.Version == markVersion && bytes.Equal(encoding, encodeMark(mark))
}

// newMark returns a mark that covers no byte of the file with name.
func newMark(name string) syncMark {
	mark := syncMark{Version: markVersion}
	copy(mark.FileName[:], name)
	return mark
}

func (m syncMark) getFileName() string { return string(bytes.TrimRight(m.FileName[:], "\x00")) }

// readMark returns no error for a missing file.
func readMark(filesystem vfs.FS, path string) (mark syncMark, isIntact bool, err error) {
	var encoding bytes.Buffer
	if _, err := copyPrefix(&encoding, filesystem, path, int64(binary.Size(syncMark{})+crc32.Size)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return mark, false, err
	}
	mark, isIntact = decodeMark(encoding.Bytes())
	return mark, isIntact, nil
}

// verifyFile returns errkind.ErrCorrupt if the bytes that m covers have changed.
func (m syncMark) verifyFile(filesystem vfs.FS, directory string) error {
	checksum := newChecksum()
	length, err := copyPrefix(checksum, filesystem, filesystem.PathJoin(directory, m.getFileName()), m.Length)
	if err == nil && (length != m.Length || checksum.Sum32() != m.Checksum) {
		return errkind.Corruptf("%s has %d synced bytes with checksum %08x, expected %d with checksum %08x",
			m.getFileName(), length, checksum.Sum32(), m.Length, m.Checksum)
	}
	return err
}

// verifyMark returns errkind.ErrCorrupt if the file that the mark markName covers has changed.
func verifyMark(filesystem vfs.FS, directory, markName string, isReadOnly bool) error {
	markPath := filesystem.PathJoin(directory, markName)
	mark, isIntact, err := readMark(filesystem, markPath)
	if err != nil || !isIntact {
		return err
	}
	switch err := mark.verifyFile(filesystem, directory); {
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case isReadOnly:
		return nil
	}
	// A power loss undid the file's creation, and Pebble may use its name again.
	return eraseMark(filesystem, markPath)
}

func copyPrefix(destination io.Writer, filesystem vfs.FS, path string, maxBytes int64) (int64, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return io.Copy(destination, io.LimitReader(file, maxBytes))
}

func eraseMark(filesystem vfs.FS, path string) error {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// markingFS keeps the sync marks of the logs and manifests that are written through it.
type markingFS struct {
	vfs.FS
	// exitProcess follows a failed write to such a file, after which Pebble would panic.
	exitProcess func(cause error)
	// lastLog is nil until the first log is created. Pebble creates one at a time.
	lastLog *markedFile
}

func (m *markingFS) Unwrap() vfs.FS { return m.FS }

// Open presents Pebble's OPTIONS file as empty. It has no checksum, and Pebble reads it only to
// compare settings that Identity.FormatVersion already covers.
func (m *markingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(m.PathBase(path), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	file, err := m.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, tableSuffix) {
		file = tableFile{file}
	}
	return file, err
}

func (m *markingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.writeLink(path); err != nil {
		return nil, err
	}
	file, err := m.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return m.attachMark(file, path)
}

func (m *markingFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.writeLink(newPath); err != nil {
		return nil, err
	}
	file, err := m.FS.ReuseForWrite(oldPath, newPath, category)
	if err != nil {
		return nil, err
	}
	m.removeLink(oldPath)
	return m.attachMark(file, newPath)
}

func (m *markingFS) Remove(path string) error {
	m.removeLink(path)
	return m.FS.Remove(path)
}

func (m *markingFS) attachMark(file vfs.File, path string) (vfs.File, error) {
	name, markName := m.PathBase(path), logMarkName
	if strings.HasPrefix(name, "MANIFEST-") {
		markName = manifestMarkName
		// Pebble syncs the directory only after it has created the marker file that names the manifest.
		if err := durablefs.SyncDirectory(m.FS, m.PathDir(path)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	} else if !strings.HasSuffix(name, logSuffix) {
		return file, nil
	}
	markFile, err := m.OpenReadWrite(m.PathJoin(m.PathDir(path), markName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	marked := &markedFile{File: file, markFile: markFile, mark: newMark(name), checksum: newChecksum(), exitProcess: m.exitProcess}
	if markName == logMarkName {
		m.lastLog = marked
	}
	return marked, nil
}

// markedFile is a file that one goroutine at a time writes sequentially from its start.
type markedFile struct {
	vfs.File
	markFile vfs.File
	// mark covers the synced bytes, and length and checksum all that were written.
	mark        syncMark
	length      int64
	checksum    hash.Hash32
	exitProcess func(cause error)
}

func (f *markedFile) exitOnError(err error) {
	if err != nil {
		f.exitProcess(err)
	}
}

func (f *markedFile) Write(data []byte) (int, error) {
	f.checksum.Write(data) // First, because vfs.File.Write may modify data.
	f.length += int64(len(data))
	count, err := f.File.Write(data)
	f.exitOnError(err)
	return count, nil
}

// Preallocate does nothing. Pebble would reserve more than a memtable's size for each log, even an
// idle one, and a sync must write the file's new length either way.
func (f *markedFile) Preallocate(_, _ int64) error { return nil }

func (f *markedFile) Sync() error { return f.syncAndMark(f.File.Sync) }

func (f *markedFile) SyncData() error { return f.syncAndMark(f.File.SyncData) }

func (f *markedFile) syncAndMark(fsync func() error) error {
	f.exitOnError(fsync())
	f.mark.Length, f.mark.Checksum = f.length, f.checksum.Sum32()
	_, err := f.markFile.WriteAt(encodeMark(f.mark), 0)
	f.exitOnError(err)
	return nil
}

func (f *markedFile) Close() error { return errors.Join(f.File.Close(), f.markFile.Close()) }
