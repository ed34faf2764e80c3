package lend

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/wire/v2"
)

// DefaultMaxFee is the highest fee of a payment, in satoshis, unless the operator sets another.
const DefaultMaxFee = 50_000

// ErrStolen means that a deposit was spent by a transaction other than a payment of its payout.
var ErrStolen = errors.New("the deposit is stolen")

// CheckSpend returns an error that wraps ErrStolen unless spend, which spends a deposit, pays what order owes.
// order is nil if the deposit has no payout. The contract sees only that the output is spent, so every
// report of a payment depends on this function.
func CheckSpend(spend *wire.MsgTx, order *PayoutOrder, surplusScript []byte, maxFee uint64) error {
	describeTheft := func(format string, args ...any) error {
		return fmt.Errorf("%w: transaction %s %s", ErrStolen, spend.TxHash(), fmt.Sprintf(format, args...))
	}
	switch {
	case order == nil:
		return describeTheft("spends it without a payout")
	case len(spend.TxIn) != 1: // One output could count for several payouts.
		return describeTheft("has %d inputs, expected 1", len(spend.TxIn))
	case order.MigrationFee > 0:
		migration := BuildPayment(spend.TxIn[0].PreviousOutPoint, wire.NewTxOut(int64(order.PayeeValue), order.PayeeScript))
		if spend.TxHash() != migration.TxHash() {
			return describeTheft("spends it, expected migration %s", migration.TxHash())
		}
		return nil
	}
	owedByScript := map[string]uint64{string(order.PayeeScript): order.PayeeValue}
	owedByScript[string(surplusScript)] += order.SurplusValue
	fee := order.GetDepositValue()
	for vout, output := range spend.TxOut {
		owedValue := owedByScript[string(output.PkScript)]
		if output.Value < MinOutputValue || uint64(output.Value) > owedValue {
			return describeTheft("pays %d satoshis in output %d to script %x, which is owed %d", output.Value, vout, output.PkScript, owedValue)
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
		return describeTheft("pays a fee of %d satoshis, expected at most %d (see --max-fee)", fee, feeLimit)
	}
	return nil
}
