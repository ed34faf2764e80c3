package chainmodel

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
)

// spend is an input in a block.
type spend struct {
	block      *Block
	txid       common.Hash
	inputIndex uint32
}

// ListScriptOutpoints returns the outputs of a script in the filter, on all branches and in no order.
func (m *Model) ListScriptOutpoints(scriptHash common.Hash) []pinapi.Outpoint {
	return m.outpointsByScript[scriptHash]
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
		if m.IsPinned(candidate.block.Height, candidate.block.Hash) {
			return &output.spends[index]
		}
	}
	return nil
}
