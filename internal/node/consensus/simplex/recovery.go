package simplex

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// recovery withholds a validator's votes after a start, because its disk may be old or empty.
// A first poll of a quorum bounds the views in which a lost vote can exist. The validator waits
// until the network has finalized a later one, unless a further poll shows that it does not advance.
type recovery struct {
	isActive, hasCompleteLog, isLossAccepted bool
	// hasLostVotes is set until the recovery ends if the log is not proven current, or if a certificate has a vote that it lacks.
	hasLostVotes bool
	// hasLostData is set if the node may have shown blocks that it lacks. None is above recoveredRef, once the recovery has ended.
	hasLostData     bool
	recoveredRef    BlockRef
	isBlockReported bool
	// loggedView is the highest view of a block's vote or certificate in the log at the start.
	loggedView View
	// barrierView is the view from which a finalization makes every lost vote harmless. It is 0 until the first poll ends.
	barrierView View
	// supportedView is the highest view with f+1 notarize votes for one block.
	supportedView View
	// stallAt is when the network counts as stalled, unless it makes progress. Peers ask for it, so it outlasts the recovery.
	stallAt time.Duration
	// poll is nil between polls. pollAt is when to start the next, or to repeat the requests.
	poll   *poll
	pollAt time.Duration
}

// poll counts this validator among those that replied and are recovering.
type poll struct {
	nonce                         uint64
	hasReplied                    map[quorum.ValidatorIndex]bool
	recoveringCount, stalledCount int
	// ownVotes holds the unverified votes of each reply.
	ownVotes [][]*Vote
}

func (m *Machine) advanceRecovery() {
	switch r := &m.recovery; {
	case !r.isActive:
	case r.barrierView > 0 && m.finalized.View >= r.barrierView:
		m.finishRecovery(false)
	case r.hasCompleteLog:
		m.finishRecovery(false)
	case r.poll != nil && len(r.poll.hasReplied) >= m.getPollThreshold():
		m.finishPoll()
	case m.isDue(r.pollAt):
		if r.poll == nil {
			r.poll = &poll{nonce: m.random.Uint64(), hasReplied: map[quorum.ValidatorIndex]bool{m.self: true}, recoveringCount: 1}
		}
		for peer := range quorum.ValidatorIndex(len(m.peers)) {
			m.sendRecoveryRequest(peer)
		}
		r.pollAt = m.now + retryInterval
		m.scheduleRules()
	}
}

// hasUnboundedLoss reports whether this validator may have signed certificates that it does not know. Its reply then
// counts in no poll. The certificates of its own first poll bound every lost vote, and so end this state.
func (r *recovery) hasUnboundedLoss() bool { return r.hasLostVotes && r.barrierView == 0 }

// countRequiredPeers returns how many other validators must reply to one that has lost votes, so that they include
// f+1 signers of any earlier certificate. A sole validator has too few.
func countRequiredPeers(set *quorum.Set) int { return set.Size() - set.Quorum() + set.WeakQuorum() }

// getPollThreshold returns the number of replies that end a poll, with this validator's own.
func (m *Machine) getPollThreshold() int {
	if m.recovery.hasUnboundedLoss() {
		return countRequiredPeers(m.set) + 1
	}
	return m.set.Quorum()
}

// detectLostVote restarts the recovery if certificate proves the disk old: a vote is logged before it is sent.
func (m *Machine) detectLostVote(certificate *Certificate) {
	r := &m.recovery
	if r.isActive && !r.hasLostVotes && !r.isLossAccepted && certificate.Kind.isForBlock() && certificate.View > r.loggedView && slices.Contains(certificate.Votes.ListSigners(), m.self) {
		r.hasLostVotes, r.hasLostData = true, true
		m.emit(ReportLostVotes{})
		if r.barrierView > 0 {
			r.barrierView, r.poll, r.pollAt = 0, nil, m.now
		}
	}
}

func (m *Machine) finishPoll() {
	r := &m.recovery
	// Up to f replies may be false. The others must report a stall, or leave too few voters for a quorum.
	if r.barrierView > 0 || r.poll.stalledCount > m.set.MaxFaulty() ||
		r.poll.recoveringCount-m.set.MaxFaulty() > m.set.Size()-m.set.Quorum() {
		for _, votes := range r.poll.ownVotes {
			m.adoptVotes(votes)
		}
		m.finishRecovery(true)
		return
	}
	// An honest signer of every earlier notarization has replied, and voted at most pipelineDepth views
	// above its certificates. A lost vote is at most pipelineDepth views above such a notarization.
	r.barrierView = m.getBaseView() + 2*pipelineDepth
	m.postponeStallPoll()
	m.scheduleRules()
}

// adoptVotes stops at a bad signature, for which the peer is not to blame: it does not verify the
// votes that it returns, and this validator may have sent them while it was faulty.
func (m *Machine) adoptVotes(votes []*Vote) {
	for _, vote := range votes {
		if vote.View <= m.finalized.View || !m.isBallotInWindow(vote.Ballot) || m.hasSigned(vote.Ballot) {
			continue
		}
		if !m.verifyVote(m.self, vote) {
			return
		}
		m.logOwnVote(vote)
	}
}

// recordProgress postpones the stall poll for a finalization. A nullification counts only while no
// block with an honest vote awaits finalization: validators that never vote for a block can still
// complete the quorum that ends its term. A notarization leaves one timeout for the finalization.
func (m *Machine) recordProgress(certificate *Certificate) {
	switch r := &m.recovery; {
	case certificate.Kind == Notarize:
		r.stallAt = min(r.stallAt, m.now+m.leaders.monitor.GetTimeout())
		r.pollAt = min(r.pollAt, r.stallAt)
	case certificate.Kind == Finalize, certificate.Kind == Nullify && max(m.notarized.View, r.supportedView) <= m.finalized.View:
		m.postponeStallPoll()
	}
}

// postponeStallPoll cancels any poll but the first, because the network has advanced. The delay
// lets the others replace a failed leader.
func (m *Machine) postponeStallPoll() {
	r := &m.recovery
	r.stallAt = m.now + 2*m.leaders.monitor.GetTimeout()
	if r.isActive && r.barrierView > 0 {
		r.poll, r.pollAt = nil, r.stallAt
	}
}

func (m *Machine) finishRecovery(isStalled bool) {
	m.recovery.isActive, m.recovery.hasLostVotes, m.recovery.poll = false, false, nil
	m.recovery.recoveredRef = m.finalized.BlockRef
	m.emit(ReportRecovery{View: m.getBaseView() + 1, IsStalled: isStalled})
}

// reportRecoveredBlock waits for the end of the recovery, and for the payload of the highest finalization.
func (m *Machine) reportRecoveredBlock() {
	r := &m.recovery
	if r.isActive || r.isBlockReported {
		return
	}
	if m.delivery.deliveredHeight >= r.recoveredRef.Height {
		r.isBlockReported = true
		m.emit(ReportRecoveredBlock{Height: r.recoveredRef.Height})
	} else if block := m.findRecoveredBlock(); block != nil {
		r.isBlockReported = true
		m.emit(ReportRecoveredBlock{Height: r.recoveredRef.Height, Payload: block.Payload})
	}
}

// findRecoveredBlock returns a finalized block at or above recoveredRef, or nil.
func (m *Machine) findRecoveredBlock() *Block {
	if block := m.blocks[m.recovery.recoveredRef]; block != nil {
		return block
	}
	return m.blocks[m.finalized.BlockRef]
}

// hasLostData reports whether a restart would leave the node with a payload log below a block that it has shown.
func (m *Machine) hasLostData() bool {
	r := &m.recovery
	return r.hasLostData && (r.isActive || m.delivery.deliveredHeight < r.recoveredRef.Height)
}

func (m *Machine) sendRecoveryRequest(peer quorum.ValidatorIndex) {
	if p := m.recovery.poll; p != nil && !p.hasReplied[peer] {
		m.emit(Send{peer, &RecoveryRequest{p.nonce}})
	}
}

func (m *Machine) serveRecovery(from quorum.ValidatorIndex, request *RecoveryRequest) {
	if !m.recovery.hasUnboundedLoss() && m.reserveReply(from, 0) {
		m.emit(Send{from, &RecoveryReply{
			Nonce: request.Nonce, IsRecovering: m.recovery.isActive, IsStalled: m.now >= m.recovery.stallAt,
			Certificates: m.listLatestCertificates(), Votes: m.listRecentVotes(from, m.peers[from].lastVotes[Nullify]),
		}})
	}
}

func (m *Machine) handleRecoveryReply(from quorum.ValidatorIndex, reply *RecoveryReply) {
	p := m.recovery.poll
	if p == nil || p.nonce != reply.Nonce || p.hasReplied[from] {
		return
	}
	m.receiveCertificates(from, reply.Certificates)
	p.hasReplied[from], p.ownVotes = true, append(p.ownVotes, reply.Votes)
	if reply.IsRecovering {
		p.recoveringCount++
	}
	if reply.IsStalled {
		p.stalledCount++
	}
	m.scheduleRules()
}
