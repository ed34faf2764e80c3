package mempool

import (
	"fmt"
	"slices"
	"time"
)

// maxQueueDelay is the wait for a proposal above which a submission is refused.
const maxQueueDelay = time.Second

var errCongested = fmt.Errorf("%w: the transactions that go first need over %s; raise maxPriorityFeePerGas or retry later", ErrOverloaded, maxQueueDelay)

// backlog has the submissions that wait only for room in a block. Blocked ones cost their senders nothing,
// so they must not cause refusals.
type backlog struct {
	// swept is sorted by rank, and each duration includes the preceding ones.
	swept []rankedEntry
	// recent has the submissions since the last sweep.
	recent        []rankedEntry
	totalDuration time.Duration
}

func newBacklog(queued []rankedEntry) backlog {
	b := backlog{swept: queued}
	sortRanked(queued)
	for index := range queued {
		b.totalDuration += queued[index].duration
		queued[index].duration = b.totalDuration
	}
	return b
}

func (b *backlog) addEntry(added rankedEntry) {
	b.recent, b.totalDuration = append(b.recent, added), b.totalDuration+added.duration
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

// checkBacklog is the admission rule: the submissions that rank before candidate must fit in this node's
// share of maxQueueDelay. The share is the largest of the spare capacity at the candidate's tip, this node's
// part of the recent work, and 1/n.
func (m *Machine) checkBacklog(candidate rank) error {
	limit := maxQueueDelay / time.Duration(m.config.Network.ValidatorSet.Size())
	if m.backlog.totalDuration <= limit {
		return nil
	}
	spare := maxQueueDelay * time.Duration(m.capacity.computeSparePercent(candidate.tip)) / 100
	if m.backlog.sumDurationAhead(candidate) > max(limit, spare, m.capacity.computeLocalShare(maxQueueDelay)) {
		return errCongested
	}
	return nil
}
