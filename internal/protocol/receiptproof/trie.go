package receiptproof

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
)

const (
	// hashCacheLength and maxCachedNodeBytes bound a hashCache to 16 MiB. A branch has 532 bytes at most.
	hashCacheLength    = 1 << 14
	maxCachedNodeBytes = 1 << 10

	branchItemCount = 17
)

var errNoSuchIndex = errors.New("the block has no such index")

type hashedNode struct {
	hash     common.Hash
	encoding []byte
}

// hashCache memoizes Keccak-256, because the proofs of a block share most of their nodes. It is
// direct-mapped and keyed by content, so a forged node can only cause a miss.
type hashCache struct {
	seed  maphash.Seed
	slots [hashCacheLength]atomic.Pointer[hashedNode]
}

func (c *hashCache) computeHash(encoding []byte) common.Hash {
	if len(encoding) > maxCachedNodeBytes {
		return crypto.Keccak256Hash(encoding)
	}
	slot := &c.slots[maphash.Bytes(c.seed, encoding)%hashCacheLength]
	cached := slot.Load()
	if cached == nil || !bytes.Equal(cached.encoding, encoding) {
		cached = &hashedNode{crypto.Keccak256Hash(encoding), bytes.Clone(encoding)}
		slot.Store(cached)
	}
	return cached.hash
}

// appendKeyNibbles appends the path of index in the trie of a list, whose keys are the RLP of the indexes.
func appendKeyNibbles(nibbles []byte, index uint32) []byte {
	return appendNibbles(nibbles, rlp.AppendUint64(make([]byte, 0, 8), uint64(index)))
}

func appendNibbles(nibbles, key []byte) []byte {
	for _, keyByte := range key {
		nibbles = append(nibbles, keyByte>>4, keyByte&0x0f)
	}
	return nibbles
}

// nodeSet holds the trie nodes of one proof.
type nodeSet []hashedNode

// findValue returns the value at index of the list whose trie has root. It is go-ethereum's
// trie.VerifyProof without the allocations. No key of a list is a prefix of another, so no branch
// holds a value.
func (s nodeSet) findValue(root common.Hash, index uint32) ([]byte, error) {
	path := appendKeyNibbles(make([]byte, 0, 16), index)
	for kind, content := rlp.String, root[:]; ; {
		// A child is either a hash or, if it is shorter than one, the node itself.
		if kind != rlp.List {
			var err error
			if content, err = s.resolveHash(content); err != nil {
				return nil, err
			}
		}
		child, nibbleCount, isLeaf, err := selectChild(content, path)
		if err != nil {
			return nil, err
		}
		if kind, content, _, err = rlp.Split(child); err != nil || isLeaf {
			return content, err
		}
		path = path[nibbleCount:]
	}
}

// resolveHash returns the items of the node with hash, which is empty for an absent child.
func (s nodeSet) resolveHash(hash []byte) (items []byte, err error) {
	if len(hash) == 0 {
		return nil, errNoSuchIndex
	}
	position := slices.IndexFunc(s, func(node hashedNode) bool { return bytes.Equal(node.hash[:], hash) })
	if position < 0 {
		return nil, fmt.Errorf("proof node %s is missing", common.BytesToHash(hash))
	}
	if items, _, err = rlp.SplitList(s[position].encoding); err != nil {
		return nil, fmt.Errorf("bad proof node %d: %w", position, err)
	}
	return items, nil
}

// selectChild returns the suffix of a node's items that starts with its child on path, and the
// number of nibbles that lead to that child.
func selectChild(items, path []byte) (child []byte, nibbleCount int, isLeaf bool, err error) {
	itemCount, err := rlp.CountValues(items)
	if err != nil {
		return nil, 0, false, err
	}
	if itemCount == branchItemCount {
		if len(path) == 0 {
			return nil, 0, false, errNoSuchIndex
		}
		for range path[0] {
			_, _, items, _ = rlp.Split(items) // CountValues has checked every item.
		}
		return items, 1, false, nil
	}
	compactKey, child, err := rlp.SplitString(items)
	if err != nil || len(compactKey) == 0 {
		return nil, 0, false, errors.New("a trie node has no key")
	}
	// The first nibble has the flags 2 for a leaf and 1 for an odd length. An even key is padded.
	key := appendNibbles(make([]byte, 0, 16), compactKey)
	isLeaf, key = key[0]&2 != 0, key[2-key[0]&1:]
	if !bytes.HasPrefix(path, key) || isLeaf != (len(key) == len(path)) {
		return nil, 0, false, errNoSuchIndex
	}
	return child, len(key), isLeaf, nil
}
