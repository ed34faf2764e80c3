package observer

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/node/external/blockstore"
)

// blockStore is a blockstore.Store or a blockstore.Overlay.
type blockStore interface {
	bodySet
	ReadHeaders() (headers []wire.BlockHeader, damagedCount int, err error)
	AppendHeaders(headers []wire.BlockHeader) error
	GetBody(hash chainhash.Hash) ([]byte, error)
	PutBody(hash chainhash.Hash, body []byte) error
	DeleteBody(hash chainhash.Hash) error
	LoadExecutedPin() (*chainhash.Hash, error)
	SaveExecutedPin(hash chainhash.Hash) error
	Sync() error
	Close() error
}

func openBlockStore(config Config) (blockStore, error) {
	if config.ReplayDirectory != "" {
		return blockstore.OpenOverlay(config.Filesystem, config.Directory, config.ReplayDirectory, *config.Params.GenesisHash)
	}
	return blockstore.Open(config.Filesystem, config.Directory, *config.Params.GenesisHash)
}
