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

	"github.com/pinchain/pinchain/internal/node/gaps"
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
		IsValidRecord: func(key, value []byte) bool {
			payload, err := protocol.DecodePayload(value)
			return err == nil && bytes.Equal(key, encodeKey(payload.Height))
		},
		WriteMetadata: func(db *pebble.DB) error {
			missing, err := listAbsentHeights(db)
			if err != nil {
				return err
			}
			cold, err := openColdStore(db, filesystem, coldDirectory, network, logger)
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

// recoverColdPayloads extends a new or restored log, which ends at last, over the cold files that continue it. They may
// be the only copy, and replay derives their blocks again. It returns the new last payload.
func (l *Log) recoverColdPayloads(last *protocol.SealedPayload) (*protocol.SealedPayload, error) {
	encoding, found := l.cold.FindLastRecord(last.Height + 1)
	if !found {
		return last, nil
	}
	payload, err := protocol.DecodePayload(encoding)
	if err != nil {
		return nil, fmt.Errorf("decode the last payload in sync.cold_directory: %w", err)
	}
	if _, err := l.cold.RegisterFiles(gaps.Set{{First: last.Height + 1, Last: payload.Height}}); err != nil {
		return nil, err
	}
	return payload, l.db.Set(encodeKey(payload.Height), encoding, pebble.Sync)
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
