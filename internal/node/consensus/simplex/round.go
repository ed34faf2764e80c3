package simplex

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
)

const (
	// retainedViews is how many views below the finalized one still accept shards and yield evidence.
	retainedViews = 8
	// windowViews is how far from this validator's certificates a peer's message may allocate a round.
	windowViews = 4 * pipelineDepth
)

// round is the state of one view. Its arrays use only the kinds Notarize and Finalize.
type round struct {
	view View
	// votes holds the first vote of each kind by signer, unverified. This validator's are durable.
	votes [][voteKindCount]*Vote
	// ownVotes holds what this validator has signed, durable or not.
	ownVotes     [voteKindCount]*Vote
	certificates [voteKindCount]*Certificate
	// candidates holds up to maxCandidates proposals in order of arrival.
	candidates      []*candidate
	hasRelayedShard bool
}

// candidate is a proposal with a verified leader signature.
type candidate struct {
	SignedHeader
	ref BlockRef
	// assembler is nil once the payload is known or has proved undecodable.
	assembler *dispersal.Assembler
	block     *Block
	// verifyAt is when to ask the application; noDeadline during the call and after a verdict.
	verifyAt time.Duration
	isValid  bool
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
		r = &round{view: view, votes: make([][voteKindCount]*Vote, m.set.Size())}
		m.rounds[view] = r
	}
	return r
}

func (m *Machine) getLowestView() View { return subtractOrZero(m.finalized.View, retainedViews) }

// isInWindow reports whether a single peer's message may allocate state for view.
func (m *Machine) isInWindow(view View) bool {
	isNear := func(center View) bool { return max(view, center)-min(view, center) <= windowViews }
	return view >= m.getLowestView() && (isNear(m.notarized.View) || isNear(GetFirstView(m.getTargetTerm())))
}

// isBallotInWindow reports whether a single peer's vote may allocate state for ballot.
func (m *Machine) isBallotInWindow(ballot Ballot) bool {
	if ballot.Kind.isForBlock() {
		return m.isInWindow(ballot.View)
	}
	return ballot.View.Term() <= m.getTargetTerm()+leadership.Term(m.set.WeakQuorum()) && (ballot.Kind == Complain || m.isInWindow(ballot.FirstNullifiedView()))
}

func (m *Machine) getCertificate(kind VoteKind, view View) *Certificate {
	if r := m.rounds[view]; r != nil {
		return r.certificates[kind]
	}
	return nil
}
