package simplex

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/pinchain/pinchain/internal/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// noDeadline is the time of a timer that is not set.
const noDeadline = time.Duration(math.MaxInt64)

// MachineConfig holds the parameters of a Machine and the state from which it starts.
type MachineConfig struct {
	Network *protocol.Network
	Signer  *quorum.Signer
	Codec   *dispersal.Codec
	// BlockInterval is the target time between proposals.
	BlockInterval time.Duration
	// MaxDirectBytes is the most that a leader uploads, to all peers together, without coding.
	MaxDirectBytes int
	// Seed determines nonces and the choice of peers. It must differ between starts.
	Seed uint64

	// Records is the content of the log, in any order.
	Records []Record
	// DeliveredHeight is the height of the application's last durable payload.
	DeliveredHeight protocol.Height
}

// Machine is the protocol state of one validator. Times are readings of one monotonic clock.
// It is not safe for concurrent use.
type Machine struct {
	set            *quorum.Set
	signer         *quorum.Signer
	self           quorum.ValidatorIndex
	maxDirectBytes int
	codec          *dispersal.Codec
	aggregator     *quorum.Aggregator
	random         *rand.Rand

	now time.Duration
	// deadline is when applyRules must run next. An event that may enable a rule sets it to now.
	deadline time.Duration
	effects  []Effect

	// view is the lowest view above notarized that has no nullification.
	view      View
	enteredAt time.Duration
	// proposalDueAt is when the leader of view should start to build: on entry, or after the pacing delay.
	proposalDueAt time.Duration
	// timeoutAt is when view is nullified, and after that when the next rebroadcast is due.
	timeoutAt time.Duration
	// rounds holds the views from getLowestView on.
	rounds map[View]*round
	// finalized is the highest finalization, and notarized the highest notarization or finalization.
	// Both start as a placeholder for the genesis block.
	finalized, notarized *Certificate
	highestCertifiedView View
	// blocks holds the blocks that are in the log.
	blocks map[BlockRef]*Block
	// applicationCallCount is the number of incomplete BuildPayload and VerifyPayload effects.
	applicationCallCount int
	// clearBansAt is when all bans end, unless a new finalization arrives first.
	clearBansAt time.Duration

	peers    []peerState
	leaders  *leaderTracker
	timing   *timing
	log      logBuffer
	recovery recovery
	fetch    fetchState
	delivery deliveryState
	syncer   *Syncer
}

// NewMachine restores a machine. Its first deadline is now.
func NewMachine(config MachineConfig, now time.Duration) *Machine {
	set, random := config.Network.ValidatorSet, rand.New(rand.NewPCG(config.Seed, 0))
	m := &Machine{
		set: set, signer: config.Signer, self: config.Signer.Index(), maxDirectBytes: config.MaxDirectBytes,
		codec: config.Codec, aggregator: quorum.NewAggregator(set), random: random,
		now: now, deadline: now,
		rounds: make(map[View]*round), blocks: make(map[BlockRef]*Block),
		finalized: &Certificate{}, notarized: &Certificate{},
		peers:    make([]peerState, set.Size()),
		leaders:  newLeaderTracker(config.Network, config.Signer.Index()),
		timing:   newTiming(set.Size(), config.BlockInterval),
		recovery: newRecovery(),
		delivery: deliveryState{queuedHeight: config.DeliveredHeight, deliveredHeight: config.DeliveredHeight},
		syncer:   NewSyncer(set, set.Size(), random),
	}
	m.replayLog(config.Records)
	m.postponeStallPoll()
	return m
}

// GetDeadline returns the time at which the machine needs a Tick. Any Step may change it.
func (m *Machine) GetDeadline() time.Duration { return m.deadline }

// Step applies event at time now. The result is valid until the next call.
func (m *Machine) Step(now time.Duration, event Event) []Effect {
	clear(m.effects)
	m.now, m.effects = now, m.effects[:0]
	switch event := event.(type) {
	case Received:
		m.handleMessage(event.From, event.Message)
	case Connected:
		m.emit(Send{event.Peer, m.buildResendUpdate()})
		m.sendRecoveryRequest(event.Peer)
	case LogSynced:
		m.handleLogSynced()
	case PayloadBuilt:
		m.handlePayloadBuilt(event)
	case PayloadVerified:
		m.handlePayloadVerified(event)
	case Delivered:
		m.handleDelivered(event.Height)
	case Skipped:
		m.handleSkipped(event.Height)
	}
	for m.deadline <= now {
		m.deadline = noDeadline
		m.applyRules()
	}
	return m.effects
}

// applyRules does everything that the state allows. Each rule is idempotent, and registers the
// time at which it must run again through isDue or wakeAt.
func (m *Machine) applyRules() {
	m.advanceView()
	m.advanceRecovery()
	if m.notarized.Kind == Notarize && m.notarized.View > 0 {
		m.voteInRound(m.getRound(m.notarized.View))
	}
	m.checkTimeout()
	m.clearBansIfStalled()
	m.voteInRound(m.getRound(m.view))
	m.requestPayload()
	m.skipExcludedLeaders()
	m.deliverBlocks()
	m.fetchMissing()
	m.flushLog()
}

func (m *Machine) handleMessage(from quorum.ValidatorIndex, message Message) {
	// A repaired peer must complete its recovery before the quorum needs it. The request has no signature to check.
	if _, isRecoveryRequest := message.(*RecoveryRequest); m.isBanned(from) && !isRecoveryRequest {
		return
	}
	switch message := message.(type) {
	case *Update:
		m.handleUpdate(from, message)
	case *Proposal:
		m.handleProposal(from, message)
	case *ProposalShard:
		m.handleShard(from, message)
	case *RecoveryRequest:
		m.serveRecovery(from, message)
	case *RecoveryReply:
		m.handleRecoveryReply(from, message)
	case *CertificateRequest:
		m.serveCertificates(from, message)
	case *BlockRequest:
		m.serveBlock(from, message)
	case *Block:
		m.handleFetchedBlock(message)
	case *Segment:
		m.handleSegment(from, message)
	}
}

func (m *Machine) emit(effect Effect) { m.effects = append(m.effects, effect) }

// wakeAt makes applyRules run no later than deadline.
func (m *Machine) wakeAt(deadline time.Duration) { m.deadline = min(m.deadline, deadline) }

// scheduleRules makes applyRules run before the current Step returns.
func (m *Machine) scheduleRules() { m.wakeAt(m.now) }

// isDue reports whether deadline has passed, and otherwise makes applyRules run then.
func (m *Machine) isDue(deadline time.Duration) bool {
	if deadline > m.now {
		m.wakeAt(deadline)
	}
	return deadline <= m.now
}

// advanceView enters the view that the certificates allow. A nullification of a later view is not
// enough, because validators vote for it ahead of time.
func (m *Machine) advanceView() {
	view := max(m.view, m.notarized.View+1)
	for m.getCertificate(Nullify, view) != nil {
		view++
	}
	if view == m.view {
		return
	}
	if m.view > m.recovery.resumedView {
		m.assessLeader()
	}
	m.view, m.enteredAt, m.timeoutAt = view, m.now, m.now+m.timing.getViewTimeout()
	m.proposalDueAt = max(m.now, m.timing.getProposalTime(m.notarized.Height+1))
	m.log.isAnnouncementDue = true
	m.leaders.scheduleSilenceCheck(m.now, m.timing.getVoteSpread())
}

// assessLeader records the outcome of the view that is ending.
func (m *Machine) assessLeader() {
	r := m.getRound(m.view)
	duration := m.now - m.enteredAt - r.getTransferTime()
	// The nullification of a failed view may arrive just before this validator's own timeout.
	isNullified, isSkipped := m.notarized.View < m.view, r.ownVotes[Nullify] != nil && !r.hasTimedOut && !r.isLeaderFaulty
	if isNullified && !isSkipped {
		m.emit(ReportFailedView{View: m.view, Leader: m.leaders.getLeader(m.view), Duration: m.now - m.enteredAt, Cause: r.describeFailure()})
	}
	if duration > m.timing.getSlowThreshold() || r.isLeaderFaulty || (isNullified && !isSkipped && duration > m.timing.getVoteSpread()) {
		m.leaders.recordFailure(m.view, m.now)
	} else if m.notarized.View == m.view {
		m.leaders.recordSuccess(m.view)
	}
	if m.notarized.View == m.view {
		// While notarized blocks are not finalized, some validator is still timing out.
		if m.notarized.Height <= m.finalized.Height+maxFinalizationLag {
			m.timing.reduceBackoff(duration)
		}
		m.timing.recordViewDuration(m.leaders.getLeader(m.view), duration)
	}
}

// isStalled reports whether more views have passed without a finalization than faulty leaders explain.
func (m *Machine) isStalled() bool { return m.view > m.finalized.View+m.leaders.skipHorizon }

// getTimeoutTime limits each stage of the proposal of r, so that a leader that sends no header, or
// no valid payload after it, does not use the whole view timeout.
func (m *Machine) getTimeoutTime(r *round) time.Duration {
	timeoutAt := m.timeoutAt
	switch {
	case r.hasTimedOut:
	case !r.hasProposal():
		timeoutAt = min(timeoutAt, m.proposalDueAt+m.timing.getStageTimeout())
	case len(r.candidates) > 0 && !r.candidates[0].isValid:
		timeoutAt = min(timeoutAt, max(m.enteredAt, r.candidates[0].receivedAt)+m.timing.getStageTimeout())
	}
	return timeoutAt + r.getTransferTime()
}

// checkTimeout gives up on the current view, and then repeats what peers need to leave it.
func (m *Machine) checkTimeout() {
	r := m.getRound(m.view)
	if !m.isDue(m.getTimeoutTime(r)) {
		return
	}
	if r.hasTimedOut || r.ownVotes[Nullify] != nil {
		m.emit(Broadcast{m.buildResendUpdate()})
	}
	if !r.hasTimedOut {
		r.hasTimedOut = true
		m.leaders.scheduleSilenceCheck(m.now, m.timing.getVoteSpread())
		// Without a proposal the leader is the likely cause.
		if r.hasProposal() || m.isStalled() {
			m.timing.increaseBackoff(m.isStalled())
		}
	}
	m.timeoutAt = m.now + m.timing.getRetryInterval()
	m.wakeAt(m.timeoutAt)
}
