package simplex

import (
	"cmp"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// DutyPollInterval is the time between two DutyPolled events.
	DutyPollInterval = 50 * time.Millisecond
	// retryInterval is the time between rebroadcasts, and so bounds the recovery after a partition.
	retryInterval = 400 * time.Millisecond
)

// leaderState connects the machine to a leadership.Monitor.
type leaderState struct {
	monitor *leadership.Monitor
	// endCause is why the term before monitoredTerm ended.
	monitoredTerm leadership.Term
	endCause      consensus.Cause
	resignedTerm  leadership.Term
	// From remoteHandoverAt on, this validator ends remoteHandoverTerm if it is far from the others.
	remoteHandoverTerm leadership.Term
	remoteHandoverAt   time.Duration
	// broadcastAt is the last start of a term or of a wait, around which every working validator sends to everyone.
	broadcastAt time.Duration
}

// observeCertificate passes the progress that a new certificate shows to the monitor.
func (m *Machine) observeCertificate(certificate *Certificate, finalizedCount int) {
	l := &m.leaders
	if l.monitoredTerm > 0 && m.getTargetTerm() > l.monitoredTerm {
		l.endCause = cmp.Or(l.monitor.GetCause(), consensus.CauseUnknown)
	}
	if m.isTermEnded() {
		return
	}
	if term := m.getTerm(); term != l.monitoredTerm {
		l.monitoredTerm, l.broadcastAt = term, m.now
		l.monitor.StartTerm(m.now)
	}
	if certificate.View.Term() != l.monitoredTerm || !certificate.Kind.isForBlock() {
		return
	}
	if m.findCandidate(certificate.BlockRef) == nil {
		l.monitor.RecordProposal(m.now)
	}
	m.checkSupportedBlock(certificate.BlockRef)
	if l.monitor.RecordNotarization(m.now); certificate.Kind == Finalize {
		l.monitor.RecordFinalization(m.now, finalizedCount)
	}
}

func (m *Machine) observeProposal(view View) {
	if view.Term() == m.leaders.monitoredTerm {
		m.leaders.monitor.RecordProposal(m.now)
	}
}

// hasPendingProposal reports whether the next view has a proposal, so that any delay lies with the voters.
func (m *Machine) hasPendingProposal() bool {
	r := m.rounds[m.getBaseView()+1]
	return (r != nil && len(r.candidates) > 0) || m.pace.requestedView > m.getBaseView()
}

func (m *Machine) handleResignation(from quorum.ValidatorIndex, term leadership.Term) {
	if term == m.getTerm() && m.leaders.monitor.GetCause() == "" && m.isExpectedLeader(Header{View: GetFirstView(term), Leader: from}) {
		m.leaders.monitor.RecordCause(consensus.CauseResigned)
		m.scheduleRules()
	}
}

// scheduleRemoteHandover runs when this validator renews the seed, by which time the backlog of the leader change has cleared.
// After a failed leader the handover waits, because the next one may fail too. An epoch's first seed is exempt.
func (m *Machine) scheduleRemoteHandover(parent BlockRef) {
	l := &m.leaders
	l.remoteHandoverTerm, l.remoteHandoverAt = m.getTerm(), m.now
	if m.getSeed(parent).Term > 0 && !m.getHistory(parent).IsHandover {
		l.remoteHandoverAt += leadership.GetRemoteHandoverDelay(l.endCause)
	}
}

// isRemoteHandoverDue is false during congestion, because every entry node would send its backlog to the successor.
func (m *Machine) isRemoteHandoverDue() bool {
	l := &m.leaders
	return l.remoteHandoverTerm == m.getTerm() && m.now >= l.remoteHandoverAt && !l.monitor.IsCongested() && m.getTopology().IsRemote
}

// handleDuty lets an unfit leader finalize one block first, so that blocks continue if all validators are unfit.
func (m *Machine) handleDuty(polled DutyPolled) {
	monitor, term := m.leaders.monitor, m.getTerm()
	monitor.RecordLoad(m.now, polled.IsCongested)
	if monitor.RecordRoundTrip(m.getTopology().QuorumRoundTrip) {
		m.scheduleRules()
	}
	if self := &m.peers[m.self]; self.isUnfitToLead != polled.IsUnfitToLead {
		self.isUnfitToLead, m.log.isAnnouncementDue = polled.IsUnfitToLead, true
		m.scheduleRules()
	}
	isHandoverDue := !m.succession.hasHistory && m.isRemoteHandoverDue() && m.finalized.View >= GetFirstView(term)+SeedRenewalPosition
	if (polled.IsUnfitToLead || isHandoverDue) && m.finalized.View.Term() == term && m.isExpectedLeader(Header{View: m.finalized.View, Leader: m.self}) {
		m.resignTerm()
	}
	if monitor.GetCause() == "" {
		if monitor.RecordDuty(m.now, polled.Duty); monitor.GetCause() != "" {
			m.scheduleRules()
		}
	}
}

func (m *Machine) resignTerm() {
	if m.leaders.resignedTerm != m.getTerm() {
		m.leaders.resignedTerm, m.log.isAnnouncementDue = m.getTerm(), true
		m.leaders.monitor.RecordCause(consensus.CauseResigned)
		m.scheduleRules()
	}
}

// checkSupportedBlock takes a block with f+1 votes. One signer is honest, and so has seen the leader propose it.
func (m *Machine) checkSupportedBlock(ref BlockRef) {
	r := m.getRound(ref.View)
	if len(r.candidates) == 0 || r.candidates[0].ref == ref {
		return
	}
	// Validators that differ on the finalized seed expect different leaders, each of which may propose once.
	leader := r.candidates[0].Header.Leader
	if header := cmp.Or(m.findHeader(ref), m.findDeferredHeader(ref)); header == nil || header.Leader == leader {
		m.reportInvalidProposal(leader, ref.View)
	}
}

// reportInvalidProposal causes no complaint if another validator than proposer is known to lead the term of view.
func (m *Machine) reportInvalidProposal(proposer quorum.ValidatorIndex, view View) {
	term := view.Term()
	m.peers[proposer].invalidTerm = max(m.peers[proposer].invalidTerm, term)
	if leader, isKnown := m.findLeader(term); term == m.leaders.monitoredTerm && (!isKnown || leader == proposer) {
		m.leaders.monitor.RecordCause(consensus.CauseInvalid)
		m.scheduleRules()
	}
}

// getProgressTime returns the time from which the timeout runs.
func (m *Machine) getProgressTime() time.Duration {
	var payloadBytes uint32
	if m.pace.lastProposal.View > m.finalized.View {
		payloadBytes = m.pace.lastProposal.Payload.PayloadBytes
	}
	for view, r := range m.rounds {
		if view > m.finalized.View && view <= m.getBaseView()+1 && view.Term() == m.leaders.monitoredTerm && len(r.candidates) > 0 {
			payloadBytes = max(payloadBytes, r.candidates[0].Header.Payload.PayloadBytes)
		}
	}
	return m.leaders.monitor.GetProgressTime(payloadBytes)
}

// getProgressTimeout is shorter once f+1 validators have complained. One of them is honest, and the others
// are no quorum, so the leader may be unable to have its pending proposal notarized.
func (m *Machine) getProgressTimeout() time.Duration {
	if tally := m.tallies[NewComplainBallot(m.getTerm()+1)]; tally != nil && tally.VoteCount() >= m.set.WeakQuorum() {
		return m.leaders.monitor.GetContestedTimeout()
	}
	return m.leaders.monitor.GetTimeout()
}

// checkLeader complains about the current leader if there is a cause, and then about each
// successor that is unreachable or unfit.
func (m *Machine) checkLeader() {
	if m.isTermEnded() {
		return
	}
	monitor, term := m.leaders.monitor, m.getTerm()
	if leader, isKnown := m.findLeader(term); isKnown {
		if monitor.RecordLeader(leader); m.peers[leader].invalidTerm == term {
			monitor.RecordCause(consensus.CauseInvalid)
		}
	}
	switch {
	case m.isUnableToLead():
		m.resignTerm()
	case m.isLeaderUnreachable(term):
		monitor.RecordCause(consensus.CauseUnreachable)
	case m.isDue(m.getProgressTime() + m.getProgressTimeout()), !m.hasPendingProposal() && m.isDue(monitor.GetProposalDeadline()):
		monitor.RecordCause(consensus.CauseTimeout)
	}
	if monitor.GetCause() == "" {
		return
	}
	// Validators that differ on the length of the run still agree on a power of two.
	for distance := leadership.Term(1); ; distance++ {
		isLast := int(distance) > m.set.MaxFaulty() || !m.shouldSkipTerm(term+distance)
		if isLast || distance&(distance-1) == 0 {
			m.castVote(NewComplainBallot(term + distance))
		}
		if isLast {
			return
		}
	}
}

// shouldSkipTerm takes a later term. An unfit leader would resign at once, but only after the entry nodes have sent it their backlog.
func (m *Machine) shouldSkipTerm(term leadership.Term) bool {
	leader, isKnown := m.findLeader(term)
	return (isKnown && m.peers[leader].isUnfitToLead) || m.isLeaderUnreachable(term)
}

// isUnableToLead reports whether this validator leads, but has restarted since its first proposal or may not vote yet.
// A notarization above its last proposal means that its key also runs elsewhere, which not every voter may have seen.
func (m *Machine) isUnableToLead() bool {
	first := GetFirstView(m.getTerm())
	if !m.isExpectedLeader(Header{View: first, Leader: m.self}) {
		return false
	}
	if lastView := m.pace.lastProposal.View; lastView >= first {
		return m.notarized.View > lastView
	}
	return m.notarized.View >= first || m.hasSigned(Ballot{Notarize, BlockRef{View: first}}) || (m.recovery.isActive && m.recovery.barrierView > 0)
}

// isLeaderUnreachable concludes nothing from silence unless a quorum was heard: this validator may be the one that is cut off.
func (m *Machine) isLeaderUnreachable(term leadership.Term) bool {
	leader, isKnown := m.findLeader(term)
	if !isKnown || leader == m.self || m.recovery.isActive {
		return false
	}
	if m.peers[leader].isDisconnected {
		return m.recovery.logStatus != LogComplete || m.isQuorumConnected() // The links of a new epoch may still be opening.
	}
	l := &m.leaders
	margin := l.monitor.GetTimeout() / 3
	wasHeard := func(peer peerState) bool { return peer.heardAt >= l.broadcastAt-margin }
	if wasHeard(m.peers[leader]) || !m.isDue(l.broadcastAt+margin) {
		return false
	}
	heardCount := 1
	for _, peer := range m.peers {
		if wasHeard(peer) {
			heardCount++
		}
	}
	return heardCount >= m.set.Quorum()
}
