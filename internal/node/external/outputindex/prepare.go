package outputindex

import (
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/merkle"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// PreparedBlock is a block with all the work done that does not depend on its ancestors. It serves
// one call of ConnectBlock.
//
// The first transaction is the coinbase, whatever it contains, and its inputs are ignored.
type PreparedBlock struct {
	body   *rawblock.Block
	hasher *merkle.Hasher
	// created holds the new outputs and summaries in block order.
	created []recordstore.Record
	// delta has a placeholder, a record with only an ID, for each older output that an input names.
	delta *delta
	// spent has an element for each of body.Inputs: the output that it spent, or nil.
	spent []*recordstore.Record
	// olderInputs are those whose txid is not that of an earlier transaction in the block.
	olderInputs []olderInput
}

type olderInput struct {
	// index is the position in the block's inputs.
	index int
	// record starts as a placeholder. Inputs with equal ids share it, so only the first can spend it.
	record *recordstore.Record
}

// PrepareBlock prepares body, whose header is node and whose Merkle root the caller has checked.
// Calls for different blocks may run in parallel.
func PrepareBlock(node *headertree.Node, body *rawblock.Block) *PreparedBlock {
	if body.Hash != node.Hash() {
		panic(fmt.Sprintf("block %s does not match node %s", body.Hash, node.Ref()))
	}
	maxRecordCount := len(body.Outputs) + len(body.Outputs)/maxScannedOutputs + len(body.Inputs)
	block := &PreparedBlock{
		body:   body,
		hasher: merkle.NewHasher(),
		// spent points into created, which must never be reallocated.
		created:     make([]recordstore.Record, 0, maxRecordCount),
		spent:       make([]*recordstore.Record, len(body.Inputs)),
		olderInputs: make([]olderInput, 0, len(body.Inputs)),
	}
	block.applyTransactions(node.Height())
	writes := block.created
	for _, input := range block.olderInputs {
		writes = append(writes, recordstore.Record{ID: bitcoin.NewOutputID(body.Inputs[input.index].Outpoint)})
	}
	block.delta = newDelta(node, writes)
	for index := range block.olderInputs {
		block.olderInputs[index].record = block.delta.findFirst(&writes[len(block.created)+index].ID)
	}
	return block
}

// applyTransactions creates the outputs, spends those that later transactions name, and lists the other inputs.
func (b *PreparedBlock) applyTransactions(height bitcoin.Height) {
	outputsByTxid := make(map[chainhash.Hash][]recordstore.Record, len(b.body.Transactions))
	inputIndex := 0
	for position := range b.body.Transactions {
		transaction, isCoinbase := &b.body.Transactions[position], position == 0
		for _, input := range b.body.GetInputs(transaction) {
			switch outputs, isInBlock := outputsByTxid[input.Outpoint.Hash]; {
			case isCoinbase:
			case !isInBlock:
				b.olderInputs = append(b.olderInputs, olderInput{index: inputIndex})
			case input.Outpoint.Index < uint32(len(outputs)):
				b.spendOutput(inputIndex, &outputs[input.Outpoint.Index], height)
			}
			inputIndex++
		}
		outputsByTxid[transaction.Txid] = b.createOutputs(transaction, height, isCoinbase)
	}
}

// spendOutput has no effect unless record is spendable.
func (b *PreparedBlock) spendOutput(inputIndex int, record *recordstore.Record, height bitcoin.Height) {
	if isSpendable(record) {
		record.SpentHeight, b.spent[inputIndex] = height, record
	}
}

// createOutputs adds the records of transaction to b.created, and returns them without the summary.
func (b *PreparedBlock) createOutputs(transaction *rawblock.Transaction, height bitcoin.Height, isCoinbase bool) []recordstore.Record {
	firstID, suffix := bitcoin.NewOutputID(wire.OutPoint{Hash: transaction.Txid}), getTxidSuffix(&transaction.Txid)
	outputs, start := b.body.GetOutputs(transaction), len(b.created)
	needsSummary := len(outputs) > maxScannedOutputs
	for vout, output := range outputs {
		script := b.body.GetScript(output)
		b.created = append(b.created, recordstore.Record{
			ID:          replaceVout(firstID, uint32(vout)),
			TxidSuffix:  suffix,
			ScriptHash:  b.hasher.HashOnce(script),
			Value:       uint64(max(output.Value, 0)),
			Height:      height,
			Coinbase:    isCoinbase,
			Unspendable: isScriptUnspendable(script),
			HasSummary:  needsSummary,
		})
	}
	records := b.created[start:]
	if needsSummary {
		b.created = append(b.created, newSummary(records))
	}
	return records
}

// isScriptUnspendable differs from txscript.IsUnspendable, which also includes scripts that do not parse.
func isScriptUnspendable(script []byte) bool {
	return len(script) > txscript.MaxScriptSize || (len(script) > 0 && script[0] == txscript.OP_RETURN)
}
