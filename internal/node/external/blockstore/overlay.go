package blockstore

import (
	"errors"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// Overlay is a Store that also reads the headers and bodies of a base store, which it never
// modifies. DeleteBody leaves the base's copy readable. It is safe for concurrent use.
type Overlay struct {
	*Store
	baseRoot, baseBodies *directory
	// baseHashes has a key for each body of the base that is not known to be damaged.
	baseHashes sync.Map
}

// OpenOverlay opens the store at path as Open does. The store at basePath must have no writer.
func OpenOverlay(filesystem vfs.FS, path, basePath string, genesisHash chainhash.Hash) (*Overlay, error) {
	overlay := &Overlay{
		baseRoot:   &directory{filesystem: filesystem, path: basePath},
		baseBodies: &directory{filesystem: filesystem, path: filesystem.PathJoin(basePath, bodyDirectoryName)},
	}
	names, err := filesystem.List(overlay.baseBodies.path)
	if err != nil {
		return nil, err
	}
	for hash := range parseBodyNames(names) {
		overlay.baseHashes.Store(hash, nil)
	}
	if overlay.Store, err = Open(filesystem, path, genesisHash); err != nil {
		return nil, err
	}
	return overlay, nil
}

// ReadHeaders returns the headers of the base, then those of the overlay.
func (o *Overlay) ReadHeaders() ([]wire.BlockHeader, int, error) {
	file, err := o.baseRoot.filesystem.Open(o.baseRoot.joinPath(headerFileName))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	baseHeaders, baseDamagedCount, baseErr := readHeaderFrames(file, info.Size())
	headers, damagedCount, err := o.Store.ReadHeaders()
	return append(baseHeaders, headers...), baseDamagedCount + damagedCount, errors.Join(baseErr, err)
}

// HasBody reports whether either store holds the body of hash.
func (o *Overlay) HasBody(hash chainhash.Hash) bool {
	_, isInBase := o.baseHashes.Load(hash)
	return isInBase || o.Store.HasBody(hash)
}

// GetBody is like Store.GetBody, but only hides a damaged body of the base.
func (o *Overlay) GetBody(hash chainhash.Hash) ([]byte, error) {
	if _, isInBase := o.baseHashes.Load(hash); !isInBase {
		return o.Store.GetBody(hash)
	}
	body, err := o.baseBodies.readFile(hash.String())
	if errors.Is(err, errkind.ErrCorrupt) {
		o.baseHashes.Delete(hash)
	}
	return body, err
}
