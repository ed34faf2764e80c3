// Package statefile stores one small record in a file that has a checksum and is replaced atomically.
//
//	| format version, 1 byte | SHA-256 of the RLP, 32 bytes | RLP of the record |
package statefile

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const headerBytes = 1 + sha256.Size

// File is the location and format version of a record of type T. It has one writer at a time.
type File[T any] struct {
	FS      vfs.FS
	Path    string
	Version byte
}

// Read returns the stored record. The error wraps fs.ErrNotExist if there is no file, and
// errkind.ErrCorrupt if the file is damaged or has another format version.
func (f File[T]) Read() (T, error) {
	var record T
	file, err := f.FS.Open(f.Path)
	if err != nil {
		return record, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return record, fmt.Errorf("read %s: %w", f.Path, err)
	}
	return f.decodeRecord(content)
}

func (f File[T]) decodeRecord(content []byte) (T, error) {
	var record, zero T
	if len(content) < headerBytes {
		return zero, errkind.Corruptf("%s has %d bytes, expected at least %d", f.Path, len(content), headerBytes)
	}
	if content[0] != f.Version {
		return zero, errkind.Corruptf("%s has format version %d, expected %d", f.Path, content[0], f.Version)
	}
	if checksum := sha256.Sum256(content[headerBytes:]); !bytes.Equal(checksum[:], content[1:headerBytes]) {
		return zero, errkind.Corruptf("%s has a wrong checksum", f.Path)
	}
	if err := rlp.DecodeBytes(content[headerBytes:], &record); err != nil {
		return zero, errkind.Corruptf("%s has an invalid record: %s", f.Path, err.Error())
	}
	return record, nil
}

// Write makes record durable. The directory must exist. After a power loss during the call, the file
// holds record or its predecessor.
func (f File[T]) Write(record T) error {
	encoding, err := rlp.EncodeToBytes(record)
	if err != nil {
		return fmt.Errorf("encode %s: %w", f.Path, err)
	}
	checksum := sha256.Sum256(encoding)
	if err := durablefs.ReplaceFile(f.FS, f.Path, f.Path+".tmp", slices.Concat([]byte{f.Version}, checksum[:], encoding)); err != nil {
		return fmt.Errorf("write %s: %w", f.Path, err)
	}
	return durablefs.SyncDirectory(f.FS, f.FS.PathDir(f.Path))
}
