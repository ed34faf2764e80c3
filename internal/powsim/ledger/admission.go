package ledger

import (
	"fmt"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// These four limits are Bitcoin's usual relay policy. The rate is in satoshis per virtual byte.
	minFeeRate           = 1
	maxTransactionWeight = 400_000
	maxSigOpCost         = blockchain.MaxBlockSigOpsCost / 5
	maxReplacedCount     = 100
	// maxMempoolWeight also bounds the work of SetTip.
	maxMempoolWeight = 16 * blockchain.MaxBlockWeight
)

// Rejection is the reason for which the mempool refused a transaction. It wraps errkind.ErrInvalid.
type Rejection struct {
	Code   wire.RejectCode
	Reason string
}

func (r *Rejection) Error() string { return "transaction rejected: " + r.Reason }

func (r *Rejection) Unwrap() error { return errkind.ErrInvalid }

func rejectf(code wire.RejectCode, format string, args ...any) error {
	return &Rejection{code, fmt.Sprintf(format, args...)}
}

// Submit validates transaction, runs its scripts and adds it to the mempool, replacing conflicting
// transactions if it pays enough. A known transaction is not an error. Every error is a *Rejection.
func (l *Ledger) Submit(transaction *btcutil.Tx) error {
	if txid := *transaction.Hash(); l.confirmed[txid] != nil || l.pool.byTxid[txid] != nil {
		return nil
	}
	candidate, inputs, err := l.checkTransaction(transaction)
	if err != nil {
		return err
	}
	if err := runScripts(transaction.MsgTx(), inputs); err != nil {
		return err
	}
	return l.admitEntry(candidate)
}

// checkTransaction applies the rules of the next block, except for scripts. It returns the
// outputs that transaction spends.
func (l *Ledger) checkTransaction(transaction *btcutil.Tx) (*entry, *blockchain.UtxoViewpoint, error) {
	weight := blockchain.GetTransactionWeight(transaction)
	if weight > maxTransactionWeight {
		return nil, nil, rejectf(wire.RejectNonstandard, "weight is %d, expected at most %d", weight, maxTransactionWeight)
	}
	if err := blockchain.CheckTransactionSanity(transaction); err != nil {
		return nil, nil, rejectf(wire.RejectInvalid, "%v", err)
	}
	if !blockchain.IsFinalizedTransaction(transaction, l.nextHeight, l.medianTime) {
		return nil, nil, rejectf(wire.RejectNonstandard, "lock time %d is not reached", transaction.MsgTx().LockTime)
	}
	inputs, err := l.resolveInputs(transaction.MsgTx())
	if err != nil {
		return nil, nil, err
	}
	fee, err := blockchain.CheckTransactionInputs(transaction, l.nextHeight, inputs, l.params)
	if err != nil {
		return nil, nil, rejectf(wire.RejectInvalid, "%v", err)
	}
	sigOpCost, err := blockchain.GetSigOpCost(transaction, false, inputs, true, true)
	if err != nil {
		return nil, nil, rejectf(wire.RejectInvalid, "%v", err)
	}
	if sigOpCost > maxSigOpCost {
		return nil, nil, rejectf(wire.RejectNonstandard, "signature operation cost is %d, expected at most %d", sigOpCost, maxSigOpCost)
	}
	return &entry{transaction: transaction, fee: fee, weight: weight, sigOpCost: sigOpCost}, inputs, nil
}

func (l *Ledger) resolveInputs(message *wire.MsgTx) (*blockchain.UtxoViewpoint, error) {
	inputs := blockchain.NewUtxoViewpoint()
	for _, input := range message.TxIn {
		output := l.findOutput(input.PreviousOutPoint)
		if output == nil {
			return nil, rejectf(wire.RejectInvalid, "input %s is missing or spent", input.PreviousOutPoint)
		}
		inputs.Entries()[input.PreviousOutPoint] = output
		if uint32(message.Version) < 2 || input.Sequence&wire.SequenceLockTimeDisabled != 0 {
			continue // BIP 68 does not apply.
		}
		if input.Sequence&wire.SequenceLockTimeIsSeconds != 0 {
			return nil, rejectf(wire.RejectNonstandard, "input %s has a relative lock in seconds, which is not supported", input.PreviousOutPoint)
		}
		if blockCount := int32(input.Sequence & wire.SequenceLockTimeMask); output.BlockHeight()+blockCount > l.nextHeight {
			return nil, rejectf(wire.RejectNonstandard, "input %s is locked for %d blocks", input.PreviousOutPoint, blockCount)
		}
	}
	return inputs, nil
}

func runScripts(message *wire.MsgTx, inputs *blockchain.UtxoViewpoint) error {
	signatureHashes := txscript.NewTxSigHashes(message, inputs)
	for index, input := range message.TxIn {
		output := inputs.LookupEntry(input.PreviousOutPoint)
		engine, err := txscript.NewEngine(output.PkScript(), message, index, txscript.StandardVerifyFlags, nil, signatureHashes, output.Amount(), inputs)
		if err == nil {
			err = engine.Execute()
		}
		if err != nil {
			return rejectf(wire.RejectInvalid, "script of input %d failed: %v", index, err)
		}
	}
	return nil
}

func computeMinFee(weight int64) int64 {
	return minFeeRate * ((weight + blockchain.WitnessScaleFactor - 1) / blockchain.WitnessScaleFactor)
}

// admitEntry applies the fee rules, including those of BIP 125. Every transaction is replaceable.
func (l *Ledger) admitEntry(candidate *entry) error {
	conflicts := l.pool.listConflicts(candidate.transaction)
	if len(conflicts) > maxReplacedCount {
		return rejectf(wire.RejectNonstandard, "it would replace more than %d transactions", maxReplacedCount)
	}
	requiredFee, poolWeight := computeMinFee(candidate.weight), l.pool.weight+candidate.weight
	for _, conflict := range conflicts {
		requiredFee += conflict.fee
		poolWeight -= conflict.weight
		for _, input := range candidate.transaction.MsgTx().TxIn {
			if input.PreviousOutPoint.Hash == *conflict.transaction.Hash() {
				return rejectf(wire.RejectInvalid, "input %s belongs to a transaction that it replaces", input.PreviousOutPoint)
			}
			if l.pool.spenders[input.PreviousOutPoint] == conflict && candidate.getFeeRate() <= conflict.getFeeRate() {
				return rejectf(wire.RejectInsufficientFee, "fee rate does not exceed that of the conflicting transaction %s", conflict.transaction.Hash())
			}
		}
	}
	if candidate.fee < requiredFee {
		return rejectf(wire.RejectInsufficientFee, "fee is %d satoshis, expected at least %d", candidate.fee, requiredFee)
	}
	if poolWeight > maxMempoolWeight {
		return rejectf(wire.RejectInsufficientFee, "the mempool is at its weight limit of %d", maxMempoolWeight)
	}
	for _, conflict := range conflicts {
		l.pool.removeEntry(conflict)
	}
	l.pool.insertEntry(candidate, l.allocateSequence())
	return nil
}

// getFeeRate returns the fee per 1,000 weight units.
func (e *entry) getFeeRate() int64 { return e.fee * 1000 / e.weight }
