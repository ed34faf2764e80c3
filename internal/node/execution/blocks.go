package execution

import (
	"context"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// recentBlockBytes bounds the cache of the last executed blocks: about 50 of 600 transactions.
	recentBlockBytes = 128 << 20
	// These estimate the memory of a value apart from its variable-length data.
	blockOverheadBytes   = 2048
	receiptOverheadBytes = 600
	logOverheadBytes     = 300
	skippedEntryBytes    = 300
)

type (
	// Block is the result of executing one payload.
	Block = chainstore.Block
	// Header is a Block without its transactions and receipts.
	Header = chainstore.Header
	// SkippedTransaction is a payload entry that had no effect.
	SkippedTransaction = chainstore.SkippedTransaction
	// IncludedTransaction is a transaction of a block, with its result.
	IncludedTransaction = chainstore.IncludedTransaction
	// TransactionLocation is the position of a transaction in the chain.
	TransactionLocation = chainstore.TransactionLocation
	// LogFilter selects logs as eth_getLogs does.
	LogFilter = chainstore.LogFilter
)

// ErrTooManyLogs reports that the matching logs exceed LogFilter.MaxLogs or 32 MiB of data.
var ErrTooManyLogs = chainstore.ErrTooManyLogs

// HeaderReader reads the stored headers of a chain that is not open.
type HeaderReader interface {
	// GetLastHeight returns false if no block is stored.
	GetLastHeight() (protocol.Height, bool, error)
	// GetHeader returns the header at height, which must not exceed the last height.
	GetHeader(height protocol.Height) (*Header, error)
	Close() error
}

// OpenHeaderReader opens the blocks in config.Directory, and modifies no file. It returns an error
// that wraps fs.ErrNotExist if there is no block store.
func OpenHeaderReader(config Config) (HeaderReader, error) {
	storeConfig := config.buildBlockStoreConfig()
	storeConfig.ReadOnly = true
	if _, err := os.Stat(storeConfig.Directory); err != nil {
		return nil, err
	}
	store, err := chainstore.Open(storeConfig)
	if err != nil {
		return nil, err
	}
	return store, nil
}

// GetBlock returns the block at height, or errkind.ErrUnavailable above the head or in a gap.
func (c *Chain) GetBlock(height protocol.Height) (*Block, error) {
	if err := c.checkExecuted(height); err != nil {
		return nil, err
	}
	if block, found := c.recentBlocks.getValue(height); found {
		return block, nil
	}
	return c.stores.blocks.GetBlock(height)
}

// GetCachedBlock returns the block at height if that needs no disk read.
func (c *Chain) GetCachedBlock(height protocol.Height) (*Block, bool) {
	return c.recentBlocks.getValue(height)
}

// GetHeader returns the header at height, or errkind.ErrUnavailable above the head or in a gap.
func (c *Chain) GetHeader(height protocol.Height) (*Header, error) {
	if err := c.checkExecuted(height); err != nil {
		return nil, err
	}
	if block, found := c.recentBlocks.getValue(height); found {
		return block.ExtractHeader(), nil
	}
	return c.stores.blocks.GetHeader(height)
}

// GetHeightByHash returns the height of the executed block with the given hash, or false.
// While the chain has a gap, an unknown hash is gaps.ErrMissing.
func (c *Chain) GetHeightByHash(hash common.Hash) (protocol.Height, bool, error) {
	// The store has a block just before it becomes the head.
	height, found, err := c.stores.blocks.GetHeightByHash(hash)
	return height, found && height <= c.head.Load().Height(), err
}

// GetTransactionLocation returns the position of the executed transaction with the given hash, or false.
// While the chain has a gap, an unknown hash is gaps.ErrMissing.
func (c *Chain) GetTransactionLocation(hash common.Hash) (TransactionLocation, bool, error) {
	location, found, err := c.stores.blocks.GetTransactionLocation(hash, c.recentBlocks.getValue)
	return location, found && location.Height <= c.head.Load().Height(), err
}

// GetTransaction returns the transaction at a result of GetTransactionLocation.
func (c *Chain) GetTransaction(location TransactionLocation) (*IncludedTransaction, error) {
	if block, found := c.recentBlocks.getValue(location.Height); found {
		return block.ExtractTransaction(location.Index), nil
	}
	return c.stores.blocks.GetTransaction(location)
}

// FilterBlockLogs returns all matching logs of the block at height, and fails as GetBlock does. It
// ignores the range and the limit of filter.
func (c *Chain) FilterBlockLogs(height protocol.Height, filter LogFilter) (logs []*types.Log, err error) {
	if err := c.checkExecuted(height); err != nil {
		return nil, err
	}
	block, found := c.recentBlocks.getValue(height)
	if !found {
		return c.stores.blocks.FilterBlockLogs(height, filter)
	}
	for _, receipt := range block.Receipts {
		for _, log := range receipt.Logs {
			if filter.Matches(log) {
				logs = append(logs, log)
			}
		}
	}
	return logs, nil
}

// FilterLogs returns the matching logs in chain order, or errkind.ErrUnavailable unless the chain has the whole range.
func (c *Chain) FilterLogs(ctx context.Context, filter LogFilter) ([]*types.Log, error) {
	if err := c.checkExecuted(filter.To); err != nil {
		return nil, err
	}
	return c.stores.blocks.FilterLogs(ctx, filter)
}

func (c *Chain) checkExecuted(height protocol.Height) error {
	if headHeight := c.head.Load().Height(); height > headHeight {
		return errkind.Unavailablef("block %d is above the last executed block %d", height, headHeight)
	}
	return nil
}

func estimateBlockBytes(block *Block) int {
	size := blockOverheadBytes + len(block.Skipped)*skippedEntryBytes + block.TransactionTrie.EstimateBytes() + block.ReceiptTrie.EstimateBytes()
	for index, transaction := range block.Transactions() {
		size += EstimateTransactionBytes(transaction) + receiptOverheadBytes
		for _, log := range block.Receipts[index].Logs {
			size += len(log.Data) + logOverheadBytes
		}
	}
	return size
}
