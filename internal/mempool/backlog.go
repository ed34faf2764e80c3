package mempool

import (
	"fmt"
	"slices"
	"time"
)

const (
	// maxQueueDelay is the wait for a proposal above which a submission is refused.
	maxQueueDelay = time.Second
	// lateDivisor discounts late submissions. They show a faulty leader and no overload, so they drain faster than new ones arrive.
	lateDivisor = 4
)

var errCongested = fmt.Errorf("%w: the transactions that go first need over %s; raise maxPriorityFeePerGas or retry later", ErrOverloaded, maxQueueDelay)

// backlog has the submissions that wait only for room in a block. Blocked ones cost their senders nothing,
// so they must not cause refusals.
type backlog struct {
	// swept is sorted by rank, and sums[i] covers swept[:i].
	swept []rankedEntry
	sums  []backlogSum
	// recent has the submissions since the last sweep.
	recent []rankedEntry
	total  backlogSum
}

type backlogSum struct{ all, firstRound time.Duration }

func (s *backlogSum) addEntry(added rankedEntry) {
	duration := added.duration
	if added.entry.late != nil {
		duration /= lateDivisor
	}
	if s.all += duration; added.rank.isInFirstRound() {
		s.firstRound += duration
	}
}

func newBacklog(queued []rankedEntry) backlog {
	b := backlog{swept: queued, sums: make([]backlogSum, 1, 1+len(queued))}
	sortRanked(queued)
	for _, next := range queued {
		b.total.addEntry(next)
		b.sums = append(b.sums, b.total)
	}
	return b
}

func (b *backlog) addEntry(added rankedEntry) {
	b.recent = append(b.recent, added)
	b.total.addEntry(added)
}

func (b *backlog) sumBefore(limit rank) (sum backlogSum) {
	if count, _ := slices.BinarySearchFunc(b.swept, limit, func(a rankedEntry, b rank) int { return compareRanks(a.rank, b) }); count > 0 {
		sum = b.sums[count]
	}
	for _, recent := range b.recent {
		if compareRanks(recent.rank, limit) < 0 {
			sum.addEntry(recent)
		}
	}
	return sum
}

// sumDurationAhead includes half of the first round of the tips that candidate does not double. Otherwise
// clients that follow a rising suggestion would all be admitted, each displacing an earlier one.
func (b *backlog) sumDurationAhead(candidate rank) time.Duration {
	ahead, near := b.sumBefore(candidate), b.sumBefore(rank{tip: candidate.tip / 2})
	return ahead.all + max(near.firstRound-ahead.firstRound, 0)/2
}

// checkBacklog is the admission rule: the submissions that go before candidate, by rank or in the arrival share, must
// fit in this node's share of maxQueueDelay. That is the largest of the spare capacity at half the candidate's tip,
// this node's part of the recent work, and 1/n.
func (m *Machine) checkBacklog(candidate rank) error {
	limit := maxQueueDelay / time.Duration(m.config.Network.ValidatorSet.Size())
	if m.backlog.total.all <= limit {
		return nil
	}
	limit = max(limit, maxQueueDelay*time.Duration(m.capacity.computeSparePercent(candidate.tip/2))/100, m.capacity.computeLocalShare(maxQueueDelay))
	if m.backlog.sumDurationAhead(candidate) <= limit || (candidate.isInFirstRound() && m.backlog.total.firstRound <= limit/arrivalShareDivisor) {
		return nil
	}
	if candidate.isInFirstRound() {
		m.lastRefusal = refusal{m.config.Now(), candidate.tip}
	}
	return errCongested
}

type refusal struct {
	time time.Time
	tip  int64
}

// checkBlocked judges a candidate behind a gap by its own offer, because another entry node may hold the missing
// nonces. But while its tip is being refused, so probably was one of those, and it would wait for long.
func (m *Machine) checkBlocked(candidate *entry, sender senderState) error {
	own := m.rankOffer(&candidate.offer)
	if own.tip <= m.lastRefusal.tip && m.config.Now().Sub(m.lastRefusal.time) < maxQueueDelay {
		return errCongested
	}
	own.senderDuration *= time.Duration(candidate.nonce - sender.nonce + 1)
	return m.checkBacklog(own)
}
