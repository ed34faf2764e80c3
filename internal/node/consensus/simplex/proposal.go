package simplex

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
)

// pace limits the rate of this validator's proposals and notarize votes.
type pace struct {
	// lastProposal is its latest since the start, and requestedView the view of its latest BuildPayload.
	lastProposal      Header
	requestedView     View
	proposeAt, voteAt time.Duration
}

// recordPacedVote accepts one block an interval after a burst of pipelineDepth. Each block accrues at least an
// interval of work budget, so faster blocks would raise the capacity.
func (m *Machine) recordPacedVote() {
	interval := m.leaders.monitor.BlockInterval
	m.pace.voteAt = max(m.pace.voteAt, m.now-pipelineDepth*interval) + interval
}

// requestPayload starts this validator's next proposal, without waiting for a notarization of its last one.
func (m *Machine) requestPayload() {
	term := m.getTerm()
	if m.isTermEnded() || m.recovery.isActive || !m.isExpectedLeader(Header{View: GetFirstView(term), Leader: m.self}) || m.areFirstLinksOpening() {
		return
	}
	header := Header{View: GetFirstView(term), Parent: m.notarized.BlockRef}
	if last := m.pace.lastProposal; last.View.Term() == term {
		header = Header{View: last.View + 1, Parent: last.ComputeRef()}
	}
	if header.View <= max(m.pace.requestedView, m.notarized.View) || header.View > m.getBaseView()+pipelineDepth ||
		!m.canExtendChain(header) || m.applicationCallCount == maxApplicationCalls || !m.isDue(m.pace.proposeAt) {
		return
	}
	parentPayload, hasParent := m.findParentPayload(header.Parent)
	if !hasParent {
		return
	}
	// A late timer does not shift the schedule, but a stall causes no burst.
	interval := m.leaders.monitor.BlockInterval
	m.pace.requestedView, m.pace.proposeAt = header.View, max(m.pace.proposeAt, m.now-interval/2)+interval
	m.applicationCallCount++
	m.emit(BuildPayload{View: header.View, Parent: header.Parent, ParentPayload: parentPayload})
	if header.View.startsTerm() { // The voters need exactly these certificates.
		m.announceCertificates(nil)
	}
}

func (m *Machine) handlePayloadBuilt(built PayloadBuilt) {
	m.applicationCallCount--
	m.scheduleRules()
	if built.View.Term() != m.getTargetTerm() || built.View <= m.notarized.View {
		return
	}
	header := Header{View: built.View, Parent: built.Parent, Leader: m.self, Seed: m.selectSeed(built.View, built.Parent)}
	if built.View.renewsSeed() {
		m.scheduleRemoteHandover(built.Parent)
	}
	header.History = m.DeriveHistory(header, m.leaders.monitor.IsPlannedEndNear(m.now) || m.isRemoteHandoverDue())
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
	m.pace.lastProposal = header

	signed, batch := SignedHeader{Header: header, Signature: vote.Signature}, &m.log.next
	if shards == nil {
		batch.proposal = append(batch.proposal, Broadcast{&Proposal{signed, built.Payload}})
		return
	}
	for index, relay := range m.selectRelays(len(shards)) {
		batch.proposal = append(batch.proposal, Send{relay, &ProposalShard{signed, shards[index]}})
	}
}
