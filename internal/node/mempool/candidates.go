package mempool

import (
	"slices"
	"time"
)

// rankCandidates returns in order of rank the executable entries that fillPayload may take. Its cost depends
// on the size of a block, and not on the backlog of transactions that rank lower.
func (m *Machine) rankCandidates(expected *forecast, maxTime time.Duration) (ranked []rankedEntry) {
	m.selectionCount++
	// addAccount returns the first executable entry of a, unless a was added before.
	addAccount := func(a *account) (first rankedEntry, isFound bool) {
		start := len(ranked)
		if a.selectionNumber != m.selectionCount {
			a.selectionNumber, ranked = m.selectionCount, m.appendRanked(ranked, a, expected.getNonce(a))
		}
		if len(ranked) == start {
			return first, false
		}
		return ranked[start], true
	}

	// sum covers entries that outrank all of the accounts that were not added.
	sum := m.capacity.newLoad()
	m.table.byTipCap.Ascend(func(e *entry) bool {
		if e.nonce < expected.getNonce(e.account) {
			return true
		}
		if first, isFound := addAccount(e.account); isFound && first.entry == e && first.rank.tip == e.tipCap && first.rank.isInFirstRound() {
			sum.addEntry(&e.offer, m.estimator.estimateWork(&e.offer))
		}
		return m.capacity.computeAccrualTime(sum.tally.Sum) <= max(maxTime, m.config.BlockInterval)
	})
	remainingShare := m.config.BlockInterval / arrivalShareDivisor
	m.table.byArrival.Ascend(func(e *entry) bool {
		if e.nonce < expected.getNonce(e.account) {
			return true
		}
		if first, isFound := addAccount(e.account); isFound && first.rank.isInFirstRound() {
			remainingShare -= first.duration
		}
		return remainingShare >= 0
	})
	for _, a := range m.table.timed {
		if slices.ContainsFunc(a.entries, (*entry).isRelayed) {
			addAccount(a)
		}
	}
	sortRanked(ranked)
	return ranked
}
