package simplex

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// noDeadline is the time of a timer that is not set.
const noDeadline = time.Duration(math.MaxInt64)

// MachineConfig holds the parameters of a Machine and the state from which it starts.
type MachineConfig struct {
	Network *protocol.Network
	Signer  *quorum.Signer
	Codec   *dispersal.Codec
	leadership.Settings
	GetTopology func() collectors.Topology
	// MaxDirectBytes is the most that a leader uploads, to all peers together, without coding.
	MaxDirectBytes int
	// Seed determines nonces and the choice of peers. It must differ between starts.
	Seed uint64

	// Records is the content of the log, in any order.
	Records []Record
	// LogStatus must be LogLost after a WriteLog with HasLostVotes.
	LogStatus LogStatus
	// AbsentPeers are exempt from the census of LogPermitted.
	AbsentPeers []quorum.ValidatorIndex
	// HasLostData is that of the last WriteLog. It is set from a loss of votes until DeliveredHeight covers every lost block.
	HasLostData bool
	// DeliveredHeight is the height of the application's last durable payload.
	DeliveredHeight protocol.Height
	// LastDelivered is the result of Archive.ReadFinalizedBlock for DeliveredHeight. The log lacks it if the node was not voting.
	LastDelivered *FinalizedBlock
}

// Machine is the protocol state of one validator. Times are readings of one monotonic clock.
// It is not safe for concurrent use.
type Machine struct {
	set             *quorum.Set
	signer          *quorum.Signer
	self            quorum.ValidatorIndex
	maxDirectBytes  int
	maxContentBytes int
	codec           *dispersal.Codec
	aggregator      *quorum.Aggregator
	random          *rand.Rand
	getTopology     func() collectors.Topology

	startedAt, now time.Duration
	// deadline is when applyRules must run next. An event that may enable a rule sets it to now.
	deadline time.Duration
	effects  []Effect

	// rounds holds the views that were in the window, from getLowestView on.
	rounds map[View]*round
	// finalized is the highest finalization, and notarized the highest notarization or finalization.
	// nullification and complaints are those for the highest term; among nullifications, the one that covers most.
	// Each starts as a placeholder with view 0, which is the view of the genesis block.
	finalized, notarized, nullification, complaints *Certificate
	tallies                                         map[Ballot]*quorum.Tally
	signed                                          signedBallots
	// blocks holds the blocks that are in the log.
	blocks map[BlockRef]*Block
	// reserveShards has at most one shard of each view above the notarized one.
	reserveShards         []reserveShard
	reserveSuspendedUntil time.Duration
	// applicationCallCount is the number of incomplete BuildPayload and VerifyPayload effects.
	applicationCallCount int
	// clearBansAt is when all bans end, unless a new finalization arrives first.
	clearBansAt time.Duration

	peers      []peerState
	leaders    leaderState
	succession successionState
	pace       pace
	resend     resendState
	log        logBuffer
	recovery   recovery
	fetch      fetchState
	delivery   deliveryState
	syncer     *Syncer
}

// NewMachine restores a machine. Its first deadline is now.
func NewMachine(config MachineConfig, now time.Duration) *Machine {
	set, random := config.Network.ValidatorSet, rand.New(rand.NewPCG(config.Seed, 0))
	m := &Machine{
		set: set, signer: config.Signer, self: config.Signer.Index(), maxDirectBytes: config.MaxDirectBytes, maxContentBytes: config.Network.MaxPayloadBytes(),
		codec: config.Codec, aggregator: quorum.NewAggregator(set), random: random, getTopology: config.GetTopology,
		startedAt: now, now: now, deadline: now,
		rounds: make(map[View]*round), blocks: make(map[BlockRef]*Block),
		finalized: &Certificate{}, notarized: &Certificate{}, nullification: &Certificate{}, complaints: &Certificate{},
		tallies:    make(map[Ballot]*quorum.Tally),
		peers:      make([]peerState, set.Size()),
		leaders:    leaderState{monitor: leadership.NewMonitor(config.Settings, set.MaxFaulty(), now)},
		succession: newSuccessionState(config.Network),
		pace:       pace{voteAt: -noDeadline},
		recovery:   newRecovery(config, now),
		log:        logBuffer{writtenStatus: config.LogStatus},
		delivery:   deliveryState{queuedHeight: config.DeliveredHeight, deliveredHeight: config.DeliveredHeight},
		syncer:     NewSyncer(set, set.Size(), random),
	}
	m.replayLog(config.Records, config.LastDelivered)
	m.postponeStallPoll()
	return m
}

func newRecovery(config MachineConfig, now time.Duration) recovery {
	r := recovery{isActive: true, logStatus: config.LogStatus, hasLostData: config.HasLostData || config.LogStatus == LogLost}
	r.census = census{absentPeers: config.AbsentPeers, reportedHeights: make(map[quorum.ValidatorIndex]PeerHeight), reportAt: now + censusReportInterval}
	return r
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
		m.peers[event.Peer].isDisconnected, m.peers[event.Peer].hasConnected = false, true
		m.scheduleRules()
		m.emit(Send{event.Peer, m.buildResendUpdate()})
		m.sendRecoveryRequest(event.Peer)
	case Disconnected:
		m.peers[event.Peer].isDisconnected = true
		m.scheduleRules()
	case DutyPolled:
		m.handleDuty(event)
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
	m.advanceRecovery()
	m.followSuccession()
	m.checkLeader()
	m.nullifyEndedTerms()
	m.voteForBlocks()
	m.requestPayload()
	m.sendReserveShards()
	m.resendIfWaiting()
	m.clearBansIfStalled()
	m.deliverBlocks()
	m.reportRecoveredBlock()
	m.fetchMissing()
	m.flushLog()
}

func (m *Machine) handleMessage(from quorum.ValidatorIndex, message Message) {
	// A repaired peer must complete its recovery before the quorum needs it. The request has no signature to check.
	if _, isRecoveryRequest := message.(*RecoveryRequest); m.isBanned(from) && !isRecoveryRequest {
		return
	}
	m.peers[from].heardAt = m.now
	switch message := message.(type) {
	case *Update:
		m.handleUpdate(from, message)
	case proposalPart:
		m.handleProposalPart(from, message)
	case *RecoveryRequest:
		m.serveRecovery(from, message)
	case *RecoveryReply:
		m.handleRecoveryReply(from, message)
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
