package chainstore

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/protocol"
)

const formatVersion = 2

// A key is one prefix byte, then a height (8 bytes big-endian) or a hash. Values are RLP unless noted.
const (
	prefixHeader       = 'h' // height -> headerRecord
	prefixBody         = 'B' // height -> bodyRecord, compressed with Zstandard
	prefixFingerprints = 'f' // height -> fingerprintSet, raw; only for blocks with logs
	prefixBlockHash    = 'n' // block hash -> protocol.Height
	// | first 6 bytes of a transaction hash | height, uvarint | index, uvarint | -> nothing. An entry
	// is only a candidate: a reader compares the whole hash with the transaction there.
	prefixTransaction = 'T'
)

// transactionPrefixBytes is the part of a transaction's key that its hash determines. With 100 billion
// transactions, one lookup in 3,000 reads a block in vain.
const transactionPrefixBytes = 1 + 6

// newComparer makes the Bloom filters cover transactionPrefixBytes of a transaction's key. It keeps
// the default's order and name, and its filters for all keys of format version 1.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Split = func(key []byte) int {
		if len(key) > transactionPrefixBytes && key[0] == prefixTransaction {
			return transactionPrefixBytes
		}
		return len(key)
	}
	return &comparer
}

// keyImportedHeight is a whole key, whose value is a protocol.Height. Packages gaps and coldstore have further ones.
const keyImportedHeight = 'I'

// headerRecord is a Header without the RLP methods that embedding promotes.
type headerRecord struct {
	Header           *types.Header
	Payload          protocol.PayloadHeader
	TransactionCount uint64
	QueryCount       uint64
}

func encodeHeightKey(prefix byte, height protocol.Height) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(height))
}

func decodeHeightKey(key []byte) protocol.Height {
	return protocol.Height(binary.BigEndian.Uint64(key[1:]))
}

func encodeHashKey(prefix byte, hash common.Hash) []byte {
	return append([]byte{prefix}, hash[:]...)
}

func encodeTransactionPrefix(hash common.Hash) []byte {
	return encodeHashKey(prefixTransaction, hash)[:transactionPrefixBytes]
}

func encodeTransactionKey(hash common.Hash, location TransactionLocation) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(encodeTransactionPrefix(hash), uint64(location.Height)), uint64(location.Index))
}

func decodeTransactionKey(key []byte) TransactionLocation {
	height, byteCount := binary.Uvarint(key[transactionPrefixBytes:])
	index, _ := binary.Uvarint(key[transactionPrefixBytes+byteCount:])
	return TransactionLocation{protocol.Height(height), uint(index)}
}
