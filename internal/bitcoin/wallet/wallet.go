// Package wallet follows the coins of one output script on the external chain.
package wallet

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// Coin is an output of the scanned chain that pays the wallet.
type Coin struct {
	Outpoint wire.OutPoint
	Value    int64
	Script   []byte
	Height   bitcoin.Height
	// SpendableHeight is the lowest tip on which a transaction may spend the coin. Only that of a coinbase exceeds Height.
	SpendableHeight bitcoin.Height
	// SpentHeight is 0 while the coin is unspent. Otherwise Spender spent it there.
	SpentHeight bitcoin.Height
	Spender     chainhash.Hash
}

// Wallet is the chainreader.Scanner that collects the coins of its scripts. It can be stored with encoding/gob.
type Wallet struct {
	HasScript        map[string]bool
	CoinbaseMaturity bitcoin.Height
	Coins            map[wire.OutPoint]*Coin
}

// New returns an empty Wallet on the network of params.
func New(params *chaincfg.Params, scripts ...[]byte) *Wallet {
	w := &Wallet{make(map[string]bool), bitcoin.Height(params.CoinbaseMaturity), make(map[wire.OutPoint]*Coin)}
	for _, script := range scripts {
		w.HasScript[string(script)] = true
	}
	return w
}

// ConnectBlock implements chainreader.Scanner.
func (w *Wallet) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	for index, transaction := range block.Transactions() {
		for _, input := range transaction.MsgTx().TxIn {
			if spent := w.Coins[input.PreviousOutPoint]; spent != nil {
				spent.SpentHeight, spent.Spender = height, *transaction.Hash()
			}
		}
		for vout, output := range transaction.MsgTx().TxOut {
			if !w.HasScript[string(output.PkScript)] {
				continue
			}
			outpoint := wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}
			added := &Coin{Outpoint: outpoint, Value: output.Value, Script: bytes.Clone(output.PkScript), Height: height, SpendableHeight: height}
			if index == 0 {
				added.SpendableHeight += w.CoinbaseMaturity - 1
			}
			w.Coins[outpoint] = added
		}
	}
}

// DisconnectBlocks implements chainreader.Scanner.
func (w *Wallet) DisconnectBlocks(forkHeight bitcoin.Height) {
	maps.DeleteFunc(w.Coins, func(_ wire.OutPoint, c *Coin) bool { return c.Height > forkHeight })
	for _, c := range w.Coins {
		if c.SpentHeight > forkHeight {
			c.SpentHeight, c.Spender = 0, chainhash.Hash{}
		}
	}
}

// ListUnspentCoins returns the largest first, and in the same order at each call.
func (w *Wallet) ListUnspentCoins() []*Coin {
	unspent := slices.DeleteFunc(slices.Collect(maps.Values(w.Coins)), func(c *Coin) bool { return c.SpentHeight > 0 })
	slices.SortFunc(unspent, func(a, b *Coin) int {
		return cmp.Or(cmp.Compare(b.Value, a.Value), bytes.Compare(a.Outpoint.Hash[:], b.Outpoint.Hash[:]), cmp.Compare(a.Outpoint.Index, b.Outpoint.Index))
	})
	return unspent
}

// IsUnspent reports whether outpoint is an unspent coin of w.
func (w *Wallet) IsUnspent(outpoint wire.OutPoint) bool {
	return w.Coins[outpoint] != nil && w.Coins[outpoint].SpentHeight == 0
}

// HasUnspentInputs reports whether transaction, which spends coins of w, can still be mined on the scanned chain.
func (w *Wallet) HasUnspentInputs(transaction *wire.MsgTx) bool {
	return !slices.ContainsFunc(transaction.TxIn, func(input *wire.TxIn) bool { return !w.IsUnspent(input.PreviousOutPoint) })
}

// ContainsTransaction reports whether transaction, which spends coins of w, is on the scanned chain.
func (w *Wallet) ContainsTransaction(transaction *wire.MsgTx) bool {
	c := w.Coins[transaction.TxIn[0].PreviousOutPoint]
	return c != nil && c.Spender == transaction.TxHash()
}
