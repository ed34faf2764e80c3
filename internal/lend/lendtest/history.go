package lendtest

import (
	"context"
	"math"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// PruneHistory makes every block up to the head answer as pruned, and adds an empty block.
func (n *Node) PruneHistory() {
	n.ExecuteBlock(nil)
	n.firstRetainedHeight = uint64(n.GetHeadPayload().Height)
}

// rpcPrunedError has the code and data with which JSON-RPC reports pruned history.
type rpcPrunedError pinapi.PrunedHistory

func (rpcPrunedError) Error() string    { return "history is pruned" }
func (rpcPrunedError) ErrorCode() int   { return pinapi.CodeHistoryPruned }
func (e rpcPrunedError) ErrorData() any { return pinapi.PrunedHistory(e) }

func (n *Node) checkRetained(height uint64) error {
	if height < n.firstRetainedHeight {
		return rpcPrunedError{FirstRetainedHeight: n.firstRetainedHeight}
	}
	return nil
}

// FilterLogs implements lend.Node.
func (n *Node) FilterLogs(ctx context.Context, query ethereum.FilterQuery) (logs []types.Log, err error) {
	if err := n.checkRetained(query.FromBlock.Uint64()); err != nil {
		return nil, err
	}
	matches, err := n.Chain.FilterLogs(ctx, execution.LogFilter{
		From: protocol.Height(query.FromBlock.Uint64()), To: protocol.Height(query.ToBlock.Uint64()),
		Addresses: query.Addresses, Topics: query.Topics, MaxLogs: math.MaxInt32,
	})
	for _, log := range matches {
		logs = append(logs, *log)
	}
	return logs, err
}

// GetVerifiedReceipt implements lend.Node.
func (n *Node) GetVerifiedReceipt(_ context.Context, transactionHash common.Hash) (*types.Receipt, error) {
	location, isFound, err := n.Chain.GetTransactionLocation(transactionHash)
	require.NoError(n.t, err)
	if !isFound {
		return nil, ethereum.NotFound
	}
	if err := n.checkRetained(uint64(location.Height)); err != nil {
		return nil, err
	}
	block, err := n.Chain.GetBlock(location.Height)
	require.NoError(n.t, err)
	return block.Receipts[location.Index], nil
}

// BlockReceipts implements lend.Node for a block that is selected by height.
func (n *Node) BlockReceipts(_ context.Context, selector rpc.BlockNumberOrHash) ([]*types.Receipt, error) {
	height, _ := selector.Number()
	block, err := n.Chain.GetBlock(protocol.Height(height))
	require.NoError(n.t, err)
	return block.Receipts, n.checkRetained(uint64(height))
}

// GetHeaders is client.Client.GetHeaders.
func (n *Node) GetHeaders(_ context.Context, firstHeight, count uint64) (headers []*types.Header, err error) {
	if err := n.checkRetained(firstHeight); err != nil {
		return nil, err
	}
	for height := firstHeight; height < firstHeight+count && height <= uint64(n.GetHeadPayload().Height); height++ {
		headers = append(headers, n.getHeader(height).Header)
	}
	return headers, nil
}

func (n *Node) getHeader(height uint64) *execution.Header {
	header, err := n.Chain.GetHeader(protocol.Height(height))
	require.NoError(n.t, err)
	return header
}

// GetPin is client.Client.GetPin for a block that is selected by height. It fills only Height.
func (n *Node) GetPin(_ context.Context, block pinapi.BlockID) (pin pinapi.Pin, err error) {
	height, _ := block.Height()
	pin.Height = uint32(n.getHeader(height).Payload.Pin.Height)
	return pin, n.checkRetained(height)
}

// GetReorgs is client.Client.GetReorgs. It fills only the heights and the depth.
func (n *Node) GetReorgs(_ context.Context, firstIndex, count uint64) (reorgs []pinapi.Reorg, err error) {
	err = n.GetHeadState().ReadRecords(func(records system.Records) {
		for index := firstIndex; index < min(firstIndex+count, records.CountReorgs()); index++ {
			reorg := records.GetReorg(index)
			forkPoint := pinapi.ExternalBlock{Height: uint32(reorg.ForkHeight)}
			reorgs = append(reorgs, pinapi.Reorg{LocalHeight: uint64(reorg.LocalHeight), ForkPoint: forkPoint, Depth: reorg.Depth})
		}
	})
	return reorgs, err
}

// Close is client.Client.Close. It does nothing.
func (*Node) Close() {}
