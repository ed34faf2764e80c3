package bitcointest

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// listUnspentOutputs returns those of scriptHash, by height, txid and vout.
func (v *naiveView) listUnspentOutputs(scriptHash [32]byte) (listed []bitcoin.ListedOutput) {
	for _, transaction := range v.transactions {
		for vout, output := range transaction.outputs {
			if output.Status == bitcoin.StatusUnspent && output.ScriptHash == scriptHash {
				listed = append(listed, bitcoin.ListedOutput{Outpoint: wire.OutPoint{Hash: transaction.txid, Index: uint32(vout)}, Output: output})
			}
		}
	}
	slices.SortFunc(listed, func(a, b bitcoin.ListedOutput) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), bytes.Compare(a.ID[:], b.ID[:]))
	})
	return listed
}

func (v *naiveView) GetBalance(scriptHash [32]byte, minConfirmations uint32) (balance bitcoin.Balance, _ error) {
	for _, output := range v.listUnspentOutputs(scriptHash) {
		if output.Confirmations >= minConfirmations {
			balance.Value += output.Value
			balance.OutputCount++
		}
	}
	return balance, nil
}

func (v *naiveView) ListOutputs(scriptHash [32]byte, cursor bitcoin.OutputCursor, count int) (bitcoin.OutputPage, error) {
	page := bitcoin.OutputPage{Outputs: []bitcoin.ListedOutput{}}
	for _, output := range v.listUnspentOutputs(scriptHash) {
		position := bitcoin.NewOutputCursor(output.Height, output.ID)
		if bytes.Compare(position[:], cursor[:]) < 0 {
			continue
		}
		if len(page.Outputs) == count {
			page.NextCursor = position
			break
		}
		page.Outputs = append(page.Outputs, output)
	}
	return page, nil
}

func (v *naiveView) GetSpender(id bitcoin.OutputID) (bitcoin.Spender, error) {
	output := v.findVisibleOutput(v.transactions[txidPrefix(id[:])].outputs, id)
	if output.Status != bitcoin.StatusRecentlySpent {
		return bitcoin.Spender{Status: output.Status}, nil
	}
	for _, transaction := range v.pin.Ancestor(output.SpentHeight).Transactions[1:] {
		for index, input := range transaction.TxIn {
			if bitcoin.NewOutputID(input.PreviousOutPoint) == id {
				return bitcoin.Spender{
					Status: output.Status, Txid: transaction.TxHash(), InputIndex: uint32(index),
					Height: output.SpentHeight, Confirmations: uint32(v.pin.Ref.Height-output.SpentHeight) + 1,
				}, nil
			}
		}
	}
	panic("the block that spent an output has no input that names it")
}
