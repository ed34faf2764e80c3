package snapshot

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// targetChunkBytes takes 8 ms at 1 Gbit/s, so a chunk barely delays a proposal on the same link.
	// A chunk ends with the last record of the key that reaches it.
	targetChunkBytes = 1 << 20
	// outputRecordBytes is the size of a record in a chunk of the index. Integers are big-endian.
	//
	//	| id, 32 | script hash, 32 | value, 8 | height, 4 | spent height, 4 | txid suffix, 4 | flags, 1 |
	outputRecordBytes = 85
)

var errChunkFull = errors.New("the chunk is full")

// chunkSource reads the chunks of one snapshot. One of its fields is nil. It is safe for concurrent use.
type chunkSource struct {
	index *outputindex.Exporter
	state *state.Export
}

// chunkPosition locates a chunk. startKey is nil for the first one of a section.
type chunkPosition struct {
	section  int
	startKey []byte
	// byteCount is the size of the chunk, once it has been hashed.
	byteCount int
}

// readChunk returns a chunk, which may use the capacity of buffer, and the start of the section's
// next one or nil. A chunk of the state is the RLP of its records.
func (s chunkSource) readChunk(position chunkPosition, buffer []byte) (chunk, nextKey []byte, err error) {
	if position.section == stateSection {
		records, nextKey, err := s.state.ReadRecords(position.startKey, nil, targetChunkBytes)
		return protocol.MustEncodeRLP(records), nextKey, err
	}
	ids := recordstore.NewPrefixRange([]byte{byte(position.section)})
	copy(ids.First[:], position.startKey)
	chunk = buffer[:0]
	err = s.index.ScanRange(ids, func(record *recordstore.Record) error {
		if len(chunk) >= targetChunkBytes && record.ID != bitcoin.OutputID(chunk[len(chunk)-outputRecordBytes:]) {
			nextKey = slices.Clone(record.ID[:])
			return errChunkFull
		}
		chunk = appendOutputRecord(chunk, record)
		return nil
	})
	if errors.Is(err, errChunkFull) {
		err = nil
	}
	return chunk, nextKey, err
}

func (s chunkSource) releaseExports() error {
	if s.state != nil {
		return s.state.Close()
	}
	s.index.Release()
	return nil
}

func appendOutputRecord(chunk []byte, record *recordstore.Record) []byte {
	chunk = append(append(chunk, record.ID[:]...), record.ScriptHash[:]...)
	chunk = binary.BigEndian.AppendUint64(chunk, record.Value)
	chunk = binary.BigEndian.AppendUint32(chunk, uint32(record.Height))
	chunk = binary.BigEndian.AppendUint32(chunk, uint32(record.SpentHeight))
	return append(append(chunk, record.TxidSuffix[:]...), record.EncodeFlags())
}

// decodeOutputRecords appends the records of chunk to records.
func decodeOutputRecords(records []recordstore.Record, chunk []byte) ([]recordstore.Record, error) {
	for encoding := range slices.Chunk(chunk, outputRecordBytes) {
		if len(encoding) < outputRecordBytes || encoding[84]&^recordstore.FlagMask != 0 {
			return nil, errkind.Invalidf("output record %x is truncated or has unknown flags", encoding)
		}
		record := recordstore.Record{
			ID:          bitcoin.OutputID(encoding),
			ScriptHash:  [32]byte(encoding[32:]),
			Value:       binary.BigEndian.Uint64(encoding[64:]),
			Height:      bitcoin.Height(binary.BigEndian.Uint32(encoding[72:])),
			SpentHeight: bitcoin.Height(binary.BigEndian.Uint32(encoding[76:])),
			TxidSuffix:  recordstore.TxidSuffix(encoding[80:]),
		}
		record.DecodeFlags(encoding[84])
		records = append(records, record)
	}
	return records, nil
}
