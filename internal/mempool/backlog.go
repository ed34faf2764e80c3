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
	// swept is sorted by rank, and each duration includes the preceding ones.
	swept []rankedEntry
	// recent has the submissions since the last sweep.
	recent                            []rankedEntry
	totalDuration, firstRoundDuration time.Duration
}

func newBacklog(queued []rankedEntry) backlog {
	b := backlog{swept: queued}
	sortRanked(queued)
	for index := range queued {
		if queued[index].entry.late != nil {
			queued[index].duration /= lateDivisor
		}
		b.addDuration(queued[index])
		queued[index].duration = b.totalDuration
	}
	return b
}

func (b *backlog) addEntry(added rankedEntry) {
	b.recent = append(b.recent, added)
	b.addDuration(added)
}

func (b *backlog) addDuration(added rankedEntry) {
	if b.totalDuration += added.duration; added.rank.isInFirstRound() {
		b.firstRoundDuration += added.duration
	}
}

func (b *backlog) sumDurationAhead(candidate rank) (sum time.Duration) {
	if count, _ := slices.BinarySearchFunc(b.swept, candidate, func(a rankedEntry, b rank) int { return compareRanks(a.rank, b) }); count > 0 {
		sum = b.swept[count-1].duration
	}
	for _, recent := range b.recent {
		if compareRanks(recent.rank, candidate) < 0 {
			sum += recent.duration
		}
	}
	return sum
}

// checkBacklog is the admission rule: the submissions that go before candidate, by rank or in the arrival share, must
// fit in this node's share of maxQueueDelay. That is the largest of the spare capacity at the candidate's tip,
// this node's part of the recent work, and 1/n.
func (m *Machine) checkBacklog(candidate rank) error {
	limit := maxQueueDelay / time.Duration(m.config.Network.ValidatorSet.Size())
	if m.backlog.totalDuration <= limit {
		return nil
	}
	limit = max(limit, maxQueueDelay*time.Duration(m.capacity.computeSparePercent(candidate.tip))/100, m.capacity.computeLocalShare(maxQueueDelay))
	if m.backlog.sumDurationAhead(candidate) <= limit || (candidate.isInFirstRound() && m.backlog.firstRoundDuration <= limit/arrivalShareDivisor) {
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
