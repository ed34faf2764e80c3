// Package payloadfile stores large payloads once, for both the consensus store and the payload log.
//
// The consensus store appends a payload to a file in its directory before it votes. When the payload is finalized,
// the payload log creates a hard link to that file in its own directory. Each store keeps the Location in its database,
// and removes its own name of the file when no record refers to it. See journal/decisions/payload-files.md.
//
// Invariants:
//   - A database commits a Location only after its bytes and the file's name are durable. So recovery reads no file, and
//     ignores a torn tail.
//   - Only the Writer that has created a file appends to it, and no byte is overwritten.
//
// A file is a sequence of S2 blocks, one for each payload, without a header or an index. A vote waits for the compression,
// and Zstandard would take seven times as long to save 4%.
package payloadfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const fileSuffix = ".payloads"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// FileNumber identifies a file within one directory.
type FileNumber uint64

// Location is the range of a file that has one compressed payload.
type Location struct {
	File              FileNumber
	Offset, ByteCount uint32
	// Checksum is the CRC-32C of the range.
	Checksum uint32
}

// Directory is the directory of one store.
type Directory struct {
	FS   vfs.FS
	Path string
}

func (d Directory) getPath(number FileNumber) string {
	return d.FS.PathJoin(d.Path, fmt.Sprintf("%012d%s", number, fileSuffix))
}

// ListFiles returns the numbers of the files in d, in ascending order.
func (d Directory) ListFiles() (numbers []FileNumber, err error) {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if digits, hasSuffix := strings.CutSuffix(name, fileSuffix); hasSuffix {
			if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
				numbers = append(numbers, FileNumber(number))
			}
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// RemoveFile succeeds if the file does not exist.
func (d Directory) RemoveFile(number FileNumber) error {
	if err := d.FS.Remove(d.getPath(number)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ReadPayload returns errkind.ErrCorrupt if the file is missing, truncated or damaged at location.
func (d Directory) ReadPayload(location Location) ([]byte, error) {
	path := d.getPath(location.File)
	file, err := d.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errkind.Corruptf("%s is missing", path)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	compressed := make([]byte, location.ByteCount)
	if count, err := file.ReadAt(compressed, int64(location.Offset)); count < len(compressed) {
		if err == nil || errors.Is(err, io.EOF) {
			err = errkind.Corruptf("%s ends before offset %d", path, int(location.Offset)+len(compressed))
		}
		return nil, err
	}
	if checksum := crc32.Checksum(compressed, castagnoliTable); checksum != location.Checksum {
		return nil, errkind.Corruptf("%s has checksum %08x at offset %d, expected %08x", path, checksum, location.Offset, location.Checksum)
	}
	payload, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, errkind.Corruptf("decompress %s at offset %d: %w", path, location.Offset, err)
	}
	return payload, nil
}
