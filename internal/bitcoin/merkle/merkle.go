// Package merkle ties external transactions to a header: a whole body, or one transaction by its branch.
package merkle

import (
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
)

// ComputeRoot overwrites txids, which must not be empty. It also reports equal siblings, with which a
// longer list has the root of a shorter one (CVE-2012-2459). btcd's CalcMerkleRoot does not detect them.
func ComputeRoot(txids []chainhash.Hash) (root chainhash.Hash, mutated bool) {
	root = visitLevels(txids, func(level []chainhash.Hash) {
		for right := 1; right < len(level); right += 2 {
			mutated = mutated || level[right-1] == level[right]
		}
	})
	return root, mutated
}

// BuildBranch returns the siblings on the path from the transaction at index to the root.
func BuildBranch(transactions []*btcutil.Tx, index uint32) (branch []chainhash.Hash) {
	txids := make([]chainhash.Hash, len(transactions))
	for position, transaction := range transactions {
		txids[position] = *transaction.Hash()
	}
	visitLevels(txids, func(level []chainhash.Hash) {
		branch = append(branch, level[min(int(index^1), len(level)-1)])
		index /= 2
	})
	return branch
}

// VerifyBranch reports whether branch leads from txid at index to root. The caller must exclude a
// transaction of 64 bytes, which could be an inner node.
func VerifyBranch(root, txid chainhash.Hash, index uint32, branch []chainhash.Hash) bool {
	hash, hasher := txid, NewHasher()
	for _, sibling := range branch {
		if index%2 == 1 {
			hash, sibling = sibling, hash
		}
		hash, index = hasher.hashPair(&hash, &sibling), index/2
	}
	return index == 0 && hash == root
}

// visitLevels calls visit with each level below the root, leaves first, and returns the root.
func visitLevels(level []chainhash.Hash, visit func(level []chainhash.Hash)) chainhash.Hash {
	hasher := NewHasher()
	for ; len(level) > 1; level = level[:(len(level)+1)/2] {
		visit(level)
		for left := 0; left < len(level); left += 2 {
			level[left/2] = hasher.hashPair(&level[left], &level[min(left+1, len(level)-1)])
		}
	}
	return level[0]
}
