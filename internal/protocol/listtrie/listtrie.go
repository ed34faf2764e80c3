// Package listtrie builds the Merkle Patricia trie of a block's transactions or receipts, and keeps its
// nodes for proofs. The keys of such a trie are the RLP of the list's indexes.
package listtrie

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
)

// nodeOverheadBytes estimates the memory of a node apart from its encoding.
const nodeOverheadBytes = 100

// Trie is the hashed trie of a list. It is never mutated.
type Trie struct {
	Root common.Hash
	// NodeByPath maps the nibbles that lead to a node to its encoding. It omits embedded nodes.
	NodeByPath map[string][]byte
}

// EstimateBytes returns the approximate memory of t. That of nil is zero.
func (t *Trie) EstimateBytes() (size int) {
	if t != nil {
		for _, node := range t.NodeByPath {
			size += len(node) + nodeOverheadBytes
		}
	}
	return size
}

// Builder hashes a list while it grows. It is not safe for concurrent use.
type Builder struct {
	stream     *types.ListHashStream
	nodeByPath map[string][]byte
}

// NewBuilder returns an empty builder for about expectedLength elements.
func NewBuilder(expectedLength int) *Builder {
	nodeByPath := make(map[string][]byte, expectedLength+expectedLength/8)
	stackTrie := trie.NewStackTrie(func(path []byte, _ common.Hash, node []byte) { nodeByPath[string(path)] = bytes.Clone(node) })
	return &Builder{stream: types.NewListHashStream(stackTrie), nodeByPath: nodeByPath}
}

// AddNextElement adds the first element of list that b does not have.
func (b *Builder) AddNextElement(list types.DerivableList) { b.stream.Update(list) }

// FinishTrie returns the trie. No element may follow.
func (b *Builder) FinishTrie() *Trie { return &Trie{Root: b.stream.Hash(), NodeByPath: b.nodeByPath} }

// BuildTrie returns the trie of list.
func BuildTrie(list types.DerivableList) *Trie {
	builder := NewBuilder(list.Len())
	for range list.Len() {
		builder.AddNextElement(list)
	}
	return builder.FinishTrie()
}
