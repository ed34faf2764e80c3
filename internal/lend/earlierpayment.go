package lend

import (
	"context"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/contracts"
)

// Before contract version 4 the custodian chose the fee of a payment, and the contract read every spend as PAID.
// This file judges the spends of those earlier payouts.

// DefaultMaxFee is the highest fee of an earlier payment or of a child, in satoshis, unless the operator sets another.
const DefaultMaxFee = 50_000

// BuildPayment returns an unsigned transaction that spends a deposit, in the form of an earlier payment.
func BuildPayment(deposit wire.OutPoint, outputs ...*wire.TxOut) *wire.MsgTx {
	return &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{PreviousOutPoint: deposit, Sequence: ReplaceableSequence}}, TxOut: outputs}
}

// checkEarlierPayment returns the reason why spend does not pay what order owes, or nil.
func checkEarlierPayment(spend *wire.MsgTx, order *PayoutOrder, maxFee uint64) error {
	switch {
	case len(spend.TxIn) != 1: // One output could count for several payouts.
		return fmt.Errorf("has %d inputs, expected 1", len(spend.TxIn))
	case order.MigrationFee > 0:
		migration := BuildPayment(spend.TxIn[0].PreviousOutPoint, wire.NewTxOut(int64(order.PayeeValue), order.PayeeScript))
		if spend.TxHash() != migration.TxHash() {
			return fmt.Errorf("spends it, expected migration %s", migration.TxHash())
		}
		return nil
	}
	owedByScript := map[string]uint64{string(order.PayeeScript): order.PayeeValue}
	owedByScript[string(order.SurplusScript)] += order.SurplusValue
	fee := order.GetDepositValue()
	for vout, output := range spend.TxOut {
		owedValue := owedByScript[string(output.PkScript)]
		if output.Value < MinOutputValue || uint64(output.Value) > owedValue {
			return fmt.Errorf("pays %d satoshis in output %d to script %x, which is owed %d", output.Value, vout, output.PkScript, owedValue)
		}
		owedByScript[string(output.PkScript)] -= uint64(output.Value)
		fee -= uint64(output.Value)
	}
	// A share that the fee leaves below MinOutputValue gets no output, and adds to the fee.
	feeLimit := maxFee
	if order.SurplusValue < MinOutputValue {
		feeLimit += order.SurplusValue
	} else if len(spend.TxOut) == 1 {
		feeLimit += min(order.PayeeValue, MinOutputValue-1)
	}
	if fee > feeLimit {
		return fmt.Errorf("pays a fee of %d satoshis, expected at most %d (see --max-fee)", fee, feeLimit)
	}
	return nil
}

// FindPinnedPayment returns the transaction of BuildPayment's form that pays an earlier payout and has an output at the pin, or nil.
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
		return checkEarlierPayment(payment, &order, maxFee) != nil
	})
}
