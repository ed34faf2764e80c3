package anchoring

import (
	"errors"
	"slices"

	"github.com/btcsuite/btcd/mempool"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// mempoolEntry is a transaction whose versions share the first input.
type mempoolEntry struct {
	*wire.MsgTx
	fee int64
}

func (e mempoolEntry) getInput() wire.OutPoint { return e.TxIn[0].PreviousOutPoint }

func (e mempoolEntry) paysRate(feeRate int64) bool {
	return e.fee >= feeRate*mempool.GetTxVirtualSize(btcutil.NewTx(e.MsgTx))
}

// fakeMempool is the miners' mempool, with the replacement rule of BIP 125.
type fakeMempool struct {
	entries []mempoolEntry // parents first
	// minMinedFee is the lowest fee that miners include.
	minMinedFee int64
	// feeFilter is the fee rate that the peers advertise.
	feeFilter int64
	// minMinedFeeRate is the lowest rate that miners include, and minFeeRate the lowest that peers accept, per virtual byte.
	minMinedFeeRate, minFeeRate int64
	// refusal, unless nil, is the answer to every transaction.
	refusal error
}

func (m *fakeMempool) addEntry(entry mempoolEntry) error {
	if m.refusal != nil {
		return m.refusal
	}
	if !entry.paysRate(m.minFeeRate) {
		return errors.New("mempool min fee not met")
	}
	var kept, replaced []mempoolEntry
	requiredFee := mempool.GetTxVirtualSize(btcutil.NewTx(entry.MsgTx))
	for _, other := range m.entries {
		if other.TxHash() == entry.TxHash() {
			return nil
		}
		if other.getInput() == entry.getInput() || hasParentIn(replaced, other) {
			replaced, requiredFee = append(replaced, other), requiredFee+other.fee
		} else {
			kept = append(kept, other)
		}
	}
	if entry.fee < requiredFee {
		return errors.New("insufficient fee")
	}
	m.entries = slices.Concat(kept, []mempoolEntry{entry})
	return nil
}

// setMinFeeRate evicts the entries that pay less than feeRate.
func (m *fakeMempool) setMinFeeRate(feeRate int64) {
	m.minFeeRate = feeRate
	m.entries = slices.DeleteFunc(m.entries, func(entry mempoolEntry) bool { return !entry.paysRate(feeRate) })
}

// takeEntries removes and returns the entries that miners include in a child of parent.
func (m *fakeMempool) takeEntries(parent bitcoin.View) []mempoolEntry {
	var taken []mempoolEntry
	m.entries = slices.DeleteFunc(m.entries, func(entry mempoolEntry) bool {
		input, _ := parent.GetOutput(entry.getInput())
		if entry.fee >= m.minMinedFee && entry.paysRate(m.minMinedFeeRate) && (input.Status == bitcoin.StatusUnspent || hasParentIn(taken, entry)) {
			taken = append(taken, entry)
			return true
		}
		return input.Status == bitcoin.StatusRecentlySpent
	})
	return taken
}

func hasParentIn(entries []mempoolEntry, child mempoolEntry) bool {
	return slices.ContainsFunc(entries, func(entry mempoolEntry) bool { return entry.TxHash() == child.getInput().Hash })
}
