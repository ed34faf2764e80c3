package checkpoint

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

const storeFormatVersion = 1

// store keeps f+1 certificates under the key | 'c' | height, 8 big-endian |, in RLP. Writes are
// not synced: any later certificate replaces a lost one.
type store struct {
	db *pebble.DB
}

func encodeKey(height protocol.Height) []byte {
	return binary.BigEndian.AppendUint64([]byte{'c'}, uint64(height))
}

func (s store) put(certified protocol.CertifiedCheckpoint) error {
	return s.db.Set(encodeKey(certified.Height), protocol.MustEncodeRLP(&certified), pebble.NoSync)
}

// findAtOrAbove returns the lowest stored certificate that covers height.
func (s store) findAtOrAbove(height protocol.Height) (certified protocol.CertifiedCheckpoint, err error) {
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
