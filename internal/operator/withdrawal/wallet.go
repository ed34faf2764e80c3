package withdrawal

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

// coin is an output of the scanned chain that pays the wallet.
type coin struct {
	publisher.SpentOutput
	height bitcoin.Height
	// spendableHeight is the lowest tip on which a transaction may spend the coin. Only that of a coinbase exceeds height.
	spendableHeight bitcoin.Height
	// spentHeight is 0 while the coin is unspent.
	spentHeight bitcoin.Height
	// isTransferred means that a transfer spent the coin at spentHeight.
	isTransferred bool
}

// transfer is a transaction of the scanned chain that spends only coins of the wallet, and pays only the destination.
type transfer struct {
	txid       chainhash.Hash
	height     bitcoin.Height
	value, fee int64
}

// wallet is the chainreader.Scanner that collects the coins of one script.
type wallet struct {
	script, destination []byte
	coinbaseMaturity    bitcoin.Height
	coins               map[wire.OutPoint]*coin
	transfers           []transfer
}

func (w *wallet) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	for index, transaction := range block.Transactions() {
		w.recordSpends(height, transaction)
		for vout, output := range transaction.MsgTx().TxOut {
			if !bytes.Equal(output.PkScript, w.script) {
				continue
			}
			added := &coin{height: height, spendableHeight: height}
			added.Outpoint, added.Value = wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}, output.Value
			if index == 0 {
				added.spendableHeight += w.coinbaseMaturity - 1
			}
			w.coins[added.Outpoint] = added
		}
	}
}

func (w *wallet) recordSpends(height bitcoin.Height, transaction *btcutil.Tx) {
	inputs, outputs := transaction.MsgTx().TxIn, transaction.MsgTx().TxOut
	isTransfer := len(outputs) == 1 && bytes.Equal(outputs[0].PkScript, w.destination) && w.hasUnspentInputs(transaction.MsgTx())
	var spentValue int64
	for _, input := range inputs {
		if spent := w.coins[input.PreviousOutPoint]; spent != nil {
			spent.spentHeight, spent.isTransferred, spentValue = height, isTransfer, spentValue+spent.Value
		}
	}
	if isTransfer {
		w.transfers = append(w.transfers, transfer{txid: *transaction.Hash(), height: height, value: outputs[0].Value, fee: spentValue - outputs[0].Value})
	}
}

func (w *wallet) DisconnectBlocks(forkHeight bitcoin.Height) {
	w.transfers = slices.DeleteFunc(w.transfers, func(t transfer) bool { return t.height > forkHeight })
	maps.DeleteFunc(w.coins, func(_ wire.OutPoint, c *coin) bool { return c.height > forkHeight })
	for _, c := range w.coins {
		if c.spentHeight > forkHeight {
			c.spentHeight = 0
		}
	}
}

// listUnspentCoins returns the largest first, and in the same order at each call.
func (w *wallet) listUnspentCoins() []*coin {
	unspent := slices.DeleteFunc(slices.Collect(maps.Values(w.coins)), func(c *coin) bool { return c.spentHeight > 0 })
	slices.SortFunc(unspent, func(a, b *coin) int {
		return cmp.Or(cmp.Compare(b.Value, a.Value), bytes.Compare(a.Outpoint.Hash[:], b.Outpoint.Hash[:]), cmp.Compare(a.Outpoint.Index, b.Outpoint.Index))
	})
	return unspent
}

// hasUnspentInputs reports whether transaction can still be mined on the scanned chain.
func (w *wallet) hasUnspentInputs(transaction *wire.MsgTx) bool {
	return !slices.ContainsFunc(transaction.TxIn, func(input *wire.TxIn) bool {
		c := w.coins[input.PreviousOutPoint]
		return c == nil || c.spentHeight > 0
	})
}

// hasConflictingSpend reports whether a transaction other than a transfer has spent an input of transaction.
func (w *wallet) hasConflictingSpend(transaction *wire.MsgTx) bool {
	return slices.ContainsFunc(transaction.TxIn, func(input *wire.TxIn) bool {
		c := w.coins[input.PreviousOutPoint]
		return c != nil && c.spentHeight > 0 && !c.isTransferred
	})
}
