package chainstore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Format version 1 had these records in place of prefixBody and prefixTransaction. They are read and
// deleted, but no longer written.
const (
	prefixVersion1Body        = 'b' // height -> version1Body
	prefixVersion1Receipts    = 'r' // height -> []version1Receipt
	prefixVersion1Transaction = 't' // transaction hash -> TransactionLocation
)

type version1Body struct {
	Transactions []*types.Transaction
	Senders      []common.Address
}

type version1Receipt struct {
	TransactionHash common.Hash
	// Receipt is a types.ReceiptForStorage.
	Receipt rlp.RawValue
}

// findVersion1Index reports whether any key has prefixVersion1Transaction. Without one, the search for an unknown hash takes one lookup instead of two.
func findVersion1Index(database *pebble.DB) (isFound bool, err error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixVersion1Transaction}, UpperBound: []byte{prefixVersion1Transaction + 1}})
	if err == nil {
		isFound = iterator.First()
		err = iterator.Close()
	}
	return isFound, kvstore.ClassifyError(err)
}

// findVersion1Body returns nil unless the block at height is stored in version 1.
func findVersion1Body(database *pebble.DB, height protocol.Height) (*bodyRecord, error) {
	var (
		body    version1Body
		records []version1Receipt
	)
	if found, err := readRecord(database, encodeHeightKey(prefixVersion1Body, height), &body); !found {
		return nil, err
	}
	if err := readBlockRecord(database, prefixVersion1Receipts, height, &records); err != nil {
		return nil, err
	}
	if len(body.Transactions) != len(body.Senders) {
		return nil, errkind.Corruptf("block %d has %d transactions and %d senders", height, len(body.Transactions), len(body.Senders))
	}
	receipts := make([]rlp.RawValue, len(records))
	for index, record := range records {
		receipts[index] = record.Receipt
	}
	return &bodyRecord{
		InlineTransactions: EncodeTransactions(body.Transactions), Senders: body.Senders, Receipts: protocol.MustEncodeRLP(receipts), isVersion1: true,
	}, nil
}
