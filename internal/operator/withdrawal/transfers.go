package withdrawal

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
)

// transfer is a transaction of the scanned chain that spends only coins of the wallet, and pays only the destination.
type transfer struct {
	txid       chainhash.Hash
	height     bitcoin.Height
	value, fee int64
}

// transferScanner is the chainreader.Scanner that collects the coins and the transfers of a wallet.
type transferScanner struct {
	*wallet.Wallet
	destination []byte
	transfers   []transfer
}

func (s *transferScanner) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	s.Wallet.ConnectBlock(height, block)
	for _, transaction := range block.Transactions() {
		inputs, outputs := transaction.MsgTx().TxIn, transaction.MsgTx().TxOut
		if len(outputs) != 1 || !bytes.Equal(outputs[0].PkScript, s.destination) ||
			slices.ContainsFunc(inputs, func(input *wire.TxIn) bool { return s.Coins[input.PreviousOutPoint] == nil }) {
			continue
		}
		mined := transfer{txid: *transaction.Hash(), height: height, value: outputs[0].Value, fee: -outputs[0].Value}
		for _, input := range inputs {
			mined.fee += s.Coins[input.PreviousOutPoint].Value
		}
		s.transfers = append(s.transfers, mined)
	}
}

func (s *transferScanner) DisconnectBlocks(forkHeight bitcoin.Height) {
	s.Wallet.DisconnectBlocks(forkHeight)
	s.transfers = slices.DeleteFunc(s.transfers, func(t transfer) bool { return t.height > forkHeight })
}

// hasConflictingSpend reports whether a transaction other than a transfer has spent an input of transaction.
func (s *transferScanner) hasConflictingSpend(transaction *wire.MsgTx) bool {
	return slices.ContainsFunc(transaction.TxIn, func(input *wire.TxIn) bool {
		c := s.Coins[input.PreviousOutPoint]
		return c != nil && c.SpentHeight > 0 && !slices.ContainsFunc(s.transfers, func(t transfer) bool { return t.txid == c.Spender })
	})
}
