// Package listtrie builds the Merkle Patricia trie of a block's transactions or receipts, and keeps its
// nodes for proofs. The keys of such a trie are the RLP of the list's indexes.
//
// The length of the list determines the shape of the trie. So the nodes of one level are independent, and are hashed in one batch.
package listtrie

import (
	"bytes"
	"math/bits"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/keccak"
)

// Trie is the hashed trie of a list. It is never mutated.
type Trie struct {
	Root common.Hash
	// leaves has the encoding of each element's leaf.
	leaves [][]byte
	// innerByPath has the encodings of the branches and extensions.
	innerByPath map[nibbles][]byte
}

// AppendProofNodes appends the encodings of the nodes on the path from the root to the element at index. It omits embedded nodes.
func (t *Trie) AppendProofNodes(nodes [][]byte, index int) [][]byte {
	rootIndex := len(nodes)
	addNode := func(encoding []byte) {
		if len(nodes) == rootIndex || !isEmbedded(encoding) {
			nodes = append(nodes, encoding)
		}
	}
	key := encodeKey(index)
	for depth := range key.count {
		if encoding, exists := t.innerByPath[key.slice(0, depth)]; exists {
			addNode(encoding)
		}
	}
	if index < len(t.leaves) {
		addNode(t.leaves[index])
	}
	return nodes
}

// EstimateBytes returns the approximate memory of t. That of nil is zero.
func (t *Trie) EstimateBytes() (size int) {
	if t == nil {
		return 0
	}
	for _, leaf := range t.leaves {
		size += len(leaf) + int(unsafe.Sizeof(leaf))
	}
	return size + len(t.innerByPath)*maxBranchBytes
}

// BuildTrie returns the trie of list.
func BuildTrie(list types.DerivableList) *Trie {
	builder := NewBuilder(list.Len())
	builder.AddElements(list)
	return builder.FinishTrie()
}

// Builder hashes a list while it grows. It is not safe for concurrent use.
//
// Nearly every leaf has a sibling whose key differs only in the last nibble, so the leaf holds no part of its key.
// AddElements assumes that, and FinishTrie encodes the exceptions again.
type Builder struct {
	leaves     [][]byte
	leafHashes []common.Hash
	// element is the buffer for one EncodeIndex.
	element bytes.Buffer
	arena   arena
}

// NewBuilder returns an empty builder for about expectedLength elements.
func NewBuilder(expectedLength int) *Builder {
	return &Builder{leaves: make([][]byte, 0, expectedLength), leafHashes: make([]common.Hash, 0, expectedLength)}
}

// AddElements adds the elements of list that b does not have. No element may be empty.
func (b *Builder) AddElements(list types.DerivableList) {
	firstIndex, length := len(b.leaves), list.Len()
	for index := firstIndex; index < length; index++ {
		b.element.Reset()
		list.EncodeIndex(index, &b.element)
		b.leaves = append(b.leaves, b.arena.encodeLeaf(nibbles{}, b.element.Bytes()))
	}
	b.leafHashes = append(b.leafHashes, make([]common.Hash, length-firstIndex)...)
	keccak.ComputeHashes(b.leaves[firstIndex:], b.leafHashes[firstIndex:])
}

// FinishTrie returns the trie. No element may follow.
func (b *Builder) FinishTrie() *Trie {
	if len(b.leaves) == 0 {
		return &Trie{Root: types.EmptyRootHash}
	}
	finisher := finisher{Builder: b}
	root, _ := finisher.addSubtrie(0, len(b.leaves), 0)
	innerByPath := make(map[nibbles][]byte, len(b.leaves)/(branchWidth-1)+1)
	for _, level := range finisher.levels {
		encodings, hashes := make([][]byte, len(level)), make([]common.Hash, len(level))
		for index, inner := range level {
			inner.encoding = b.arena.encodeInner(inner)
			encodings[index], innerByPath[inner.path] = inner.encoding, inner.encoding
		}
		keccak.ComputeHashes(encodings, hashes)
		for index, inner := range level {
			inner.hash = hashes[index]
		}
	}
	return &Trie{Root: *root.hash, leaves: b.leaves, innerByPath: innerByPath}
}

// innerNode is an extension with the child children[0] if it has a suffix, and otherwise a branch.
type innerNode struct {
	path, suffix nibbles
	children     [branchWidth]reference
	encoding     []byte
	hash         common.Hash
}

// reference points to the results for a node, which may not be computed yet. The zero value is no node.
type reference struct {
	encoding *[]byte
	hash     *common.Hash
}

// finisher finds the inner nodes of a complete list.
type finisher struct {
	*Builder
	// levels has the nodes at each height above the leaves. The children of a node are in lower levels.
	levels [][]*innerNode
}

// getElementIndex returns the index of the element whose key has the given rank. The key of index 0 is 0x80, so it follows that of 127.
func (f *finisher) getElementIndex(rank int) int {
	const singleByteKeyCount = 128
	if rotatedCount := min(singleByteKeyCount, len(f.leaves)); rank < rotatedCount {
		return (rank + 1) % rotatedCount
	}
	return rank
}

func (f *finisher) getKey(rank int) nibbles { return encodeKey(f.getElementIndex(rank)) }

// addSubtrie returns the node at depth for the keys with ranks in [startRank, endRank), and its height, which is 0 for a leaf.
func (f *finisher) addSubtrie(startRank, endRank, depth int) (_ reference, height int) {
	if endRank-startRank == 1 {
		return f.completeLeaf(f.getElementIndex(startRank), depth), 0
	}
	firstKey := f.getKey(startRank)
	sharedCount := bits.LeadingZeros64(firstKey.bits^f.getKey(endRank-1).bits) / nibbleBits
	inner := &innerNode{path: firstKey.slice(0, depth), suffix: firstKey.slice(depth, sharedCount)}
	if inner.suffix.count > 0 {
		inner.children[0], height = f.addSubtrie(startRank, endRank, sharedCount)
	} else {
		height = f.addChildren(inner, startRank, endRank)
	}
	if height == len(f.levels) {
		f.levels = append(f.levels, nil)
	}
	f.levels[height] = append(f.levels[height], inner)
	return reference{&inner.encoding, &inner.hash}, height + 1
}

// addChildren returns the greatest height of a child.
func (f *finisher) addChildren(branch *innerNode, startRank, endRank int) (maxHeight int) {
	depth := branch.path.count
	for startRank < endRank {
		nibble, nextRank := f.getKey(startRank).getNibble(depth), startRank+1
		for nextRank < endRank && f.getKey(nextRank).getNibble(depth) == nibble {
			nextRank++
		}
		child, height := f.addSubtrie(startRank, nextRank, depth+1)
		branch.children[nibble], maxHeight, startRank = child, max(maxHeight, height), nextRank
	}
	return maxHeight
}

func (f *finisher) completeLeaf(index, depth int) reference {
	if key := encodeKey(index); depth < key.count {
		// These calls read the result of encodeLeaf, so they do not fail.
		fields, _, _ := rlp.SplitList(f.leaves[index])
		_, fields, _ = rlp.SplitString(fields)
		element, _, _ := rlp.SplitString(fields)
		f.leaves[index] = f.arena.encodeLeaf(key.slice(depth, key.count), element)
		f.leafHashes[index] = keccak.ComputeHash(f.leaves[index])
	}
	return reference{&f.leaves[index], &f.leafHashes[index]}
}
