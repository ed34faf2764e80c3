package ledger

import (
	"slices"
	"sort"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

type entry struct {
	transaction *btcutil.Tx
	sequence    uint64
	fee, weight int64
	sigOpCost   int
}

type mempool struct {
	// entries is ordered by sequence, so parents precede their children.
	entries  []*entry
	byTxid   map[chainhash.Hash]*entry
	spenders map[wire.OutPoint]*entry
	weight   int64
}

func newMempool() mempool {
	return mempool{byTxid: make(map[chainhash.Hash]*entry), spenders: make(map[wire.OutPoint]*entry)}
}

func (m *mempool) insertEntry(added *entry, sequence uint64) {
	added.sequence = sequence
	m.entries = append(m.entries, added)
	m.byTxid[*added.transaction.Hash()] = added
	for _, input := range added.transaction.MsgTx().TxIn {
		m.spenders[input.PreviousOutPoint] = added
	}
	m.weight += added.weight
}

func (m *mempool) removeEntry(removed *entry) {
	m.entries = slices.DeleteFunc(m.entries, func(other *entry) bool { return other == removed })
	delete(m.byTxid, *removed.transaction.Hash())
	for _, input := range removed.transaction.MsgTx().TxIn {
		delete(m.spenders, input.PreviousOutPoint)
	}
	m.weight -= removed.weight
}

// listConflicts returns the entries that spend an input of transaction, and their descendants.
// It stops at maxReplacedCount+1.
func (m *mempool) listConflicts(transaction *btcutil.Tx) []*entry {
	var conflicts []*entry
	addSpender := func(outpoint wire.OutPoint) {
		if spender := m.spenders[outpoint]; spender != nil && len(conflicts) <= maxReplacedCount && !slices.Contains(conflicts, spender) {
			conflicts = append(conflicts, spender)
		}
	}
	for _, input := range transaction.MsgTx().TxIn {
		addSpender(input.PreviousOutPoint)
	}
	for next := 0; next < len(conflicts); next++ { //nolint:intrange // addSpender extends conflicts.
		parent := conflicts[next].transaction
		for index := range parent.MsgTx().TxOut {
			addSpender(wire.OutPoint{Hash: *parent.Hash(), Index: uint32(index)})
		}
	}
	return conflicts
}

// CountPending returns the number of transactions in the mempool.
func (l *Ledger) CountPending() int { return len(l.pool.entries) }

// GetPending returns a transaction of the mempool, or nil.
func (l *Ledger) GetPending(txid chainhash.Hash) *wire.MsgTx {
	if pending := l.pool.byTxid[txid]; pending != nil {
		return pending.transaction.MsgTx()
	}
	return nil
}

// ListPendingAfter returns the transactions that entered the mempool after sequence, parents
// first, and the sequence for the next call. The first call passes 0.
func (l *Ledger) ListPendingAfter(sequence uint64) ([]*wire.MsgTx, uint64) {
	entries := l.pool.entries
	start := sort.Search(len(entries), func(index int) bool { return entries[index].sequence > sequence })
	var transactions []*wire.MsgTx
	for _, pending := range entries[start:] {
		transactions = append(transactions, pending.transaction.MsgTx())
	}
	return transactions, l.lastSequence
}

// Selection is the mempool's contribution to a block.
type Selection struct {
	Transactions []*btcutil.Tx
	Fees, Weight int64
	// ExcludedCount is the number of transactions that were skipped for their class or an ancestor's.
	ExcludedCount int
}

// SelectTransactions returns the oldest transactions of the mempool that fit in maxWeight, except
// for those of the class excluded and their descendants.
func (l *Ledger) SelectTransactions(maxWeight int64, excluded Class) Selection {
	var selection Selection
	sigOpCost := 0
	isSkipped := make(map[chainhash.Hash]bool)
	spendsSkipped := func(input *wire.TxIn) bool { return isSkipped[input.PreviousOutPoint.Hash] }
	for _, pending := range l.pool.entries {
		if excluded.Contains(pending.transaction) || slices.ContainsFunc(pending.transaction.MsgTx().TxIn, spendsSkipped) {
			isSkipped[*pending.transaction.Hash()] = true
			selection.ExcludedCount++
			continue
		}
		sigOpCost += pending.sigOpCost
		if selection.Weight+pending.weight > maxWeight || sigOpCost > blockchain.MaxBlockSigOpsCost {
			break
		}
		selection.Transactions = append(selection.Transactions, pending.transaction)
		selection.Fees += pending.fee
		selection.Weight += pending.weight
	}
	return selection
}
