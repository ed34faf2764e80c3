package outputindex

import (
	"crypto/sha256"
	"sync"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/headertree"
	"github.com/pinchain/pinchain/internal/external/outputindex/recordstore"
)

// buildDelta applies block to the records of its parent. Validation only inspects the effects, so
// they are the same in every mode.
func buildDelta(parent *reader, node *headertree.Node, block *btcutil.Block, mode Mode, params *chaincfg.Params) (*delta, error) {
	effects, err := applyBlock(parent, node.Height(), block)
	if err != nil {
		return nil, err
	}
	if mode == Validate {
		if err := validateBlock(parent, node, block, effects, params); err != nil {
			return nil, err
		}
	}
	result, child := newDelta(parent, node, effects.writes), *parent
	child.setDeltas(append([]*delta{result}, parent.deltas...))
	summaries, err := child.listChangedSummaries()
	if err != nil || len(summaries) == 0 {
		return result, err
	}
	return newDelta(parent, node, append(effects.writes, summaries...)), nil
}

// blockEffects is what a block does to the output set. The first transaction is the coinbase,
// whatever it contains, and its inputs are ignored.
type blockEffects struct {
	// writes holds the created outputs and summaries in block order, then the older outputs that the block spent.
	writes       []recordstore.Record
	createdCount int
	// inputs holds the output that each input spent, in block order, or nil if it was not spendable.
	inputs []*recordstore.Record
}

func applyBlock(parent *reader, height external.Height, block *btcutil.Block) (*blockEffects, error) {
	effects, olderInputs := createOutputs(height, block)
	var hashing sync.WaitGroup
	hashing.Go(func() { hashScripts(block, effects.writes) })
	olderRecords, err := effects.resolveOlderInputs(parent, olderInputs)
	hashing.Wait()
	if err != nil {
		return nil, err
	}
	for index, record := range effects.inputs {
		if record != nil && isSpendable(record) {
			record.SpentHeight = height
		} else {
			effects.inputs[index] = nil
		}
	}
	for _, record := range olderRecords {
		if record.SpentHeight == height {
			effects.writes = append(effects.writes, record)
		}
	}
	return effects, nil
}

// olderInput is an input whose txid is not that of an earlier transaction in its block.
type olderInput struct {
	outpoint wire.OutPoint
	// index is the position in blockEffects.inputs.
	index int
}

// createOutputs records the outputs of block without their script hashes, links the inputs that name
// them, and returns the other inputs.
func createOutputs(height external.Height, block *btcutil.Block) (*blockEffects, []olderInput) {
	inputCount, outputCount := 0, 0
	for _, transaction := range block.MsgBlock().Transactions {
		inputCount += len(transaction.TxIn)
		outputCount += len(transaction.TxOut)
		if needsSummary(transaction) {
			outputCount++
		}
	}
	effects := &blockEffects{
		// inputs points into writes, which must never be reallocated.
		writes:       make([]recordstore.Record, 0, outputCount+inputCount),
		createdCount: outputCount,
		inputs:       make([]*recordstore.Record, 0, inputCount),
	}
	olderInputs := make([]olderInput, 0, inputCount)
	created := make(map[chainhash.Hash][]recordstore.Record, len(block.Transactions()))
	for position, transaction := range block.Transactions() {
		inputs, coinbase := transaction.MsgTx().TxIn, position == 0
		if coinbase {
			inputs = nil
		}
		for _, input := range inputs {
			var record *recordstore.Record
			outpoint := input.PreviousOutPoint
			if outputs, found := created[outpoint.Hash]; !found {
				olderInputs = append(olderInputs, olderInput{outpoint, len(effects.inputs)})
			} else if outpoint.Index < uint32(len(outputs)) {
				record = &outputs[outpoint.Index]
			}
			effects.inputs = append(effects.inputs, record)
		}
		start := len(effects.writes)
		effects.writes = appendOutputRecords(effects.writes, transaction, height, coinbase)
		created[*transaction.Hash()] = effects.writes[start:]
		if needsSummary(transaction.MsgTx()) {
			effects.writes = append(effects.writes, newSummary(effects.writes[start:]))
		}
	}
	return effects, olderInputs
}

func appendOutputRecords(records []recordstore.Record, transaction *btcutil.Tx, height external.Height, coinbase bool) []recordstore.Record {
	firstID, suffix := external.NewOutputID(wire.OutPoint{Hash: *transaction.Hash()}), getTxidSuffix(transaction.Hash())
	for vout, output := range transaction.MsgTx().TxOut {
		records = append(records, recordstore.Record{
			ID:          replaceVout(firstID, uint32(vout)),
			TxidSuffix:  suffix,
			Value:       uint64(max(output.Value, 0)),
			Height:      height,
			Coinbase:    coinbase,
			Unspendable: isScriptUnspendable(output.PkScript),
			HasSummary:  needsSummary(transaction.MsgTx()),
		})
	}
	return records
}

// hashScripts completes the records that createOutputs made.
func hashScripts(block *btcutil.Block, records []recordstore.Record) {
	for _, transaction := range block.MsgBlock().Transactions {
		for vout, output := range transaction.TxOut {
			records[vout].ScriptHash = sha256.Sum256(output.PkScript)
		}
		if records = records[len(transaction.TxOut):]; needsSummary(transaction) {
			records = records[1:]
		}
	}
}

// isScriptUnspendable differs from txscript.IsUnspendable, which also includes scripts that do not parse.
func isScriptUnspendable(script []byte) bool {
	return len(script) > txscript.MaxScriptSize || (len(script) > 0 && script[0] == txscript.OP_RETURN)
}

// resolveOlderInputs links inputs to copies of the parent's records, and returns the copies.
// Inputs with equal outpoints share a copy, so only the first can spend it.
func (e *blockEffects) resolveOlderInputs(parent *reader, inputs []olderInput) ([]recordstore.Record, error) {
	ids := make([]external.OutputID, len(inputs))
	positions := make(map[wire.OutPoint]int, len(inputs))
	for position, input := range inputs {
		ids[position] = external.NewOutputID(input.outpoint)
		positions[input.outpoint] = position
	}
	records, err := parent.readRecordsInParallel(ids)
	if err != nil {
		return nil, err
	}
	for _, input := range inputs {
		record := &records[positions[input.outpoint]]
		if record.TxidSuffix == getTxidSuffix(&input.outpoint.Hash) && !isSummary(record) {
			e.inputs[input.index] = record
		}
	}
	return records, nil
}
