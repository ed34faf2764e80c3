package lend

import (
	"context"
	"math/big"
	"sync/atomic"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client"
)

// NodeGroup is a Node whose reads fail over among several. A Client on it compares their answers before it signs.
// It is safe for concurrent use.
type NodeGroup struct {
	members []Node
	// preferredIndex is the member that answered last.
	preferredIndex atomic.Int64
	// isSilent is set for each member that has missed confirmationTimeout, until it answers a probe or that ends.
	isSilent []atomic.Bool
}

// NewNodeGroup needs at least one member. The sends of each must fail over by themselves.
func NewNodeGroup(members ...Node) *NodeGroup {
	return &NodeGroup{members: members, isSilent: make([]atomic.Bool, len(members))}
}

// markSilent keeps later polls from waiting for the member at index. A poll cancels its own requests, so only the probe
// can show that a member is back which is slower than the others.
func (g *NodeGroup) markSilent(ctx context.Context, index int) {
	if g.isSilent[index].Swap(true) {
		return
	}
	go func() {
		defer g.isSilent[index].Store(false)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxSilenceTime)
		defer cancel()
		_, _ = g.members[index].PendingNonceAt(ctx, common.Address{}) // An error is an answer too.
	}()
}

// Verifier implements Node.
func (g *NodeGroup) Verifier() *client.Verifier { return g.members[0].Verifier() }

// SendTransactionVerified implements Node.
func (g *NodeGroup) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	return g.members[g.preferredIndex.Load()].SendTransactionVerified(ctx, transaction)
}

// CallContract implements Node.
func (g *NodeGroup) CallContract(ctx context.Context, message ethereum.CallMsg, number *big.Int) ([]byte, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) ([]byte, error) { return node.CallContract(ctx, message, number) })
}

// EstimateGas implements Node.
func (g *NodeGroup) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) (uint64, error) { return node.EstimateGas(ctx, message) })
}

// SuggestGasTipCap implements Node.
func (g *NodeGroup) SuggestGasTipCap(ctx context.Context) (*big.Int, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) (*big.Int, error) { return node.SuggestGasTipCap(ctx) })
}

// FilterLogs implements Node.
func (g *NodeGroup) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) ([]types.Log, error) { return node.FilterLogs(ctx, query) })
}

// BlockReceipts implements Node.
func (g *NodeGroup) BlockReceipts(ctx context.Context, block rpc.BlockNumberOrHash) ([]*types.Receipt, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) ([]*types.Receipt, error) { return node.BlockReceipts(ctx, block) })
}

// GetHeaders implements Node.
func (g *NodeGroup) GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) ([]*types.Header, error) {
		return node.GetHeaders(ctx, firstHeight, count)
	})
}

// GetVerifiedReceipt implements Node.
func (g *NodeGroup) GetVerifiedReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) (*types.Receipt, error) {
		return node.GetVerifiedReceipt(ctx, hash)
	})
}

// HeaderByNumber implements Node.
func (g *NodeGroup) HeaderByNumber(ctx context.Context, number *big.Int) (*types.Header, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) (*types.Header, error) { return node.HeaderByNumber(ctx, number) })
}

// PendingNonceAt implements Node.
func (g *NodeGroup) PendingNonceAt(ctx context.Context, account common.Address) (uint64, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) (uint64, error) { return node.PendingNonceAt(ctx, account) })
}

// StorageAt implements Node.
func (g *NodeGroup) StorageAt(ctx context.Context, account common.Address, key common.Hash, number *big.Int) ([]byte, error) {
	return QueryAnyNode(ctx, g, func(ctx context.Context, node Node) ([]byte, error) { return node.StorageAt(ctx, account, key, number) })
}

// PreferNode makes the reads of r start at the member at index, modulo the number of members.
func (r *Reader) PreferNode(index int64) {
	group := toGroup(r.node)
	group.preferredIndex.Store(index % int64(len(group.members)))
}

// PreferNextNode makes them start at the member after the current one.
func (r *Reader) PreferNextNode() { r.PreferNode(toGroup(r.node).preferredIndex.Load() + 1) }

func (g *NodeGroup) getGroup() *NodeGroup { return g }

// toGroup returns the NodeGroup that node is or embeds, or else a group of only node.
func toGroup(node Node) *NodeGroup {
	if holder, hasGroup := node.(interface{ getGroup() *NodeGroup }); hasGroup {
		return holder.getGroup()
	}
	return NewNodeGroup(node)
}

// countToleratedLiars returns the number of members whose answers alone decide nothing: fewer than a third, but one of two or three.
func (g *NodeGroup) countToleratedLiars() int {
	return min(max(1, (len(g.members)-1)/3), len(g.members)-1)
}
