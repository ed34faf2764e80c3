package chainstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxLogDataBytes bounds the summed data of the logs in one result, because one log can hold megabytes.
const maxLogDataBytes = 32 << 20

// ErrTooManyLogs reports that the matching logs exceed LogFilter.MaxLogs or 32 MiB of data.
var ErrTooManyLogs = errors.New("too many logs")

// LogFilter selects logs as eth_getLogs does.
type LogFilter struct {
	// From and To are inclusive.
	From, To protocol.Height
	// Addresses lists the accepted emitters, and Topics[i] the accepted values of topic i. An empty
	// list accepts every value.
	Addresses []common.Address
	Topics    [][]common.Hash
	// MaxLogs bounds the result.
	MaxLogs int
}

// Matches reports whether the address and topics of log satisfy f. It ignores the height range.
func (f LogFilter) Matches(log *types.Log) bool {
	if len(f.Topics) > len(log.Topics) || len(f.Addresses) > 0 && !slices.Contains(f.Addresses, log.Address) {
		return false
	}
	for position, topics := range f.Topics {
		if len(topics) > 0 && !slices.Contains(topics, log.Topics[position]) {
			return false
		}
	}
	return true
}

// FilterLogs returns the matching logs in chain order.
func (s *Store) FilterLogs(ctx context.Context, filter LogFilter) (logs []*types.Log, err error) {
	dataBytes := 0
	if err := s.visitLogs(ctx, filter, func(log *types.Log) error {
		if logs, dataBytes = append(logs, log), dataBytes+len(log.Data); len(logs) > filter.MaxLogs || dataBytes > maxLogDataBytes {
			return fmt.Errorf("%w: the matches in blocks %d to %d exceed %d logs or %d bytes of data",
				ErrTooManyLogs, filter.From, log.BlockNumber, filter.MaxLogs, maxLogDataBytes)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return logs, nil
}

// FilterBlockLogs returns all matching logs of the block at height. It ignores the range and the limit of filter.
func (s *Store) FilterBlockLogs(height protocol.Height, filter LogFilter) (logs []*types.Log, err error) {
	filter.From, filter.To = height, height
	err = s.visitLogs(context.Background(), filter, func(log *types.Log) error {
		logs = append(logs, log)
		return nil
	})
	return logs, err
}

// visitLogs scans the fingerprints of the blocks in the range that have logs, and the receipts only
// of those that may match.
func (s *Store) visitLogs(ctx context.Context, filter LogFilter, visit func(*types.Log) error) error {
	query := newFingerprintQuery(filter)
	return s.useRange(filter.From, filter.To, func(database *pebble.DB) error {
		iterator, err := database.NewIter(&pebble.IterOptions{
			LowerBound: encodeHeightKey(prefixFingerprints, filter.From),
			UpperBound: append(encodeHeightKey(prefixFingerprints, filter.To), 0),
		})
		if err != nil {
			return err
		}
		defer iterator.Close()
		for iterator.First(); iterator.Valid() && ctx.Err() == nil; iterator.Next() {
			if !query.mayMatch(iterator.Value()) {
				continue
			}
			logs, err := s.readMatchingLogs(database, decodeHeightKey(iterator.Key()), filter)
			if err != nil {
				return err
			}
			for _, log := range logs {
				if err := visit(log); err != nil {
					return err
				}
			}
		}
		return errors.Join(iterator.Error(), ctx.Err())
	})
}

// readMatchingLogs reads the block's transactions, for their hashes, only if a log matches.
func (s *Store) readMatchingLogs(database *pebble.DB, height protocol.Height, filter LogFilter) (logs []*types.Log, err error) {
	body, err := s.readBody(database, height)
	if err != nil {
		return nil, err
	}
	scanner := newReceiptScanner(body.Receipts)
	for err == nil && scanner.scanLog() {
		if filter.Matches(&scanner.logKeys) {
			log := &types.Log{BlockNumber: uint64(height), TxIndex: scanner.recordCount - 1, Index: scanner.logCount - 1}
			logs, err = append(logs, log), rlp.DecodeBytes(scanner.log, log)
		}
	}
	if err := cmp.Or(err, scanner.err); err != nil || scanner.recordCount != uint(len(body.Senders)) {
		return nil, errors.Join(errkind.Corruptf("block %d does not have %d valid receipts", height, len(body.Senders)), err)
	}
	if len(logs) == 0 {
		return nil, nil
	}
	var header headerRecord
	transactions, err := s.readTransactions(height, body)
	if err := cmp.Or(err, readBlockRecord(database, prefixHeader, height, &header)); err != nil {
		return nil, err
	}
	blockHash := header.Header.Hash()
	var transactionHash common.Hash
	for index, log := range logs {
		if index == 0 || log.TxIndex != logs[index-1].TxIndex {
			transactionHash = crypto.Keccak256Hash(transactions[log.TxIndex])
		}
		log.TxHash, log.BlockHash, log.BlockTimestamp = transactionHash, blockHash, header.Header.Time
	}
	return logs, nil
}
