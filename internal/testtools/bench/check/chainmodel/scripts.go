package chainmodel

import (
	"cmp"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
)

// spend is an input in a block.
type spend struct {
	block      *Block
	txid       common.Hash
	inputIndex uint32
}

// ScriptOutput is a spendable output of a script in the filter, in one of the blocks that create it. It repeats the
// data of an Output, so that the outputs of a busy script are scanned in the order of their addresses in memory.
type ScriptOutput struct {
	pinapi.Outpoint
	Value   uint64
	Creator *Block
	// spenders has the blocks that spend the output, on all branches.
	spenders []*Block
}

// indexScript sets the outputs of a script. It follows the last call of addSpends.
func (m *Model) indexScript(scriptHash common.Hash, outpoints []pinapi.Outpoint) {
	var outputs []ScriptOutput
	for _, outpoint := range outpoints {
		if output := m.FindOutput(outpoint); !output.isUnspendable {
			for _, creator := range output.transaction.blocks {
				outputs = append(outputs, ScriptOutput{Outpoint: outpoint, Value: output.value, Creator: creator})
			}
		}
	}
	slices.SortFunc(outputs, func(a, b ScriptOutput) int {
		return cmp.Or(cmp.Compare(a.Creator.Height, b.Creator.Height), a.Txid.Cmp(b.Txid), cmp.Compare(a.Vout, b.Vout))
	})
	for index := range outputs {
		for _, found := range m.FindOutput(outputs[index].Outpoint).spends {
			outputs[index].spenders = append(outputs[index].spenders, found.block)
		}
	}
	m.outputsByScript[scriptHash] = outputs
}

// IterateUnspentOutputs yields the outputs of a script in the filter that are unspent at the pin, by height, txid and vout.
func (m *Model) IterateUnspentOutputs(scriptHash common.Hash) iter.Seq[*ScriptOutput] {
	return func(yield func(*ScriptOutput) bool) {
		outputs := m.outputsByScript[scriptHash]
		for index := range outputs {
			if output := &outputs[index]; m.hasAncestor(output.Creator) && m.findPinnedBlock(output.spenders) == nil && !yield(output) {
				return
			}
		}
	}
}

// GetSpender returns the input that spent outpoint. It is zero unless the output is recently spent at the pin.
func (m *Model) GetSpender(outpoint pinapi.Outpoint) pinapi.Spender {
	output := m.FindOutput(outpoint)
	if m.GetAnswer(output).Status != StatusRecentlySpent {
		return pinapi.Spender{}
	}
	found := m.findPinnedSpend(output)
	return pinapi.Spender{
		Txid: found.txid, InputIndex: found.inputIndex, Height: found.block.Height, Confirmations: m.GetPinHeight() - found.block.Height + 1,
	}
}

// findPinnedSpend returns the spend of output on the pinned chain, or nil.
func (m *Model) findPinnedSpend(output *Output) *spend {
	for index, candidate := range output.spends {
		if m.hasAncestor(candidate.block) {
			return &output.spends[index]
		}
	}
	return nil
}
