package checkpoint

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	storeFormatVersion = 1
	keyPrefix          = 'c'
)

// ErrStoreCorrupt accompanies errkind.ErrCorrupt from a Store. SalvageStore repairs the store.
var ErrStoreCorrupt = errors.New("certificate store")

func classifyStoreError(err error) error {
	if errors.Is(err, errkind.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrStoreCorrupt, err)
	}
	return err
}

// Store keeps f+1 certificates under the key | 'c' | height, 8 big-endian |, in RLP. A crash
// may lose all writes since the last Sync.
type Store struct {
	db *pebble.DB
}

// OpenStore opens the store in directory, as kvstore.Open does.
func OpenStore(directory string, network *protocol.Network, options *pebble.Options, logger *slog.Logger) (Store, error) {
	db, err := kvstore.Open(directory, getStoreIdentity(network), options, logger)
	return Store{db}, classifyStoreError(err)
}

func getStoreIdentity(network *protocol.Network) kvstore.Identity {
	return kvstore.Identity{FormatVersion: storeFormatVersion, NetworkHash: network.GenesisHash}
}

// SalvageStore replaces the closed store in directory by one with its intact certificates, which no
// peer may hold. It returns the new directory of the damaged files.
func SalvageStore(ctx context.Context, filesystem vfs.FS, directory string, network *protocol.Network, logger *slog.Logger) (string, error) {
	return kvstore.Salvage{
		Directory: directory, Identity: getStoreIdentity(network), Options: &pebble.Options{FS: filesystem}, Logger: logger,
		IsValidRecord: func(key, value []byte) bool {
			var certified protocol.CertifiedCheckpoint
			return rlp.DecodeBytes(value, &certified) == nil && bytes.Equal(key, encodeKey(certified.Height))
		},
	}.ReplaceDatabase(ctx)
}

// Close closes the store.
func (s Store) Close() error { return s.db.Close() }

func encodeKey(height protocol.Height) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyPrefix}, uint64(height))
}

// Put stores certified without syncing it.
func (s Store) Put(certified protocol.CertifiedCheckpoint) error {
	return s.db.Set(encodeKey(certified.Height), protocol.MustEncodeRLP(&certified), pebble.NoSync)
}

// Sync makes all stored certificates durable.
func (s Store) Sync() error { return s.db.LogData(nil, pebble.Sync) }

// findLastHeight returns the height of the highest stored certificate up to limit, or 0.
func (s Store) findLastHeight(limit protocol.Height) (height protocol.Height, err error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: encodeKey(0), UpperBound: encodeKey(limit + 1)})
	if err != nil {
		return 0, err
	}
	if iterator.Last() {
		height = protocol.Height(binary.BigEndian.Uint64(iterator.Key()[1:]))
	}
	return height, classifyStoreError(kvstore.ClassifyError(iterator.Close()))
}

// FindAtOrAbove returns the lowest stored certificate that covers height.
func (s Store) FindAtOrAbove(height protocol.Height) (certified protocol.CertifiedCheckpoint, err error) {
	defer func() { err = classifyStoreError(err) }()
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: encodeKey(height)})
	if err != nil {
		return certified, err
	}
	defer iterator.Close()
	if !iterator.First() {
		if err := iterator.Error(); err != nil {
			return certified, kvstore.ClassifyError(err)
		}
		return certified, errkind.Unavailablef("no certificate covers block %d", height)
	}
	if err := rlp.DecodeBytes(iterator.Value(), &certified); err != nil {
		return certified, errkind.Corruptf("certificate for block %d: %w", height, err)
	}
	return certified, nil
}
