package execution

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrBlockNotCached means that the answer needs a block that is not in memory.
var ErrBlockNotCached = errors.New("the block is not in memory")

// GetCachedTransactionLocation is GetTransactionLocation that reads only the transaction index and the blocks in memory, so
// its cost does not depend on the size of any block. If the index points to another block, the error is ErrBlockNotCached.
func (c *Chain) GetCachedTransactionLocation(hash common.Hash) (TransactionLocation, bool, error) {
	needsBlock := false
	location, found, err := c.stores.blocks.GetTransactionLocation(hash, func(height protocol.Height) (*Block, bool) {
		block, isCached := c.recentBlocks.getValue(height)
		if !isCached { // An empty block matches no hash, and keeps the store from reading the real one.
			block, needsBlock = &Block{}, true
		}
		return block, true
	})
	if needsBlock && !found {
		return location, false, ErrBlockNotCached
	}
	return location, found && location.Height <= c.head.Load().Height(), err
}
