// Package connection joins several RPC nodes into one lend.Node, which trusts none of them alone.
package connection

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/httptransport"
)

// readTimeout bounds one request, so that a paused node fails also in a command without a timeout.
const readTimeout = 30 * time.Second

// Group reads from all of its nodes by the rules of lend.NodeGroup.
type Group struct {
	*lend.NodeGroup
	nodes *client.MultiClient
	urls  []string
}

// DialGroup connects in the background, so that no node delays the use of another.
func DialGroup(urls []string, verifier *client.Verifier) (*Group, error) {
	endpoints := make([]string, len(urls))
	for index, url := range urls {
		endpoints[index] = httptransport.NormalizeEndpoint(url)
		if firstIndex := slices.Index(endpoints, endpoints[index]); firstIndex < index {
			return nil, fmt.Errorf("--rpc names %s twice, the second time as %s, so its answers would count as those of two nodes", urls[firstIndex], url)
		}
	}
	nodes, err := client.NewMultiClient(urls, verifier, 1)
	if err != nil {
		return nil, err
	}
	members := make([]lend.Node, len(urls))
	for index := range members {
		members[index] = memberNode{nodes, index, verifier, readTimeout}
	}
	return &Group{lend.NewNodeGroup(members...), nodes, urls}, nil
}

// Close ends the connections.
func (c *Group) Close() { c.nodes.Close() }

// RoutedNode reads from one node, and sends transactions through a Group, so that no one node can drop or refuse a transaction.
type RoutedNode struct {
	*client.Client
	member memberNode
}

// DialMember opens a new connection to the node of c at url, whose receipts verifier checks.
func (c *Group) DialMember(ctx context.Context, url string, verifier *client.Verifier) (*RoutedNode, error) {
	connection, err := client.DialWithVerifier(ctx, url, verifier)
	return &RoutedNode{connection, memberNode{nodes: c.nodes, index: slices.Index(c.urls, url)}}, err
}

// SendTransactionVerified prefers the node that n reads from, so that later reads see the transaction's effects.
func (n *RoutedNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	return n.member.SendTransactionVerified(ctx, transaction)
}

// GetPin needs equal answers from more nodes than may lie.
func (c *Group) GetPin(ctx context.Context, block pinapi.BlockID) (pinapi.Pin, error) {
	return lend.QueryAgreeingNodes(ctx, c, func(ctx context.Context, node lend.Node) (pinapi.Pin, error) {
		return callMember(ctx, node.(memberNode), func(ctx context.Context, c *client.Client) (pinapi.Pin, error) {
			return c.GetPin(ctx, block)
		})
	})
}

// ListEpochSources returns each node, so that a caller that verifies the proofs can skip one that withholds or forges them.
func (c *Group) ListEpochSources() (sources []verify.EpochSource) {
	for index := range c.urls {
		sources = append(sources, memberNode{c.nodes, index, c.Verifier(), readTimeout})
	}
	return sources
}

// memberNode reads from the node at index. Its sends prefer that node, and fail over.
type memberNode struct {
	nodes    *client.MultiClient
	index    int
	verifier *client.Verifier
	timeout  time.Duration
}

func callMember[Result any](ctx context.Context, m memberNode, call func(context.Context, *client.Client) (Result, error)) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, m.timeout)
	defer cancel()
	err = m.nodes.CallNode(ctx, client.Route{NodeIndexes: []int{m.index}}, func(_ int, connection *client.Client) (err error) {
		result, err = call(ctx, connection)
		return err
	})
	return result, err
}

func (m memberNode) Verifier() *client.Verifier { return m.verifier }

func (m memberNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	return m.nodes.SendTransactionVerified(ctx, transaction, client.SendOptions{Route: client.Route{PreferredIndex: &m.index}})
}

func (m memberNode) CallContract(ctx context.Context, message ethereum.CallMsg, number *big.Int) ([]byte, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) ([]byte, error) {
		return c.CallContract(ctx, message, number)
	})
}

func (m memberNode) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) (uint64, error) {
		return c.EstimateGas(ctx, message)
	})
}

func (m memberNode) SuggestGasTipCap(ctx context.Context) (*big.Int, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) (*big.Int, error) {
		return c.SuggestGasTipCap(ctx)
	})
}

func (m memberNode) BlockReceipts(ctx context.Context, block rpc.BlockNumberOrHash) ([]*types.Receipt, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) ([]*types.Receipt, error) {
		return c.BlockReceipts(ctx, block)
	})
}

func (m memberNode) GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) ([]*types.Header, error) {
		return c.GetHeaders(ctx, firstHeight, count)
	})
}

func (m memberNode) GetVerifiedReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) (*types.Receipt, error) {
		return c.GetVerifiedReceipt(ctx, hash)
	})
}

func (m memberNode) HeaderByNumber(ctx context.Context, number *big.Int) (*types.Header, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) (*types.Header, error) {
		return c.HeaderByNumber(ctx, number)
	})
}

func (m memberNode) PendingNonceAt(ctx context.Context, account common.Address) (uint64, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) (uint64, error) {
		return c.PendingNonceAt(ctx, account)
	})
}

func (m memberNode) StorageAt(ctx context.Context, account common.Address, key common.Hash, number *big.Int) ([]byte, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) ([]byte, error) {
		return c.StorageAt(ctx, account, key, number)
	})
}

func (m memberNode) GetEpochProofs(ctx context.Context, firstEpoch, count uint64) ([]hexutil.Bytes, error) {
	return callMember(ctx, m, func(ctx context.Context, c *client.Client) ([]hexutil.Bytes, error) {
		return c.GetEpochProofs(ctx, firstEpoch, count)
	})
}
