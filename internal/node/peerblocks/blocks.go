package peerblocks

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

// receiptOverheadBytes estimates the memory of a receipt and of its entries in the tries, apart from their data.
const receiptOverheadBytes = 1150

// Block is a certified block from a peer. It is never mutated.
type Block struct {
	// Block has no Senders, because recovering them all would cost a sixth of an execution. It has its tries.
	*execution.Block
	signer      types.Signer
	proof       receiptproof.BlockProof
	indexByHash map[common.Hash]uint
	byteCount   int
}

func newBlock(decoded *execution.Block, proof receiptproof.BlockProof, signer types.Signer) *Block {
	b := &Block{Block: decoded, signer: signer, proof: proof, indexByHash: make(map[common.Hash]uint, len(decoded.Receipts))}
	for index, receipt := range decoded.Receipts {
		b.indexByHash[receipt.TxHash] = uint(index)
		// The tries have a second copy of the data.
		transaction := decoded.Transactions()[index]
		b.byteCount += receiptOverheadBytes + execution.EstimateTransactionBytes(transaction) + int(transaction.Size()) + 2*int(receipt.Size())
	}
	return b
}

// GetTransaction returns the transaction at index, and recovers its sender.
func (b *Block) GetTransaction(index uint) (*execution.IncludedTransaction, error) {
	transaction := b.Transactions()[index]
	sender, err := types.Sender(b.signer, transaction)
	return &execution.IncludedTransaction{Transaction: transaction, Sender: sender, Receipt: b.Receipts[index], BlockTime: b.Time()}, err
}

// RecoverSenders returns a copy of the block that has its Senders. Each is recovered at most once.
func (b *Block) RecoverSenders() (_ *execution.Block, err error) {
	complete := *b.Block
	complete.Senders = make([]common.Address, len(b.Receipts))
	for index, transaction := range b.Transactions() {
		if complete.Senders[index], err = types.Sender(b.signer, transaction); err != nil {
			return nil, err
		}
	}
	return &complete, nil
}

// ProveReceipt returns the encoded proof of the receipt at index.
func (b *Block) ProveReceipt(index uint) []byte {
	prover := receiptproof.Prover{Transactions: b.TransactionTrie, Receipts: b.ReceiptTrie}
	return prover.ProveReceipt(b.proof, uint32(index))
}

// Blocks has consecutive heights, in ascending order. Its elements are never replaced.
type Blocks []*Block

// GetLast returns nil if b is empty.
func (b Blocks) GetLast() *Block {
	if len(b) == 0 {
		return nil
	}
	return b[len(b)-1]
}

// SelectAbove returns the blocks above height.
func (b Blocks) SelectAbove(height protocol.Height) Blocks {
	for len(b) > 0 && b[0].Height() <= height {
		b = b[1:]
	}
	return b
}

// FindBlock returns the block at height, or nil.
func (b Blocks) FindBlock(height protocol.Height) *Block {
	if len(b) == 0 || height < b[0].Height() || height > b.GetLast().Height() {
		return nil
	}
	return b[height-b[0].Height()]
}

// FindTransaction returns the location of the transaction with hash.
func (b Blocks) FindTransaction(hash common.Hash) (_ execution.TransactionLocation, isFound bool) {
	for _, block := range b {
		if index, exists := block.indexByHash[hash]; exists {
			return execution.TransactionLocation{Height: block.Height(), Index: index}, true
		}
	}
	return execution.TransactionLocation{}, false
}

// AdvanceNonce returns the nonce of sender after b, given that before b. sender must have no code before b, and must not be created
// as a contract in b. Only its transactions can then raise the nonce, unless it signs an EIP-7702 authorization: isKnown is then false.
func (b Blocks) AdvanceNonce(sender common.Address, nonce uint64) (_ uint64, isKnown bool) {
	for _, block := range b {
		for _, transaction := range block.Transactions() {
			if transaction.Nonce() == nonce {
				// A transaction keeps its sender, so each is recovered at most once. That of a certified block has one.
				if recovered, _ := types.Sender(block.signer, transaction); recovered == sender {
					nonce++
				}
			}
			for _, authorization := range transaction.SetCodeAuthorizations() {
				if authorization.Nonce == nonce { // The signer is not recovered, because no cache would bound that cost.
					return 0, false
				}
			}
		}
	}
	return nonce, true
}

// FindLastNonceChange returns the last height at which the nonce of sender may change, given that before b, or 0 if there is none.
// Any transaction can raise the nonce of an account with code, by a call that creates a contract.
func (b Blocks) FindLastNonceChange(sender common.Address, nonce uint64, hasCode bool) (height protocol.Height) {
	for index, block := range b {
		nextNonce, isKnown := b[index:index+1].AdvanceNonce(sender, nonce)
		if !isKnown || hasCode {
			return b.GetLast().Height()
		}
		if nextNonce != nonce {
			height, nonce = block.Height(), nextNonce
		}
	}
	return height
}

func (b Blocks) countBytes() (byteCount int) {
	for _, block := range b {
		byteCount += block.byteCount
	}
	return byteCount
}
