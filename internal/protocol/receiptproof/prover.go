package receiptproof

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/listtrie"
)

// usualNodeCount covers the proofs of a block with thousands of transactions.
const usualNodeCount = 16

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
	return p.AppendProof(nil, block, index)
}

// AppendProof appends the result of ProveReceipt to buffer.
func (p *Prover) AppendProof(buffer []byte, block BlockProof, index uint32) []byte {
	nodes := p.Transactions.AppendProofNodes(make([][]byte, 0, usualNodeCount), int(index))
	receiptStart := len(nodes)
	nodes = p.Receipts.AppendProofNodes(nodes, int(index))
	if index > 0 {
		// The path to the preceding receipt shares its first nodes.
		receiptNodes := nodes[receiptStart:]
		for _, node := range p.Receipts.AppendProofNodes(make([][]byte, 0, maxNodes/3), int(index-1)) {
			if !slices.ContainsFunc(receiptNodes, func(other []byte) bool { return bytes.Equal(node, other) }) {
				nodes = append(nodes, node)
			}
		}
	}
	proof := Proof{BlockProof: block, Index: index, Nodes: nodes}
	return proof.appendEncoding(buffer)
}
