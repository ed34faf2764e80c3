package simplex

import (
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// maxCandidates proposals of one view prove equivocation. A further one is fetched if it is certified.
	maxCandidates = 2
	// maxApplicationCalls bounds the incomplete BuildPayload and VerifyPayload effects.
	maxApplicationCalls = 8
	// verifyRetryInterval follows a verdict of errkind.ErrUnavailable.
	verifyRetryInterval = 50 * time.Millisecond
)

// requestPayload starts this validator's proposal. By the definition of m.view, it holds a
// nullification for every view since m.notarized.
func (m *Machine) requestPayload() {
	r, parent := m.getRound(m.view), m.notarized.BlockRef
	if m.leaders.getLeader(m.view) != m.self || r.hasRequestedPayload || r.ownVotes[Notarize] != nil || !m.canVote(Notarize, m.view) {
		return
	}
	parentPayload, hasParent := m.findParentPayload(parent)
	if hasParent && m.canExtendChain(Header{View: m.view, Parent: parent}) && m.applicationCallCount < maxApplicationCalls &&
		m.isDue(m.timing.getProposalTime(parent.Height+1)) {
		r.hasRequestedPayload = true
		m.applicationCallCount++
		m.emit(BuildPayload{View: m.view, Parent: parent, ParentPayload: parentPayload})
	}
}

func (m *Machine) handlePayloadBuilt(built PayloadBuilt) {
	m.applicationCallCount--
	m.scheduleRules()
	if built.View != m.view {
		return
	}
	header := Header{View: built.View, Parent: built.Parent}
	var shards []dispersal.Shard
	if len(built.Payload)*(m.set.Size()-1) <= m.maxDirectBytes {
		header.Payload = dispersal.CommitDirect(built.Payload)
	} else {
		header.Payload, shards = m.codec.EncodePayload(built.Payload)
	}
	vote := m.castVote(Ballot{Notarize, header.ComputeRef()})
	if vote == nil {
		return
	}
	m.logBlock(vote.BlockRef, &Block{Header: header, Payload: built.Payload})
	m.timing.recordProposal(header.Height(), m.now)
	m.getRound(m.view).payloadBytes = header.Payload.PayloadBytes

	signed, batch := SignedHeader{Header: header, Signature: vote.Signature}, &m.log.next
	if shards == nil {
		batch.proposal = append(batch.proposal, Broadcast{&Proposal{signed, built.Payload}})
	}
	for _, shard := range shards {
		if shard.Index != m.self {
			batch.proposal = append(batch.proposal, Send{shard.Index, &ProposalShard{signed, shard}})
		}
	}
}

func (m *Machine) handleProposal(from quorum.ValidatorIndex, proposal *Proposal) {
	if c := m.admitCandidate(from, proposal.SignedHeader); c != nil && c.assembler != nil {
		m.completeCandidate(c, proposal.Payload)
	}
}

func (m *Machine) handleShard(from quorum.ValidatorIndex, message *ProposalShard) {
	c := m.admitCandidate(from, message.SignedHeader)
	if c == nil {
		return
	}
	r := m.getRound(c.ref.View)
	if message.Shard.Index == m.self && !r.hasRelayedShard {
		r.hasRelayedShard = true
		// Only the signature in c is verified, and peers ban the sender of a forged one.
		m.emit(Broadcast{&ProposalShard{c.SignedHeader, message.Shard}})
	}
	if c.assembler == nil || !c.assembler.AddShard(message.Shard) {
		return
	}
	if payload, err := c.assembler.DecodePayload(); err == nil {
		m.completeCandidate(c, payload)
	} else {
		c.assembler, r.isLeaderFaulty = nil, true
		m.scheduleRules()
	}
}

// admitCandidate returns the candidate of signed, which it creates if the leader signed it, or nil.
func (m *Machine) admitCandidate(from quorum.ValidatorIndex, signed SignedHeader) *candidate {
	header := signed.Header
	leader := m.leaders.getLeader(header.View)
	if leader == m.self || !m.isInWindow(header.View) {
		return nil
	}
	r := m.getRound(header.View)
	for _, c := range r.candidates {
		if c.Header == header {
			return c
		}
	}
	if len(r.candidates) == maxCandidates {
		return nil
	}
	vote := &Vote{Ballot: Ballot{Notarize, header.ComputeRef()}, Signature: signed.Signature}
	if !m.verifyVote(leader, vote) {
		m.banPeer(from)
		return nil
	}
	if len(r.candidates) > 0 {
		r.isLeaderFaulty = true
	} else if r.hasTimedOut {
		m.timing.increaseBackoff(m.isStalled())
	}
	c := &candidate{SignedHeader: signed, ref: vote.BlockRef, assembler: m.codec.NewAssembler(header.Payload), receivedAt: m.now}
	r.candidates, r.payloadBytes = append(r.candidates, c), header.Payload.PayloadBytes
	m.addVote(leader, vote)
	m.scheduleRules()
	return c
}

func (m *Machine) completeCandidate(c *candidate, payload []byte) {
	c.assembler, c.block = nil, &Block{Header: c.Header, Payload: payload}
	m.voteInRound(m.getRound(c.ref.View))
	m.scheduleRules()
}

// canExtendChain reports whether the certificates justify the parent of header, and delivery
// leaves room for another block.
func (m *Machine) canExtendChain(header Header) bool {
	return m.isNotarized(header.Parent) && m.findMissingNullification(header) == 0 &&
		header.Height() > m.delivery.queuedHeight && !m.isDeliveryBehind()
}

// isNotarized reports whether ref is the finalized block, or a notarized block of a later view.
func (m *Machine) isNotarized(ref BlockRef) bool {
	notarization := m.getCertificate(Notarize, ref.View)
	return ref == m.finalized.BlockRef || (ref.View > m.finalized.View && notarization != nil && notarization.BlockRef == ref)
}

// findMissingNullification returns the first view that header skips without a nullification, or 0.
func (m *Machine) findMissingNullification(header Header) View {
	for view := header.Parent.View + 1; view < header.View; view++ {
		if m.getCertificate(Nullify, view) == nil {
			return view
		}
	}
	return 0
}

// findCertifiedBlock returns the block of a notarized or finalized ref, or nil. It logs a block
// that was only a candidate.
func (m *Machine) findCertifiedBlock(ref BlockRef) *Block {
	if r := m.rounds[ref.View]; r != nil {
		if c := r.findCandidate(ref); c != nil && c.block != nil {
			m.logBlock(ref, c.block)
		}
	}
	return m.blocks[ref]
}

func (m *Machine) findParentPayload(parent BlockRef) (payload []byte, found bool) {
	if block := m.findCertifiedBlock(parent); block != nil {
		return block.Payload, true
	}
	return nil, parent == BlockRef{}
}

// requestVerification requires that the parent of c is notarized.
func (m *Machine) requestVerification(c *candidate) {
	if c.block == nil || !m.isDue(c.verifyAt) || m.applicationCallCount == maxApplicationCalls {
		return
	}
	parentPayload, hasParent := m.findParentPayload(c.Header.Parent)
	if !hasParent {
		return
	}
	c.verifyAt = noDeadline
	m.applicationCallCount++
	m.emit(VerifyPayload{Ref: c.ref, ParentPayload: parentPayload, Payload: c.block.Payload})
	m.logBlock(c.ref, c.block)
	m.timing.recordProposal(c.ref.Height, c.receivedAt)
}

func (m *Machine) handlePayloadVerified(verified PayloadVerified) {
	m.applicationCallCount--
	m.scheduleRules()
	r := m.rounds[verified.Ref.View]
	if r == nil {
		return
	}
	switch c := r.findCandidate(verified.Ref); {
	case verified.Err == nil:
		c.isValid = true
	case errors.Is(verified.Err, errkind.ErrInvalid):
		r.isLeaderFaulty = true
	default:
		c.verifyAt = m.now + verifyRetryInterval
	}
}
