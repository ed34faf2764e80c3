package receiptproof

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// Prover holds the hashed tries of one block, so that a proof costs no hashing.
// It is immutable and safe for concurrent use.
type Prover struct {
	certificate            quorum.Certificate
	headers                [][]byte
	transactions, receipts listTrie
}

// NewProver returns the prover of the block with headers[0], transactions and receipts. The other
// headers are its descendants up to the block that certificate covers.
func NewProver(transactions types.Transactions, receipts types.Receipts, headers []*types.Header, certificate quorum.Certificate) (*Prover, error) {
	prover := &Prover{certificate: certificate}
	var group sync.WaitGroup
	group.Go(func() { prover.transactions = buildListTrie(transactions) })
	prover.receipts = buildListTrie(receipts)
	group.Wait()
	if prover.transactions.root != headers[0].TxHash || prover.receipts.root != headers[0].ReceiptHash {
		return nil, errkind.Corruptf("the transactions or receipts of block %d do not match its header", headers[0].Number)
	}
	for _, header := range headers {
		prover.headers = append(prover.headers, protocol.MustEncodeRLP(header))
	}
	return prover, nil
}

// ProveReceipt returns the encoded proof for the block's transaction at index.
func (p *Prover) ProveReceipt(index uint32) []byte {
	receiptIndexes := []uint32{index}
	if index > 0 {
		receiptIndexes = append(receiptIndexes, index-1)
	}
	nodes := append(p.transactions.collectNodes(index), p.receipts.collectNodes(receiptIndexes...)...)
	proof := Proof{Certificate: p.certificate, Headers: p.headers, Index: index, Nodes: nodes}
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
		var nibbles []byte
		for _, keyByte := range encodeKey(index) {
			nibbles = append(nibbles, keyByte>>4, keyByte&0x0f)
		}
		for length := range len(nibbles) + 1 {
			node, exists := t.nodeByPath[string(nibbles[:length])]
			if exists && !slices.ContainsFunc(nodes, func(other []byte) bool { return bytes.Equal(node, other) }) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func encodeKey(index uint32) []byte { return rlp.AppendUint64(nil, uint64(index)) }
