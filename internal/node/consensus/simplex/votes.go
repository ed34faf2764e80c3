package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxTermVotes is how many complaints and nullify votes of one validator are kept.
const maxTermVotes = 32

func appendTermVote(votes []*Vote, vote *Vote) []*Vote {
	return append(votes[max(0, len(votes)+1-maxTermVotes):], vote)
}

func (m *Machine) handleUpdate(from quorum.ValidatorIndex, update *Update) {
	m.syncer.SetPeerHeight(int(from), update.DeliveredHeight)
	m.peers[from].isUnfitToLead = update.IsUnfitToLead
	m.receiveCertificates(from, update.Certificates)
	for _, vote := range update.Votes {
		if m.isBanned(from) {
			return
		}
		if m.isBallotInWindow(vote.Ballot) {
			m.addVote(from, vote)
		}
	}
	m.handleResignation(from, update.ResignedTerm)
	if update.IsWaiting {
		m.serveNewerCertificates(from, update.Certificates)
		m.recordCensusReport(from, update)
	}
}

// addVote counts a vote that signer is known to have sent.
func (m *Machine) addVote(signer quorum.ValidatorIndex, vote *Vote) {
	m.checkEquivocation(signer, m.peers[signer].lastVotes, vote)
	m.peers[signer].lastVotes[vote.Kind] = vote
	if vote.Kind.isForBlock() {
		earlierVotes := &m.getRound(vote.View).votes[signer]
		m.checkEquivocation(signer, *earlierVotes, vote)
		if earlier := earlierVotes[vote.Kind]; earlier != nil && earlier.Ballot != vote.Ballot {
			return
		}
		earlierVotes[vote.Kind] = vote
	}
	if m.needsCertificate(vote.Ballot) && (!m.aggregator.IsSuspect(signer) || m.admitSuspectVote(signer, vote.Ballot)) {
		m.tallyVote(signer, vote)
	}
}

// admitSuspectVote reports whether a vote is worth its pairing check: a late certificate may need it,
// or it is the suspect's first in a second, by which a repaired validator ends its probation.
func (m *Machine) admitSuspectVote(signer quorum.ValidatorIndex, ballot Ballot) bool {
	if peer := &m.peers[signer]; m.now >= peer.probationVoteAt {
		peer.probationVoteAt = m.now + time.Second
		return true
	}
	return m.resend.isWaiting && m.hasSigned(ballot)
}

// tallyVote accepts a resent vote once the signer's earlier one has proved forged, because the signer may have been repaired.
func (m *Machine) tallyVote(signer quorum.ValidatorIndex, vote *Vote) {
	tally := m.tallies[vote.Ballot]
	if tally == nil {
		tally = m.aggregator.NewTally(vote.Statement())
		m.tallies[vote.Ballot] = tally
	}
	if tally.HasVote(signer) {
		return
	}
	if !tally.AddVote(signer, vote.Signature) {
		m.banPeer(signer)
	} else if votes, isCertified := tally.Certify(m.set.Quorum()); isCertified {
		certificate := &Certificate{vote.Ballot, votes}
		m.addCertificate(certificate)
		m.sendCertificate(certificate, true)
	}
	if vote.Kind == Notarize && tally.VoteCount() == m.set.WeakQuorum() {
		m.recovery.supportedView = max(m.recovery.supportedView, vote.View)
		m.checkSupportedBlock(vote.BlockRef)
	}
	if vote.Kind == Complain && tally.VoteCount() == m.set.WeakQuorum() {
		m.scheduleRules()
	}
}

func (m *Machine) checkEquivocation(signer quorum.ValidatorIndex, earlierVotes [voteKindCount]*Vote, vote *Vote) {
	for _, earlier := range earlierVotes {
		switch {
		case earlier == nil || !earlier.conflictsWith(vote.Ballot):
		case m.peers[signer].hasEquivocated && !m.isProposalOfUnreportedTerm(signer, vote.Ballot):
		case m.verifyVote(signer, earlier) && m.verifyVote(signer, vote):
			if !m.peers[signer].hasEquivocated {
				m.peers[signer].hasEquivocated = true
				m.emit(ReportEvidence{Evidence{Signer: signer, First: *earlier, Second: *vote}})
			}
			if m.isProposalOfUnreportedTerm(signer, vote.Ballot) {
				m.reportInvalidProposal(signer, vote.View)
			}
		default:
			m.banPeer(signer)
		}
	}
}

// isProposalOfUnreportedTerm reports whether ballot is that of a proposal of signer in a term above its invalidTerm.
// A leader's notarize vote is the signature of its proposal.
func (m *Machine) isProposalOfUnreportedTerm(signer quorum.ValidatorIndex, ballot Ballot) bool {
	return ballot.Kind == Notarize && ballot.View.Term() > m.peers[signer].invalidTerm && m.isExpectedLeader(Header{View: ballot.View, Leader: signer})
}

func (m *Machine) verifyVote(signer quorum.ValidatorIndex, vote *Vote) bool {
	return m.set.VerifyVote(vote.Statement(), signer, vote.Signature)
}

func (m *Machine) buildUpdate(certificates []*Certificate, votes []*Vote) *Update {
	return &Update{
		DeliveredHeight: m.delivery.deliveredHeight, ResignedTerm: m.leaders.resignedTerm, Certificates: certificates, Votes: votes,
		IsUnfitToLead: m.peers[m.self].isUnfitToLead,
	}
}

// sendVotes sends durable votes: those for a block to its collectors, and the others to everyone.
func (m *Machine) sendVotes(votes []*Vote) {
	var termVotes []*Vote
	for _, vote := range votes {
		if vote.Kind.isForBlock() {
			m.emit(Multicast{m.getTopology().ListCollectors(uint64(vote.View)), m.buildUpdate(nil, []*Vote{vote})})
		} else {
			termVotes = append(termVotes, vote)
		}
	}
	for chunk := range slices.Chunk(termVotes, maxMessageVotes) {
		m.announceCertificates(chunk)
	}
}

func (m *Machine) announceCertificates(votes []*Vote) {
	m.emit(Broadcast{m.buildUpdate(m.listLatestCertificates(), votes)})
	m.log.isAnnouncementDue = false
}

type resendState struct {
	// isWaiting is set while progress is late.
	isWaiting bool
	nextAt    time.Duration
	// durableTermVotes is the part of signedBallots.termVotes that may be sent.
	durableTermVotes []*Vote
}

// resendIfWaiting covers lost messages and faulty collectors, from half of the timeout on.
func (m *Machine) resendIfWaiting() {
	r := &m.resend
	wasWaiting := r.isWaiting
	if r.isWaiting = m.isDue(m.getProgressTime() + m.leaders.monitor.GetStageTimeout()); r.isWaiting && !wasWaiting {
		r.nextAt, m.leaders.broadcastAt = m.now, m.now
		m.scheduleRules()
	}
	if r.isWaiting && m.isDue(r.nextAt) {
		update := m.buildResendUpdate()
		update.IsWaiting = true
		m.emit(Broadcast{update})
		r.nextAt = m.now + retryInterval
		m.wakeAt(r.nextAt)
	}
}

// buildResendUpdate returns what a peer that missed earlier messages needs from this validator.
func (m *Machine) buildResendUpdate() *Update {
	return m.buildUpdate(m.listLatestCertificates(), m.listRecentVotes(m.self, m.resend.durableTermVotes...))
}

// listRecentVotes returns those of termVotes that are for a later term, and then the highest votes
// of signer for blocks that are not finalized, as far as they fit in a message.
func (m *Machine) listRecentVotes(signer quorum.ValidatorIndex, termVotes ...*Vote) (votes []*Vote) {
	for _, vote := range termVotes {
		if vote != nil && vote.View.Term() > m.getTerm() {
			votes = append(votes, vote)
		}
	}
	for _, view := range slices.Backward(slices.Sorted(maps.Keys(m.rounds))) {
		for _, vote := range m.rounds[view].votes[signer] {
			if vote != nil && view > m.finalized.View && len(votes) < maxMessageVotes {
				votes = append(votes, vote)
			}
		}
	}
	return votes
}
