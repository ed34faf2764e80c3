package chainstore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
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

// storedBlock is a block whose transactions and receipts are not decoded.
type storedBlock struct {
	header       headerRecord
	body         *bodyRecord
	transactions [][]byte
}

func (s *Store) readStoredBlock(height protocol.Height) (stored storedBlock, err error) {
	err = s.useRange(height, height, func(database *pebble.DB) (err error) {
		stored.body, stored.transactions, err = s.readContent(database, height)
		return cmp.Or(err, readBlockRecord(database, prefixHeader, height, &stored.header))
	})
	return stored, err
}

// GetBlock returns the block at height, which must not exceed the last height.
func (s *Store) GetBlock(height protocol.Height) (*Block, error) {
	stored, err := s.readStoredBlock(height)
	if err != nil {
		return nil, err
	}
	body := DecodedBody{Transactions: make(types.Transactions, len(stored.transactions)), Encodings: stored.transactions}
	err = rlp.DecodeBytes(stored.body.Receipts, &body.Receipts)
	for index, encoding := range body.Encodings {
		body.Transactions[index] = new(types.Transaction)
		err = cmp.Or(err, body.Transactions[index].UnmarshalBinary(encoding))
	}
	if err != nil {
		return nil, errkind.Corruptf("decode block %d: %w", height, err)
	}
	if len(body.Receipts) != len(body.Transactions) {
		return nil, errkind.Corruptf("block %d has %d receipts for %d transactions", height, len(body.Receipts), len(body.Transactions))
	}
	block := &Block{Senders: stored.body.Senders, Payload: stored.header.Payload, QueryCount: stored.header.QueryCount}
	block.RestoreContent(stored.header.Header, body, types.LatestSigner(s.chainConfig))
	return block, nil
}

// GetBlockParts returns the header at height, and the results of EncodeTransactions and EncodeReceipts. It decodes neither list.
func (s *Store) GetBlockParts(height protocol.Height) (_ *types.Header, transactions [][]byte, receipts rlp.RawValue, _ error) {
	stored, err := s.readStoredBlock(height)
	if err != nil {
		return nil, nil, nil, err
	}
	return stored.header.Header, stored.transactions, stored.body.Receipts, nil
}

// GetTransaction returns the transaction at a result of GetTransactionLocation. It decodes no other
// transaction of the block.
func (s *Store) GetTransaction(location TransactionLocation) (*IncludedTransaction, error) {
	stored, err := s.readStoredBlock(location.Height)
	if err != nil {
		return nil, err
	}
	included, err := stored.decodeTransaction(location.Index, types.LatestSigner(s.chainConfig))
	if err != nil {
		return nil, errkind.Corruptf("decode transaction %d of block %d: %w", location.Index, location.Height, err)
	}
	return included, nil
}

func (b storedBlock) decodeTransaction(index uint, signer types.Signer) (*IncludedTransaction, error) {
	if index >= uint(len(b.transactions)) {
		return nil, fmt.Errorf("the block has %d transactions", len(b.transactions))
	}
	header := b.header.Header
	included := &IncludedTransaction{Transaction: new(types.Transaction), Sender: b.body.Senders[index], BlockTime: header.Time}
	if err := included.Transaction.UnmarshalBinary(b.transactions[index]); err != nil {
		return nil, err
	}
	var previousGas uint64
	for scanner := newReceiptScanner(b.body.Receipts); scanner.scanRecord(); {
		if scanner.recordCount < index {
			continue
		}
		receipt := new(types.Receipt)
		if err := rlp.DecodeBytes(scanner.record, (*types.ReceiptForStorage)(receipt)); err != nil {
			return nil, err
		}
		if scanner.recordCount > index {
			receipt.DeriveFields(signer, types.DeriveReceiptContext{
				BlockHash: header.Hash(), BlockNumber: header.Number.Uint64(), BlockTime: header.Time, BaseFee: header.BaseFee,
				Tx: included.Transaction, TxIndex: index, GasUsed: receipt.CumulativeGasUsed - previousGas, LogIndex: scanner.logCount,
			})
			included.Receipt = receipt
			return included, nil
		}
		previousGas = receipt.CumulativeGasUsed
	}
	return nil, errors.New("it has no valid receipt")
}

// GetHeightByHash returns the height of the block with the given hash, or false.
func (s *Store) GetHeightByHash(hash common.Hash) (height protocol.Height, found bool, err error) {
	found, err = s.searchAllHeights(func(database *pebble.DB) (bool, error) {
		return readRecord(database, encodeHashKey(prefixBlockHash, hash), &height)
	})
	return height, found, err
}

// GetTransactionLocation returns the position of the transaction with the given hash, or false.
// getCachedBlock saves reading the blocks that the caller has in memory.
func (s *Store) GetTransactionLocation(hash common.Hash, getCachedBlock func(protocol.Height) (*Block, bool)) (location TransactionLocation, found bool, err error) {
	found, err = s.searchAllHeights(func(database *pebble.DB) (isMatch bool, err error) {
		iterator, err := database.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if err != nil {
			return false, err
		}
		for iterator.SeekPrefixGE(encodeTransactionPrefix(hash)); iterator.Valid(); iterator.Next() {
			location = decodeTransactionKey(iterator.Key())
			var readErr error
			if block, isCached := getCachedBlock(location.Height); isCached {
				isMatch = location.Index < uint(len(block.Receipts)) && block.Receipts[location.Index].TxHash == hash
			} else {
				isMatch, readErr = s.hasTransaction(database, location, hash)
			}
			if isMatch {
				return true, iterator.Close()
			}
			err = cmp.Or(err, readErr)
		}
		if err := cmp.Or(iterator.Close(), err); err != nil || !s.hasVersion1Index {
			return false, err
		}
		return readRecord(database, encodeHashKey(prefixVersion1Transaction, hash), &location)
	})
	return location, found, err
}

func (s *Store) hasTransaction(database *pebble.DB, location TransactionLocation, hash common.Hash) (bool, error) {
	if s.ListGaps().CheckStored(location.Height, location.Height) != nil {
		return false, nil
	}
	body, err := s.findBody(database, location.Height, (*bodyRecord).decodeTransactions)
	if body == nil || err != nil {
		return false, err
	}
	transactions, err := s.readTransactions(location.Height, body)
	return location.Index < uint(len(transactions)) && crypto.Keccak256Hash(transactions[location.Index]) == hash, err
}

// searchAllHeights returns gaps.ErrMissing instead of false while the store has a gap.
func (s *Store) searchAllHeights(search func(*pebble.DB) (bool, error)) (found bool, err error) {
	gapsBefore := s.ListGaps()
	err = s.useDatabase(func(database *pebble.DB) error {
		found, err = search(database)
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
