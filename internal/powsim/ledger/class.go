package ledger

import (
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// Class is a bit set of kinds of submitted transactions. The values are part of the block format.
type Class uint8

const (
	// Payments have no OP_RETURN output.
	Payments Class = 1 << iota
	// Anchors have an OP_RETURN output.
	Anchors
)

// Contains reports whether transaction is of a kind in c.
func (c Class) Contains(transaction *btcutil.Tx) bool {
	isDataCarrier := func(output *wire.TxOut) bool {
		return len(output.PkScript) > 0 && output.PkScript[0] == txscript.OP_RETURN
	}
	if slices.ContainsFunc(transaction.MsgTx().TxOut, isDataCarrier) {
		return c&Anchors != 0
	}
	return c&Payments != 0
}

// EvictPending removes the transactions of class from the mempool, with their descendants.
func (l *Ledger) EvictPending(class Class) {
	l.pool.entries = slices.DeleteFunc(l.pool.entries, func(pending *entry) bool { return class.Contains(pending.transaction) })
	l.SetTip(bitcoin.Height(l.nextHeight-1), l.medianTime, nil)
}
