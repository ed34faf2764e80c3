package chainstore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// GetLastHeight returns the height of the last block, or false if the store is empty.
func (s *Store) GetLastHeight() (height protocol.Height, found bool, err error) {
	err = s.useDatabase(func(database *pebble.DB) error {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixHeader}, UpperBound: []byte{prefixHeader + 1}})
		if err != nil {
			return err
		}
		if found = iterator.Last(); found {
			height = decodeHeightKey(iterator.Key())
		}
		return iterator.Close()
	})
	return height, found, err
}

// useRange is useDatabase for a read of the blocks from first to last. It returns gaps.ErrMissing if one is in a gap.
func (s *Store) useRange(first, last protocol.Height, read func(*pebble.DB) error) error {
	return s.gapTracker.ReadRange(first, last, func() error { return s.useDatabase(read) })
}

// GetHeader returns the header at height, which must not exceed the last height.
func (s *Store) GetHeader(height protocol.Height) (*Header, error) {
	var record headerRecord
	err := s.useRange(height, height, func(database *pebble.DB) error { return readBlockRecord(database, prefixHeader, height, &record) })
	if err != nil {
		return nil, err
	}
	return &Header{record.Header, record.Payload, record.TransactionCount, record.QueryCount}, nil
}

// GetBlock returns the block at height, which must not exceed the last height.
func (s *Store) GetBlock(height protocol.Height) (*Block, error) {
	var (
		header   headerRecord
		body     bodyRecord
		receipts []receiptRecord
	)
	err := s.useRange(height, height, func(database *pebble.DB) error {
		return errors.Join(
			readBlockRecord(database, prefixHeader, height, &header),
			readBlockRecord(database, prefixBody, height, &body),
			readBlockRecord(database, prefixReceipts, height, &receipts),
		)
	})
	if err != nil {
		return nil, err
	}
	block := &Block{
		Block:      types.NewBlockWithHeader(header.Header).WithBody(types.Body{Transactions: body.Transactions, Withdrawals: types.Withdrawals{}}),
		Senders:    body.Senders,
		Payload:    header.Payload,
		QueryCount: header.QueryCount,
	}
	for _, record := range receipts {
		block.Receipts = append(block.Receipts, (*types.Receipt)(record.Receipt))
	}
	if err := block.Receipts.DeriveFields(s.chainConfig, block.Hash(), block.NumberU64(), block.Time(), block.BaseFee(), nil, block.Transactions()); err != nil {
		return nil, errkind.Corruptf("block %d: %w", height, err)
	}
	return block, nil
}

// GetTransaction returns the transaction at a result of GetTransactionLocation. It decodes no other
// transaction of the block.
func (s *Store) GetTransaction(location TransactionLocation) (*IncludedTransaction, error) {
	var (
		header   headerRecord
		included = &IncludedTransaction{Transaction: new(types.Transaction)}
		position = types.DeriveReceiptContext{Tx: included.Transaction, TxIndex: location.Index}
	)
	decodeTransaction := func(encoding []byte) error {
		var body struct {
			Transactions []rlp.RawValue
			Senders      []common.Address
		}
		if err := rlp.DecodeBytes(encoding, &body); err != nil || location.Index >= uint(min(len(body.Transactions), len(body.Senders))) {
			return cmp.Or(err, fmt.Errorf("no transaction has index %d", location.Index))
		}
		included.Sender = body.Senders[location.Index]
		return rlp.DecodeBytes(body.Transactions[location.Index], included.Transaction)
	}
	decodeReceipt := func(encoding []byte) error {
		var previousGas uint64
		for scanner := newReceiptScanner(encoding); scanner.scanRecord(); {
			if scanner.recordCount < location.Index {
				continue
			}
			var record receiptRecord
			if err := rlp.DecodeBytes(scanner.record, &record); err != nil {
				return err
			}
			if scanner.recordCount > location.Index {
				included.Receipt = (*types.Receipt)(record.Receipt)
				position.GasUsed, position.LogIndex = record.Receipt.CumulativeGasUsed-previousGas, scanner.logCount
				return nil
			}
			previousGas = record.Receipt.CumulativeGasUsed
		}
		return fmt.Errorf("no valid receipt has index %d", location.Index)
	}
	height := location.Height
	if err := s.useRange(height, height, func(database *pebble.DB) error {
		return errors.Join(
			readBlockRecord(database, prefixHeader, height, &header),
			useBlockRecord(database, prefixBody, height, decodeTransaction),
			useBlockRecord(database, prefixReceipts, height, decodeReceipt),
		)
	}); err != nil {
		return nil, err
	}
	included.BlockTime = header.Header.Time
	position.BlockHash, position.BlockNumber, position.BlockTime, position.BaseFee = header.Header.Hash(), uint64(height), header.Header.Time, header.Header.BaseFee
	included.Receipt.DeriveFields(types.LatestSigner(s.chainConfig), position)
	return included, nil
}

// GetHeightByHash returns the height of the block with the given hash, or false.
func (s *Store) GetHeightByHash(hash common.Hash) (height protocol.Height, found bool, err error) {
	found, err = s.findRecord(encodeHashKey(prefixBlockHash, hash), &height)
	return height, found, err
}

// GetTransactionLocation returns the position of the transaction with the given hash, or false.
func (s *Store) GetTransactionLocation(hash common.Hash) (location TransactionLocation, found bool, err error) {
	found, err = s.findRecord(encodeHashKey(prefixTransaction, hash), &location)
	return location, found, err
}

// findRecord returns gaps.ErrMissing instead of false while the store has a gap.
func (s *Store) findRecord(key []byte, record any) (found bool, err error) {
	gapsBefore := s.ListGaps()
	err = s.useDatabase(func(database *pebble.DB) error {
		found, err = readRecord(database, key, record)
		return err
	})
	if found || err != nil {
		return found, err
	}
	return false, cmp.Or(gapsBefore.CheckEmpty(), s.ListGaps().CheckEmpty())
}

func readBlockRecord(database *pebble.DB, prefix byte, height protocol.Height, record any) error {
	return useBlockRecord(database, prefix, height, func(encoding []byte) error { return rlp.DecodeBytes(encoding, record) })
}

// useBlockRecord is useRecord for a record that every stored block has.
func useBlockRecord(database *pebble.DB, prefix byte, height protocol.Height, decode func([]byte) error) error {
	found, err := useRecord(database, encodeHeightKey(prefix, height), decode)
	if err == nil && !found {
		return errkind.Corruptf("block %d has no record with prefix %q", height, prefix)
	}
	return err
}

func readRecord(database *pebble.DB, key []byte, record any) (found bool, err error) {
	return useRecord(database, key, func(encoding []byte) error { return rlp.DecodeBytes(encoding, record) })
}

// useRecord calls decode with the value at key, which is valid only during the call.
func useRecord(database *pebble.DB, key []byte, decode func([]byte) error) (found bool, err error) {
	value, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	if err := decode(value); err != nil {
		return false, errkind.Corruptf("decode block store key %x: %w", key, err)
	}
	return true, nil
}
