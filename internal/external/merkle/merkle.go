// Package merkle ties external transactions to a header: a whole body, or one transaction by its branch.
package merkle

import (
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/errkind"
)

// CheckCommitment verifies that block has the one transaction list to which its header commits.
// A failure is the sender's fault, and says nothing about the header.
func CheckCommitment(block *btcutil.Block) error {
	transactions := block.Transactions()
	if len(transactions) == 0 {
		return errkind.Invalidf("body of %s has no transactions", block.Hash())
	}
	// An inner Merkle node has 64 bytes and can parse as a transaction. Making one parse as a
	// coinbase is infeasible.
	resemblesInnerNode := func(tx *btcutil.Tx) bool { return tx.MsgTx().SerializeSizeStripped() == 2*chainhash.HashSize }
	if !blockchain.IsCoinBase(transactions[0]) && slices.ContainsFunc(transactions, resemblesInnerNode) {
		return errkind.Invalidf("body of %s is mutated: it has a 64-byte transaction and no coinbase", block.Hash())
	}
	root, mutated := computeRoot(transactions)
	if expected := block.MsgBlock().Header.MerkleRoot; root != expected {
		return errkind.Invalidf("body of %s has Merkle root %s, expected %s", block.Hash(), root, expected)
	}
	if mutated {
		return errkind.Invalidf("body of %s is mutated: it repeats a Merkle subtree", block.Hash())
	}
	return nil
}

// computeRoot also reports equal siblings, with which a longer list has the root of a shorter one
// (CVE-2012-2459). btcd's CalcMerkleRoot does not detect them.
func computeRoot(transactions []*btcutil.Tx) (root chainhash.Hash, mutated bool) {
	root = visitLevels(transactions, func(level []chainhash.Hash) {
		for right := 1; right < len(level); right += 2 {
			mutated = mutated || level[right-1] == level[right]
		}
	})
	return root, mutated
}

// BuildBranch returns the siblings on the path from the transaction at index to the root.
func BuildBranch(transactions []*btcutil.Tx, index uint32) (branch []chainhash.Hash) {
	visitLevels(transactions, func(level []chainhash.Hash) {
		branch = append(branch, level[min(int(index^1), len(level)-1)])
		index /= 2
	})
	return branch
}

// VerifyBranch reports whether branch leads from txid at index to root. The caller must exclude a
// transaction of 64 bytes, which could be an inner node.
func VerifyBranch(root, txid chainhash.Hash, index uint32, branch []chainhash.Hash) bool {
	hash := txid
	for _, sibling := range branch {
		if index%2 == 1 {
			hash, sibling = sibling, hash
		}
		hash, index = blockchain.HashMerkleBranches(&hash, &sibling), index/2
	}
	return index == 0 && hash == root
}

// visitLevels calls visit with each level below the root, leaves first, and returns the root.
func visitLevels(transactions []*btcutil.Tx, visit func(level []chainhash.Hash)) chainhash.Hash {
	level := make([]chainhash.Hash, len(transactions))
	for i, tx := range transactions {
		level[i] = *tx.Hash()
	}
	for ; len(level) > 1; level = level[:(len(level)+1)/2] {
		visit(level)
		for left := 0; left < len(level); left += 2 {
			level[left/2] = blockchain.HashMerkleBranches(&level[left], &level[min(left+1, len(level)-1)])
		}
	}
	return level[0]
}
