package receiptproof

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/listtrie"
)

// Prover holds the hashed tries of one block, so that a proof costs no hashing.
// It is immutable and safe for concurrent use.
type Prover struct {
	Transactions, Receipts *listtrie.Trie
}

// NewProver hashes the tries of a block.
func NewProver(header *types.Header, transactions types.Transactions, receipts types.Receipts) (*Prover, error) {
	prover := new(Prover)
	var group sync.WaitGroup
	group.Go(func() { prover.Transactions = listtrie.BuildTrie(transactions) })
	prover.Receipts = listtrie.BuildTrie(receipts)
	group.Wait()
	if prover.Transactions.Root != header.TxHash || prover.Receipts.Root != header.ReceiptHash {
		return nil, errkind.Corruptf("the transactions or receipts of block %d do not match its header", header.Number)
	}
	return prover, nil
}

// ProveReceipt returns the encoded proof for the transaction at index. block proves p's block.
func (p *Prover) ProveReceipt(block BlockProof, index uint32) []byte {
	receiptIndexes := []uint32{index}
	if index > 0 {
		receiptIndexes = append(receiptIndexes, index-1)
	}
	nodes := append(collectNodes(p.Transactions, index), collectNodes(p.Receipts, receiptIndexes...)...)
	proof := Proof{BlockProof: block, Index: index, Nodes: nodes}
	return proof.Encode()
}

// collectNodes returns each node on the paths to indexes once.
func collectNodes(trie *listtrie.Trie, indexes ...uint32) [][]byte {
	var nodes [][]byte
	for _, index := range indexes {
		for _, node := range trie.ListProofNodes(int(index)) {
			if !slices.ContainsFunc(nodes, func(other []byte) bool { return bytes.Equal(node, other) }) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}
