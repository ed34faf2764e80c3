package connection

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// receiptReaderCount is the number of concurrent reads of the receipts of one block.
const receiptReaderCount = 4

// FilterLogs reads a single block whose matches exceed the limit of a reply from its receipts, because anyone can cause that.
func (m memberNode) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := callMember(ctx, m, func(ctx context.Context, c *client.Client) ([]types.Log, error) { return c.FilterLogs(ctx, query) })
	if !lend.HasTooManyLogs(err) || query.FromBlock == nil || query.ToBlock == nil || query.FromBlock.Cmp(query.ToBlock) != 0 {
		return logs, err
	}
	// All receipts of such a block can exceed that limit too, so each has its own request.
	block, err := callMember(ctx, m, func(ctx context.Context, c *client.Client) (block struct{ Transactions []common.Hash }, err error) {
		err = c.Client.Client().CallContext(ctx, &block, "eth_getBlockByNumber", (*hexutil.Big)(query.FromBlock), false)
		return block, err
	})
	if err != nil {
		return nil, err
	}
	logsByTransaction := make([][]types.Log, len(block.Transactions))
	err = concurrency.RunParallel(ctx, len(block.Transactions), receiptReaderCount, func(ctx context.Context, index int) error {
		receipt, err := callMember(ctx, m, func(ctx context.Context, c *client.Client) (*types.Receipt, error) {
			return c.TransactionReceipt(ctx, block.Transactions[index])
		})
		if err != nil {
			return err
		}
		for _, log := range receipt.Logs {
			if log != nil && matchesQuery(log, query) {
				logsByTransaction[index] = append(logsByTransaction[index], *log)
			}
		}
		return nil
	})
	return slices.Concat(logsByTransaction...), err
}

// matchesQuery ignores the range of query.
func matchesQuery(log *types.Log, query ethereum.FilterQuery) bool {
	for index, alternatives := range query.Topics {
		if index >= len(log.Topics) || (len(alternatives) > 0 && !slices.Contains(alternatives, log.Topics[index])) {
			return false
		}
	}
	return len(query.Addresses) == 0 || slices.Contains(query.Addresses, log.Address)
}
