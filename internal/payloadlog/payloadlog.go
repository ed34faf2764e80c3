// Package payloadlog stores the finalized payloads, from which every local block can be derived.
//
// The log is a hash chain from the genesis hash, with gaps only where a snapshot skipped payloads or
// they were pruned. It does not depend on the consensus engine. Keys are | 'p' | height, 8 big-endian |,
// and values are payload encodings.
package payloadlog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/watch"
)

const (
	formatVersion = 1
	keyPrefix     = 'p'
	// memTableBytes holds several full payloads, so that an append does not wait for a flush.
	memTableBytes = 32 << 20
)

// Log is the durable sequence of finalized payloads. It is safe for concurrent use.
type Log struct {
	db         *pebble.DB
	last       watch.Value[*protocol.SealedPayload]
	gapTracker *gaps.Tracker

	// appendMutex guards the changes of last, and skippedHeight, which is that of the last SkipTo.
	appendMutex   sync.Mutex
	skippedHeight protocol.Height
}

// Open opens or creates the log in directory.
func Open(filesystem vfs.FS, directory string, network *protocol.Network, logger *slog.Logger) (*Log, error) {
	return openWithOptions(directory, network, &pebble.Options{FS: filesystem, MemTableSize: memTableBytes}, logger)
}

// OpenReadOnly opens the log of a stopped node, and modifies no file.
func OpenReadOnly(directory string, network *protocol.Network, logger *slog.Logger) (*Log, error) {
	return openWithOptions(directory, network, &pebble.Options{ReadOnly: true}, logger)
}

func openWithOptions(directory string, network *protocol.Network, options *pebble.Options, logger *slog.Logger) (*Log, error) {
	identity := kvstore.Identity{FormatVersion: formatVersion, NetworkHash: network.GenesisHash}
	db, err := kvstore.Open(directory, identity, options, logger)
	if err != nil {
		return nil, errkind.MarkIrreplaceable(err)
	}
	last, lastErr := readLast(db, network)
	gapTracker, gapsErr := gaps.LoadTracker(db)
	if err := cmp.Or(lastErr, gapsErr); err != nil {
		return nil, errors.Join(fmt.Errorf("read the payload log in %s: %w", directory, errkind.MarkIrreplaceable(err)), db.Close())
	}
	log := &Log{db: db, gapTracker: gapTracker}
	log.last.Store(last)
	return log, nil
}

func readLast(db *pebble.DB, network *protocol.Network) (*protocol.SealedPayload, error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{keyPrefix}})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	if !iterator.Last() {
		return network.GenesisPayload(), kvstore.ClassifyError(iterator.Error())
	}
	return readPayload(db, protocol.Height(binary.BigEndian.Uint64(iterator.Key()[1:])))
}

func readPayload(db *pebble.DB, height protocol.Height) (*protocol.SealedPayload, error) {
	encoding, found, err := kvstore.Get(db, encodeKey(height))
	if err != nil {
		return nil, fmt.Errorf("read payload %d: %w", height, err)
	}
	if !found {
		return nil, errkind.Corruptf("payload %d is missing from the log", height)
	}
	payload, err := protocol.DecodePayload(encoding)
	if err != nil {
		return nil, errkind.Corruptf("payload %d: %s", height, err.Error())
	}
	return payload, nil
}

func encodeKey(height protocol.Height) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyPrefix}, uint64(height))
}

// Last returns the highest durable payload, which is the genesis payload in an empty log.
func (l *Log) Last() *watch.Value[*protocol.SealedPayload] { return &l.last }

// Append stores the child of the last payload, and returns once it is durable. It ignores a payload
// that SkipTo has passed.
func (l *Log) Append(payload *protocol.SealedPayload) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.skippedHeight > 0 && payload.Height <= l.skippedHeight {
		return nil
	}
	if last := l.last.Load(); payload.Height != last.Height+1 || payload.ParentHash != last.Hash {
		return errkind.Invalidf("payload %d with parent %s does not follow payload %d with hash %s",
			payload.Height, payload.ParentHash, last.Height, last.Hash)
	}
	if err := l.db.Set(encodeKey(payload.Height), payload.Encoding, pebble.Sync); err != nil {
		return fmt.Errorf("write payload %d: %w", payload.Height, err)
	}
	l.last.Store(payload)
	return nil
}

// GetPayload returns the payload at height, or errkind.ErrUnavailable if it is not stored.
func (l *Log) GetPayload(height protocol.Height) (payload *protocol.SealedPayload, err error) {
	switch last := l.last.Load(); {
	case height == 0 || height > last.Height:
		return nil, errkind.Unavailablef("payload %d is outside the finalized heights 1..%d", height, last.Height)
	case height == last.Height:
		return last, nil
	}
	err = l.gapTracker.ReadRange(height, height, func() (err error) {
		payload, err = readPayload(l.db, height)
		return errkind.MarkIrreplaceable(err)
	})
	return payload, err
}

// WaitPayload returns the payload at height, which is at least 1, once it is appended or backfilled.
func (l *Log) WaitPayload(ctx context.Context, height protocol.Height) (*protocol.SealedPayload, error) {
	if _, err := l.last.WaitUntil(ctx, func(last *protocol.SealedPayload) bool { return last.Height >= height }); err != nil {
		return nil, err
	}
	if _, err := l.gapTracker.Gaps().WaitUntil(ctx, func(set gaps.Set) bool { return set.CheckStored(height, height) == nil }); err != nil {
		return nil, err
	}
	return l.GetPayload(height)
}

// Close closes the log.
func (l *Log) Close() error { return l.db.Close() }
