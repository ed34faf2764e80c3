package blockstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// A frame is the unit of every stored format. Its length comes from its container.
//
//	| version, 1 byte | payload | CRC-32C of version and payload, 4 bytes big-endian |
const (
	formatVersion      = 1
	frameOverheadBytes = 1 + crc32.Size
)

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func appendFrame(buffer, payload []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, formatVersion), payload...)
	return binary.BigEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// decodeFrame returns the payload of frame. An intact frame of another version is not
// errkind.ErrCorrupt, so that an older binary never drops the data of a newer one.
func decodeFrame(frame []byte) ([]byte, error) {
	if len(frame) < frameOverheadBytes {
		return nil, errkind.Corruptf("frame has %d bytes, expected at least %d", len(frame), frameOverheadBytes)
	}
	content := frame[:len(frame)-crc32.Size]
	if stored, computed := binary.BigEndian.Uint32(frame[len(content):]), computeChecksum(content); stored != computed {
		return nil, errkind.Corruptf("frame has checksum %08x, expected %08x", computed, stored)
	}
	if content[0] != formatVersion {
		return nil, fmt.Errorf("frame has format version %d, expected %d", content[0], formatVersion)
	}
	return content[1:], nil
}
