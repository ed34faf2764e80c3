package coldstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// checksumsPrefix and the first height of a file, 8 bytes big-endian, are the key of its recordChecksums.
const checksumsPrefix = 'K'

// recordChecksums has the big-endian CRC-32 of each record that the database moved into one file.
//
// The checksums inside a file only show that it is intact. These show that it has this database's records, and not
// those of a discarded history with the same genesis. It is nil for a file that an earlier database or release wrote.
type recordChecksums []byte

func encodeChecksumsKey(heights gaps.Range) []byte {
	return binary.BigEndian.AppendUint64([]byte{checksumsPrefix}, uint64(heights.First))
}

// readChecksums returns those of the file that has height.
func (s *Store) readChecksums(height protocol.Height) (recordChecksums, error) {
	checksums, found, err := kvstore.Get(s.config.Database, encodeChecksumsKey(getFileHeights(height)))
	if err != nil || !found {
		return nil, err
	}
	if len(checksums) != FileBlocks*crc32.Size {
		return nil, errkind.Corruptf("the checksums of the cold %s at height %d have %d bytes, expected %d", s.config.Name, height, len(checksums), FileBlocks*crc32.Size)
	}
	return checksums, nil
}

// FindUncheckedFile returns the heights of the file that has height, if that was moved and the database has no checksums of it.
func (s *Store) FindUncheckedFile(height protocol.Height) (heights gaps.Range, isUnchecked bool, err error) {
	if uint64(height) > s.movedHeight.Load() {
		return heights, false, nil
	}
	checksums, err := s.readChecksums(height)
	return getFileHeights(height), checksums == nil, err
}

func (c recordChecksums) appendRecord(record []byte) recordChecksums {
	return binary.BigEndian.AppendUint32(c, crc32.ChecksumIEEE(record))
}

// readVerifiedRecord returns the record of height in directory, unless it differs from the one that was moved.
func (c recordChecksums) readVerifiedRecord(directory *zipDirectory, height protocol.Height) ([]byte, error) {
	record, err := directory.readRecord(height)
	if err != nil || c == nil {
		return record, err
	}
	expected := binary.BigEndian.Uint32(c[(height-getFileHeights(height).First)*crc32.Size:])
	if checksum := crc32.ChecksumIEEE(record); checksum != expected {
		return nil, fmt.Errorf("record %d has checksum %08x, expected %08x: the file is of another history", height, checksum, expected)
	}
	return record, nil
}
