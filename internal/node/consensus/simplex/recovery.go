package simplex

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// LogStatus says how far a validator can rely on its log to hold every vote of its key.
type LogStatus int

const (
	// LogCurrent is proven to continue the log that the key last wrote.
	LogCurrent LogStatus = iota
	// LogComplete was started in this process, together with the epoch. The validator votes at once.
	LogComplete
	// LogUnverified was written by a release without proofs, and may be a backup. It ends as LogLost does, or by a census.
	LogUnverified
	// LogUnused is that of a key that is marked as unused, which a rollback revives. It is like LogUnverified, but needs fewer replies.
	LogUnused
	// LogPermitted is like LogUnverified, but the operator has accepted any loss, so a certificate that shows one changes nothing.
	LogPermitted
	// LogLost may lack any vote. Only a poll of other validators ends this status.
	LogLost
	// logLossBounded follows LogPermitted and LogLost, once the peers' certificates bound every lost vote.
	logLossBounded
)

// needsCensus reports whether a word from every validator can end s. The log is not written meanwhile, which would use up the permission or the mark.
func (s LogStatus) needsCensus() bool {
	return s == LogUnverified || s == LogUnused || s == LogPermitted
}

// hasUnboundedLoss reports whether the validator may have signed certificates that it does not know. Its reply then counts in no poll.
func (s LogStatus) hasUnboundedLoss() bool { return s == LogLost || s.needsCensus() }

// recovery withholds a validator's votes after a start, because its disk may be old or empty.
// A first poll of a quorum bounds the views in which a lost vote can exist. The validator waits
// until the network has finalized a later one, unless a further poll shows that it does not advance.
type recovery struct {
	isActive  bool
	logStatus LogStatus
	census    census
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
	m.advanceCensus()
	switch r := &m.recovery; {
	case !r.isActive:
	case r.barrierView > 0 && m.finalized.View >= r.barrierView:
		m.finishRecovery(false)
	case r.logStatus == LogComplete:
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

// boundLoss follows a complete census, or a poll.
func (r *recovery) boundLoss() {
	switch r.logStatus {
	case LogUnverified, LogUnused:
		r.logStatus = LogCurrent
	case LogPermitted, LogLost:
		r.logStatus = logLossBounded
	default:
	}
}

// countRequiredPeers returns how many other validators must reply to one that has lost votes, so that they include
// f+1 signers of any earlier certificate. A sole validator has too few.
func countRequiredPeers(set *quorum.Set) int { return set.Size() - set.Quorum() + set.WeakQuorum() }

// getPollThreshold returns the number of replies that end a poll, with this validator's own.
func (m *Machine) getPollThreshold() int {
	if m.recovery.logStatus.hasUnboundedLoss() {
		return countRequiredPeers(m.set) + 1
	}
	return m.set.Quorum()
}

// detectLostVote restarts the recovery if certificate proves the disk old: a vote is logged before it is sent.
func (m *Machine) detectLostVote(certificate *Certificate) {
	r := &m.recovery
	isLossUnexpected := r.isActive && (r.logStatus == LogCurrent || r.logStatus == LogUnverified || r.logStatus == LogUnused)
	if isLossUnexpected && certificate.Kind.isForBlock() && certificate.View > r.loggedView && slices.Contains(certificate.Votes.ListSigners(), m.self) {
		r.logStatus, r.hasLostData = LogLost, true
		m.emit(ReportLostVotes{})
		if r.barrierView > 0 {
			r.barrierView, r.poll, r.pollAt = 0, nil, m.now
		}
	}
}

func (m *Machine) finishPoll() {
	r := &m.recovery
	r.boundLoss()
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
	m.recovery.isActive, m.recovery.poll = false, nil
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
	if !m.recovery.logStatus.hasUnboundedLoss() && m.reserveReply(from, 0) {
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
