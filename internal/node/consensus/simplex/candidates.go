package simplex

import (
	"errors"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxCandidates proposals of one view prove equivocation. A further one is fetched if it is certified.
	maxCandidates = 2
	// maxApplicationCalls bounds the incomplete BuildPayload and VerifyPayload effects.
	maxApplicationCalls = 8
	// verifyRetryInterval follows a verdict of errkind.ErrUnavailable.
	verifyRetryInterval = 50 * time.Millisecond
	// maxDeferredBytes bounds the deferred messages. Each peer has an equal share.
	maxDeferredBytes = 64 << 20
)

// proposalPart is a *Proposal or a *ProposalShard.
type proposalPart interface {
	Message
	getSignedHeader() SignedHeader
	countDataBytes() int
}

func (s SignedHeader) getSignedHeader() SignedHeader { return s }
func (p *Proposal) countDataBytes() int              { return len(p.Payload) }
func (p *ProposalShard) countDataBytes() int         { return len(p.Shard.Data) }

func (m *Machine) handleProposalPart(from quorum.ValidatorIndex, part proposalPart) {
	c := m.admitCandidate(from, part)
	if c == nil {
		return
	}
	switch part := part.(type) {
	case *Proposal:
		if c.assembler != nil {
			m.completeCandidate(c, part.Payload)
		}
	case *ProposalShard:
		if from == c.Header.Leader {
			m.relayShard(c, part)
		}
		m.addShard(c, part.Shard)
	}
}

func (m *Machine) addShard(c *candidate, shard dispersal.Shard) {
	if c.assembler == nil || !c.assembler.AddShard(shard) {
		return
	}
	payload, err := c.assembler.DecodePayload()
	if err != nil {
		c.assembler = nil
		m.reportInvalidProposal(c.Header.Leader, c.ref.View)
		return
	}
	m.completeCandidate(c, payload)
}

func (m *Machine) completeCandidate(c *candidate, payload []byte) {
	c.block, c.assembler = &Block{Header: c.Header, Payload: payload}, nil
	m.scheduleRules()
}

// admitCandidate returns the candidate of part, which it creates if the expected leader signed it, or nil.
func (m *Machine) admitCandidate(from quorum.ValidatorIndex, part proposalPart) *candidate {
	signed := part.getSignedHeader()
	header := signed.Header
	if r := m.rounds[header.View]; r != nil {
		if index := slices.IndexFunc(r.candidates, func(c *candidate) bool { return c.Header == header }); index >= 0 {
			return r.candidates[index]
		}
	}
	if !m.isInWindow(header.View) || !m.isExpectedLeader(header) {
		m.deferProposalPart(from, part)
		return nil
	}
	r := m.getRound(header.View)
	if header.Leader == m.self || len(r.candidates) == maxCandidates {
		return nil
	}
	vote := &Vote{Ballot: Ballot{Notarize, header.ComputeRef()}, Signature: signed.Signature}
	if !m.verifyVote(header.Leader, vote) {
		m.banPeer(from)
		return nil
	}
	if slices.ContainsFunc(r.candidates, func(c *candidate) bool { return c.Header.Leader == header.Leader }) {
		m.reportInvalidProposal(header.Leader, header.View)
	}
	c := &candidate{SignedHeader: signed, ref: vote.BlockRef, assembler: m.codec.NewAssembler(header.Payload)}
	r.candidates = append(r.candidates, c)
	m.observeProposal(header.View)
	m.addVote(header.Leader, vote)
	m.scheduleRules()
	return c
}

// deferProposalPart keeps a message that may have overtaken the certificates or the block that name its leader.
func (m *Machine) deferProposalPart(from quorum.ValidatorIndex, part proposalPart) {
	if part.getSignedHeader().Header.View <= m.finalized.View {
		return
	}
	peer := &m.peers[from]
	peer.deferred = append(peer.deferred, part)
	remainingBytes := maxDeferredBytes / len(m.peers)
	for index, kept := range slices.Backward(peer.deferred) {
		if remainingBytes -= kept.countDataBytes(); remainingBytes < 0 || len(peer.deferred)-index > windowViews {
			peer.deferred = slices.Delete(peer.deferred, 0, index+1)
			return
		}
	}
}

// findDeferredHeader returns the header of ref if a deferred message has it, or nil.
func (m *Machine) findDeferredHeader(ref BlockRef) *Header {
	for _, peer := range m.peers {
		for _, part := range peer.deferred {
			if header := part.getSignedHeader().Header; header.View == ref.View && header.ComputeRef() == ref {
				return &header
			}
		}
	}
	return nil
}

func (m *Machine) retryDeferredParts() {
	for from := range quorum.ValidatorIndex(len(m.peers)) {
		parts := m.peers[from].deferred
		m.peers[from].deferred = nil
		for _, part := range parts {
			if !m.isBanned(from) {
				m.handleProposalPart(from, part)
			}
		}
	}
}

// findCertifiedBlock returns the block of a ref that is justified as a parent, or nil. It logs a
// block that was only a candidate.
func (m *Machine) findCertifiedBlock(ref BlockRef) *Block {
	if c := m.findCandidate(ref); c != nil && c.block != nil {
		m.logBlock(ref, c.block)
	}
	return m.blocks[ref]
}

func (m *Machine) findCandidate(ref BlockRef) *candidate {
	if r := m.rounds[ref.View]; r != nil {
		return r.findCandidate(ref)
	}
	return nil
}

func (m *Machine) findHeader(ref BlockRef) *Header {
	if block := m.blocks[ref]; block != nil {
		return &block.Header
	}
	if c := m.findCandidate(ref); c != nil {
		return &c.Header
	}
	return nil
}

func (m *Machine) findParentPayload(parent BlockRef) (payload []byte, found bool) {
	if block := m.findCertifiedBlock(parent); block != nil {
		return block.Payload, true
	}
	return nil, parent == BlockRef{}
}

// requestVerification requires that the parent of c is justified.
func (m *Machine) requestVerification(c *candidate) {
	if c.block == nil || !m.isDue(c.verifyAt) || m.applicationCallCount == maxApplicationCalls {
		return
	}
	parentPayload, hasParent := m.findParentPayload(c.Header.Parent)
	if !hasParent {
		return
	}
	c.verifyAt = noDeadline
	if !m.hasValidLeaderAndSeed(c.Header) {
		m.reportInvalidProposal(c.Header.Leader, c.ref.View)
		return
	}
	m.applicationCallCount++
	m.emit(VerifyPayload{Ref: c.ref, ParentPayload: parentPayload, Payload: c.block.Payload})
	m.logBlock(c.ref, c.block)
}

func (m *Machine) handlePayloadVerified(verified PayloadVerified) {
	m.applicationCallCount--
	m.scheduleRules()
	c := m.findCandidate(verified.Ref)
	switch clockErr, isClockError := errors.AsType[*consensus.ClockError](verified.Err); {
	case c == nil:
	case verified.Err == nil:
		c.isValid = true
	case errors.Is(verified.Err, errkind.ErrInvalid):
		m.reportInvalidProposal(c.Header.Leader, c.ref.View)
	case !isClockError:
		c.verifyAt = m.now + verifyRetryInterval
	case !clockErr.IsStale:
		c.verifyAt = m.now + clockErr.Delay
	}
}
