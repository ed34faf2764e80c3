// Package blockfile stores the simulator's blocks in an append-only file.
//
// The file starts with a signature that holds the format version. Each record is
//
//	| length | prefix length | prefix CRC | block CRC | descriptor CRC | serialized block |
//
// with 4-byte little-endian integers and CRC-32C. The descriptor CRC covers the 16 bytes before it
// and the block's header. The prefix is the start of the block that a node needs at startup; its
// own checksum lets the node skip the rest.
package blockfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	signature       = "powsim blocks 1\n"
	descriptorBytes = 20
)

// Record is a block serialized with witnesses.
type Record struct {
	Raw []byte
	// PrefixLength is the number of bytes that ReadPrefix returns.
	PrefixLength int
}

type descriptor struct {
	Length, PrefixLength, PrefixChecksum, BlockChecksum uint32
}

type location struct {
	descriptor
	index       int
	blockOffset int64
}

// File is an open block file. Append and Sync need a single caller; reads may run beside them.
type File struct {
	file *os.File
	size int64

	mutex     sync.RWMutex
	locations map[chainhash.Hash]location
}

// OpenReadOnly opens the complete file at path, and returns its serialized headers in append order.
func OpenReadOnly(path string) (*File, [][]byte, error) {
	return openFile(path, os.O_RDONLY)
}

// Open is OpenReadOnly for a writer. It creates a missing file and removes a torn last record.
func Open(path string) (*File, [][]byte, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := configfile.Write(path, []byte(signature), 0o644); err != nil {
			return nil, nil, err
		}
	}
	return openFile(path, os.O_RDWR)
}

func openFile(path string, flag int) (*File, [][]byte, error) {
	handle, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return nil, nil, err
	}
	file := &File{file: handle, locations: make(map[chainhash.Hash]location)}
	headers, err := file.scanRecords()
	if errors.Is(err, errTornRecord) && flag == os.O_RDWR {
		err = handle.Truncate(file.size)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s at offset %d: %w", path, file.size, err), handle.Close())
	}
	return file, headers, nil
}

var errTornRecord = errkind.Corruptf("the last record is incomplete")

// scanRecords indexes the file, and leaves f.size at the end of the last complete record.
func (f *File) scanRecords() (headers [][]byte, err error) {
	fileSize, err := f.file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	actualSignature := make([]byte, len(signature))
	if _, err := f.file.ReadAt(actualSignature, 0); err != nil {
		return nil, err
	}
	if string(actualSignature) != signature {
		return nil, errkind.Corruptf("signature is %q, expected %q", actualSignature, signature)
	}
	for f.size = int64(len(signature)); f.size < fileSize; {
		var start, unwritten [descriptorBytes + wire.MaxBlockHeaderPayload]byte
		_, err := f.file.ReadAt(start[:], f.size)
		if errors.Is(err, io.EOF) {
			return headers, errTornRecord
		} else if err != nil {
			return nil, err
		}
		if start == unwritten && fileSize-f.size <= descriptorBytes+wire.MaxBlockPayload {
			return headers, errTornRecord
		}
		var next descriptor
		_, _ = binary.Decode(start[:], binary.LittleEndian, &next) // start is long enough.
		header := start[descriptorBytes:]
		if string(next.encode(header)) != string(start[:descriptorBytes]) {
			return nil, errkind.Corruptf("descriptor checksum mismatch")
		}
		blockOffset := f.size + descriptorBytes
		if blockOffset+int64(next.Length) >= fileSize {
			_, err := f.readChecked(blockOffset, next.Length, next.BlockChecksum)
			if errors.Is(err, io.EOF) || errors.Is(err, errkind.ErrCorrupt) {
				return headers, errTornRecord
			} else if err != nil {
				return nil, err
			}
		}
		f.indexRecord(next, header)
		headers = append(headers, header)
	}
	return headers, nil
}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func (d descriptor) encode(header []byte) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, d) // d has a fixed size.
	checksum := computeChecksum(append(encoded, header...))
	return binary.LittleEndian.AppendUint32(encoded, checksum)
}

// indexRecord registers the record that starts at f.size.
func (f *File) indexRecord(d descriptor, header []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.locations[chainhash.DoubleHashH(header)] = location{d, len(f.locations), f.size + descriptorBytes}
	f.size += descriptorBytes + int64(d.Length)
}

// Append adds a block that the file does not hold. It is durable after Sync.
func (f *File) Append(record Record) error {
	next := descriptor{
		Length:         uint32(len(record.Raw)),
		PrefixLength:   uint32(record.PrefixLength),
		PrefixChecksum: computeChecksum(record.Raw[:record.PrefixLength]),
		BlockChecksum:  computeChecksum(record.Raw),
	}
	header := record.Raw[:wire.MaxBlockHeaderPayload]
	if _, err := f.file.WriteAt(append(next.encode(header), record.Raw...), f.size); err != nil {
		return err
	}
	f.indexRecord(next, header)
	return nil
}

// CountBlocks returns the number of blocks in the file.
func (f *File) CountBlocks() int {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return len(f.locations)
}

// GetIndex returns the position of a block in append order.
func (f *File) GetIndex(hash chainhash.Hash) (index int, found bool) {
	location, err := f.locateBlock(hash)
	return location.index, err == nil
}

func (f *File) locateBlock(hash chainhash.Hash) (location, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	location, found := f.locations[hash]
	if !found {
		return location, errkind.Unavailablef("block %s is unknown", hash)
	}
	return location, nil
}

// ReadBlock returns a block, or errkind.ErrUnavailable if the file does not hold it.
func (f *File) ReadBlock(hash chainhash.Hash) (Record, error) {
	location, err := f.locateBlock(hash)
	if err != nil {
		return Record{}, err
	}
	raw, err := f.readChecked(location.blockOffset, location.Length, location.BlockChecksum)
	return Record{raw, int(location.PrefixLength)}, err
}

// ReadPrefix is ReadBlock for the first Record.PrefixLength bytes.
func (f *File) ReadPrefix(hash chainhash.Hash) ([]byte, error) {
	location, err := f.locateBlock(hash)
	if err != nil {
		return nil, err
	}
	return f.readChecked(location.blockOffset, location.PrefixLength, location.PrefixChecksum)
}

func (f *File) readChecked(offset int64, length, expectedChecksum uint32) ([]byte, error) {
	data := make([]byte, length)
	if _, err := f.file.ReadAt(data, offset); err != nil {
		return nil, err
	}
	if computeChecksum(data) != expectedChecksum {
		return nil, errkind.Corruptf("%s: checksum mismatch in the block at offset %d", f.file.Name(), offset)
	}
	return data, nil
}

// Sync makes all appended blocks durable.
func (f *File) Sync() error { return f.file.Sync() }

// Close releases the file.
func (f *File) Close() error { return f.file.Close() }
