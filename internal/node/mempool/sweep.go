package mempool

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const (
	sweepInterval = 50 * time.Millisecond
	// maxWaitStep bounds what one sweep adds to a wait, so that a pause of this process is not held against the leader.
	maxWaitStep = 4 * sweepInterval
	// Waits stand still once a finalization is maxFinalizationDelay overdue. The timeouts of consensus judge that.
	maxFinalizationDelay = 400 * time.Millisecond
	// Each entriesPerInterval entries add a sweepInterval, up to maxWaitStep, which limits the share of CPU time.
	entriesPerInterval = 8192
	// maxSweepReads bounds the accounts whose state one sweep reads again.
	maxSweepReads = 1024
)

// sweep is one pass over the table.
type sweep struct {
	*Machine
	now time.Time
	// Waits advance over the time from start to end.
	start, end time.Time
	isRetryDue bool

	ranked, queued, dueForBroadcast []rankedEntry
	suspendedRuns                   [][]*entry
	staleAccounts                   []*account
	longestWait                     time.Duration
	// highestWaitingTip covers the submissions that full blocks delay.
	highestWaitingTip int64
}

// sweepEntries expires and ranks the entries and advances their waits. It returns what needs no mutex: the
// senders whose state must be read again, and the late batches to broadcast.
func (m *Machine) sweepEntries(now time.Time) (staleSenders []common.Address, lateBatches [][]byte) {
	// The clock stands at the finalization of the first unexecuted block, which may hold any entry.
	s := &sweep{Machine: m, now: now, end: m.payloads.getExecutedUntil(now, m.config.BlockInterval+maxFinalizationDelay), highestWaitingTip: blockedTip}
	s.end = selectLater(s.end, m.judgedUntil)
	s.start = selectLater(m.judgedUntil, s.end.Add(-maxWaitStep))
	s.isRetryDue = now.Sub(m.forwarder.retriedAt) >= retryInterval
	m.sweptAt, m.judgedUntil = now, s.end
	m.capacity.moveWindow(selectLater(s.end, now.Add(-peerLifetime)))
	m.quotas.discardEvictionOrder()

	m.expireEntries(now)
	for _, a := range m.table.accounts {
		s.rankAccount(a)
		s.advanceSubmissionWaits(a)
		s.advanceLateWaits(a)
		if s.needsStateRead(a) {
			s.staleAccounts = append(s.staleAccounts, a)
		}
	}
	m.backlog = newBacklog(s.queued)
	m.updateWindow(now)
	m.inclusionWait.Store(int64(max(s.longestWait, time.Duration(m.overrunCount)*m.config.BlockInterval)))
	m.competingTip.Store(s.getCompetingTip())

	m.relayEntries(now, s.suspendedRuns)
	m.reportBatches(now)
	if s.isRetryDue {
		m.retrySubmissions(now)
	}
	return s.listStaleSenders(), m.buildLateBatches(now, s.dueForBroadcast)
}

func selectLater(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

func selectEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

func (m *Machine) getSweepTime() time.Time {
	return m.sweptAt.Add(min(sweepInterval*time.Duration(1+len(m.table.entryByHash)/entriesPerInterval), maxWaitStep))
}

// expireEntries spares an ordered entry, because execution is about to decide its outcome.
func (m *Machine) expireEntries(now time.Time) {
	var expired []*entry
	for e := range m.table.iterateEntries() {
		if !now.Before(e.expiresAt) && !m.isOrdered(e) {
			expired = append(expired, e)
		} else if e.late != nil && now.Sub(e.late.declaredAt) >= peerLifetime {
			e.late = nil
		}
	}
	for _, e := range expired {
		m.table.removeEntry(e, fmt.Errorf("%w after %s: nonce %d, sender's next nonce %d, maxFeePerGas %d, base fee %d",
			ErrExpired, submissionLifetime, e.nonce, e.account.nonce, e.feeCap, m.head.Load().nextBaseFee))
	}
}

// rankAccount ranks the entries that follow the ordered ones.
func (s *sweep) rankAccount(a *account) {
	nonce := a.nonce
	for _, e := range a.entries {
		if e.submission != nil && e.rank.tip == blockedTip {
			e.submission.isHeldBack = s.forwarder.isWindowFull // updateWindow decides for the others.
		}
		if !s.isOrdered(e) {
			e.rank = rankBlocked(e, a.nonce)
		} else if e.nonce == nonce {
			nonce++
		}
	}
	s.ranked = s.appendRanked(s.ranked[:0], a, nonce)
	for _, ranked := range s.ranked {
		e := ranked.entry
		if e.rank = ranked.rank; e.submission != nil && !s.isOrdered(e) {
			s.queued = append(s.queued, ranked)
			s.detectCongestion(e)
		}
	}
}

// detectCongestion takes a queued submission. Blocks are also full after an outage, for about as long as it lasted.
// Blocks that are not full but keep a backlog waiting come from a leader that is slower than this node.
func (s *sweep) detectCongestion(e *entry) {
	switch age, tip := s.computeQueueTime(s.now, e), e.rank.tip; {
	case age < congestionWait || tip <= s.highestWaitingTip:
	case s.capacity.computeSparePercent(tip) > 0 && !s.capacity.isOccupied(tip, s.end):
		switch {
		case age < maxQueueDelay:
		case s.isCongested(s.now) || (age >= slowLeaderWait && s.now.After(s.catchingUpUntil)):
			s.congestedAt = s.now
		case !s.capacity.hasExecutedSince(s.now.Add(-congestionWait)):
			s.catchingUpUntil = selectLater(s.catchingUpUntil, s.now.Add(min(age, peerLifetime)))
		}
	case s.now.After(s.catchingUpUntil):
		s.highestWaitingTip, s.congestedAt = tip, s.now
	}
}

func (s *sweep) getCompetingTip() *big.Int {
	if s.highestWaitingTip == blockedTip {
		return nil
	}
	return big.NewInt(s.highestWaitingTip)
}

// advanceWait adds the time after since, as far as paid work with at least tip does not excuse it. Full blocks shorten the wait.
func (s *sweep) advanceWait(wait time.Duration, since time.Time, tip int64) time.Duration {
	elapsed := max(s.end.Sub(selectLater(s.start, since)), 0)
	sparePercent := s.capacity.computeSparePercent(tip)
	if sparePercent > 0 && s.capacity.isOccupied(tip, s.end) {
		return wait
	}
	return max(wait+elapsed*time.Duration(sparePercent)/100, 0)
}

// advanceSubmissionWaits finds the late submissions. Voters cannot judge one without its predecessors, so those join it.
func (s *sweep) advanceSubmissionWaits(a *account) {
	if !slices.ContainsFunc(a.entries, func(e *entry) bool { return e.submission != nil }) {
		return
	}
	dueCount := len(s.dueForBroadcast)
	for e, tip := range a.iterateExecutable(a.nonce, s.head.Load().nextBaseFee, func(e *entry) bool { return e.submission != nil || e.late != nil }) {
		if e.submission == nil {
			continue
		}
		if !s.isOrdered(e) && e.submission.isHeldBack {
			break
		}
		e.submission.wait = s.advanceWait(e.submission.wait, selectLater(e.submission.admittedAt, s.forwarder.leaderChangedAt.Add(handoverTime)), tip)
		if s.now.Sub(e.submission.broadcastAt) >= retryInterval {
			s.dueForBroadcast = append(s.dueForBroadcast, rankedEntry{entry: e, rank: rank{tip, time.Duration(e.nonce - a.nonce), e.sequence}})
			if s.isLate(e) {
				dueCount = len(s.dueForBroadcast)
			}
		}
	}
	s.dueForBroadcast = s.dueForBroadcast[:dueCount]
}

// advanceLateWaits counts an entry only if its predecessors are counted too, and no longer than those. The wait of
// a blocked entry restarts.
func (s *sweep) advanceLateWaits(a *account) {
	if !slices.ContainsFunc(a.entries, func(e *entry) bool { return e.late != nil }) {
		return
	}
	var suspended []*entry
	var previous *lateState
	for e, tip := range a.iterateExecutable(a.nonce, s.head.Load().nextBaseFee, func(e *entry) bool { return e.late != nil && s.now.Before(e.late.watchedUntil) }) {
		state := e.late
		// A relay includes the later nonces. A proposal proves that the leader has e.
		state.isSuspended = (state.isSuspended || len(suspended) > 0) && !s.isOrdered(e)
		if state.executableAt = s.now; state.isSuspended {
			suspended = append(suspended, e)
		} else if len(suspended) == 0 {
			if state.wait = s.advanceWait(state.wait, state.watchedSince, tip); previous != nil {
				state.wait = min(state.wait, previous.wait)
			}
			s.longestWait, previous = max(s.longestWait, state.wait), state
		}
	}
	for _, e := range a.entries {
		if e.late != nil && !e.late.executableAt.Equal(s.now) {
			e.late.wait = 0
		}
	}
	if len(suspended) > 0 {
		s.suspendedRuns = append(s.suspendedRuns, suspended)
	}
}

// needsStateRead covers the changes that blocks do not show: a new balance, or a nonce that an authorization has advanced.
func (s *sweep) needsStateRead(a *account) bool {
	if a.readHeight == s.payloads.executedHeight {
		return false
	}
	hasLeadingGap := a.entries[0].nonce > a.nonce
	return a.isStale || slices.ContainsFunc(a.entries, func(e *entry) bool {
		return e.isOverdue() || (e.rank.tip == blockedTip && ((e.late != nil && !hasLeadingGap) || (e.submission != nil && s.isRetryDue)))
	})
}

// listStaleSenders prefers the accounts that were read longest ago.
func (s *sweep) listStaleSenders() (senders []common.Address) {
	slices.SortStableFunc(s.staleAccounts, func(a, b *account) int { return cmp.Compare(a.readHeight, b.readHeight) })
	for _, a := range s.staleAccounts[:min(len(s.staleAccounts), maxSweepReads)] {
		senders = append(senders, a.address)
	}
	return senders
}
