package mempool

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A wait stands still at getBusyPercent of the capacity. It grows in real time from rampPercent of that less, and shrinks above it.
	rampPercent = 15
	// A term that ends with late transactions lowers getBusyPercent by a quarter, for reliefTime and at most maxReliefCount times.
	reliefTime     = 20 * time.Second
	maxReliefCount = 4
	// After more than cautiousReliefCount such terms, the usual load is an excuse too if it exceeds lightLoadPercent.
	cautiousReliefCount = 2
	lightLoadPercent    = 42
	// Meanwhile the waits of outbidding transactions grow busySlowdown times more slowly in a busy network, whose blocks take longer.
	busySlowdown = 3
	// usualLoadTime is the time constant of Machine.usualPercent.
	usualLoadTime = 5 * time.Second
	// maxBurstTime is how long single full blocks excuse a leader, until the usage window shows them.
	maxBurstTime = 300 * time.Millisecond
)

// getBusyPercent returns the use of the capacity that excuses a leader. If one leader after another falls behind, the
// network is slower than this validator's execution time suggests, and each change of leader only adds to the backlog.
func (m *Machine) getBusyPercent(now time.Time) int64 {
	percent := int64(busyPercent)
	for remaining := m.relievedUntil.Sub(now); remaining > 0; remaining -= reliefTime {
		percent = percent * 3 / 4
	}
	// Those leaders may have been Byzantine, so the load that others have served is no excuse at first, and a light one never.
	limit := int64(busyPercent)
	if m.relievedUntil.Sub(now) > cautiousReliefCount*reliefTime {
		limit = lightLoadPercent
	}
	return max(percent, min(int64(m.usualPercent*4/3), limit))
}

func (s *sweep) updateUsualLoad() {
	if s.longestWait == 0 && s.now.After(s.relievedUntil) {
		s.usualPercent += (float64(s.capacity.computeUsedPercent(0)) - s.usualPercent) * s.end.Sub(s.start).Seconds() / usualLoadTime.Seconds()
	}
}

// recordTermEnd must precede the reset of the waits.
func (m *Machine) recordTermEnd(now time.Time) {
	if wait := m.computeAdoptedWait(now); wait > 0 {
		m.config.Logger.Info("a term ended with late transactions", "wait", wait, "used_percent", m.capacity.computeUsedPercent(0),
			"excusing_percent", m.getBusyPercent(now), "slowdown_percent", m.capacity.slowdownPercent, "submitted_kib", m.quotas.local.weight)
		m.relievedUntil = selectEarlier(selectLater(m.relievedUntil, now).Add(reliefTime), now.Add(maxReliefCount*reliefTime))
	}
}

// computeWaitStep returns what this sweep adds to a wait that started at since. Only paid work with at least tip excuses the leader.
func (s *sweep) computeWaitStep(e *entry, since time.Time, tip int64) time.Duration {
	elapsed := max(s.end.Sub(selectLater(s.start, since)), 0)
	usedPercent := s.capacity.computeUnavailablePercent(tip, &e.offer)
	if s.now.Before(s.relievedUntil) && s.capacity.computeUsedPercent(0) >= s.busyPercent && usedPercent < s.busyPercent {
		elapsed /= busySlowdown
	}
	sparePercent := min(max(100-100*usedPercent/s.busyPercent, -rampPercent), rampPercent)
	return elapsed * time.Duration(sparePercent) / rampPercent
}

// advanceSubmissionWaits counts a submission only if its predecessors are submissions too, and no longer than those.
// The wait of a blocked one restarts.
func (s *sweep) advanceSubmissionWaits(a *account) {
	if !slices.ContainsFunc(a.entries, func(e *entry) bool { return e.submission != nil }) {
		return
	}
	var previous *Submission
	nonce := a.nonce
	for e, tip := range a.iterateExecutable(nonce, s.head.Load(), func(e *entry) bool { return e.submission != nil }) {
		submission := e.submission
		if !s.isOrdered(e) && submission.isHeldBack {
			break
		}
		since := selectLater(submission.admittedAt, s.forwarder.leaderChangedAt.Add(handoverTime))
		if submission.wait = max(submission.wait+s.computeWaitStep(e, since, tip), 0); previous != nil {
			submission.wait = min(submission.wait, previous.wait)
		}
		if s.needsProposal(e) {
			s.waiting = append(s.waiting, rankedEntry{entry: e, rank: rank{tip, time.Duration(e.nonce-a.nonce) * turnDuration, e.sequence}})
		}
		s.longestWait, previous, nonce = max(s.longestWait, s.computeLateness(e)), submission, nonce+1
	}
	for _, e := range a.entries[a.findNonce(nonce):] {
		if e.submission != nil {
			e.submission.wait = 0
		}
	}
}

// advanceLateWaits applies the same rules to the relayed entries.
func (s *sweep) advanceLateWaits(a *account) {
	isTimed := func(e *entry) bool { return e.isWitnessed() || (e.late != nil && !e.late.waitingSince.IsZero()) }
	var previous *lateState
	nonce := a.nonce
	for e, tip := range a.iterateExecutable(nonce, s.head.Load(), isTimed) {
		state := e.late
		if e.needsRelay(s.now) {
			s.dueForRelay = append(s.dueForRelay, e)
		}
		step := s.computeWaitStep(e, cmp.Or(state.waitingSince, s.end), tip)
		if step > 0 && state.burstTime < maxBurstTime && s.capacity.isOccupied(tip, &e.offer, s.end) {
			state.burstTime, step = state.burstTime+step, 0
		}
		if state.wait = max(state.wait+step, 0); previous != nil {
			state.wait = min(state.wait, previous.wait)
		}
		s.longestWait, previous, nonce = max(s.longestWait, state.wait), state, nonce+1
	}
	for _, e := range a.entries {
		if e.late != nil && e.nonce >= nonce {
			e.late.wait = 0
		}
		if e.isWitnessed() && !e.late.waitingSince.IsZero() {
			s.relayedWeight += computeWeight(e.Raw)
		}
	}
}
