// Package commitment holds the two Merkle trees that lost to LtHash as the state commitment. Both
// are entirely in memory and keep one version, which favors them. See journal/decisions/state-commitment.md.
package commitment

import (
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
)

// Commitment commits to a map of words. A key is never deleted.
type Commitment interface {
	// UpdateWord changes the word at key from previous, which is zero for a new key, to current.
	UpdateWord(key, previous, current common.Hash)
	ComputeRoot() common.Hash
}

// EthereumTrie is go-ethereum's Merkle Patricia trie with hashed keys.
type EthereumTrie struct{ trie *trie.Trie }

// NewEthereumTrie returns an empty trie.
func NewEthereumTrie() Commitment { return EthereumTrie{trie.NewEmpty(nil)} }

// UpdateWord implements Commitment.
func (t EthereumTrie) UpdateWord(key, _, current common.Hash) {
	t.trie.MustUpdate(crypto.Keccak256(key[:]), current[:])
}

// ComputeRoot implements Commitment.
func (t EthereumTrie) ComputeRoot() common.Hash { return t.trie.Hash() }

// BinaryTree is a pointer-free sparse Merkle tree on SHA-256. A leaf is at the shortest unique prefix
// of its key's hash.
type BinaryTree struct {
	// Node 0 is the empty subtree.
	nodes []treeNode
	root  uint32
}

type treeNode struct {
	// hash is zero in an inner node that changed since the last ComputeRoot.
	hash common.Hash
	// path is the key's hash in a leaf, and zero in an inner node.
	path     common.Hash
	children [2]uint32
}

// The first byte of a node's preimage.
const (
	leafTag = iota
	innerTag
)

// NewBinaryTree returns an empty tree.
func NewBinaryTree() Commitment { return &BinaryTree{nodes: make([]treeNode, 1)} }

func hashNode(tag byte, left, right common.Hash) common.Hash {
	preimage := [1 + 2*common.HashLength]byte{tag}
	copy(preimage[1:], left[:])
	copy(preimage[1+common.HashLength:], right[:])
	return sha256.Sum256(preimage[:])
}

func getBit(path common.Hash, depth int) byte { return path[depth/8] >> (depth % 8) & 1 }

// UpdateWord implements Commitment.
func (t *BinaryTree) UpdateWord(key, _, current common.Hash) {
	path := sha256.Sum256(key[:])
	t.root = t.insertLeaf(t.root, 0, &treeNode{hash: hashNode(leafTag, path, current), path: path})
}

func (t *BinaryTree) appendNode(node treeNode) uint32 {
	t.nodes = append(t.nodes, node)
	return uint32(len(t.nodes) - 1)
}

// insertLeaf returns the new root of the subtree at index.
func (t *BinaryTree) insertLeaf(index uint32, depth int, leaf *treeNode) uint32 {
	switch path := t.nodes[index].path; {
	case index == 0:
		return t.appendNode(*leaf)
	case path == leaf.path:
		t.nodes[index] = *leaf
		return index
	case path != common.Hash{}:
		var parent treeNode
		parent.children[getBit(path, depth)] = index
		index = t.appendNode(parent)
	}
	side := getBit(leaf.path, depth)
	child := t.insertLeaf(t.nodes[index].children[side], depth+1, leaf)
	t.nodes[index].children[side], t.nodes[index].hash = child, common.Hash{}
	return index
}

// ComputeRoot implements Commitment.
func (t *BinaryTree) ComputeRoot() common.Hash { return t.hashSubtree(t.root) }

func (t *BinaryTree) hashSubtree(index uint32) common.Hash {
	node := &t.nodes[index]
	if index != 0 && node.hash == (common.Hash{}) {
		node.hash = hashNode(innerTag, t.hashSubtree(node.children[0]), t.hashSubtree(node.children[1]))
	}
	return node.hash
}
