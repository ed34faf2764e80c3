package mempool

import (
	"slices"
	"time"
)

const (
	// A wait stands still at busyPercent of the capacity. It grows in real time from rampPercent below that, and shrinks above it.
	rampPercent = 10
	// maxBurstTime is how long single full blocks excuse a leader, until the usage window shows them.
	maxBurstTime = 300 * time.Millisecond
)

// computeWaitStep returns what this sweep adds to a wait that started at since. Only paid work with at least tip excuses the leader.
func (s *sweep) computeWaitStep(since time.Time, tip int64) time.Duration {
	elapsed := max(s.end.Sub(selectLater(s.start, since)), 0)
	sparePercent := min(max(busyPercent-s.capacity.computeUsedPercent(tip), -rampPercent), rampPercent)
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
	for e, tip := range a.iterateExecutable(nonce, s.head.Load().nextBaseFee, func(e *entry) bool { return e.submission != nil }) {
		submission := e.submission
		if !s.isOrdered(e) && submission.isHeldBack {
			break
		}
		since := selectLater(submission.admittedAt, s.forwarder.leaderChangedAt.Add(handoverTime))
		if submission.wait = max(submission.wait+s.computeWaitStep(since, tip), 0); previous != nil {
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
	isRelayed := func(e *entry) bool { return e.late != nil && !e.late.waitingSince.IsZero() }
	if !slices.ContainsFunc(a.entries, isRelayed) {
		return
	}
	var previous *lateState
	nonce := a.nonce
	for e, tip := range a.iterateExecutable(nonce, s.head.Load().nextBaseFee, isRelayed) {
		state := e.late
		step := s.computeWaitStep(state.waitingSince, tip)
		if step > 0 && state.burstTime < maxBurstTime && s.capacity.isOccupied(tip, s.end) {
			state.burstTime, step = state.burstTime+step, 0
		}
		if state.wait = max(state.wait+step, 0); previous != nil {
			state.wait = min(state.wait, previous.wait)
		}
		s.renewRelay(e, s.now)
		s.longestWait, previous, nonce = max(s.longestWait, state.wait), state, nonce+1
	}
	for _, e := range a.entries[a.findNonce(nonce):] {
		if e.late != nil {
			e.late.wait = 0
		}
	}
}
