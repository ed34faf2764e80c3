package rpc

import (
	"context"
	"testing"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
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

func TestSubscriptionThatReachesAPrunedBlockEndsVisibly(t *testing.T) {
	node, heights := startPrunedNode(t, gaps.Set{{First: 3, Last: 3}}), make(chan uint64, 1)
	subscription := mustSucceed(node.dial("ws").Client.Client().EthSubscribe(t.Context(), heights, "latest"))(t)
	node.commitBlock()
	require.EqualValues(t, 2, receiveValue(t, heights))
	node.commitBlock()
	require.ErrorContains(t, receiveValue(t, subscription.Err()), "pruned history")
}
