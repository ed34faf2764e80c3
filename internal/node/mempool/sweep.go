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
	// Each entriesPerInterval submissions add a sweepInterval, up to maxWaitStep, which limits the share of CPU time.
	entriesPerInterval = 8192
	// maxSweepReads bounds the accounts whose state one sweep reads again.
	maxSweepReads = 1024
)

// sweep is one pass over the timed accounts, and once in retryInterval over all.
type sweep struct {
	*Machine
	now time.Time
	// Waits advance over the time from start to end.
	start, end  time.Time
	isRetryDue  bool
	busyPercent int64

	// queued has the submissions that follow the ordered ones, and waiting those that count against the leader.
	ranked, queued, waiting []rankedEntry
	dueForRelay             []*entry
	relayedWeight           int
	staleAccounts           []*account
	longestWait             time.Duration
	// highestWaitingTip covers the submissions that full blocks delay.
	highestWaitingTip int64
}

// sweepEntries expires and ranks the entries and advances their waits. It returns the senders whose state must be read again.
func (m *Machine) sweepEntries(now time.Time) (staleSenders []common.Address) {
	// The clock stands at the finalization of the first unexecuted block, which may hold any entry.
	s := &sweep{Machine: m, now: now, end: m.payloads.getExecutedUntil(now, m.config.BlockInterval+maxFinalizationDelay), highestWaitingTip: blockedTip}
	s.end = selectLater(s.end, m.judgedUntil)
	s.start = selectLater(m.judgedUntil, s.end.Add(-maxWaitStep))
	s.isRetryDue, s.busyPercent = now.Sub(m.forwarder.retriedAt) >= retryInterval, m.getBusyPercent(now)
	m.sweptAt, m.judgedUntil = now, s.end
	m.capacity.moveWindow(selectLater(s.end, now.Add(-peerLifetime)))
	m.quotas.discardEvictionOrder()

	accounts := m.table.timed
	if m.table.timed = nil; s.isRetryDue {
		accounts = slices.Clone(m.table.accounts)
	}
	for _, a := range accounts {
		if m.expireEntries(a, now); len(a.entries) == 0 {
			continue
		}
		if a.isTimed = false; a.isStale || slices.ContainsFunc(a.entries, func(e *entry) bool { return e.submission != nil || e.late != nil }) {
			m.table.markTimed(a)
		}
		s.rankAccount(a)
		s.chargeSlowBlocks(a)
		s.advanceSubmissionWaits(a)
		s.advanceLateWaits(a)
		if s.needsStateRead(a) {
			s.staleAccounts = append(s.staleAccounts, a)
		}
	}
	m.backlog = newBacklog(s.queued)
	m.slowBlocks.markCharged()
	m.updateWindow(now)
	s.updateUsualLoad()
	m.reportWait(now, s.longestWait)
	m.inclusionWait.Store(int64(max(s.longestWait, m.computeAdoptedWait(now), time.Duration(m.overrunCount)*m.config.BlockInterval)))
	m.competingTip.Store(s.getCompetingTip())

	m.relayEntries(now, s.dueForRelay, s.relayedWeight)
	m.sendLateBatches(now, s.waiting)
	if s.isRetryDue {
		m.retrySubmissions(now, retryInterval/2, maxRetryBytes)
	}
	return s.listStaleSenders()
}

func selectLater(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

func selectEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

func (m *Machine) getSweepTime() time.Time {
	return m.sweptAt.Add(min(sweepInterval*time.Duration(1+m.quotas.local.weight/entriesPerInterval), maxWaitStep))
}

// expireEntries spares an ordered entry, because execution is about to decide its outcome.
func (m *Machine) expireEntries(a *account, now time.Time) {
	var expired []*entry
	for _, e := range a.entries {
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
			if nonce++; e.submission != nil && e.wasDeferred {
				s.detectOutage(e)
			}
		}
	}
	s.ranked = s.appendRanked(s.ranked[:0], a, nonce)
	for _, ranked := range s.ranked {
		e := ranked.entry
		if e.rank = ranked.rank; e.submission != nil && !s.isOrdered(e) {
			s.queued = append(s.queued, ranked)
			s.detectOutage(e)
			s.detectCongestion(e)
		}
	}
}

// detectOutage takes an executable submission that needs a proposal. While nothing with its tip is executed, neither waits nor
// throughput measure the load. Blocks are then full for about as long as the outage lasted, so both periods suspend a congestion,
// unless it already refuses that tip: the stalls of an overloaded network must not add to its backlog.
func (s *sweep) detectOutage(e *entry) {
	age := s.computeQueueTime(s.now, e)
	if age < maxQueueDelay || (s.isCongested(s.now) && s.isRefusingTip(s.now, e.rank.tip)) {
		return
	}
	if !s.capacity.hasExecutedSince(e.rank.tip, s.now.Add(-outageTime-s.getExtraInterval())) {
		// The part of age that an earlier congestion explains is no outage.
		duration := min(age, s.now.Sub(s.congestedAt.Add(-outageTime)), slowLeaderWait)
		s.catchingUpUntil = selectLater(s.catchingUpUntil, s.now.Add(duration))
	}
}

// detectCongestion takes a queued submission.
func (s *sweep) detectCongestion(e *entry) {
	switch age, tip := s.computeQueueTime(s.now, e), e.rank.tip; {
	case age < congestionWait || (tip <= s.highestWaitingTip && s.congestedAt.Equal(s.now)):
	case s.now.After(s.catchingUpUntil):
		isFull := s.capacity.computeUnavailablePercent(tip, &e.offer) >= s.busyPercent || s.capacity.isOccupied(tip, &e.offer, s.end)
		if isFull {
			s.highestWaitingTip = max(s.highestWaitingTip, tip)
		}
		if age >= s.computeCongestionWait(tip, isFull) {
			s.congestedAt = s.now
			if s.isCongestionLasting(s.now) || s.now.Sub(e.submission.admittedAt) >= burstIntervalCount*s.config.BlockInterval {
				s.lastingCongestionAt = s.now
			}
		}
	}
}

// computeCongestionWait returns the wait that shows a congestion. A leader can delay transactions for almost
// maxQueueDelay at any load, so the less of the capacity is used, the longer it is.
func (s *sweep) computeCongestionWait(tip int64, isFull bool) time.Duration {
	switch isCongested := s.isCongested(s.now); {
	case isFull && (isCongested || s.capacity.computeUsedPercent(0) >= saturatedPercent):
		return congestionWait
	case isCongested || s.capacity.computeUsedPercent(tip) >= s.busyPercent:
		return maxQueueDelay
	case isFull:
		return backlogWait
	}
	return slowLeaderWait
}

func (s *sweep) getCompetingTip() *big.Int {
	if s.highestWaitingTip == blockedTip {
		return nil
	}
	return big.NewInt(s.highestWaitingTip)
}

// needsStateRead covers the changes that blocks do not show: a new balance, or a nonce that an authorization has advanced.
func (s *sweep) needsStateRead(a *account) bool {
	if a.readHeight == s.payloads.executedHeight {
		return false
	}
	hasLeadingGap := a.entries[0].nonce > a.nonce
	return a.isStale || slices.ContainsFunc(a.entries, func(e *entry) bool {
		if e.rank.tip == blockedTip {
			return (e.late != nil && !hasLeadingGap) || (e.submission != nil && s.isRetryDue)
		}
		return s.needsProposal(e) && (e.isOverdue() || (e.submission != nil && s.computeLateness(e) >= overdueWait))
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
