package mempool

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// The arrival share starts a payload, where its entries can exhaust the budget before the highest tips. Their senders control
// the estimates, so the leader counts the executed work: what exceeds the share is a debt, which later shares repay.

// prependArrivalShare returns the order in which a proposal takes ranked. The share yields to an overdue entry, for whose
// wait lower tips are no excuse. It starts with exempt, unless that is nil or another entry goes first.
func (m *Machine) prependArrivalShare(ranked []rankedEntry, exempt *entry, expected *forecast) []rankedEntry {
	if hasOverdueEntry(ranked) || m.isSharePaused(expected.height) {
		return ranked
	}
	interval := m.config.BlockInterval
	share := listOldest(ranked, interval)
	if exempt != nil && exempt.account != nil && (len(share) == 0 || compareRanks(rank{sequence: exempt.getTurnSequence()}, share[0].rank) < 0) {
		share = slices.Insert(share, 0, rankedEntry{entry: exempt, duration: m.estimateDuration(&exempt.offer), isPromoted: true})
	}
	return append(takeShare(share, interval/arrivalShareDivisor, expected.shareDebt), ranked...)
}

// recordLackOfRoom takes an entry that exceeds the gas or bytes that remain after selected, in the proposal at height.
func (m *Machine) recordLackOfRoom(omitted rankedEntry, selected []*entry, height protocol.Height) {
	omitted.entry.hasLackedRoom = true
	if !omitted.isPromoted && len(selected) > 0 && selected[len(selected)-1].promotedHeight == height {
		m.displacingHeight = height
	}
}

// isSharePaused charges the share for the whole block at m.displacingHeight, however little work it had.
func (m *Machine) isSharePaused(height protocol.Height) bool {
	return m.displacingHeight != 0 && height > m.displacingHeight && height < m.displacingHeight+arrivalShareDivisor
}

// getTurnSequence counts the age of e from its sender's last executed transaction at most.
func (e *entry) getTurnSequence() uint64 { return max(e.sequence, e.account.turnSequence) }

func hasOverdueEntry(ranked []rankedEntry) bool {
	return slices.ContainsFunc(ranked, func(next rankedEntry) bool { return next.entry.isOverdue() })
}

// listOldest returns the arrival share of capacity, from those of ranked that do not fit in capacity, or in the limits of a block.
func listOldest(ranked []rankedEntry, capacity time.Duration) (oldest []rankedEntry) {
	var totalDuration time.Duration
	// A sender's first entry that is longer than a turn ranks after every new sender. The oldest such entry competes too.
	var long rankedEntry
	for _, next := range ranked {
		e, arrival := next.entry, rank{0, next.rank.senderDuration, next.rank.sequence}
		if e.isRelayed() && next.rank.senderDuration == next.duration {
			arrival.tip = 1 // Its witnesses may know no older entry, and then see no progress.
		}
		if totalDuration += next.duration; next.rank.isInFirstRound() && (totalDuration > capacity || e.hasLackedRoom) {
			oldest = append(oldest, rankedEntry{e, arrival, next.duration, true})
		} else if !next.rank.isInFirstRound() && e.nonce == e.account.nonce {
			if arrival = (rank{arrival.tip, 0, e.getTurnSequence()}); long.entry == nil || compareRanks(arrival, long.rank) < 0 {
				long = rankedEntry{e, arrival, next.duration, totalDuration-next.duration >= capacity || e.hasLackedRoom}
			}
		}
	}
	if long.isPromoted {
		oldest = append(oldest, long)
	}
	sortRanked(oldest)
	return takeShare(oldest, capacity/arrivalShareDivisor, shareDebts{})
}

// takeShare returns the entries of ranked that start within share, less the debt of their size class.
func takeShare(ranked []rankedEntry, share time.Duration, debts shareDebts) (taken []rankedEntry) {
	for _, next := range ranked {
		if class := next.getSizeClass(); debts[class] < share {
			taken, debts[class] = append(taken, next), debts[class]+next.duration
		}
	}
	return taken
}

// sizeClass separates the entries that take at least a turn. One of those uses the share of many blocks.
type sizeClass uint8

const (
	shortClass sizeClass = iota
	longClass
	sizeClassCount
)

func (r rankedEntry) getSizeClass() sizeClass {
	if r.duration < turnDuration {
		return shortClass
	}
	return longClass
}

type (
	shareDebts   [sizeClassCount]time.Duration
	promotedWork [sizeClassCount]*load
)

func (m *Machine) newPromotedWork() promotedWork {
	return promotedWork{m.capacity.newLoad(), m.capacity.newLoad()}
}

// sumPromotedWork returns the executed work of the entries that this validator selected for the arrival share of block.
func (m *Machine) sumPromotedWork(block *execution.Block) promotedWork {
	sum := m.newPromotedWork()
	for index, work := range block.Works {
		if e := m.table.entryByHash[block.Transactions()[index].Hash()]; e != nil && e.promotedHeight == block.Height() {
			sum[e.promotedClass].addEntry(&e.offer, resourceUse{work, int64(block.Receipts[index].GasUsed)})
		} else if block.Senders[index] != system.Sender {
			break
		}
	}
	return sum
}

// computeShareDebt returns the debts after a block with the promoted work, which follows its parent by elapsedMilliseconds.
// Each size class repays with half of the share, and with what the other leaves.
func (m *Machine) computeShareDebt(debts shareDebts, promoted promotedWork, elapsedMilliseconds int64) shareDebts {
	for class, sum := range promoted {
		debts[class] += m.capacity.computeDuration(sum.tally.Sum, sum.entryCount, sum.byteCount, sum.gasUsed)
	}
	share := time.Duration(elapsedMilliseconds) * time.Millisecond / arrivalShareDivisor
	shortRepayment := min(debts[shortClass], share-min(debts[longClass], share/2))
	return shareDebts{shortClass: debts[shortClass] - shortRepayment, longClass: max(debts[longClass]-(share-shortRepayment), 0)}
}
