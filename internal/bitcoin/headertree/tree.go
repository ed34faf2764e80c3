// Package headertree holds every known header of the external chain in memory, on all branches.
//
// Invariants:
//   - Every node has passed the header rules that depend on its ancestors alone: linkage, proof of
//     work, difficulty, median time and version. No rule here reads a clock.
//   - A Tree holds one *Node per hash and never removes it, so its nodes compare by pointer. Only
//     VerifyHeaders returns nodes that are outside the tree; Contains and FindFork accept those too.
//   - The tree has no fork choice and knows nothing about bodies.
package headertree

import (
	"sync"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// Tree is a set of headers that descend from one genesis header. It is safe for concurrent use.
type Tree struct {
	rules   chainRules
	genesis *Node

	mutex sync.RWMutex
	nodes map[chainhash.Hash]*Node
	// tips holds the nodes that have no child.
	tips map[*Node]struct{}
}

// New returns a tree that holds only the genesis header of params.
func New(params *chaincfg.Params) *Tree {
	genesis := newGenesisNode(params.GenesisBlock.Header)
	return &Tree{
		rules:   chainRules{params},
		genesis: genesis,
		nodes:   map[chainhash.Hash]*Node{genesis.Hash(): genesis},
		tips:    map[*Node]struct{}{genesis: {}},
	}
}

// Genesis returns the node at height 0.
func (t *Tree) Genesis() *Node { return t.genesis }

// Get returns the node of hash, or nil if it is unknown.
func (t *Tree) Get(hash chainhash.Hash) *Node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.nodes[hash]
}

// ListTips returns the nodes at or above minHeight that have no child, in no particular order.
func (t *Tree) ListTips(minHeight bitcoin.Height) (tips []*Node) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for tip := range t.tips {
		if tip.Height() >= minHeight {
			tips = append(tips, tip)
		}
	}
	return tips
}

// VerifyHeaders checks that headers form a valid chain on parent, and returns one node for each.
// It does not change the tree. A failure wraps errkind.ErrInvalid.
func (t *Tree) VerifyHeaders(parent *Node, headers []wire.BlockHeader) ([]*Node, error) {
	return t.buildNodes(parent, headers, t.Get)
}

// AddHeaders verifies a chain of headers, inserts those that are new, and returns one node for
// each. It inserts nothing on failure: errkind.ErrUnavailable if the parent of the first header
// is unknown, and errkind.ErrInvalid otherwise.
func (t *Tree) AddHeaders(headers []wire.BlockHeader) ([]*Node, error) {
	if len(headers) == 0 {
		return nil, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	parent := t.nodes[headers[0].PrevBlock]
	if parent == nil {
		return nil, errkind.Unavailablef("parent %s of header %s is unknown", headers[0].PrevBlock, headers[0].BlockHash())
	}
	nodes, err := t.buildNodes(parent, headers, func(hash chainhash.Hash) *Node { return t.nodes[hash] })
	for _, node := range nodes {
		if t.nodes[node.Hash()] == nil {
			t.nodes[node.Hash()], t.tips[node] = node, struct{}{}
			delete(t.tips, node.Parent())
		}
	}
	return nodes, err
}

// buildNodes reuses the nodes that getKnown returns, because those are already verified.
func (t *Tree) buildNodes(parent *Node, headers []wire.BlockHeader, getKnown func(chainhash.Hash) *Node) ([]*Node, error) {
	nodes := make([]*Node, len(headers))
	for i, header := range headers {
		hash := header.BlockHash()
		if header.PrevBlock != parent.Hash() {
			return nil, errkind.Invalidf("header %s has parent %s, expected %s", hash, header.PrevBlock, parent.Hash())
		}
		node := getKnown(hash)
		if node == nil {
			if err := t.rules.checkHeader(parent, &header); err != nil {
				return nil, errkind.Invalidf("header %s at height %d: %w", hash, parent.Height()+1, err)
			}
			node = newChildNode(parent, header, hash)
		}
		nodes[i], parent = node, node
	}
	return nodes, nil
}
