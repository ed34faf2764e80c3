package chainstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/zstd"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// No constructor fails with these options. Pebble and the cold files have their own checksums.
var (
	bodyEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2))
	bodyDecoder, _ = zstd.NewReader(nil)
	// streamDecoders start no goroutine, so they need not be closed.
	streamDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
		return decoder
	}}
)

// bodyRecord is a block without its header, and without the transactions that its payload holds.
type bodyRecord struct {
	// InlineTransactions has the EIP-2718 encodings of the first transactions: usually only that of the system.
	InlineTransactions [][]byte
	// SkipCounts has, for each further transaction, the number of payload entries between it and the one before,
	// modulo 2^32: execution alternates between the two lists of a payload.
	SkipCounts []uint32
	// Senders take 10 compressed bytes each, and 69 µs to recover.
	Senders []common.Address
	// Receipts is the RLP of a []*types.ReceiptForStorage.
	Receipts rlp.RawValue

	isVersion1 bool
}

// newBodyRecord refers to entries for as many of the last transactions of block as it finds there.
func newBodyRecord(block *Block, entries [][]byte) *bodyRecord {
	record := &bodyRecord{Senders: block.Senders, Receipts: EncodeReceipts(block.Receipts)}
	transactions, entryIndexes := block.Transactions(), block.EntryIndexes
	if entryIndexes == nil || entries == nil {
		entryIndexes = findEntryIndexes(transactions, entries)
	}
	record.InlineTransactions = EncodeTransactions(transactions[:len(transactions)-len(entryIndexes)])
	nextIndex := 0
	for _, entryIndex := range entryIndexes {
		record.SkipCounts, nextIndex = append(record.SkipCounts, uint32(entryIndex-nextIndex)), entryIndex+1
	}
	return record
}

// findEntryIndexes returns an index in entries for each of the last transactions.
func findEntryIndexes(transactions types.Transactions, entries [][]byte) (entryIndexes []int) {
	indexByEncoding := make(map[string]int, len(entries))
	for index, entry := range entries {
		indexByEncoding[string(entry)] = index
	}
	var encoding bytes.Buffer
	for index := range slices.Backward(transactions) {
		encoding.Reset()
		transactions.EncodeIndex(index, &encoding)
		entryIndex, found := indexByEncoding[encoding.String()]
		if !found {
			break
		}
		entryIndexes = append(entryIndexes, entryIndex)
	}
	slices.Reverse(entryIndexes)
	return entryIndexes
}

// EncodeTransactions returns the EIP-2718 encoding of each of transactions.
func EncodeTransactions(transactions types.Transactions) [][]byte {
	encodings := make([][]byte, len(transactions))
	for index := range transactions {
		var encoding bytes.Buffer
		transactions.EncodeIndex(index, &encoding)
		encodings[index] = encoding.Bytes()
	}
	return encodings
}

func (r *bodyRecord) encode() []byte { return bodyEncoder.EncodeAll(protocol.MustEncodeRLP(r), nil) }

func (r *bodyRecord) decode(compressed []byte) error {
	encoding, err := bodyDecoder.DecodeAll(compressed, nil)
	if err != nil {
		return err
	}
	if err := rlp.DecodeBytes(encoding, r); err != nil {
		return err
	}
	if len(r.InlineTransactions)+len(r.SkipCounts) != len(r.Senders) {
		return errors.New("the counts of transactions and senders differ")
	}
	return nil
}

// decodeTransactions is decode for only the fields that readTransactions needs. It stops before the receipts, which can be far larger.
func (r *bodyRecord) decodeTransactions(compressed []byte) error {
	decoder := streamDecoders.Get().(*zstd.Decoder)
	defer streamDecoders.Put(decoder)
	if err := decoder.Reset(bytes.NewReader(compressed)); err != nil {
		return err
	}
	stream := rlp.NewStream(decoder, 0)
	_, err := stream.List()
	// The last call removes the decoder's reference to compressed.
	return cmp.Or(err, stream.Decode(&r.InlineTransactions), stream.Decode(&r.SkipCounts), decoder.Reset(nil))
}

// findBody returns nil if no block is stored at height. decode is a method of bodyRecord.
func (s *Store) findBody(database *pebble.DB, height protocol.Height, decode func(*bodyRecord, []byte) error) (*bodyRecord, error) {
	record := new(bodyRecord)
	if found, err := useRecord(database, encodeHeightKey(prefixBody, height), func(compressed []byte) error { return decode(record, compressed) }); found || err != nil {
		return record, err
	}
	if record, err := findVersion1Body(database, height); record != nil || err != nil {
		return record, err
	}
	moved, found, err := s.cold.ReadMovedRecord(height)
	if !found {
		return nil, err
	}
	if err := decode(record, moved); err != nil {
		return nil, errkind.Corruptf("decode the cold body of block %d: %w", height, err)
	}
	return record, nil
}

// FindColdContent is coldstore.Store.FindHighestRecord for the results of EncodeTransactions and EncodeReceipts.
// They are nil if the record does not fit the stored payload. The caller must verify them.
func (s *Store) FindColdContent(heights gaps.Range) (_ protocol.Height, transactions [][]byte, receipts rlp.RawValue) {
	var record bodyRecord
	height, moved := s.cold.FindHighestRecord(heights)
	if height == 0 || record.decode(moved) != nil {
		return height, nil, nil
	}
	transactions, err := s.readTransactions(height, &record)
	if err != nil {
		return height, nil, nil
	}
	return height, transactions, record.Receipts
}

// readBody is findBody for a stored block.
func (s *Store) readBody(database *pebble.DB, height protocol.Height) (*bodyRecord, error) {
	record, err := s.findBody(database, height, (*bodyRecord).decode)
	if record == nil && err == nil {
		return nil, errkind.Corruptf("block %d has no body", height)
	}
	return record, err
}

// readContent returns the results of readBody and readTransactions.
func (s *Store) readContent(database *pebble.DB, height protocol.Height) (body *bodyRecord, transactions [][]byte, err error) {
	if body, err = s.readBody(database, height); err == nil {
		transactions, err = s.readTransactions(height, body)
	}
	return body, transactions, err
}

// readTransactions returns the EIP-2718 encodings of the transactions of record, which is the body at height.
func (s *Store) readTransactions(height protocol.Height, record *bodyRecord) ([][]byte, error) {
	if len(record.SkipCounts) == 0 {
		return record.InlineTransactions, nil
	}
	entries, err := s.readPayloadEntries(height)
	if err != nil {
		return nil, err
	}
	encodings := append(make([][]byte, 0, len(record.Senders)), record.InlineTransactions...)
	var nextIndex uint32
	for _, skipCount := range record.SkipCounts {
		index := nextIndex + skipCount
		if int(index) >= len(entries) {
			return nil, errkind.Corruptf("transaction %d of block %d is not in its payload", len(encodings), height)
		}
		encodings, nextIndex = append(encodings, entries[index]), index+1
	}
	return encodings, nil
}

func (s *Store) readPayloadEntries(height protocol.Height) ([][]byte, error) {
	if s.getPayloadEntries == nil {
		return nil, errkind.Unavailablef("the block store has no payload log")
	}
	return s.getPayloadEntries(height)
}
