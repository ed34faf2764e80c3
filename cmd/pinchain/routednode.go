package main

import (
	"context"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
)

// routedNode reads from one node, and sends transactions through several, so that no one of them can drop or
// refuse a transaction.
type routedNode struct {
	*client.Client
	nodes *client.MultiClient
	// readIndex is the index in nodes of Client's node. Sends prefer it, so that later reads see their effects.
	readIndex int
}

func (n *routedNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	return n.nodes.SendTransactionVerified(ctx, transaction, client.SendOptions{Route: client.Route{PreferredIndex: &n.readIndex}})
}
