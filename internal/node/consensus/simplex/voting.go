package simplex

import "slices"

// This file holds the voting rules, on which safety depends. docs/design/consensus.md has the argument.

// pipelineDepth is how many views above getBaseView may have a notarize vote. A restarted validator
// relies on its peers' value, so a release must not raise it for a running network.
const pipelineDepth = 5

// signedBallots is what this validator has signed outside of the rounds, durable or not.
type signedBallots struct {
	// nullifiedBelow is the end of its highest nullify vote, and finalizedView the view of its highest finalize vote.
	nullifiedBelow, finalizedView View
	// termVotes holds its latest complaints and nullify votes.
	termVotes []*Vote
}

// permitsBallot reports whether ballot is new, and conflicts with no earlier vote of this validator.
func (m *Machine) permitsBallot(ballot Ballot) bool {
	if m.hasSigned(ballot) || ballot.View <= m.finalized.View {
		return false
	}
	switch ballot.Kind {
	case Finalize:
		return ballot.View >= m.signed.nullifiedBelow
	case Nullify:
		return ballot.FirstNullifiedView() > m.signed.finalizedView
	}
	return true
}

// hasSigned reports whether this validator signed ballot, or any block of its kind and view.
func (m *Machine) hasSigned(ballot Ballot) bool {
	if !ballot.Kind.isForBlock() {
		return slices.ContainsFunc(m.signed.termVotes, func(vote *Vote) bool { return vote.Ballot == ballot })
	}
	r := m.rounds[ballot.View]
	return r != nil && r.ownVotes[ballot.Kind] != nil
}

// castVote is the only function that signs a ballot. It returns nil if ballot is signed already or
// must not be. The vote is sent once it is durable.
func (m *Machine) castVote(ballot Ballot) *Vote {
	if (m.recovery.isActive && ballot.Kind != Complain) || !m.permitsBallot(ballot) {
		return nil
	}
	vote := &Vote{Ballot: ballot, Signature: m.signer.Sign(ballot.Statement())}
	m.logOwnVote(vote)
	return vote
}

func (m *Machine) recordOwnVote(vote *Vote) {
	s := &m.signed
	switch vote.Kind {
	case Finalize:
		s.finalizedView = max(s.finalizedView, vote.View)
	case Nullify:
		s.nullifiedBelow = max(s.nullifiedBelow, vote.View)
	}
	if vote.Kind.isForBlock() {
		m.getRound(vote.View).ownVotes[vote.Kind] = vote
	} else {
		s.termVotes = appendTermVote(s.termVotes, vote)
	}
}

// nullifyEndedTerms votes again after each higher notarization, so that honest validators converge on one ballot.
func (m *Machine) nullifyEndedTerms() {
	if m.isTermEnded() {
		m.castVote(NewNullifyBallot(m.notarized.View+1, m.getTargetTerm()))
	}
}

// voteForBlocks casts every notarize and finalize vote that the current term justifies.
func (m *Machine) voteForBlocks() {
	if m.isTermEnded() {
		return
	}
	base := m.getBaseView()
	for view := max(m.finalized.View+1, GetFirstView(m.getTerm()), base-pipelineDepth); view <= base+pipelineDepth; view++ {
		switch r := m.rounds[view]; {
		case r == nil:
		case r.certificates[Notarize] != nil:
			m.voteToFinalize(r)
		default:
			m.voteToNotarize(r)
		}
	}
}

func (m *Machine) voteToFinalize(r *round) {
	ref := r.certificates[Notarize].BlockRef
	if m.findCertifiedBlock(ref) == nil {
		return
	}
	m.castVote(Ballot{Finalize, ref})
	// The verdict no longer matters, but verification starts the payload's execution.
	if c := r.findCandidate(ref); c != nil {
		m.requestVerification(c)
	}
}

func (m *Machine) voteToNotarize(r *round) {
	if len(r.candidates) == 0 || r.ownVotes[Notarize] != nil || !m.canExtendChain(r.candidates[0].Header) {
		return
	}
	c := r.candidates[0]
	m.requestVerification(c)
	if c.isValid && m.isDue(m.pace.voteAt) && m.castVote(Ballot{Notarize, c.ref}) != nil {
		m.recordPacedVote()
	}
}

// canExtendChain reports whether the parent of header, a block of the current term, is justified,
// and delivery leaves room for another block.
func (m *Machine) canExtendChain(header Header) bool {
	if header.Height() <= m.delivery.queuedHeight || m.isDeliveryBehind() {
		return false
	}
	if header.View.startsTerm() {
		return m.isNotarized(header.Parent) && m.areSkippedViewsNullified(header)
	}
	return header.Parent.View+1 == header.View && (m.isNotarized(header.Parent) || m.hasVotedFor(header.Parent))
}

func (m *Machine) areSkippedViewsNullified(header Header) bool {
	return m.nullification.View == header.View && m.nullification.FirstNullifiedView() <= header.Parent.View+1
}

func (m *Machine) hasVotedFor(ref BlockRef) bool {
	r := m.rounds[ref.View]
	return r != nil && r.ownVotes[Notarize] != nil && r.ownVotes[Notarize].BlockRef == ref
}
