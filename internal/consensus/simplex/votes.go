package simplex

import (
	"github.com/pinchain/pinchain/internal/quorum"
)

// resentViews is how many views below the current one a list of one signer's votes covers.
const resentViews = 64

func (m *Machine) handleUpdate(from quorum.ValidatorIndex, update *Update) {
	m.peers[from].view = update.View
	m.syncer.SetPeerHeight(int(from), update.DeliveredHeight)
	m.receiveCertificates(from, update.Certificates)
	for _, vote := range update.Votes {
		if m.isBanned(from) {
			return
		}
		if !update.IsAbstaining && vote.View >= subtractOrZero(m.finalized.View, m.leaders.skipHorizon) {
			m.leaders.recordVote(from, m.now, m.timing.getBaseTimeout())
		}
		if m.isInWindow(vote.View) {
			m.addVote(from, vote)
		}
	}
}

// addVote counts a vote that signer is known to have sent.
func (m *Machine) addVote(signer quorum.ValidatorIndex, vote *Vote) {
	r := m.getRound(vote.View)
	for _, earlier := range r.votes[signer] {
		if earlier != nil && earlier.conflictsWith(vote.Ballot) {
			m.reportEquivocation(Evidence{Signer: signer, First: *earlier, Second: *vote})
		}
	}
	if r.votes[signer][vote.Kind] != nil {
		return
	}
	r.votes[signer][vote.Kind] = vote
	if !m.needsCertificate(vote.Ballot) {
		return
	}
	tally := r.tallies[vote.Ballot]
	if tally == nil {
		tally = m.aggregator.NewTally(vote.Statement())
		r.tallies[vote.Ballot] = tally
	}
	if !tally.AddVote(signer, vote.Signature) {
		m.banPeer(signer)
	} else if votes, isCertified := tally.Certify(m.set.Quorum()); isCertified {
		m.addCertificate(&Certificate{Ballot: vote.Ballot, Votes: votes})
	}
	if vote.Kind != Notarize || tally.VoteCount() < m.set.WeakQuorum() {
		return
	}
	m.recovery.supportedView = max(m.recovery.supportedView, vote.View)
	// One of f+1 signers is honest, and so has seen a second proposal of the leader.
	if !r.isLeaderFaulty && len(r.candidates) > 0 && r.candidates[0].ref != vote.BlockRef {
		r.isLeaderFaulty = true
		m.scheduleRules()
	}
}

func (m *Machine) reportEquivocation(evidence Evidence) {
	switch signer := evidence.Signer; {
	case m.peers[signer].hasEquivocated:
	case m.verifyVote(signer, &evidence.First) && m.verifyVote(signer, &evidence.Second):
		m.peers[signer].hasEquivocated = true
		m.leaders.excludeLeader(signer, m.view)
		m.emit(ReportEvidence{evidence})
	default:
		m.banPeer(signer)
	}
}

func (m *Machine) verifyVote(signer quorum.ValidatorIndex, vote *Vote) bool {
	return m.set.VerifyVote(vote.Statement(), signer, vote.Signature)
}

func (m *Machine) needsCertificate(ballot Ballot) bool {
	return ballot.View > m.finalized.View && m.getCertificate(ballot.Kind, ballot.View) == nil
}

func (m *Machine) receiveCertificates(from quorum.ValidatorIndex, certificates []*Certificate) {
	for _, certificate := range certificates {
		if !m.needsCertificate(certificate.Ballot) {
			continue
		}
		if certificate.Verify(m.set) != nil {
			m.banPeer(from)
			return
		}
		m.addCertificate(certificate)
	}
}

// addCertificate applies, logs and forwards a verified certificate for which needsCertificate holds.
func (m *Machine) addCertificate(certificate *Certificate) {
	r := m.applyCertificate(certificate)
	m.log.appendCertificate(certificate)
	m.recordProgress(certificate)
	if certificate.Kind == Notarize {
		m.voteInRound(r)
	}
	m.scheduleRules()
}

func (m *Machine) applyCertificate(certificate *Certificate) *round {
	r := m.getRound(certificate.View)
	r.certificates[certificate.Kind] = certificate
	m.highestCertifiedView = max(m.highestCertifiedView, certificate.View)
	if certificate.Kind != Nullify && certificate.View > m.notarized.View {
		m.notarized = certificate
	}
	if certificate.Kind == Finalize && certificate.View > m.finalized.View {
		m.finalized = certificate
		m.postponeBanClearing()
	}
	return r
}

// voteInRound casts every vote that the state of r justifies.
func (m *Machine) voteInRound(r *round) {
	if notarization := r.certificates[Notarize]; notarization != nil && m.findCertifiedBlock(notarization.BlockRef) != nil {
		m.castVote(Ballot{Finalize, notarization.BlockRef})
		// The verdict no longer matters, but verification starts the payload's execution.
		if c := r.findCandidate(notarization.BlockRef); c != nil {
			m.requestVerification(c)
		}
	}
	if r.view != m.view || r.view <= m.notarized.View {
		return
	}
	if len(r.candidates) > 0 && m.canExtendChain(r.candidates[0].Header) {
		c := r.candidates[0]
		m.requestVerification(c)
		if c.isValid {
			m.castVote(Ballot{Notarize, c.ref})
		}
	}
	if r.hasTimedOut || r.isLeaderFaulty {
		m.castVote(NewNullifyBallot(r.view))
	}
}

// castVote is the only function that signs. It returns nil if ballot is signed already or must not
// be. The vote is sent once it is durable.
func (m *Machine) castVote(ballot Ballot) *Vote {
	if !m.canVote(ballot.Kind, ballot.View) {
		return nil
	}
	for _, own := range m.getRound(ballot.View).ownVotes {
		if own != nil && (own.Kind == ballot.Kind || own.conflictsWith(ballot)) {
			return nil
		}
	}
	vote := &Vote{Ballot: ballot, Signature: m.signer.Sign(ballot.Statement())}
	m.logOwnVote(vote)
	return vote
}

func (m *Machine) buildUpdate(certificates []*Certificate, votes []*Vote) *Update {
	return &Update{
		View: m.view, DeliveredHeight: m.delivery.deliveredHeight, IsAbstaining: !m.canVote(Notarize, m.view),
		Certificates: certificates, Votes: votes,
	}
}

// buildResendUpdate returns what a peer that missed earlier messages needs from this validator.
func (m *Machine) buildResendUpdate() *Update {
	return m.buildUpdate(m.listLatestCertificates(), m.listRecentVotes(m.self))
}

// listLatestCertificates includes the certificate by which this validator entered its view.
func (m *Machine) listLatestCertificates() []*Certificate {
	var certificates []*Certificate
	if m.finalized.View > 0 {
		certificates = append(certificates, m.finalized)
	}
	if m.notarized.View > m.finalized.View {
		certificates = append(certificates, m.notarized)
	}
	if nullification := m.getCertificate(Nullify, m.view-1); nullification != nil {
		certificates = append(certificates, nullification)
	}
	return certificates
}

func (m *Machine) listRecentVotes(signer quorum.ValidatorIndex) []*Vote {
	var votes []*Vote
	for view := max(m.finalized.View+1, subtractOrZero(m.view, resentViews)); view <= m.getHighestView(); view++ {
		r := m.rounds[view]
		if r == nil {
			continue
		}
		for _, vote := range r.votes[signer] {
			if vote != nil && len(votes) < maxMessageVotes {
				votes = append(votes, vote)
			}
		}
	}
	return votes
}
