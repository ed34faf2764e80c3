package receiptproof

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/internal/errkind"
)

// Prover holds the hashed tries of one block, so that a proof costs no hashing.
// It is immutable and safe for concurrent use.
type Prover struct {
	transactions, receipts listTrie
}

// NewProver hashes the tries of a block. It needs no certificate, so it can run while the
// checkpoint votes are in flight.
func NewProver(header *types.Header, transactions types.Transactions, receipts types.Receipts) (*Prover, error) {
	prover := new(Prover)
	var group sync.WaitGroup
	group.Go(func() { prover.transactions = buildListTrie(transactions) })
	prover.receipts = buildListTrie(receipts)
	group.Wait()
	if prover.transactions.root != header.TxHash || prover.receipts.root != header.ReceiptHash {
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
	nodes := append(p.transactions.collectNodes(index), p.receipts.collectNodes(receiptIndexes...)...)
	proof := Proof{BlockProof: block, Index: index, Nodes: nodes}
	return proof.Encode()
}

// listTrie is the Merkle Patricia trie of a list, whose keys are the RLP of the indexes.
type listTrie struct {
	root common.Hash
	// nodeByPath maps the nibbles that lead to a node to its encoding.
	nodeByPath map[string][]byte
}

func buildListTrie(list types.DerivableList) listTrie {
	nodeByPath := make(map[string][]byte, list.Len()+list.Len()/8)
	root := types.DeriveSha(list, trie.NewStackTrie(func(path []byte, _ common.Hash, node []byte) {
		nodeByPath[string(path)] = bytes.Clone(node)
	}))
	return listTrie{root: root, nodeByPath: nodeByPath}
}

// collectNodes returns each node on the paths to indexes once.
func (t listTrie) collectNodes(indexes ...uint32) [][]byte {
	var nodes [][]byte
	for _, index := range indexes {
		nibbles := appendKeyNibbles(make([]byte, 0, 16), index)
		for length := range len(nibbles) + 1 {
			node, exists := t.nodeByPath[string(nibbles[:length])]
			if exists && !slices.ContainsFunc(nodes, func(other []byte) bool { return bytes.Equal(node, other) }) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}
