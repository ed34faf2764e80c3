package lendtest

import (
	"context"
	"math"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// FilterLogs implements lend.Node.
func (n *Node) FilterLogs(ctx context.Context, query ethereum.FilterQuery) (logs []types.Log, err error) {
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
	block, err := n.Chain.GetBlock(location.Height)
	require.NoError(n.t, err)
	return block.Receipts[location.Index], nil
}

// GetHeaders is client.Client.GetHeaders.
func (n *Node) GetHeaders(_ context.Context, firstHeight, count uint64) (headers []*types.Header, err error) {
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
	return pin, nil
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
