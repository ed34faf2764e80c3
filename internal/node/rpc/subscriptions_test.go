package rpc

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// heightsAPI replaces eth_subscribe by a subscription to the heights of a store with missing blocks.
type heightsAPI struct {
	server  *Server
	missing gaps.Set
}

func (api heightsAPI) Subscribe(ctx context.Context, lastBlock pinapi.BlockID) (ethrpc.ID, error) {
	return api.server.startSubscription(ctx, cursor{lastBlock: lastBlock, listChanges: func(_ snapshot, height protocol.Height) ([]any, error) {
		return []any{uint64(height)}, api.missing.CheckStored(height, height)
	}}, 1)
}

func startPrunedNode(t *testing.T, missing gaps.Set) *testNode {
	node := startNode(t, func(config *Config) {
		config.GetSyncStatus = func() pinapi.SyncStatus { return pinapi.SyncStatus{FirstRetainedHeight: uint64(missing[0].Last) + 1} }
	})
	require.NoError(t, node.server.RegisterAPI("eth", heightsAPI{node.server, missing}))
	return node
}

func TestSubscriptionThatStartsAtAPrunedBlockIsRefused(t *testing.T) {
	node := startPrunedNode(t, gaps.Set{{First: 1, Last: 1}})
	_, err := node.dial("ws").Client.Client().EthSubscribe(t.Context(), make(chan uint64), "superfinal")
	requireCode(t, pinapi.CodeHistoryPruned, "pruned", err)
}

func TestUnknownLastBlockRefusesAFilterAndASubscription(t *testing.T) {
	connection, arguments := startNode(t).dial("ws").Client.Client(), map[string]any{"toBlock": common.Hash{1}}
	requireCode(t, codeRefused, "header not found", connection.CallContext(t.Context(), new(any), "eth_newFilter", arguments))
	requireCode(t, codeRefused, "header not found", getError(connection.EthSubscribe(t.Context(), make(chan any), "logs", arguments)))
}

func TestExpiredStateIsPrunedHistoryOnlyBelowTheRetainedBlocks(t *testing.T) {
	node := startPrunedNode(t, gaps.Set{{First: 1, Last: 1}})
	for range 2 * execution.RecentStateCount {
		node.executeBlock()
	}
	node.commitBlock()
	requireCode(t, pinapi.CodeHistoryPruned, "start at height 2", getError(node.client.BalanceAt(t.Context(), common.Address{}, common.Big1)))
	requireCode(t, codeRefused, "historical state", getError(node.client.BalanceAt(t.Context(), common.Address{}, common.Big2)))
}

func TestSubscriptionThatReachesAPrunedBlockEndsVisibly(t *testing.T) {
	node, heights := startPrunedNode(t, gaps.Set{{First: 3, Last: 3}}), make(chan uint64, 1)
	subscription := mustSucceed(node.dial("ws").Client.Client().EthSubscribe(t.Context(), heights, "latest"))(t)
	node.commitBlock()
	require.EqualValues(t, 2, receiveValue(t, heights))
	node.commitBlock()
	require.ErrorContains(t, receiveValue(t, subscription.Err()), "pruned history")
}
