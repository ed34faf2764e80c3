package custodian

import (
	"context"
	"fmt"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/lend"
)

const (
	paymentVirtualBytes = lend.PaymentVirtualBytes
	minOutputValue      = lend.MinOutputValue
	// maxFeeDoublings takes every valid FeePolicy to its MaxFee, without overflow.
	maxFeeDoublings = 32
)

// FeePolicy sets the external fee of a payment, in satoshis.
type FeePolicy struct {
	// MinFeeRate is the fee of the first attempt, per virtual byte.
	MinFeeRate int64
	MaxFee     int64
}

// DefaultFeePolicy returns the defaults of `pinchain custodian`.
func DefaultFeePolicy() FeePolicy { return FeePolicy{MinFeeRate: 2, MaxFee: lend.DefaultMaxFee} }

func (p FeePolicy) validate() error {
	if p.MaxFee < paymentVirtualBytes || p.MaxFee > btcutil.SatoshiPerBitcoin {
		return fmt.Errorf("the maximum fee is %d, expected %d..%d", p.MaxFee, paymentVirtualBytes, int64(btcutil.SatoshiPerBitcoin))
	}
	if maxRate := p.MaxFee / paymentVirtualBytes; p.MinFeeRate < 1 || p.MinFeeRate > maxRate {
		return fmt.Errorf("the minimum fee rate is %d, expected 1..%d for a maximum fee of %d", p.MinFeeRate, maxRate, p.MaxFee)
	}
	return nil
}

// getHighestAcceptedFee also covers the payments of another custodian, or of an earlier process, with the default policy.
func (p FeePolicy) getHighestAcceptedFee() int64 { return max(p.MaxFee, lend.DefaultMaxFee) }

// paymentTerms determines a payment up to its fee.
type paymentTerms struct {
	lend.PayoutOrder
	outpoint wire.OutPoint
	// scheme is that of the deposit's key version.
	scheme        lend.DepositScheme
	surplusScript []byte
	// relayFeeRate is the lowest rate that an external peer accepts, in satoshis per 1,000 virtual bytes.
	relayFeeRate int64
	// minReplacementFee is twice the fee of the previous payment, or the fee of the payment that is repeated.
	minReplacementFee int64
}

func (t paymentTerms) getRelayFee() int64 { return (t.relayFeeRate*paymentVirtualBytes + 999) / 1000 }

// buildPayment returns the unsigned transaction that follows sendCount earlier ones, and its fee.
func (t paymentTerms) buildPayment(policy FeePolicy, sendCount int) (*wire.MsgTx, int64, error) {
	if t.MigrationFee > 0 {
		return lend.BuildPayment(t.outpoint, wire.NewTxOut(int64(t.PayeeValue), t.PayeeScript)), int64(t.MigrationFee), nil
	}
	// A small payout pays the fee that it can, down to the lowest that external nodes relay.
	affordableFee := int64(t.PayeeValue) - minOutputValue
	if t.SurplusValue >= minOutputValue {
		affordableFee += int64(t.SurplusValue)
	}
	minFee := max(paymentVirtualBytes, min(policy.MinFeeRate*paymentVirtualBytes, affordableFee))
	targetFee := max(minFee<<min(sendCount, maxFeeDoublings), t.minReplacementFee, t.getRelayFee())
	outputs, fee := t.buildOutputs(minFee, min(targetFee, policy.MaxFee))
	if len(outputs) == 0 {
		return nil, 0, fmt.Errorf("a value of %d satoshis does not cover the fee of %d and an output of %d", t.PayeeValue+t.SurplusValue, minFee, minOutputValue)
	}
	return lend.BuildPayment(t.outpoint, outputs...), fee, nil
}

func (t paymentTerms) signPayment(ctx context.Context, signer Signer, payment *wire.MsgTx) error {
	deposit := wire.NewTxOut(int64(t.GetDepositValue()), t.scheme.BuildOutputScript(t.Account))
	return signer.signTransaction(ctx, payment, deposit, t.scheme.BuildWitnessScript(t.Account))
}

// buildOutputs adds a share that is too small for an output to the fee. The first remaining output
// pays the rest: enough to reach minFee, and toward targetFee at most half of its value.
func (t paymentTerms) buildOutputs(minFee, targetFee int64) (outputs []*wire.TxOut, fee int64) {
	fee = int64(t.PayeeValue + t.SurplusValue)
	addOutput := func(value, minValue int64, script []byte) {
		if value >= minValue {
			outputs, fee = append(outputs, wire.NewTxOut(value, script)), fee-value
		}
	}
	addOutput(int64(t.PayeeValue), minOutputValue+minFee, t.PayeeScript)
	addOutput(int64(t.SurplusValue), minOutputValue, t.surplusScript)
	if len(outputs) == 0 {
		return nil, 0
	}
	first := outputs[0]
	deduction := max(0, minFee-fee, min(targetFee-fee, first.Value/2, first.Value-minOutputValue))
	if first.Value -= deduction; first.Value < minOutputValue {
		return nil, 0
	}
	return outputs, fee + deduction
}
