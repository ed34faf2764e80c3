// Package ledger tracks coinbases and submitted transactions, in the chain and in the mempool, and
// pays from the faucet.
//
// Background outputs are not in the ledger, so no submitted transaction can spend one, and the two
// kinds of traffic never conflict.
//
// Invariant after SetTip: the mempool, in its order, is valid in the next block.
package ledger

import (
	"bytes"
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// confirmedTransaction keeps its spent outputs, so that a reorg of any depth needs no undo data.
type confirmedTransaction struct {
	outputs  []*wire.TxOut
	spent    []bool
	height   int32
	coinbase bool
}

// Ledger is the state of one chain. It is not safe for concurrent use.
type Ledger struct {
	params     *chaincfg.Params
	confirmed  map[chainhash.Hash]*confirmedTransaction
	nextHeight int32
	medianTime time.Time

	pool mempool
	// lastSequence numbers the transactions in the order in which they entered the mempool.
	lastSequence uint64
	// faucetQueue holds the outputs that Pay tries next. Some may no longer be spendable.
	faucetQueue []wire.OutPoint
}

// New returns the ledger at the genesis block of params.
func New(params *chaincfg.Params) *Ledger {
	return &Ledger{params: params, confirmed: make(map[chainhash.Hash]*confirmedTransaction), pool: newMempool()}
}

// ConnectBlock applies the coinbase and the submitted transactions of the block at height.
// Call SetTip after the last block.
func (l *Ledger) ConnectBlock(height bitcoin.Height, transactions []*btcutil.Tx) error {
	for _, transaction := range transactions {
		message, coinbase := transaction.MsgTx(), blockchain.IsCoinBase(transaction)
		if coinbase && !bytes.Equal(message.TxOut[0].PkScript, FaucetTag.BuildOutputScript()) {
			continue // It funds the background traffic.
		}
		for _, input := range listSpendingInputs(transaction) {
			outpoint := input.PreviousOutPoint
			if l.findConfirmedOutput(outpoint) == nil {
				return errkind.Corruptf("block at height %d spends the missing output %s", height, outpoint)
			}
			l.confirmed[outpoint.Hash].spent[outpoint.Index] = true
		}
		l.confirmed[*transaction.Hash()] = &confirmedTransaction{message.TxOut, make([]bool, len(message.TxOut)), int32(height), coinbase}
	}
	return nil
}

// DisconnectBlock reverts the last ConnectBlock. Call SetTip after the last block.
func (l *Ledger) DisconnectBlock(transactions []*btcutil.Tx) {
	for _, transaction := range slices.Backward(transactions) {
		delete(l.confirmed, *transaction.Hash())
		for _, input := range listSpendingInputs(transaction) {
			l.confirmed[input.PreviousOutPoint.Hash].spent[input.PreviousOutPoint.Index] = false
		}
	}
}

func listSpendingInputs(transaction *btcutil.Tx) []*wire.TxIn {
	if blockchain.IsCoinBase(transaction) {
		return nil
	}
	return transaction.MsgTx().TxIn
}

// SetTip rebuilds the mempool for the tip at height from orphaned, which is in chain order, and
// the current entries. It returns the unconfirmed transactions that are invalid at this tip or do
// not fit. It does not run scripts again.
func (l *Ledger) SetTip(height bitcoin.Height, medianTime time.Time, orphaned []*btcutil.Tx) (evicted []*btcutil.Tx) {
	l.nextHeight, l.medianTime = int32(height)+1, medianTime
	previous := l.pool.entries
	l.pool = newMempool()
	restoreEntry := func(transaction *btcutil.Tx, sequence uint64) {
		if l.confirmed[*transaction.Hash()] != nil {
			return
		}
		restored, _, err := l.checkTransaction(transaction)
		if err != nil || len(l.pool.listConflicts(transaction)) > 0 || l.pool.weight+restored.weight > maxMempoolWeight {
			evicted = append(evicted, transaction)
			return
		}
		l.pool.insertEntry(restored, sequence)
	}
	for _, transaction := range orphaned {
		restoreEntry(transaction, l.allocateSequence())
	}
	renumber := len(l.pool.entries) > 0
	for _, old := range previous {
		if renumber {
			old.sequence = l.allocateSequence()
		}
		restoreEntry(old.transaction, old.sequence)
	}
	return evicted
}

func (l *Ledger) allocateSequence() uint64 {
	l.lastSequence++
	return l.lastSequence
}

// findConfirmedOutput returns nil unless outpoint is confirmed and no block spends it.
func (l *Ledger) findConfirmedOutput(outpoint wire.OutPoint) *blockchain.UtxoEntry {
	source := l.confirmed[outpoint.Hash]
	if source == nil || int(outpoint.Index) >= len(source.outputs) || source.spent[outpoint.Index] {
		return nil
	}
	return blockchain.NewUtxoEntry(source.outputs[outpoint.Index], source.height, source.coinbase)
}

// findOutput is findConfirmedOutput extended to the outputs of the mempool. It ignores the
// mempool's inputs.
func (l *Ledger) findOutput(outpoint wire.OutPoint) *blockchain.UtxoEntry {
	if source := l.GetPending(outpoint.Hash); source != nil && int(outpoint.Index) < len(source.TxOut) {
		return blockchain.NewUtxoEntry(source.TxOut[outpoint.Index], l.nextHeight, false)
	}
	return l.findConfirmedOutput(outpoint)
}
