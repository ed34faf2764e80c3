package mempool

import (
	"cmp"
	"math"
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
	maxWaitRate  = rampPercent * busySlowdown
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

// computeWaitRate returns how fast the wait of e grows, from -1 to 1 in units of 1/maxWaitRate. Only paid work with at least tip
// excuses the leader. A lowered getBusyPercent excuses a slow leader, and so applies only while it follows the order for e.
func (s *sweep) computeWaitRate(e *entry, sentAt time.Time, tip int64) time.Duration {
	excusingPercent, usedPercent, slowdown := int64(busyPercent), s.capacity.computeUnavailablePercent(tip, &e.offer), int64(1)
	if s.now.Before(s.relievedUntil) && s.capacity.followsOrder(e, cmp.Or(sentAt, s.now), tip) {
		if excusingPercent = s.busyPercent; usedPercent < excusingPercent && s.capacity.computeUsedPercent(0) >= excusingPercent {
			slowdown = busySlowdown
		}
	}
	return time.Duration(min(max(100-100*usedPercent/excusingPercent, -rampPercent), rampPercent) * busySlowdown / slowdown)
}

// computeWaitStep returns what this sweep adds at rate to a wait that started at since.
func (s *sweep) computeWaitStep(since time.Time, rate time.Duration) time.Duration {
	return max(s.end.Sub(selectLater(s.start, since)), 0) * rate / maxWaitRate
}

// advanceSubmissionWaits counts a submission only if its predecessors are submissions too, and no longer than those.
// The wait of a blocked one restarts.
func (s *sweep) advanceSubmissionWaits(a *account) {
	if !slices.ContainsFunc(a.entries, func(e *entry) bool { return e.submission != nil }) {
		return
	}
	var previous *Submission
	nonce, maxTip := a.nonce, s.capacity.limitTip(a.address, math.MaxInt64)
	for e, tip := range a.iterateExecutable(nonce, s.head.Load(), filterVariants(func(e *entry) bool { return e.submission != nil })) {
		submission := e.submission
		if !s.isOrdered(e) && submission.isHeldBack {
			break
		}
		rate := s.computeWaitRate(e, submission.forwardedAt, min(tip, maxTip))
		since := selectLater(submission.admittedAt, s.forwarder.leaderChangedAt.Add(handoverTime))
		if submission.wait = max(submission.wait+s.computeWaitStep(since, rate), 0); previous != nil {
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
	isTimed := func(e *entry) bool { return e.isWitnessed() || e.isRelayed() }
	head, nonce := s.head.Load(), a.nonce
	previousTip, previousWait := s.capacity.limitTip(a.address, math.MaxInt64), time.Duration(math.MaxInt64)
	for e, tip := range a.iterateExecutable(nonce, head, filterVariants(isTimed)) {
		// An excused entry needs no relay yet, and must not take the room of one whose wait would grow.
		if rate := s.advanceLateWait(e, min(tip, previousTip), previousWait); e.needsRelay(s.now) && (e.isRelayed() || rate > 0) {
			s.dueForRelay = append(s.dueForRelay, e)
		}
		// Each witness may time another variant, so the leader times all.
		for _, variant := range s.table.listVariants(a.address, nonce) {
			if variant != e && variant.isRelayed() && s.forwarder.isLeader(s.config.Self) {
				s.advanceLateWait(variant, min(variant.getTip(head.nextBaseFee), previousTip), previousWait)
			}
		}
		s.longestWait, previousTip, previousWait, nonce = max(s.longestWait, e.late.wait), min(tip, previousTip), e.late.wait, nonce+1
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

// advanceLateWait keeps the wait of e at or below maxWait, and returns its rate.
func (s *sweep) advanceLateWait(e *entry, tip int64, maxWait time.Duration) (rate time.Duration) {
	state := e.late
	rate = s.computeWaitRate(e, cmp.Or(state.waitingSince, state.declaredAt), tip)
	step := s.computeWaitStep(cmp.Or(state.waitingSince, s.end), rate)
	if step > 0 && state.burstTime < maxBurstTime && s.capacity.isOccupied(tip, &e.offer, s.end) {
		state.burstTime, step = state.burstTime+step, 0
	}
	state.wait = min(max(state.wait+step, 0), maxWait)
	return rate
}
