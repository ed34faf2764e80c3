package custodian

import (
	"fmt"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/lend"
)

const (
	transactionVersion = 2
	// replaceableSequence signals BIP 125 replaceability.
	replaceableSequence = wire.MaxTxInSequenceNum - 2
	// paymentVirtualBytes bounds the virtual size of a payment with two outputs. Fees are computed for it.
	paymentVirtualBytes = 175
	// minOutputValue is the highest relay dust threshold of any address type.
	minOutputValue = 546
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
func DefaultFeePolicy() FeePolicy { return FeePolicy{MinFeeRate: 2, MaxFee: 50_000} }

func (p FeePolicy) validate() error {
	if p.MaxFee < paymentVirtualBytes || p.MaxFee > btcutil.SatoshiPerBitcoin {
		return fmt.Errorf("the maximum fee is %d, expected %d..%d", p.MaxFee, paymentVirtualBytes, int64(btcutil.SatoshiPerBitcoin))
	}
	if maxRate := p.MaxFee / paymentVirtualBytes; p.MinFeeRate < 1 || p.MinFeeRate > maxRate {
		return fmt.Errorf("the minimum fee rate is %d, expected 1..%d for a maximum fee of %d", p.MinFeeRate, maxRate, p.MaxFee)
	}
	return nil
}

// paymentTerms determines a payment up to its fee.
type paymentTerms struct {
	lend.PayoutOrder
	outpoint                     wire.OutPoint
	witnessScript, surplusScript []byte
}

// signPayment returns the transaction that follows sendCount earlier ones, and its fee. It is
// deterministic (RFC 6979).
func (t paymentTerms) signPayment(key *btcec.PrivateKey, policy FeePolicy, sendCount int) (*wire.MsgTx, int64, error) {
	minFee, value := policy.MinFeeRate*paymentVirtualBytes, int64(t.PayeeValue+t.SurplusValue)
	outputs, fee := t.buildOutputs(minFee, min(minFee<<min(sendCount, maxFeeDoublings), policy.MaxFee))
	if len(outputs) == 0 {
		return nil, 0, fmt.Errorf("a value of %d satoshis does not cover the fee of %d and an output of %d", value, minFee, minOutputValue)
	}
	input := &wire.TxIn{PreviousOutPoint: t.outpoint, Sequence: replaceableSequence}
	transaction := &wire.MsgTx{Version: transactionVersion, TxIn: []*wire.TxIn{input}, TxOut: outputs}
	hashes := txscript.NewTxSigHashes(transaction, txscript.NewCannedPrevOutputFetcher(nil, value))
	signature, err := txscript.RawTxInWitnessSignature(transaction, hashes, 0, value, t.witnessScript, txscript.SigHashAll, key)
	input.Witness = wire.TxWitness{signature, t.witnessScript}
	return transaction, fee, err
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
