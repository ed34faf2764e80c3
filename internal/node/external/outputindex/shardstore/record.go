package shardstore

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

const (
	recordBytes    = 96
	checksumOffset = recordBytes - crc32.Size
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// encodedRecord is a recordstore.Version in a table. Sizes are in bytes, and integers are little-endian.
//
//	| id, 32 | script hash, 32 | value, 8 | height, 4 | spent height, 4 | txid suffix, 4 | branch, 4 | flags, 4 | CRC-32C, 4 |
type encodedRecord [recordBytes]byte

func (r *encodedRecord) getID() *bitcoin.OutputID { return (*bitcoin.OutputID)(r[:]) }

func (r *encodedRecord) encodeVersion(record *recordstore.Record, branch recordstore.BranchID) {
	*r.getID() = record.ID
	*(*[32]byte)(r[32:]) = record.ScriptHash
	binary.LittleEndian.PutUint64(r[64:], record.Value)
	binary.LittleEndian.PutUint32(r[72:], uint32(record.Height))
	binary.LittleEndian.PutUint32(r[76:], uint32(record.SpentHeight))
	*(*recordstore.TxidSuffix)(r[80:]) = record.TxidSuffix
	binary.LittleEndian.PutUint32(r[84:], uint32(branch))
	binary.LittleEndian.PutUint32(r[88:], uint32(record.EncodeFlags()))
}

func (r *encodedRecord) decodeVersion(version *recordstore.Version) {
	version.ID = *r.getID()
	version.ScriptHash = [32]byte(r[32:])
	version.Value = binary.LittleEndian.Uint64(r[64:])
	version.Height = bitcoin.Height(binary.LittleEndian.Uint32(r[72:]))
	version.SpentHeight = bitcoin.Height(binary.LittleEndian.Uint32(r[76:]))
	version.TxidSuffix = recordstore.TxidSuffix(r[80:])
	version.Branch = recordstore.BranchID(binary.LittleEndian.Uint32(r[84:]))
	version.DecodeFlags(r[88])
}

// computeChecksum covers the record's location too, so that a misdirected read or write is detected.
func (r *encodedRecord) computeChecksum(number tableNumber, index int) uint32 {
	const oddMultiplier = 0x9e3779b1
	return crc32.Update(uint32(number)*oddMultiplier+uint32(index), castagnoliTable, r[:checksumOffset])
}

func isLess(a, b *bitcoin.OutputID) bool { return recordstore.CompareIDs(a, b) < 0 }
