package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	storeFormatVersion = 1
	keyPrefix          = 'c'
)

// ErrStoreCorrupt accompanies errkind.ErrCorrupt from a Store. The node may discard the store,
// because it fetches missing certificates from its peers.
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
	identity := kvstore.Identity{FormatVersion: storeFormatVersion, NetworkHash: network.GenesisHash}
	db, err := kvstore.Open(directory, identity, options, logger)
	return Store{db}, classifyStoreError(err)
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
