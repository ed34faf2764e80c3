package mempool

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// followerFanout is the number of validators to which a follower forwards. A validator forwards only to the leader.
	followerFanout = 2
	// Each entry node pauses between its batches, in proportion to the network's load. From fullBatchingRate transactions
	// a second on, the leader gets leaderMessageRate batches a second. A submission that follows a longer pause leaves at once.
	fullBatchingRate  = 12_000
	leaderMessageRate = 1500
	minBatchInterval  = 5 * time.Millisecond
	// backlogWait exceeds any delay with which a leader keeps its term, so that such a leader cannot lower the throughput.
	backlogWait = 1500 * time.Millisecond
	// retryInterval separates the retries of a submission that no payload holds, and those of a relay.
	retryInterval = time.Second
	// maxRetryBytes bounds each periodic retry, because a leader that is behind already has those submissions.
	maxRetryBytes = 2 << 20
	// handoverTime is how long a new leader needs until its first full block is executed, which excuses its backlog.
	handoverTime = 500 * time.Millisecond
	// gapTimeout ends the retries of blocked entries after their sender's last progress. Until then, other
	// entry nodes may hold the missing nonces.
	gapTimeout = 10 * time.Second
)

// recipient is the leader, or a validator of a follower.
type recipient struct {
	index  quorum.ValidatorIndex
	queue  []*entry
	sentAt time.Time
	// busyUntil is when the validator of a follower will have read what it was sent.
	busyUntil time.Time
}

type forwarder struct {
	// recipients starts with the leader.
	recipients                 []*recipient
	retriedAt, leaderChangedAt time.Time
	// isBacklogged is set in a congestion, and while a submission has waited for backlogWait.
	isBacklogged bool
	// While isWindowFull, a new submission waits for the next sweep to rank it.
	isWindowFull bool
}

// updateWindow limits what a backlogged node forwards to twice maxQueueDelay of its share of the blocks. The leader is
// the busiest machine, and each new one must validate its pool again, so the rest of a backlog stays at the entry nodes.
func (m *Machine) updateWindow(now time.Time) {
	f := &m.forwarder
	f.isBacklogged = m.isCongested(now) || slices.ContainsFunc(m.backlog.swept, func(queued rankedEntry) bool {
		return m.computeQueueTime(now, queued.entry) >= backlogWait
	})
	equalShare := maxQueueDelay / time.Duration(m.countValidators())
	window := 2 * max(m.capacity.computeLocalThroughput(maxQueueDelay), equalShare)
	f.isWindowFull = f.isBacklogged && m.backlog.total.all > window
	for index, queued := range m.backlog.swept {
		queued.entry.submission.isHeldBack = f.isWindowFull && m.backlog.sums[index].all > window
	}
	if f.isWindowFull {
		for _, queued := range listOldest(m.backlog.swept, window) {
			queued.entry.submission.isHeldBack = false
		}
	}
}

func (f *forwarder) isLeader(index quorum.ValidatorIndex) bool {
	return len(f.recipients) > 0 && f.recipients[0].index == index
}

// queueEntry reports whether a queue was empty, so that no tick is scheduled for it.
func (f *forwarder) queueEntry(e *entry) (needsTick bool) {
	for _, r := range f.recipients {
		needsTick, r.queue = needsTick || len(r.queue) == 0, append(r.queue, e)
	}
	return needsTick
}

// updateLeaders queues the whole backlog for a new recipient. A new leader may discard the unfinalized proposals.
func (m *Machine) updateLeaders(now time.Time, leaders []quorum.ValidatorIndex) {
	f := &m.forwarder
	if slices.EqualFunc(f.recipients, leaders, func(r *recipient, leader quorum.ValidatorIndex) bool { return r.index == leader }) {
		return
	}
	if len(leaders) > 0 && !f.isLeader(leaders[0]) {
		m.resetWaits(now)
	}
	f.recipients = nil
	for _, leader := range leaders {
		f.recipients = append(f.recipients, &recipient{index: leader, queue: m.listUnordered(now, 0)})
	}
}

// resetWaits gives a new leader the whole deadline.
func (m *Machine) resetWaits(now time.Time) {
	m.recordTermEnd(now)
	m.forwarder.leaderChangedAt, m.overrunCount = now, 0
	m.inclusionWait.Store(0)
	clear(m.reports)
	for e := range m.table.iterateEntries() {
		if e.wasDeferred = false; e.orderedHeight > m.payloads.finalizedHeight {
			e.orderedHeight = 0
		}
		if e.submission != nil {
			e.submission.wait, e.submission.declaredLateAt = 0, time.Time{}
		}
		if e.late != nil {
			*e.late = lateState{declaredAt: e.late.declaredAt, budget: e.late.budget}
		}
	}
}

// listUnordered returns the submissions of at least minAge that no payload holds, as far as a leader has room for them.
func (m *Machine) listUnordered(now time.Time, minAge time.Duration) (unordered []*entry) {
	// A restriction also gives blockedTip, but to valid entries, to which gapTimeout does not apply.
	isValid, head := make(map[*entry]bool), m.head.Load()
	for _, a := range m.table.accounts {
		for e := range a.iterateRestricted(head) {
			isValid[e] = true
		}
	}
	for e := range m.table.iterateEntries() {
		if e.submission != nil && !m.isOrdered(e) && now.Sub(e.submission.admittedAt) >= minAge &&
			(e.rank.tip != blockedTip || isValid[e] || now.Sub(e.account.advancedAt) < gapTimeout) {
			unordered = append(unordered, e)
		}
	}
	sortByRank(unordered)
	remainingWeight := computeForwardedLimit(m.countValidators())
	for index, e := range unordered {
		if remainingWeight -= computeWeight(e.Raw); remainingWeight < 0 {
			return unordered[:index]
		}
	}
	return unordered
}

// retrySubmissions repairs lost batches and evictions, and renews the lifetime of the recipients' copies.
func (m *Machine) retrySubmissions(now time.Time, minAge time.Duration, maxBytes int) {
	m.forwarder.retriedAt = now
	if !m.isValidator(m.config.Self) {
		m.retryAtUpstreams(selectRetries(m.listUnordered(now, minAge), maxUpstreamRetryBytes))
		return
	}
	for _, e := range selectRetries(m.listUnordered(now, minAge), maxBytes) {
		m.forwarder.queueEntry(e)
	}
}

// selectRetries returns the first of unordered that are not held back, up to maxBytes.
func selectRetries(unordered []*entry, maxBytes int) []*entry {
	return slices.DeleteFunc(unordered, func(e *entry) bool {
		if !e.submission.isHeldBack {
			maxBytes -= len(e.Raw)
		}
		return e.submission.isHeldBack || maxBytes < 0
	})
}

// estimateLoad returns the network's transactions a second, up to fullBatchingRate.
func (m *Machine) estimateLoad() int {
	if m.forwarder.isBacklogged {
		return fullBatchingRate
	}
	return min(m.capacity.computeTransactionRate(), fullBatchingRate)
}

// sendQueued returns the earlier of deadline and the time at which the next batch is due.
func (m *Machine) sendQueued(now, deadline time.Time) time.Time {
	transactionRate := m.estimateLoad()
	interval := max(time.Duration(m.countValidators()*transactionRate)*time.Second/(leaderMessageRate*fullBatchingRate), minBatchInterval)
	if transactionRate >= minBatchedRate {
		interval = max(interval, maxHintDelay*3/2)
	}
	for _, r := range m.forwarder.recipients {
		if dueAt := r.sentAt.Add(interval); now.Before(dueAt) {
			if len(r.queue) > 0 && dueAt.Before(deadline) {
				deadline = dueAt
			}
			continue
		}
		var items [][]byte
		var held []*entry
		if !m.isValidator(m.config.Self) {
			sortByRank(r.queue) // Its rate is limited, so the order decides what waits.
		}
		for _, e := range r.queue {
			if e.account == nil || m.isOrdered(e) {
				continue
			}
			if e.submission.isHeldBack || !m.isValidator(m.config.Self) && !r.reserveUpstreamBytes(now, len(e.Raw)) {
				held, r.sentAt = append(held, e), now
				continue
			}
			if items, r.sentAt = append(items, e.Raw), now; e.submission.forwardedAt.IsZero() {
				e.submission.forwardedAt = now
			}
		}
		r.queue = held
		m.sendItems(KindForwarded, items, r.index)
	}
	return deadline
}
