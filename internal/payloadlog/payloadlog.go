// Package payloadlog stores the finalized payloads, from which every local block can be derived.
//
// The log is a hash chain from the genesis hash, without gaps. It does not depend on the
// consensus engine. Keys are | 'p' | height, 8 big-endian |, and values are payload encodings.
package payloadlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/errkind"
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

// Log is the durable sequence of finalized payloads. It has one writer and any number of readers.
type Log struct {
	db   *pebble.DB
	last watch.Value[*protocol.SealedPayload]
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
	last, err := readLast(db, network)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read the last payload in %s: %w", directory, errkind.MarkIrreplaceable(err)), db.Close())
	}
	log := &Log{db: db}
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

// Append stores the child of the last payload, and returns once it is durable.
func (l *Log) Append(payload *protocol.SealedPayload) error {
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

// WaitPayload returns the payload at height, which is at least 1, as soon as it is durable.
func (l *Log) WaitPayload(ctx context.Context, height protocol.Height) (*protocol.SealedPayload, error) {
	last, err := l.last.WaitUntil(ctx, func(last *protocol.SealedPayload) bool { return last.Height >= height })
	if err != nil {
		return nil, err
	}
	if last.Height == height {
		return last, nil
	}
	payload, err := readPayload(l.db, height)
	return payload, errkind.MarkIrreplaceable(err)
}

// Close closes the log.
func (l *Log) Close() error { return l.db.Close() }
