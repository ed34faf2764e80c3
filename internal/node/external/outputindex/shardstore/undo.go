package shardstore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	undoDirectoryName = "undo"
	undoNameFormat    = "%010d.undo"
	undoFooterBytes   = 16
	undoBufferBytes   = 1 << 16
)

// UndoHeader describes an undo file, which holds versions that one compaction deleted. Integers are little-endian:
//
//	| encodedRecord, 96 each, in any order | number, 4 | floor height, 4 | record count, 4 | CRC-32C of these three, 4 |
type UndoHeader struct {
	Number uint32
	// FloorHeight is that of the compaction. The store does not interpret it.
	FloorHeight bitcoin.Height
}

func (h UndoHeader) encodeFooter(recordCount int) (footer []byte) {
	for _, field := range []uint32{h.Number, uint32(h.FloorHeight), uint32(recordCount)} {
		footer = binary.LittleEndian.AppendUint32(footer, field)
	}
	return appendChecksum(footer)
}

func (d *directory) getUndoPath(number uint32) string {
	return d.FileSystem.PathJoin(d.getPath(undoDirectoryName), fmt.Sprintf(undoNameFormat, number))
}

// CompactWithUndo is Compact that also replaces the metadata. The deleted versions for which
// isSaved holds are durable in the undo file of header before the deletion is.
func (s *Store) CompactWithUndo(count int, isObsolete recordstore.ObsoletePredicate, isSaved func(*recordstore.Version) bool, header UndoHeader, metadata []byte) (err error) {
	fileSystem, directoryPath := s.directory.FileSystem, s.directory.getPath(undoDirectoryName)
	if err := durablefs.CreateDirectory(fileSystem, directoryPath, 0o755); err != nil {
		return err
	}
	file, err := fileSystem.Create(s.directory.getUndoPath(header.Number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	writer := &undoWriter{header: header, buffer: bufio.NewWriterSize(file, undoBufferBytes)}
	return s.mergeShards(count, func(versions []recordstore.Version, index int) bool {
		isDeleted := isObsolete(versions, index)
		if isDeleted && isSaved(&versions[index]) {
			writer.addVersion(&versions[index])
		}
		return isDeleted
	}, func() ([]byte, error) {
		return metadata, cmp.Or(writer.writeFooter(), file.Sync(), durablefs.SyncDirectory(fileSystem, directoryPath))
	})
}

// undoWriter encodes an undo file. Calls of addVersion may be concurrent.
type undoWriter struct {
	header      UndoHeader
	mutex       sync.Mutex
	buffer      *bufio.Writer
	encoded     encodedRecord
	recordCount int
}

func (w *undoWriter) addVersion(version *recordstore.Version) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.encoded.encodeVersion(&version.Record, version.Branch)
	binary.LittleEndian.PutUint32(w.encoded[checksumOffset:], w.encoded.computeChecksum(tableNumber(w.header.Number), w.recordCount))
	w.recordCount++
	_, _ = w.buffer.Write(w.encoded[:]) // buffer returns its first error again in writeFooter.
}

func (w *undoWriter) writeFooter() error {
	_, err := w.buffer.Write(w.header.encodeFooter(w.recordCount))
	return cmp.Or(err, w.buffer.Flush())
}

// ReadUndoFile returns what CompactWithUndo saved under number.
func (s *Store) ReadUndoFile(number uint32) (UndoHeader, []recordstore.Version, error) {
	file, err := s.directory.FileSystem.Open(s.directory.getUndoPath(number))
	if err != nil {
		return UndoHeader{}, nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return UndoHeader{}, nil, err
	}
	return decodeUndoFile(number, content)
}

func decodeUndoFile(number uint32, content []byte) (UndoHeader, []recordstore.Version, error) {
	if len(content)%recordBytes != undoFooterBytes {
		return UndoHeader{}, nil, errkind.Corruptf("undo file %d has the impossible length %d", number, len(content))
	}
	versions, footer := make([]recordstore.Version, len(content)/recordBytes), content[len(content)-undoFooterBytes:]
	header := UndoHeader{Number: number, FloorHeight: bitcoin.Height(binary.LittleEndian.Uint32(footer[4:]))}
	if string(footer) != string(header.encodeFooter(len(versions))) {
		return UndoHeader{}, nil, errkind.Corruptf("the footer of undo file %d fails its checksum", number)
	}
	for index := range versions {
		encoded := (*encodedRecord)(content[index*recordBytes:])
		if binary.LittleEndian.Uint32(encoded[checksumOffset:]) != encoded.computeChecksum(tableNumber(number), index) {
			return UndoHeader{}, nil, errkind.Corruptf("record %d of undo file %d fails its checksum", index, number)
		}
		encoded.decodeVersion(&versions[index])
	}
	return header, versions, nil
}

// listUndoFiles returns their numbers in ascending order.
func (s *Store) listUndoFiles() (numbers []uint32) {
	// A missing or unreadable file matters only to a deep reorg, which reports it.
	names, _ := s.directory.FileSystem.List(s.directory.getPath(undoDirectoryName))
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, undoNameFormat, &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// DeleteOldestUndoFiles deletes files until it has freed byteCount bytes or none is left, and returns the freed number.
// It may run concurrently with every other method.
func (s *Store) DeleteOldestUndoFiles(byteCount uint64) (deletedBytes uint64, _ error) {
	for _, number := range s.listUndoFiles() {
		if deletedBytes >= byteCount {
			break
		}
		path := s.directory.getUndoPath(number)
		info, err := s.directory.FileSystem.Stat(path)
		if err == nil {
			deletedBytes += uint64(info.Size())
			err = s.directory.FileSystem.Remove(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return deletedBytes, err
		}
	}
	return deletedBytes, nil
}

// TrimUndoFiles deletes the oldest files, as long as a later one of the first fileCount has a FloorHeight
// up to floorHeight. A reader that descends to floorHeight stops at that one.
func (s *Store) TrimUndoFiles(fileCount uint32, floorHeight bitcoin.Height) error {
	var olderPaths []string
	for _, number := range s.listUndoFiles() {
		if number >= fileCount {
			break
		}
		header, _, readErr := s.ReadUndoFile(number)
		if header.FloorHeight > floorHeight {
			break
		}
		for ; readErr == nil && len(olderPaths) > 0; olderPaths = olderPaths[1:] {
			if err := s.directory.FileSystem.Remove(olderPaths[0]); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		olderPaths = append(olderPaths, s.directory.getUndoPath(number))
	}
	return nil
}

// RemoveUndoFiles deletes all undo files.
func (s *Store) RemoveUndoFiles() error {
	return s.directory.FileSystem.RemoveAll(s.directory.getPath(undoDirectoryName))
}
