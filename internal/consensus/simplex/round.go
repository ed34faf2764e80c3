package simplex

import (
	"time"

	"github.com/pinchain/pinchain/internal/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/quorum"
)

// retainedViews is how many views below the finalized one still accept shards and yield evidence.
const retainedViews = 8

// round is the state of one view.
type round struct {
	view View
	// votes holds the first vote of each kind by signer, unverified. This validator's are durable.
	votes   [][voteKindCount]*Vote
	tallies map[Ballot]*quorum.Tally
	// ownVotes holds what this validator has signed, durable or not.
	ownVotes     [voteKindCount]*Vote
	certificates [voteKindCount]*Certificate
	// candidates holds up to maxCandidates proposals in order of arrival.
	candidates []*candidate
	// payloadBytes is the size of the proposal, once it is known.
	payloadBytes uint32

	hasRequestedPayload, hasRelayedShard, hasTimedOut bool
	// isLeaderFaulty is set once the leader has signed an invalid proposal, or two proposals.
	isLeaderFaulty bool
}

// candidate is a proposal with a verified leader signature.
type candidate struct {
	SignedHeader
	ref        BlockRef
	receivedAt time.Duration
	// assembler is nil once the payload is known or has proved undecodable.
	assembler *dispersal.Assembler
	block     *Block
	// verifyAt is when to ask the application; noDeadline during the call and after a verdict.
	verifyAt time.Duration
	isValid  bool
}

// hasProposal covers this validator's own proposal too, which is never a candidate.
func (r *round) hasProposal() bool { return len(r.candidates) > 0 || r.hasRequestedPayload }

// getTransferTime returns the part of the view's duration that the size of its proposal explains.
func (r *round) getTransferTime() time.Duration {
	return time.Duration(r.payloadBytes) * payloadByteTime
}

// describeFailure names the first stage that the leader did not complete.
func (r *round) describeFailure() string {
	switch {
	case r.isLeaderFaulty:
		return "invalid proposal"
	case !r.hasProposal():
		return "no proposal"
	case r.ownVotes[Notarize] == nil:
		return "no valid payload"
	}
	return "too few votes"
}

func (r *round) findCandidate(ref BlockRef) *candidate {
	for _, c := range r.candidates {
		if c.ref == ref {
			return c
		}
	}
	return nil
}

// getRound creates the round if needed. The caller has checked isInWindow or a signature on view.
func (m *Machine) getRound(view View) *round {
	r := m.rounds[view]
	if r == nil {
		r = &round{view: view, votes: make([][voteKindCount]*Vote, m.set.Size()), tallies: make(map[Ballot]*quorum.Tally)}
		m.rounds[view] = r
	}
	return r
}

func (m *Machine) getLowestView() View { return subtractOrZero(m.finalized.View, retainedViews) }

// getHighestView leaves room for the early nullify votes of a peer that is one horizon ahead.
func (m *Machine) getHighestView() View { return m.view + 2*m.leaders.skipHorizon }

// isInWindow reports whether a single peer's message may allocate state for view.
func (m *Machine) isInWindow(view View) bool {
	return view >= m.getLowestView() && view <= m.getHighestView()
}

func (m *Machine) getCertificate(kind VoteKind, view View) *Certificate {
	if r := m.rounds[view]; r != nil {
		return r.certificates[kind]
	}
	return nil
}
