package coldstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/pinchain/pinchain/internal/node/gaps"
)

// writeEntries produces this layout for each entry, with little-endian integers:
//
//	| local header | name | Zstandard frame | signature, 4 | CRC-32, 4 | size, 4 | size, 4 |
const (
	localHeaderBytes = 30
	descriptorBytes  = 16
)

// The constants of the Zstandard format, RFC 8878.
const (
	blockHeaderBytes   = 3
	frameChecksumBytes = 4
	runLengthBlockType = 1
)

// frameLocation locates the content of an entry without the ZIP directory.
type frameLocation struct {
	offset, byteCount int64
	checksum          uint32
}

// scanFrames returns the locations of the entries from heights.First on, up to the first one whose name or length is damaged.
// It follows lengths and searches for no signature, because a transaction can contain the bytes of a forged entry.
func scanFrames(file io.ReaderAt, heights gaps.Range) (frames []frameLocation) {
	var offset int64
	for height := heights.First; height <= heights.Last; height++ {
		name := make([]byte, len(getEntryName(height)))
		if _, err := file.ReadAt(name, offset+localHeaderBytes); err != nil || string(name) != getEntryName(height) {
			break
		}
		offset += localHeaderBytes + int64(len(name))
		end, err := findFrameEnd(file, offset)
		var descriptor [descriptorBytes]byte
		if err == nil {
			_, err = file.ReadAt(descriptor[:], end)
		}
		if err != nil || int64(binary.LittleEndian.Uint32(descriptor[8:])) != end-offset {
			break
		}
		frames = append(frames, frameLocation{offset, end - offset, binary.LittleEndian.Uint32(descriptor[4:])})
		offset = end + descriptorBytes
	}
	return frames
}

// findFrameEnd returns the offset that follows the Zstandard frame at offset.
func findFrameEnd(file io.ReaderAt, offset int64) (int64, error) {
	var (
		buffer [zstd.HeaderMaxSize]byte
		header zstd.Header
	)
	if _, err := file.ReadAt(buffer[:], offset); err != nil {
		return 0, err
	}
	if err := header.Decode(buffer[:]); err != nil {
		return 0, err
	}
	offset += int64(header.HeaderSize)
	for isLast := false; !isLast; {
		var blockHeader [4]byte
		if _, err := file.ReadAt(blockHeader[:blockHeaderBytes], offset); err != nil {
			return 0, err
		}
		fields := binary.LittleEndian.Uint32(blockHeader[:])
		if fields == 0 { // A zeroed range would take one read for every 3 bytes.
			return 0, fmt.Errorf("the block header at offset %d is zero", offset)
		}
		contentBytes := int64(fields >> 3)
		if fields>>1&3 == runLengthBlockType {
			contentBytes = 1
		}
		offset, isLast = offset+blockHeaderBytes+contentBytes, fields&1 == 1
	}
	if header.HasCheckSum {
		offset += frameChecksumBytes
	}
	return offset, nil
}

func (l frameLocation) readRecord(file io.ReaderAt) ([]byte, error) {
	frame := make([]byte, l.byteCount)
	if _, err := file.ReadAt(frame, l.offset); err != nil {
		return nil, err
	}
	if checksum := crc32.ChecksumIEEE(frame); checksum != l.checksum {
		return nil, fmt.Errorf("the entry at offset %d has checksum %08x, expected %08x", l.offset, checksum, l.checksum)
	}
	return decoder.DecodeAll(frame, nil)
}
