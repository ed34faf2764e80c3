package epochs

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// getGuestsPath returns the file with the RLP of the identity keys that the operator admitted in epoch.
func (s Store) getGuestsPath(epoch quorum.Epoch) string {
	return s.FS.PathJoin(s.Directory, fmt.Sprintf("%d.guests", epoch))
}

func (s Store) writeGuests(epoch quorum.Epoch, keys []hexutil.Bytes) error {
	return writeFile(s.FS, s.getGuestsPath(epoch), protocol.MustEncodeRLP(keys))
}

// loadGuests only logs an error, because the next check of the change rewrites the file.
func (s Store) loadGuests(epoch quorum.Epoch) (keys []hexutil.Bytes) {
	content, err := readFile(s.FS, s.getGuestsPath(epoch))
	if err == nil {
		if keys, err = decodeMessage[[]hexutil.Bytes](content); err == nil {
			return keys
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("cannot read the keys of the joining validators; run `pinchain network check` again", "path", s.getGuestsPath(epoch), "error", err)
	}
	return nil
}
