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

// FilterLogs returns the matching logs in chain order. It scans the fingerprints of the blocks in
// the range that have logs, and decodes the receipts only of those that may match.
func (s *Store) FilterLogs(ctx context.Context, filter LogFilter) ([]*types.Log, error) {
	collector, query := logCollector{filter: filter}, newFingerprintQuery(filter)
	err := s.useRange(filter.From, filter.To, func(database *pebble.DB) error {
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
			if err := collector.collectBlock(database, height); err != nil {
				return err
			}
		}
		return errors.Join(iterator.Error(), ctx.Err())
	})
	if err != nil {
		return nil, err
	}
	return collector.logs, nil
}

type logCollector struct {
	filter    LogFilter
	logs      []*types.Log
	dataBytes int
}

func (c *logCollector) collectBlock(database *pebble.DB, height protocol.Height) error {
	var (
		header   headerRecord
		receipts []receiptRecord
	)
	err := errors.Join(readBlockRecord(database, prefixHeader, height, &header), readBlockRecord(database, prefixReceipts, height, &receipts))
	if err != nil {
		return err
	}
	blockHash, logIndex := header.Header.Hash(), uint(0)
	for transactionIndex, record := range receipts {
		for _, log := range record.Receipt.Logs {
			if c.filter.Matches(log) {
				log.BlockNumber, log.BlockHash, log.BlockTimestamp = uint64(height), blockHash, header.Header.Time
				log.TxHash, log.TxIndex, log.Index = record.TransactionHash, uint(transactionIndex), logIndex
				c.logs, c.dataBytes = append(c.logs, log), c.dataBytes+len(log.Data)
			}
			logIndex++
		}
	}
	if len(c.logs) > c.filter.MaxLogs || c.dataBytes > maxLogDataBytes {
		return fmt.Errorf("%w: the matches in blocks %d to %d exceed %d logs or %d bytes of data",
			ErrTooManyLogs, c.filter.From, height, c.filter.MaxLogs, maxLogDataBytes)
	}
	return nil
}
