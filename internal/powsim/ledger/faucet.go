package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

const (
	// FaucetTag selects the script of the faucet's outputs: block rewards and change.
	FaucetTag traffic.Tag = 1
	// maxPaymentCount P2WSH outputs fit in maxTransactionWeight.
	maxPaymentCount = 2000
)

// SumPayments returns the total value of payments, or errkind.ErrInvalid if it is out of range.
func SumPayments(payments []wire.TxOut) (int64, error) {
	var total int64
	for index, payment := range payments {
		if payment.Value < 0 || payment.Value > btcutil.MaxSatoshi-total {
			return 0, errkind.Invalidf("payment %d has value %d, expected 0..%d", index, payment.Value, btcutil.MaxSatoshi-total)
		}
		total += payment.Value
	}
	return total, nil
}

// Pay adds a faucet transaction to the mempool, and returns the outpoint of each of payments. The
// transaction's last output is the change. Every error wraps errkind.ErrInvalid.
//
// The faucet uses its outputs in rotation, so consecutive payments do not depend on each other.
func (l *Ledger) Pay(payments []wire.TxOut) ([]wire.OutPoint, error) {
	if len(payments) < 1 || len(payments) > maxPaymentCount {
		return nil, errkind.Invalidf("payment count is %d, expected 1..%d", len(payments), maxPaymentCount)
	}
	total, err := SumPayments(payments)
	if err != nil {
		return nil, err
	}
	transaction, err := l.fundPayments(payments, total)
	if err != nil {
		l.refillFaucetQueue()
		if transaction, err = l.fundPayments(payments, total); err != nil {
			return nil, err
		}
	}
	candidate, _, err := l.checkTransaction(transaction)
	if err != nil {
		return nil, err
	}
	if err := l.admitEntry(candidate); err != nil {
		return nil, err
	}
	outpoints := make([]wire.OutPoint, len(payments)+1)
	for index := range outpoints {
		outpoints[index] = wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(index)}
	}
	l.faucetQueue = append(l.faucetQueue, outpoints[len(payments)])
	return outpoints[:len(payments)], nil
}

// fundPayments dequeues faucet outputs until they cover total and the fee.
func (l *Ledger) fundPayments(payments []wire.TxOut, total int64) (*btcutil.Tx, error) {
	message := &wire.MsgTx{Version: 2}
	for _, payment := range payments {
		message.AddTxOut(&payment)
	}
	change := wire.NewTxOut(0, FaucetTag.BuildOutputScript())
	message.AddTxOut(change)
	var inputValue int64
	for len(l.faucetQueue) > 0 {
		outpoint := l.faucetQueue[0]
		l.faucetQueue = l.faucetQueue[1:]
		value := l.getSpendableValue(outpoint)
		if value == 0 {
			continue
		}
		inputValue += value
		message.AddTxIn(wire.NewTxIn(&outpoint, nil, FaucetTag.BuildWitness()))
		transaction := btcutil.NewTx(message)
		change.Value = inputValue - total - computeMinFee(blockchain.GetTransactionWeight(transaction))
		if change.Value >= 0 {
			return transaction, nil
		}
	}
	return nil, errkind.Invalidf("the faucet holds %d satoshis, less than the requested %d plus the fee", inputValue, total)
}

// getSpendableValue returns 0 for an output that is missing, spent or immature.
func (l *Ledger) getSpendableValue(outpoint wire.OutPoint) int64 {
	output := l.findOutput(outpoint)
	if output == nil || l.pool.spenders[outpoint] != nil ||
		output.IsCoinBase() && l.nextHeight-output.BlockHeight() < int32(l.params.CoinbaseMaturity) {
		return 0
	}
	return output.Amount()
}

// refillFaucetQueue scans the whole ledger. The resulting order does not depend on map order.
func (l *Ledger) refillFaucetQueue() {
	script := FaucetTag.BuildOutputScript()
	enqueueOutputs := func(txid chainhash.Hash, outputs []*wire.TxOut) {
		for index, output := range outputs {
			outpoint := wire.OutPoint{Hash: txid, Index: uint32(index)}
			if bytes.Equal(output.PkScript, script) && l.getSpendableValue(outpoint) > 0 {
				l.faucetQueue = append(l.faucetQueue, outpoint)
			}
		}
	}
	for txid, transaction := range l.confirmed {
		enqueueOutputs(txid, transaction.outputs)
	}
	for txid, pending := range l.pool.byTxid {
		enqueueOutputs(txid, pending.transaction.MsgTx().TxOut)
	}
	slices.SortFunc(l.faucetQueue, func(a, b wire.OutPoint) int {
		return cmp.Or(cmp.Compare(l.getSpendableValue(b), l.getSpendableValue(a)), bytes.Compare(a.Hash[:], b.Hash[:]), cmp.Compare(a.Index, b.Index))
	})
}
