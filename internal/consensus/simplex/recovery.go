package simplex

import (
	"math"
	"time"

	"github.com/pinchain/pinchain/internal/quorum"
)

const unknownView = View(math.MaxUint64)

// recovery restricts a validator's votes after a start, because its disk may be old or empty.
// A first poll of a quorum bounds the views in which a lost vote can exist. The validator waits
// until the network has passed them, unless a further poll shows that it does not advance.
type recovery struct {
	isActive bool
	// firstSafeView is the lowest view for a vote of any kind. It is unknownView until the first poll ends.
	firstSafeView View
	// Once a view from barrierView on is finalized, every lost vote above it is a nullify vote, with
	// which only a finalize vote conflicts. It is unknownView until the first poll ends.
	barrierView View
	// resumedView is the first view in which this validator could vote, or unknownView.
	resumedView View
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
}

func newRecovery() recovery {
	return recovery{isActive: true, firstSafeView: unknownView, barrierView: unknownView, resumedView: unknownView}
}

// canVote reports whether this validator knows every vote of its own that conflicts with a vote of kind in view.
func (m *Machine) canVote(kind VoteKind, view View) bool {
	r := &m.recovery
	return view > m.finalized.View &&
		((!r.isActive && view >= r.firstSafeView) || (kind != Finalize && m.finalized.View >= r.barrierView))
}

func (m *Machine) advanceRecovery() {
	r := &m.recovery
	if m.canVote(Notarize, m.view) {
		r.resumedView = min(r.resumedView, m.view)
	}
	switch {
	case !r.isActive:
	case m.view >= r.firstSafeView:
		m.finishRecovery(false)
	case r.poll != nil && len(r.poll.hasReplied) >= m.set.Quorum():
		m.finishPoll()
	case m.isDue(r.pollAt):
		if r.poll == nil {
			r.poll = &poll{nonce: m.random.Uint64(), hasReplied: map[quorum.ValidatorIndex]bool{m.self: true}, recoveringCount: 1}
		}
		for peer := range quorum.ValidatorIndex(len(m.peers)) {
			m.sendRecoveryRequest(peer)
		}
		r.pollAt = m.now + m.timing.getRetryInterval()
		m.scheduleRules()
	}
}

func (m *Machine) finishPoll() {
	r := &m.recovery
	// Up to f replies may be false. The others must report a stall, or leave too few voters for a quorum.
	if r.firstSafeView != unknownView || r.poll.stalledCount > m.set.MaxFaulty() ||
		r.poll.recoveringCount-m.set.MaxFaulty() > m.set.Size()-m.set.Quorum() {
		r.firstSafeView = 0
		m.finishRecovery(true)
		return
	}
	// A lost vote is at most one view above a certificate, or one horizon above a finalization. An
	// honest signer of that certificate has replied. It signed either in its current view, which
	// is at most highestCertifiedView+1, or at most one horizon above its finalized view.
	r.firstSafeView = m.highestCertifiedView + m.leaders.skipHorizon + 2
	// By the same argument no view above highestCertifiedView+1 was notarized. So this validator
	// entered a view above barrierView only through nullifications, which a finalization rules out.
	r.barrierView = m.highestCertifiedView + 2
	m.postponeStallPoll()
	m.scheduleRules()
}

// recordProgress postpones the stall poll for a finalization. A nullification counts only while no
// block with an honest vote awaits finalization: validators that never vote for a block can still
// complete the quorum that nullifies its view. A notarization leaves one timeout for the finalization.
func (m *Machine) recordProgress(certificate *Certificate) {
	switch r := &m.recovery; {
	case certificate.Kind == Notarize:
		r.stallAt = min(r.stallAt, m.now+m.timing.getViewTimeout())
		r.pollAt = min(r.pollAt, r.stallAt)
	case certificate.Kind == Finalize || max(m.notarized.View, r.supportedView) <= m.finalized.View:
		m.postponeStallPoll()
	}
}

// postponeStallPoll cancels any poll but the first, because the network has advanced. The delay
// lets the view of a failed leader time out and be nullified.
func (m *Machine) postponeStallPoll() {
	r := &m.recovery
	r.stallAt = m.now + m.timing.getViewTimeout()*3/2
	if r.isActive && r.firstSafeView != unknownView {
		r.poll, r.pollAt = nil, r.stallAt
	}
}

func (m *Machine) finishRecovery(isStalled bool) {
	r := &m.recovery
	r.isActive, r.poll, r.resumedView = false, nil, min(r.resumedView, m.view)
	m.emit(ReportRecovery{View: m.view, IsStalled: isStalled})
}

func (m *Machine) sendRecoveryRequest(peer quorum.ValidatorIndex) {
	if p := m.recovery.poll; p != nil && !p.hasReplied[peer] {
		m.emit(Send{peer, &RecoveryRequest{p.nonce}})
	}
}

func (m *Machine) serveRecovery(from quorum.ValidatorIndex, request *RecoveryRequest) {
	m.leaders.recordRestart(from, m.now, m.timing.getBaseTimeout())
	if m.reserveReply(from, 0) {
		m.emit(Send{from, &RecoveryReply{
			Nonce: request.Nonce, IsRecovering: m.recovery.isActive, IsStalled: m.now >= m.recovery.stallAt,
			Certificates: m.listLatestCertificates(), Votes: m.listRecentVotes(from),
		}})
	}
}

func (m *Machine) handleRecoveryReply(from quorum.ValidatorIndex, reply *RecoveryReply) {
	p := m.recovery.poll
	if p == nil || p.nonce != reply.Nonce || p.hasReplied[from] {
		return
	}
	m.receiveCertificates(from, reply.Certificates)
	for _, vote := range reply.Votes {
		if r := m.rounds[vote.View]; vote.View <= m.finalized.View || (r != nil && r.ownVotes[vote.Kind] != nil) {
			continue
		}
		if !m.verifyVote(m.self, vote) {
			m.banPeer(from)
			return
		}
		m.logOwnVote(vote)
	}
	p.hasReplied[from] = true
	if reply.IsRecovering {
		p.recoveringCount++
	}
	if reply.IsStalled {
		p.stalledCount++
	}
	m.scheduleRules()
}
