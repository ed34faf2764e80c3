package lend

import (
	"context"
	"slices"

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

// FindPinnedPayment returns the transaction of BuildPayment's form that pays payout and has an output at the pin, or nil.
// The fee determines the txid, so it tries each fee that CheckSpend accepts, lowest first.
func (r *Reader) FindPinnedPayment(ctx context.Context, payout contracts.PayoutView, maxFee uint64) (*wire.MsgTx, error) {
	lastDeduction := int64(min(maxFee, payout.Deposit.Value))
	for deduction := int64(0); deduction <= lastDeduction; {
		var payments []*wire.MsgTx
		var outpoints []wire.OutPoint
		for ; deduction <= lastDeduction && len(payments) < outputBatchLength-1; deduction++ {
			for _, payment := range listCandidatePayments(payout, deduction, maxFee) {
				payments, outpoints = append(payments, payment), append(outpoints, wire.OutPoint{Hash: payment.TxHash()})
			}
		}
		pinned, err := r.filterPinnedOutputs(ctx, outpoints)
		if err != nil {
			return nil, err
		} else if len(pinned) > 0 {
			return payments[slices.Index(outpoints, pinned[0])], nil
		}
	}
	return nil, nil
}

// listCandidatePayments returns the at most two valid payments of payout whose first output is deduction below its share.
func listCandidatePayments(payout contracts.PayoutView, deduction int64, maxFee uint64) []*wire.MsgTx {
	outpoint, order := GetOutpoint(payout.Deposit), NewPayoutOrder(payout)
	payments := []*wire.MsgTx{BuildPayment(outpoint, wire.NewTxOut(int64(payout.PayeeValue)-deduction, payout.PayeeScript))}
	if payout.SurplusValue >= MinOutputValue {
		payments[0].AddTxOut(wire.NewTxOut(int64(payout.SurplusValue), payout.SurplusScript))
		payments = append(payments, BuildPayment(outpoint, wire.NewTxOut(int64(payout.SurplusValue)-deduction, payout.SurplusScript)))
	}
	return slices.DeleteFunc(payments, func(payment *wire.MsgTx) bool {
		return CheckSpend(payment, &order, payout.SurplusScript, maxFee) != nil
	})
}
