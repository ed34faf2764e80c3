package payloadlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrLogCorrupt accompanies errkind.ErrCorrupt from a Log. SalvageLog repairs the log.
var ErrLogCorrupt = errors.New("payload log")

func classifyLogError(err error) error {
	if errors.Is(err, errkind.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrLogCorrupt, errkind.MarkIrreplaceable(err))
	}
	return err
}

// SalvageLog replaces the closed log in directory by one with its intact payloads, and with gaps for
// the others, which backfill fetches. It returns the new directory of the damaged files.
func SalvageLog(ctx context.Context, filesystem vfs.FS, directory, coldDirectory string, network *protocol.Network, logger *slog.Logger) (string, error) {
	return kvstore.Salvage{
		Directory: directory, Identity: getIdentity(network), Options: buildOptions(filesystem), Logger: logger,
		ResolveValue: func(value []byte) ([]byte, error) {
			return resolveValue(payloadfile.Directory{FS: filesystem, Path: directory}, value)
		},
		IsValidRecord: func(key, value []byte) bool {
			payload, err := protocol.DecodePayload(value)
			return err == nil && bytes.Equal(key, encodeKey(payload.Height))
		},
		WriteMetadata: func(db *pebble.DB) error {
			missing, err := listAbsentHeights(db)
			if err != nil {
				return err
			}
			cold, err := coldstore.Open(buildColdConfig(db, filesystem, coldDirectory, network, logger))
			if err != nil {
				return err
			}
			if missing, err = cold.RegisterFiles(missing); err != nil {
				return err
			}
			return gaps.WriteSet(db, missing)
		},
	}.ReplaceDatabase(ctx)
}

// FindColdContinuation returns the highest payload of heights in the consecutive cold files from heights.First on.
// It returns nil unless the payload at heights.First has parentHash.
func (l *Log) FindColdContinuation(parentHash common.Hash, heights gaps.Range) *protocol.SealedPayload {
	findPayload := func(maxHeight protocol.Height) *protocol.SealedPayload {
		encoding, found := l.cold.FindLastRecord(gaps.Range{First: heights.First, Last: maxHeight})
		if payload, err := protocol.DecodePayload(encoding); found && err == nil {
			return payload
		}
		return nil
	}
	if child := findPayload(heights.First); child == nil || child.ParentHash != parentHash {
		return nil
	}
	return findPayload(heights.Last)
}

// AdoptColdPayloads adds the payloads from firstHeight up to a result of FindColdContinuation to a new or restored log.
func (l *Log) AdoptColdPayloads(firstHeight protocol.Height, payload *protocol.SealedPayload) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	adopted, batch := gaps.Range{First: firstHeight, Last: payload.Height}, l.db.NewBatch()
	defer batch.Close()
	if _, err := l.cold.RegisterFiles(gaps.Set{adopted}); err != nil {
		return err
	}
	if err := l.gapTracker.CommitBackfill(batch, adopted); err != nil || payload.Height <= l.last.Load().Height {
		return err
	}
	if err := l.db.Set(encodeKey(payload.Height), payload.Encoding, pebble.Sync); err != nil {
		return fmt.Errorf("write payload %d: %w", payload.Height, err)
	}
	l.skippedHeight = payload.Height
	l.last.Store(payload)
	return nil
}

// listAbsentHeights returns the heights below the last payload of db that have no record in it.
func listAbsentHeights(db *pebble.DB) (absent gaps.Set, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{keyPrefix}})
	if err != nil {
		return nil, err
	}
	next := protocol.Height(1)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		height := protocol.Height(binary.BigEndian.Uint64(iterator.Key()[1:]))
		absent, next = absent.AddRange(gaps.Range{First: next, Last: height - 1}), height+1
	}
	return absent, iterator.Close()
}
