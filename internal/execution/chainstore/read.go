package chainstore

import (
	"cmp"
	"errors"
	"math"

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
	return false, cmp.Or(gapsBefore.CheckStored(0, math.MaxUint64), s.ListGaps().CheckStored(0, math.MaxUint64))
}

// readBlockRecord decodes a record that every stored block has.
func readBlockRecord(database *pebble.DB, prefix byte, height protocol.Height, record any) error {
	found, err := readRecord(database, encodeHeightKey(prefix, height), record)
	if err == nil && !found {
		return errkind.Corruptf("block %d has no record with prefix %q", height, prefix)
	}
	return err
}

func readRecord(database *pebble.DB, key []byte, record any) (found bool, err error) {
	value, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	if err := rlp.DecodeBytes(value, record); err != nil {
		return false, errkind.Corruptf("decode block store key %x: %w", key, err)
	}
	return true, nil
}
