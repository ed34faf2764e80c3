package rawblock

import (
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/merkle"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func hasNullOutpoint(input Input) bool {
	return input.Outpoint.Index == wire.MaxPrevOutIndex && input.Outpoint.Hash == chainhash.Hash{}
}

// HasCoinbase reports whether the first transaction is a coinbase.
func (b *Block) HasCoinbase() bool {
	return len(b.Transactions) > 0 && len(b.GetInputs(&b.Transactions[0])) == 1 && hasNullOutpoint(b.Inputs[0])
}

// CheckCommitment verifies that b has the one transaction list to which its header commits.
// A failure is the sender's fault, and says nothing about the header.
func (b *Block) CheckCommitment() error {
	if len(b.Transactions) == 0 {
		return errkind.Invalidf("body of %s has no transactions", b.Hash)
	}
	// An inner Merkle node has 64 bytes and can parse as a transaction. Making one parse as a
	// coinbase is infeasible.
	resemblesInnerNode := func(transaction Transaction) bool {
		return len(b.getBytes(transaction.encoding)) == 2*chainhash.HashSize
	}
	if !b.HasCoinbase() && slices.ContainsFunc(b.Transactions, resemblesInnerNode) {
		return errkind.Invalidf("body of %s is mutated: it has a 64-byte transaction and no coinbase", b.Hash)
	}
	txids := make([]chainhash.Hash, len(b.Transactions))
	for index := range txids {
		txids[index] = b.Transactions[index].Txid
	}
	root, isMutated := merkle.ComputeRoot(txids)
	if root != b.Header.MerkleRoot {
		return errkind.Invalidf("body of %s has Merkle root %s, expected %s", b.Hash, root, b.Header.MerkleRoot)
	}
	if isMutated {
		return errkind.Invalidf("body of %s is mutated: it repeats a Merkle subtree", b.Hash)
	}
	return nil
}

// CheckStructure applies Bitcoin's rules for a body that need no other block. After CheckCommitment,
// a failure makes the block itself invalid.
//
// It omits the search for repeated inputs and transactions. Each spends an output twice, which the
// caller finds when it resolves the inputs.
func (b *Block) CheckStructure() error {
	if len(b.Raw) > blockchain.MaxBlockBaseSize {
		return errkind.Invalidf("the block has %d bytes without witnesses, limit %d", len(b.Raw), blockchain.MaxBlockBaseSize)
	}
	if !b.HasCoinbase() || slices.ContainsFunc(b.Inputs[1:], hasNullOutpoint) {
		return errkind.Invalidf("the first transaction is not a coinbase, or another has a null outpoint")
	}
	if length := len(b.getBytes(b.Inputs[0].script)); length < blockchain.MinCoinbaseScriptLen || length > blockchain.MaxCoinbaseScriptLen {
		return errkind.Invalidf("the coinbase script has %d bytes, expected %d..%d", length, blockchain.MinCoinbaseScriptLen, blockchain.MaxCoinbaseScriptLen)
	}
	for index := range b.Transactions {
		if err := b.checkTransaction(&b.Transactions[index]); err != nil {
			return err
		}
	}
	if cost := b.countSigOps() * blockchain.WitnessScaleFactor; cost > blockchain.MaxBlockSigOpsCost {
		return errkind.Invalidf("the block has a signature operation cost of %d, limit %d", cost, blockchain.MaxBlockSigOpsCost)
	}
	return nil
}

func (b *Block) checkTransaction(transaction *Transaction) error {
	if len(b.GetInputs(transaction)) == 0 || len(b.GetOutputs(transaction)) == 0 {
		return errkind.Invalidf("transaction %s has no input or no output", transaction.Txid)
	}
	_, err := b.SubtractOutputs(transaction, btcutil.MaxSatoshi)
	return err
}

// SubtractOutputs returns what remains of available after the outputs of transaction, or
// errkind.ErrInvalid if a value is negative or too large.
func (b *Block) SubtractOutputs(transaction *Transaction, available uint64) (uint64, error) {
	for vout, output := range b.GetOutputs(transaction) {
		if output.Value < 0 || uint64(output.Value) > available {
			return 0, errkind.Invalidf("output %s:%d has value %d, expected 0 to %d satoshis", transaction.Txid, vout, output.Value, available)
		}
		available -= uint64(output.Value)
	}
	return available, nil
}

func (b *Block) countSigOps() (count int) {
	for index := range b.Inputs {
		count += txscript.GetSigOpCount(b.getBytes(b.Inputs[index].script))
	}
	for _, output := range b.Outputs {
		count += txscript.GetSigOpCount(b.GetScript(output))
	}
	return count
}
