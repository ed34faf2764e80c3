package pebbleindex

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// The key schema. Sizes are in bytes, and integers are big-endian.
//
//	| 'm' |                                -> metadata
//	| 'r' | id, 32 | height, 4 | branch, 4 | -> | script hash, 32 | value, 8 | spent height, 4 | txid suffix, 4 | flags, 1 |
const (
	formatVersion = 1

	metadataTag = 'm'
	recordTag   = 'r'

	// transactionKeyBytes and outputKeyBytes are the lengths of the key prefixes that all versions
	// of one transaction, and of one output, share.
	transactionKeyBytes = 1 + bitcoin.OutputIDPrefixBytes
	outputKeyBytes      = 1 + len(bitcoin.OutputID{})
	versionKeyBytes     = outputKeyBytes + 8
	versionValueBytes   = 49
)

// newComparer returns the bytewise order in which a key's prefix is its transaction. Bloom filters
// hold prefixes, so they serve lookups by output and by txid, with one entry per transaction.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "pinchain.outputindex"
	comparer.Split = func(key []byte) int { return min(len(key), transactionKeyBytes) }
	comparer.ImmediateSuccessor = appendNextPrefix
	return &comparer
}

// appendNextPrefix appends the lowest key of at most transactionKeyBytes that is above prefix.
func appendNextPrefix(buffer, prefix []byte) []byte {
	buffer = append(buffer, prefix...)
	if len(prefix) < transactionKeyBytes {
		return append(buffer, 0)
	}
	for buffer[len(buffer)-1] == 0xff { // ends at the tag
		buffer = buffer[:len(buffer)-1]
	}
	buffer[len(buffer)-1]++
	return buffer
}

// getBoundaryKey returns the lowest key for ids whose first byte is at least firstByte, up to 256.
func getBoundaryKey(firstByte int) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(recordTag<<8+firstByte))
}

func appendKey(buffer []byte, record *recordstore.Record, branch recordstore.BranchID) []byte {
	buffer = append(append(buffer, recordTag), record.ID[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(record.Height))
	return binary.BigEndian.AppendUint32(buffer, uint32(branch))
}

func appendValue(buffer []byte, record *recordstore.Record) []byte {
	buffer = append(buffer, record.ScriptHash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, record.Value)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(record.SpentHeight))
	buffer = append(buffer, record.TxidSuffix[:]...)
	return append(buffer, record.EncodeFlags())
}

func decodeVersion(key, value []byte) (recordstore.Version, error) {
	if len(key) != versionKeyBytes || key[0] != recordTag ||
		len(value) != versionValueBytes || value[48]&^recordstore.FlagMask != 0 {
		return recordstore.Version{}, errkind.Corruptf("malformed output record with key %x and value %x", key, value)
	}
	version := recordstore.Version{
		Branch: recordstore.BranchID(binary.BigEndian.Uint32(key[outputKeyBytes+4:])),
		Record: recordstore.Record{
			ID:          bitcoin.OutputID(key[1:]),
			Height:      bitcoin.Height(binary.BigEndian.Uint32(key[outputKeyBytes:])),
			ScriptHash:  [32]byte(value),
			Value:       binary.BigEndian.Uint64(value[32:]),
			SpentHeight: bitcoin.Height(binary.BigEndian.Uint32(value[40:])),
			TxidSuffix:  recordstore.TxidSuffix(value[44:]),
		},
	}
	version.DecodeFlags(value[48])
	return version, nil
}
