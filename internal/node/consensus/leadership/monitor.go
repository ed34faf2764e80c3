package leadership

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// progressMargin is how much longer than the block interval a finalization may take. It covers the
	// first notarization of a term, which takes five message delays of up to 75 ms.
	progressMargin = 400 * time.Millisecond
	// InclusionDeadline is how long a consensus.Duty may wait, without backoff.
	InclusionDeadline = 650 * time.Millisecond
	// payloadByteTime is the time in which the leader and then a relay upload ten times a payload's size in all, at 1 Gbit/s.
	payloadByteTime = 80 * time.Nanosecond

	// assumedSyncTime is the duration of a disk sync that progressMargin and InclusionDeadline allow for.
	assumedSyncTime = 20 * time.Millisecond
	// maxSyncTime bounds the timeout after a disk has recovered, because a silent leader causes no new samples.
	maxSyncTime = time.Second
	// A proposal, a notarize vote and a finalize vote each wait for a running sync and for their own.
	finalizationSyncCount = 6
	// A duty also waits for two deliveries of three syncs each, and for a notarization if the leader's pipeline is full.
	inclusionSyncCount = finalizationSyncCount + 6 + 4
	syncSampleCount    = 7

	// congestionMargin allows for a stall of a leader whose cores are all busy. It applies until congestionDuration after
	// the last full block, because a leader near its capacity fills only some of its blocks.
	congestionMargin   = 400 * time.Millisecond
	congestionDuration = 5 * time.Second
	// Stalls fill blocks too, so the margin ends once they exceed 1/stallDivisor of the time by that share of congestionDuration.
	stallDivisor = 4

	maxDoublings = 5
	// maxLiveDoublings applies to terms that finalize blocks, and while it allows for timeoutRoundTrips to a quorum. With a longer
	// timeout, one faulty leader exceeds the promised block gap of 10 s.
	maxLiveDoublings, timeoutRoundTrips = 4, 4
	// The timeout doubles once after earlyFailureCount failed leaders, although faulty leaders may be the cause: f+1
	// terms of a large network would take too long if its links are slow.
	earlyFailureCount = 10
	// relayFailureCount terms in a row whose proposals time out suggest that the relays are faulty.
	relayFailureCount = 3
	// A term that finalizes blocks for establishedTimeouts base timeouts beyond the inclusion deadline has not failed.
	establishedTimeouts = 10
	// The deadlines halve after a decayInterval in which every wait would then have had a fifth to spare.
	decayInterval = 4 * time.Second
)

// Settings must be equal on all validators.
type Settings struct {
	// BlockInterval is the time between a leader's proposals.
	BlockInterval time.Duration
	// TermDuration is the time from a term's first finalization to its planned end.
	TermDuration time.Duration
}

// DefaultSettings returns the settings of a node whose configuration has none.
func DefaultSettings() Settings {
	return Settings{BlockInterval: 100 * time.Millisecond, TermDuration: 5 * time.Minute}
}

// GetBaseTimeout returns the limit for the time between two finalizations, without backoff.
func (s Settings) GetBaseTimeout() time.Duration { return s.BlockInterval + progressMargin }

// ComputeUploadTime returns how much the size of a payload may delay its arrival.
func ComputeUploadTime(payloadBytes uint32) time.Duration {
	return time.Duration(payloadBytes) * payloadByteTime
}

// GetRemoteHandoverDelay returns how long a leader that is far from the others keeps its term, if the previous one ended
// for cause. A handover can reach a faulty successor, whose term delays receipts for up to 1 s by a timeout, or about 3 s by a lie.
// The delay limits that to a twentieth of the time.
func GetRemoteHandoverDelay(cause consensus.Cause) time.Duration {
	switch cause {
	case consensus.CausePlanned, consensus.CauseResigned, consensus.CauseUnreachable:
		return 0
	case consensus.CauseTimeout, consensus.CauseUnknown, "":
		return 20 * time.Second
	default:
		return time.Minute
	}
}

// termRecord is what a validator has seen of the current term.
type termRecord struct {
	// progressAt is the time of the start, the first notarization or the last finalization.
	progressAt time.Duration
	// proposedAt is the time of the start, or of the latest proposal.
	proposedAt time.Duration
	// stallTime sums the intervals between proposals that exceed the stage timeout, less 1/stallDivisor of all intervals.
	stallTime time.Duration
	// delay is how far the finalizations are behind the lowest tolerated block rate.
	delay                                   time.Duration
	hasProposed, hasNotarized, hasFinalized bool
	firstNotarizedAt, firstFinalizedAt      time.Duration
	// hasLongWait is set by a wait that prevents the decay of the deadlines.
	hasLongWait bool
	// leader is 0 until RecordLeader.
	leader quorum.ValidatorIndex
	// cause is the first reason to end the term, or empty.
	cause consensus.Cause
}

// Monitor applies the deadlines to the current leader. Times are readings of one monotonic clock.
type Monitor struct {
	Settings
	maxFaulty int
	term      termRecord

	doublingCount int
	decayAt       time.Duration
	// stalledTermCount counts the failed terms that timed out although their leader had proposed.
	stalledTermCount int
	// failureCounts has each leader's failed terms since the last successful one.
	failureCounts map[quorum.ValidatorIndex]int

	// syncTimes has the latest arguments of RecordSync, and syncDelay is the excess of their median over assumedSyncTime.
	syncTimes [syncSampleCount]time.Duration
	syncDelay time.Duration

	// isCongested is set until congestedUntil.
	isCongested    bool
	congestedUntil time.Duration
}

// NewMonitor returns a monitor for a term whose start it has not seen.
func NewMonitor(settings Settings, maxFaulty int, now time.Duration) *Monitor {
	return &Monitor{
		Settings: settings, maxFaulty: maxFaulty, term: termRecord{progressAt: now, proposedAt: now}, failureCounts: make(map[quorum.ValidatorIndex]int),
	}
}

// GetTimeout returns the current limit for the time between two finalizations.
func (m *Monitor) GetTimeout() time.Duration { return m.computeTimeout(m.doublingCount) }

// GetContestedTimeout replaces GetTimeout once f+1 validators have complained. It omits the last doubling.
func (m *Monitor) GetContestedTimeout() time.Duration {
	return m.computeTimeout(max(m.doublingCount-1, 0))
}

func (m *Monitor) computeTimeout(doublingCount int) time.Duration {
	return m.GetBaseTimeout()<<doublingCount + finalizationSyncCount*m.syncDelay
}

// RecordLoad takes whether a recent block was full. It is due periodically.
func (m *Monitor) RecordLoad(now time.Duration, hasFullBlock bool) {
	if hasFullBlock {
		m.congestedUntil = now + congestionDuration
	}
	m.isCongested = now < m.congestedUntil
}

// IsCongested reports whether blocks have recently been full.
func (m *Monitor) IsCongested() bool { return m.isCongested }

// getStallMargin extends each single wait for the leader, but not the tolerated mean interval.
func (m *Monitor) getStallMargin() time.Duration {
	if m.isCongested && m.term.stallTime <= congestionDuration/stallDivisor {
		return congestionMargin
	}
	return 0
}

// RecordSync takes the duration of a write to this validator's log, and lengthens the deadlines if its disk is slow.
// Slow disks delay a leader only if every quorum has one, and then every quorum of complaints has one too.
func (m *Monitor) RecordSync(duration time.Duration) {
	copy(m.syncTimes[1:], m.syncTimes[:])
	m.syncTimes[0] = min(duration, maxSyncTime)
	sorted := m.syncTimes
	slices.Sort(sorted[:])
	m.syncDelay = max(sorted[syncSampleCount/2]-assumedSyncTime, 0)
}

// GetProgressTime returns the time from which the timeout runs, if the largest pending payload has payloadBytes.
func (m *Monitor) GetProgressTime(payloadBytes uint32) time.Duration {
	return m.term.progressAt + ComputeUploadTime(payloadBytes) + m.getStallMargin()
}

// GetStageTimeout returns the limit for the time between two proposals, and for the wait for a collector.
func (m *Monitor) GetStageTimeout() time.Duration { return (m.BlockInterval + m.GetTimeout()) / 2 }

// GetProposalDeadline applies while all known proposals are notarized.
func (m *Monitor) GetProposalDeadline() time.Duration {
	return m.term.proposedAt + m.GetStageTimeout() + m.getStallMargin()
}

// RecordProposal takes the first evidence of a proposal of the current term.
func (m *Monitor) RecordProposal(now time.Duration) {
	interval := now - m.term.proposedAt
	if m.term.hasProposed && interval > m.GetStageTimeout() {
		m.term.stallTime += interval
	}
	m.term.stallTime = max(m.term.stallTime-interval/stallDivisor, 0)
	m.term.proposedAt, m.term.hasProposed = now, true
}

// SuspectsRelays reports whether the proposals of several leaders in a row have timed out.
func (m *Monitor) SuspectsRelays() bool { return m.stalledTermCount >= relayFailureCount }

// GetCause returns why this validator wants the term to end, or an empty cause.
func (m *Monitor) GetCause() consensus.Cause { return m.term.cause }

// RecordCause keeps the first cause of a term.
func (m *Monitor) RecordCause(cause consensus.Cause) {
	if m.term.cause == "" {
		m.term.cause = cause
	}
}

// RecordLeader takes the leader of the current term.
func (m *Monitor) RecordLeader(leader quorum.ValidatorIndex) { m.term.leader = leader }

// StartTerm lengthens the deadlines once faulty leaders no longer explain the failed terms.
func (m *Monitor) StartTerm(now time.Duration) {
	ended := m.term
	m.term = termRecord{progressAt: now, proposedAt: now}
	switch {
	case ended.cause == consensus.CausePlanned,
		ended.hasFinalized && ended.progressAt-ended.firstFinalizedAt >= establishedTimeouts*m.GetBaseTimeout()+InclusionDeadline<<m.doublingCount:
		m.stalledTermCount = 0
		clear(m.failureCounts)
	case ended.cause == consensus.CauseResigned:
		// Such a term may be shorter than decayInterval, but refutes an overload that only f leaders have suggested.
		if ended.hasFinalized && !ended.hasLongWait && len(m.failureCounts) <= m.maxFaulty {
			m.doublingCount = max(m.doublingCount-1, 0)
		}
	case (ended.cause != "" || ended.hasNotarized) && ended.cause != consensus.CauseInvalid:
		if ended.hasProposed && ended.cause == consensus.CauseTimeout {
			m.stalledTermCount++
		}
		m.failureCounts[ended.leader]++
		switch {
		case m.countLeadersWithFailures(m.failureCounts[ended.leader]) > m.maxFaulty: // An honest leader has failed as often.
			if !ended.hasFinalized || m.doublingCount < maxLiveDoublings {
				m.doublingCount = min(m.doublingCount+1, maxDoublings)
			}
		case m.failureCounts[ended.leader] > 1: // A repeated failure is no further sign of an overload.
		case len(m.failureCounts) >= earlyFailureCount:
			m.doublingCount = max(m.doublingCount, 1)
		}
	}
}

func (m *Monitor) countLeadersWithFailures(minFailureCount int) (leaderCount int) {
	for _, failureCount := range m.failureCounts {
		if failureCount >= minFailureCount {
			leaderCount++
		}
	}
	return leaderCount
}

// RecordNotarization takes a notarization of the current term.
func (m *Monitor) RecordNotarization(now time.Duration) {
	if !m.term.hasNotarized {
		m.term.hasNotarized, m.term.firstNotarizedAt = true, now
		m.recordProgress(now)
	}
}

// RecordFinalization takes a finalization of the current term that covers blockCount new blocks. Delays
// add up, so a leader cannot stay just inside the timeouts.
func (m *Monitor) RecordFinalization(now time.Duration, blockCount int) {
	m.RecordNotarization(now)
	if m.term.hasFinalized {
		excess, tolerated := now-m.term.progressAt-time.Duration(blockCount)*m.BlockInterval, time.Duration(blockCount)*(m.GetStageTimeout()-m.BlockInterval)/4
		m.recordWait(now, excess, tolerated)
		// Slow disks finalize blocks in bursts.
		if m.term.delay = max(m.term.delay+excess-tolerated, 0); m.term.delay > m.GetStageTimeout()+finalizationSyncCount*m.syncDelay+m.getStallMargin() {
			m.RecordCause(consensus.CauseTimeout)
		}
	} else {
		m.term.hasFinalized, m.term.firstFinalizedAt, m.decayAt = true, now, now+decayInterval
	}
	m.recordProgress(now)
	if now-m.term.firstFinalizedAt >= m.TermDuration {
		m.RecordCause(consensus.CausePlanned)
	}
	if m.doublingCount > 0 && now >= m.decayAt {
		m.doublingCount--
		m.decayAt = now + decayInterval
	}
}

// RecordRoundTrip takes the time in which a quorum answers this validator's probes, or 0 if that is unknown. It is due periodically, and
// reports whether it has lowered the timeout. Only slow links need more than maxLiveDoublings, so a short round trip shows that an outage
// has ended, whatever the leader does. Faulty validators cannot fake that, because a quorum has f+1 honest ones.
func (m *Monitor) RecordRoundTrip(roundTrip time.Duration) (isLowered bool) {
	if m.doublingCount <= maxLiveDoublings || roundTrip == 0 || timeoutRoundTrips*roundTrip > m.computeTimeout(maxLiveDoublings) {
		return false
	}
	m.doublingCount = maxLiveDoublings
	return true
}

// IsPlannedEndNear reports whether a proposal at now is among the last two of a term of TermDuration.
func (m *Monitor) IsPlannedEndNear(now time.Duration) bool {
	return m.term.hasNotarized && now-m.term.firstNotarizedAt >= m.TermDuration-2*m.BlockInterval
}

// RecordHandover takes the finalization of a block of the current term with History.IsHandover.
func (m *Monitor) RecordHandover(now time.Duration) {
	if m.IsPlannedEndNear(now + m.GetTimeout()) {
		m.RecordCause(consensus.CausePlanned)
	} else {
		m.RecordCause(consensus.CauseResigned)
	}
}

// RecordDuty applies the inclusion deadline to the oldest duty. A new leader inherits its
// predecessor's duties, but not their age.
func (m *Monitor) RecordDuty(now time.Duration, duty consensus.Duty) {
	if !m.term.hasNotarized {
		return
	}
	age := now - m.term.firstNotarizedAt
	wait, deadline := min(duty.Wait, age), InclusionDeadline<<m.doublingCount
	// Faulty leaders easily cause one doubling, so it gives time only for the backlog of the failed terms.
	if m.doublingCount > 0 && age > 2*establishedTimeouts*m.GetBaseTimeout() {
		deadline /= 2
	}
	// The deadline assumes the default interval, and the duty may just have missed a proposal.
	deadline += 2 * max(m.BlockInterval-DefaultSettings().BlockInterval, 0)
	deadline += inclusionSyncCount * m.syncDelay
	if wait > deadline {
		m.RecordCause(duty.Cause)
	}
	m.recordWait(now, wait, deadline)
}

func (m *Monitor) recordProgress(now time.Duration) {
	m.recordWait(now, now-m.term.progressAt, m.GetTimeout())
	m.term.progressAt = now
}

func (m *Monitor) recordWait(now, wait, limit time.Duration) {
	if wait >= limit*2/5 {
		m.decayAt, m.term.hasLongWait = now+decayInterval, true
	}
}
