package chainstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrTooManyLogs reports that more than LogFilter.MaxLogs logs match.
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

// FilterLogs returns the matching logs in chain order. It scans the fingerprints of the blocks in
// the range that have logs, and decodes the receipts only of those that may match.
func (s *Store) FilterLogs(ctx context.Context, filter LogFilter) ([]*types.Log, error) {
	var logs []*types.Log
	query := newFingerprintQuery(filter)
	err := s.useDatabase(func(database *pebble.DB) error {
		iterator, err := database.NewIter(&pebble.IterOptions{
			LowerBound: encodeHeightKey(prefixFingerprints, filter.From),
			UpperBound: []byte{prefixFingerprints + 1},
		})
		if err != nil {
			return err
		}
		defer iterator.Close()
		for iterator.First(); iterator.Valid() && ctx.Err() == nil; iterator.Next() {
			height := decodeHeightKey(iterator.Key())
			if height > filter.To {
				break
			}
			if !query.mayMatch(iterator.Value()) {
				continue
			}
			if logs, err = appendMatchingLogs(logs, database, height, filter); err != nil {
				return err
			}
			if len(logs) > filter.MaxLogs {
				return fmt.Errorf("%w: more than %d match in blocks %d to %d", ErrTooManyLogs, filter.MaxLogs, filter.From, height)
			}
		}
		return errors.Join(iterator.Error(), ctx.Err())
	})
	if err != nil {
		return nil, err
	}
	return logs, nil
}

func appendMatchingLogs(logs []*types.Log, database *pebble.DB, height protocol.Height, filter LogFilter) ([]*types.Log, error) {
	var (
		header   headerRecord
		receipts []receiptRecord
	)
	err := errors.Join(readBlockRecord(database, prefixHeader, height, &header), readBlockRecord(database, prefixReceipts, height, &receipts))
	if err != nil {
		return nil, err
	}
	blockHash, logIndex := header.Header.Hash(), uint(0)
	for transactionIndex, record := range receipts {
		for _, log := range record.Receipt.Logs {
			if filter.Matches(log) {
				log.BlockNumber, log.BlockHash, log.BlockTimestamp = uint64(height), blockHash, header.Header.Time
				log.TxHash, log.TxIndex, log.Index = record.TransactionHash, uint(transactionIndex), logIndex
				logs = append(logs, log)
			}
			logIndex++
		}
	}
	return logs, nil
}
