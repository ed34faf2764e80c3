package mempool

import (
	"cmp"
	"iter"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
)

// offer is what a transaction bids and asks for. It needs no sender recovery.
type offer struct {
	// feeCap and tipCap are in wei, limited to math.MaxInt64.
	feeCap, tipCap int64
	gasLimit       uint64
	byteCount      int
	class          callClass
}

func newOffer(transaction *types.Transaction) offer {
	return offer{
		feeCap: clampFee(transaction.GasFeeCap()), tipCap: clampFee(transaction.GasTipCap()),
		gasLimit: transaction.Gas(), byteCount: int(transaction.Size()), class: classifyCall(transaction),
	}
}

func clampFee(fee *big.Int) int64 {
	if !fee.IsInt64() {
		return math.MaxInt64
	}
	return fee.Int64()
}

// getTip returns the effective tip, which is negative if the fee cap is below baseFee.
func (o *offer) getTip(baseFee int64) int64 { return min(o.tipCap, o.feeCap-baseFee) }

// turnDuration is what a sender gets in one round among those with equal tips. Within a round, transactions are
// served in order of arrival. Shorter turns would let new senders starve an admitted transaction.
const turnDuration = 10 * time.Millisecond

// arrivalShareDivisor gives the part of each block, and of the backlog, that goes to the first round whatever the
// tips. So a rise of tips does not block the senders who signed just before it. The rest of a block still excuses the leader.
const arrivalShareDivisor = 5

// rank is the order of selection, admission, forwarding and eviction. It never improves along a sender's nonces.
type rank struct {
	// tip is the lowest effective tip of the entry and its queued predecessors, 0 beyond the sender's share, or blockedTip.
	tip int64
	// senderDuration is their estimated duration, and sequence their highest.
	senderDuration time.Duration
	sequence       uint64
}

func (r rank) isInFirstRound() bool { return r.senderDuration < turnDuration }

// blockedTip ranks an entry that follows a nonce gap, is underpriced or is not affordable.
const blockedTip = -1

// compareRanks returns a negative number if a is served before b.
func compareRanks(a, b rank) int {
	if a.tip != b.tip {
		return cmp.Compare(b.tip, a.tip)
	}
	if roundA, roundB := a.senderDuration/turnDuration, b.senderDuration/turnDuration; roundA != roundB {
		return cmp.Compare(roundA, roundB)
	}
	return cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(a.senderDuration, b.senderDuration))
}

func sortByRank(entries []*entry) {
	slices.SortFunc(entries, func(a, b *entry) int { return compareRanks(a.rank, b.rank) })
}

// rankBlocked orders blocked entries by their distance from the sender's nonce.
func rankBlocked(e *entry, senderNonce uint64) rank {
	return rank{tip: blockedTip, senderDuration: time.Duration(min(e.nonce-senderNonce, math.MaxInt32)) * turnDuration, sequence: e.sequence}
}

// ineligiblePriority excludes an entry from iterateExecutable.
const ineligiblePriority = -1

// filterVariants returns a priority function for iterateExecutable that has no preference among the eligible entries.
func filterVariants(isEligible func(*entry) bool) func(*entry) int {
	return func(e *entry) int {
		if isEligible(e) {
			return 0
		}
		return ineligiblePriority
	}
}

// getSelectionPriority keeps variants that execution rejects from excluding the one that the voters hold, whatever their tips.
func (e *entry) getSelectionPriority() int {
	if e.isOverdue() {
		return math.MaxInt
	}
	return e.skippedVariantCount
}

// compareVariants returns a positive number if a is preferred to b. Of overdue variants that is the cheapest,
// because its rejection restarts the waits of all others.
func compareVariants(a, b *entry, baseFee int64) int {
	if a.isOverdue() && b.isOverdue() && a.cost != b.cost {
		return b.cost.Cmp(&a.cost)
	}
	return cmp.Compare(a.getTip(baseFee), b.getTip(baseFee))
}

// iterateExecutable yields the entries of a that can execute in turn from nonce on, each with the lowest
// effective tip so far. Of several affordable variants it takes the one with the highest priority, and then by compareVariants.
func (a *account) iterateExecutable(nonce uint64, head *chainHead, getPriority func(*entry) int) iter.Seq2[*entry, int64] {
	return func(yield func(*entry, int64) bool) {
		balance, byteCount := a.forecastSpending(nonce)
		baseFee, tip := head.nextBaseFee, int64(math.MaxInt64)
		for entries := a.entries[a.findNonce(nonce):]; ; nonce++ {
			var best *entry
			for ; len(entries) > 0 && entries[0].nonce == nonce; entries = entries[1:] {
				if e := entries[0]; getPriority(e) != ineligiblePriority && !e.cost.Gt(&balance) && e.getTip(baseFee) >= 0 &&
					(best == nil || cmp.Or(cmp.Compare(getPriority(e), getPriority(best)), compareVariants(e, best, baseFee)) > 0) {
					best = e
				}
			}
			if best == nil {
				return
			}
			if byteCount += best.getChargedBytes(); byteCount > restrictedSenderBytes && a.isDelegated && head.restrictsDelegated {
				return
			}
			balance.Sub(&balance, &best.cost)
			if tip = min(tip, best.getTip(baseFee)); !yield(best, tip) {
				return
			}
		}
	}
}

// forecastSpending returns the balance after the ordered entries of a below nonce, and their charged bytes. Of several
// variants it counts the one that was ordered last.
func (a *account) forecastSpending(nonce uint64) (balance uint256.Int, byteCount int) {
	balance = a.balance
	for entries := a.entries[:a.findNonce(nonce)]; len(entries) > 0; {
		ordered := entries[0]
		for ; len(entries) > 0 && entries[0].nonce == ordered.nonce; entries = entries[1:] {
			if entries[0].orderedHeight > ordered.orderedHeight {
				ordered = entries[0]
			}
		}
		deductCost(&balance, &ordered.cost)
		byteCount += ordered.getChargedBytes()
	}
	return balance, byteCount
}

func deductCost(balance, cost *uint256.Int) {
	if _, isNegative := balance.SubOverflow(balance, cost); isNegative {
		balance.Clear()
	}
}

// rankedEntry is an executable entry with its estimated duration.
type rankedEntry struct {
	entry    *entry
	rank     rank
	duration time.Duration
	// isPromoted marks an entry of the arrival share.
	isPromoted bool
}

// appendRanked appends the executable entries of a from nonce on.
func (m *Machine) appendRanked(ranked []rankedEntry, a *account, nonce uint64) []rankedEntry {
	previous := rank{tip: math.MaxInt64}
	usedDuration := m.capacity.sumSenderUsage(a.address).duration
	for e, tip := range a.iterateExecutable(nonce, m.head.Load(), (*entry).getSelectionPriority) {
		duration := m.estimateDuration(&e.offer)
		if m.capacity.exceedsSenderShare(usedDuration+previous.senderDuration, duration) && !e.isOverdue() {
			tip = 0
		}
		previous = rank{min(tip, previous.tip), previous.senderDuration + duration, max(previous.sequence, e.sequence)}
		ranked = append(ranked, rankedEntry{entry: e, rank: previous, duration: duration})
	}
	return ranked
}

func sortRanked(ranked []rankedEntry) {
	slices.SortFunc(ranked, func(a, b rankedEntry) int { return compareRanks(a.rank, b.rank) })
}

// rankOffer returns the rank of a new transaction that has no queued predecessor.
func (m *Machine) rankOffer(o *offer) rank {
	return rank{tip: o.getTip(m.head.Load().nextBaseFee), senderDuration: m.estimateDuration(o), sequence: math.MaxUint64}
}

// rankCandidate derives the rank of a new entry from that of its predecessor.
func (m *Machine) rankCandidate(candidate *entry, sender senderState) rank {
	own, queuedDuration := m.rankOffer(&candidate.offer), time.Duration(0)
	if candidate.nonce > sender.nonce {
		if previous := m.table.listVariants(candidate.Sender, candidate.nonce-1); len(previous) == 0 {
			own.tip = blockedTip
		} else if !m.isOrdered(previous[0]) {
			own.tip, queuedDuration = min(own.tip, previous[0].rank.tip), previous[0].rank.senderDuration
		}
	}
	if m.capacity.exceedsSenderShare(m.capacity.sumSenderUsage(candidate.Sender).duration+queuedDuration, own.senderDuration) {
		own.tip = min(own.tip, 0)
	}
	if own.senderDuration += queuedDuration; own.tip < 0 {
		own = rankBlocked(candidate, sender.nonce)
		own.sequence = math.MaxUint64
	}
	return own
}

// estimateDuration returns the positive time for which a transaction occupies the network.
func (m *Machine) estimateDuration(o *offer) time.Duration {
	work := m.estimator.estimateWork(o)
	return max(m.capacity.computeDuration(work.Work, 1, o.byteCount, work.gasUsed), 1)
}
