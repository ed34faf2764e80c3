package dispersal

import (
	"crypto/sha256"
	"math/bits"
)

// Prefixes keep a leaf from being read as an inner node.
const (
	leafPrefix  = 0
	innerPrefix = 1
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// merkleTree is a complete binary tree in heap order: the root is at index 1, and the children of
// i are at 2i and 2i+1. Leaves beyond the last shard are zero.
type merkleTree []Hash

func getTreeDepth(leafCount int) int { return bits.Len(uint(leafCount - 1)) }

func buildMerkleTree(leaves [][]byte) merkleTree {
	width := 1 << getTreeDepth(len(leaves))
	tree := make(merkleTree, 2*width)
	for index, leaf := range leaves {
		tree[width+index] = hashLeaf(leaf)
	}
	for index := width - 1; index >= 1; index-- {
		tree[index] = hashChildren(tree[2*index], tree[2*index+1])
	}
	return tree
}

func (t merkleTree) getRoot() Hash { return t[1] }

func (t merkleTree) buildProof(leafIndex int) []Hash {
	var proof []Hash
	for index := len(t)/2 + leafIndex; index > 1; index /= 2 {
		proof = append(proof, t[index^1])
	}
	return proof
}

func computeProofRoot(shard Shard) Hash {
	hash := hashLeaf(shard.Data)
	for level, sibling := range shard.Proof {
		if shard.Index>>level&1 == 0 {
			hash = hashChildren(hash, sibling)
		} else {
			hash = hashChildren(sibling, hash)
		}
	}
	return hash
}

func hashLeaf(data []byte) (hash Hash) {
	hasher := sha256.New()
	hasher.Write([]byte{leafPrefix})
	hasher.Write(data)
	hasher.Sum(hash[:0])
	return hash
}

func hashChildren(left, right Hash) Hash {
	input := [1 + 2*sha256.Size]byte{innerPrefix}
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return sha256.Sum256(input[:])
}
