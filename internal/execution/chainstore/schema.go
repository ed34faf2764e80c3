package chainstore

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/protocol"
)

const formatVersion = 1

// A key is one prefix byte, then a height (8 bytes big-endian) or a hash. Values are RLP unless noted.
const (
	prefixHeader       = 'h' // height -> headerRecord
	prefixBody         = 'b' // height -> bodyRecord
	prefixReceipts     = 'r' // height -> []receiptRecord
	prefixFingerprints = 'f' // height -> fingerprintSet, raw; only for blocks with logs
	prefixBlockHash    = 'n' // block hash -> protocol.Height
	prefixTransaction  = 't' // transaction hash -> TransactionLocation
)

// keyImportedHeight is a whole key, whose value is a protocol.Height. Package gaps has one more.
const keyImportedHeight = 'I'

// headerRecord is a Header without the RLP methods that embedding promotes.
type headerRecord struct {
	Header           *types.Header
	Payload          protocol.PayloadHeader
	TransactionCount uint64
	QueryCount       uint64
}

type bodyRecord struct {
	Transactions []*types.Transaction
	Senders      []common.Address
}

// receiptRecord repeats the transaction hash, so that log filtering reads no body.
type receiptRecord struct {
	TransactionHash common.Hash
	Receipt         *types.ReceiptForStorage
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
