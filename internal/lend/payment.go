package lend

import (
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/contracts"
)

const (
	// PaymentVirtualBytes bounds the virtual size of a payment with two outputs. Fees are computed for it.
	PaymentVirtualBytes = 175
	// MigrationVirtualBytes is that bound for a migration.
	MigrationVirtualBytes = 132
	// MinOutputValue is the highest relay dust threshold of any address type.
	MinOutputValue = 546
	// minReleaseValue is the contract's MIN_RELEASE_VALUE.
	minReleaseValue = MinOutputValue + PaymentVirtualBytes
	// OverdueBlocks is the number of external blocks after the first anchor of its block at which an
	// unpaid payout is overdue. A payment normally follows within 11, and its fourth fee within 28.
	OverdueBlocks = 30

	paymentVersion = 2
	// replaceableSequence signals BIP 125 replaceability.
	replaceableSequence = wire.MaxTxInSequenceNum - 2
)

// BuildPayment returns the unsigned transaction that spends a deposit. The contract computes the
// txid of a migration for this form.
func BuildPayment(deposit wire.OutPoint, outputs ...*wire.TxOut) *wire.MsgTx {
	return &wire.MsgTx{Version: paymentVersion, TxIn: []*wire.TxIn{{PreviousOutPoint: deposit, Sequence: replaceableSequence}}, TxOut: outputs}
}

// GetSuccessor returns the output that the payout of a migrated deposit creates.
func GetSuccessor(migration contracts.PayoutView) wire.OutPoint {
	output := wire.NewTxOut(int64(migration.PayeeValue), migration.PayeeScript)
	return wire.OutPoint{Hash: BuildPayment(GetOutpoint(migration.Deposit), output).TxHash()}
}
