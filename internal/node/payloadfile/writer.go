package payloadfile

import (
	"errors"
	"hash/crc32"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

// DefaultFileBytes gives about 2,000 files a day at the mission load.
const DefaultFileBytes = 64 << 20

// Writer appends payloads to new files. It is not safe for concurrent use.
type Writer struct {
	Directory Directory
	// Catalog receives each durable payload.
	Catalog *Catalog
	// FileBytes is the size from which a file receives no further call of AppendPayloads.
	FileBytes uint32

	// file is nil between two files. end has its number, and its size as Offset.
	file vfs.File
	end  Location
	// compressed is the buffer for one payload.
	compressed []byte
}

// AppendPayloads returns the location of each payload, once all are durable. It takes one sync, and another for a new file.
func (w *Writer) AppendPayloads(payloads [][]byte) (locations []Location, err error) {
	defer func() {
		if err != nil || w.end.Offset >= w.FileBytes { // The size of the file is unknown after an error.
			err = errors.Join(err, w.Close())
		}
	}()
	if w.file == nil {
		if err := w.createFile(); err != nil {
			return nil, err
		}
	}
	for _, payload := range payloads {
		w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], payload)
		location := w.end
		location.ByteCount = uint32(len(w.compressed))
		location.Checksum = crc32.Checksum(w.compressed, castagnoliTable) // First, because Write may modify its argument.
		if _, err := w.file.Write(w.compressed); err != nil {
			return nil, err
		}
		w.end.Offset += location.ByteCount
		locations = append(locations, location)
	}
	if err := w.file.SyncData(); err != nil {
		return nil, err
	}
	for index, location := range locations {
		w.Catalog.addCopy(payloads[index], Copy{w.Directory.getPath(location.File), location})
	}
	return locations, nil
}

// createFile draws a random number, so that the path in a Copy never names a later file.
func (w *Writer) createFile() (err error) {
	w.end = Location{File: FileNumber(rand.Uint64())}
	file, err := w.Directory.FS.Create(w.Directory.getPath(w.end.File), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file = file
	return durablefs.SyncDirectory(w.Directory.FS, w.Directory.Path)
}

// IsWriting reports whether the file with number can receive further payloads.
func (w *Writer) IsWriting(number FileNumber) bool { return w.file != nil && w.end.File == number }

// Close ends the current file.
func (w *Writer) Close() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
