package bitcointest

import (
	"context"
	"crypto/sha256"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// GetView returns NewView of the block with pinHash, or errkind.ErrUnavailable.
func (c *Chain) GetView(pinHash chainhash.Hash) (bitcoin.View, error) {
	pin := c.GetBlock(pinHash)
	if pin == nil {
		return nil, errkind.Unavailablef("external block %s was not mined", pinHash)
	}
	return c.NewView(pin), nil
}

// GetHistoricalView is GetView with the observer's signature.
func (c *Chain) GetHistoricalView(_ context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	return c.GetView(pinHash)
}

// WaitView is GetView with the observer's signature. It does not wait.
func (c *Chain) WaitView(_ context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	return c.GetView(pinHash)
}

// NewView replays the chain that ends at pin into a map. Releasing the view is optional.
//
// It is the reference for invalid blocks too: an input that names no unspent output has no
// effect, a repeated txid replaces the earlier outputs, and a negative value counts as 0.
func (c *Chain) NewView(pin *Block) bitcoin.ScriptView {
	view := &naiveView{pin: pin, spentWindow: c.spentWindow, transactions: map[txidPrefix]naiveTransaction{}}
	for _, block := range pin.ListBlocksAbove(0) {
		for index, transaction := range block.Transactions {
			if index > 0 {
				view.spendInputs(transaction, block.Ref.Height)
			}
			view.createOutputs(transaction, block.Ref.Height, index == 0)
		}
	}
	return view
}

type txidPrefix [bitcoin.OutputIDPrefixBytes]byte

func getTxidPrefix(txid chainhash.Hash) txidPrefix {
	word := bitcoin.ToDisplayOrder(txid)
	return txidPrefix(word[:])
}

type naiveTransaction struct {
	txid    chainhash.Hash
	outputs []bitcoin.Output
}

type naiveView struct {
	pin          *Block
	spentWindow  uint32
	transactions map[txidPrefix]naiveTransaction
}

func (v *naiveView) spendInputs(transaction *wire.MsgTx, height bitcoin.Height) {
	for _, input := range transaction.TxIn {
		outputs, vout := v.listOutputs(input.PreviousOutPoint.Hash), int(input.PreviousOutPoint.Index)
		if vout < len(outputs) && outputs[vout].Status == bitcoin.StatusUnspent {
			outputs[vout].Status, outputs[vout].SpentHeight = bitcoin.StatusRecentlySpent, height
		}
	}
}

func (v *naiveView) createOutputs(transaction *wire.MsgTx, height bitcoin.Height, coinbase bool) {
	created := naiveTransaction{txid: transaction.TxHash()}
	for vout, output := range transaction.TxOut {
		status, script := bitcoin.StatusUnspent, output.PkScript
		if len(script) > txscript.MaxScriptSize || (len(script) > 0 && script[0] == txscript.OP_RETURN) {
			status = bitcoin.StatusUnspendable
		}
		created.outputs = append(created.outputs, bitcoin.Output{
			ID:            bitcoin.NewOutputID(wire.OutPoint{Hash: created.txid, Index: uint32(vout)}),
			Status:        status,
			Value:         uint64(max(output.Value, 0)),
			ScriptHash:    sha256.Sum256(script),
			Height:        height,
			Confirmations: uint32(v.pin.Ref.Height-height) + 1,
			Coinbase:      coinbase,
		})
	}
	v.transactions[getTxidPrefix(created.txid)] = created
}

// listOutputs returns every output of txid, including those that left the spent window.
func (v *naiveView) listOutputs(txid chainhash.Hash) []bitcoin.Output {
	if transaction := v.transactions[getTxidPrefix(txid)]; transaction.txid == txid {
		return transaction.outputs
	}
	return nil
}

func (v *naiveView) isVisible(output bitcoin.Output) bool {
	switch output.Status {
	case bitcoin.StatusRecentlySpent:
		return uint32(v.pin.Ref.Height-output.SpentHeight) < v.spentWindow
	case bitcoin.StatusUnspendable:
		return uint32(v.pin.Ref.Height-output.Height) < v.spentWindow
	default:
		return true
	}
}

func (v *naiveView) findVisibleOutput(outputs []bitcoin.Output, id bitcoin.OutputID) bitcoin.Output {
	for _, output := range outputs {
		if output.ID == id && v.isVisible(output) {
			return output
		}
	}
	return bitcoin.Output{}
}

func (v *naiveView) Pin() bitcoin.BlockRef { return v.pin.Ref }

func (v *naiveView) GetOutput(outpoint wire.OutPoint) (bitcoin.Output, error) {
	return v.findVisibleOutput(v.listOutputs(outpoint.Hash), bitcoin.NewOutputID(outpoint)), nil
}

func (v *naiveView) GetOutputs(outpoints []wire.OutPoint, outputs []bitcoin.Output) error {
	for index, outpoint := range outpoints {
		outputs[index], _ = v.GetOutput(outpoint)
	}
	return nil
}

func (v *naiveView) GetOutputsByID(ids []bitcoin.OutputID, outputs []bitcoin.Output) error {
	for index, id := range ids {
		outputs[index] = v.findVisibleOutput(v.transactions[txidPrefix(id[:])].outputs, id)
	}
	return nil
}

func (v *naiveView) GetConfirmationsBatch(txids []chainhash.Hash, counts []uint32) (err error) {
	for index := 0; index < len(txids) && err == nil; index++ {
		counts[index], err = v.GetConfirmations(txids[index])
	}
	return err
}

func (v *naiveView) GetConfirmations(txid chainhash.Hash) (uint32, error) {
	for _, output := range v.listOutputs(txid) {
		if v.isVisible(output) {
			return output.Confirmations, nil
		}
	}
	return 0, nil
}

func (v *naiveView) GetHeader(height bitcoin.Height) (wire.BlockHeader, bool) {
	if height > v.pin.Ref.Height {
		return wire.BlockHeader{}, false
	}
	return v.pin.Ancestor(height).Header, true
}

func (v *naiveView) ContainsBlock(blockHash chainhash.Hash) bool {
	for block := v.pin; block != nil; block = block.Parent {
		if block.Ref.Hash == blockHash {
			return true
		}
	}
	return false
}

func (v *naiveView) Release() {}
