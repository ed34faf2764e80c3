package readiness

import (
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxOpenRounds covers the rounds that a node starts within one lease while none is confirmed.
const maxOpenRounds = int((MinLeaseDuration/time.Second+1)*relayedRoundsPerSecond + MinLeaseDuration/tickInterval)

// ProberConfig holds the dependencies of a Prober.
type ProberConfig struct {
	Network  *protocol.Network
	Self     quorum.ValidatorIndex
	Identity ed25519.PrivateKey
	Mesh     *p2p.Mesh
	Monitor  *Monitor
	// WatchVotedHeight is that of consensus.Engine.
	WatchVotedHeight func() (consensus.VotedHeight, <-chan struct{})
	// GetTopology is called only on a validator.
	GetTopology func() collectors.Topology
	// GetFinalized returns the last payload of the log.
	GetFinalized func() *protocol.SealedPayload
	// GetPayloadHash returns the hash of the payload of an executed block.
	GetPayloadHash func(protocol.Height) (common.Hash, error)
	// GetLastBlock returns the last executed block.
	GetLastBlock func() protocol.Checkpoint
	// FindRecordedBlock is that of execution.Chain.
	FindRecordedBlock func(limit protocol.Height) (protocol.Checkpoint, error)
	Logger            *slog.Logger
}

// Prober runs the rounds of one epoch, and answers those of its peers. A round asks the validators for their heights, and
// uses the q lowest replies, so that f validators can neither withhold nor grant a lease or a confirmation.
// A node either asks all validators itself, or sends a nonce to a relay: a validator that asks for several nodes at once.
type Prober struct {
	config                     ProberConfig
	verifier                   heightVerifier
	probeChannel, proofChannel *p2p.Channel
	// requestLimiters is indexed by validator.
	requestLimiters               []*rate.Limiter
	directLimiter, relayedLimiter *rate.Limiter
	// isPeerLagging has the field IsLagging of each validator's last reply, and of this node's own.
	isPeerLagging []atomic.Bool
	// nonceArrivals has an element if relayQueue may have grown.
	nonceArrivals  chan struct{}
	historyWarning rate.Sometimes

	mutex sync.Mutex
	// rounds is in the order of their start.
	rounds     []*round
	relayQueue []relayRequest
	// lastPeriodicRound is nil until the first one.
	lastPeriodicRound *round
	upstreamIndex     int
}

type round struct {
	startTime time.Time
	// finalizedHeight is this node's at startTime.
	finalizedHeight protocol.Height
	// nonces starts with this node's own. The others are those of requesters.
	nonces []nonce
	// relay is ProberConfig.Self in a direct round.
	relay quorum.ValidatorIndex
	// votedHeight is the q-th lowest reply, once hasQuorum is set.
	votedHeight protocol.Height
	hasQuorum   bool
	// hasProof is set by the first proof from relay, even an invalid one.
	hasProof bool

	// The remaining fields belong to a direct round.
	id         common.Hash
	hasReplied map[quorum.ValidatorIndex]bool
	// votedHeights and shownHeights are ascending.
	votedHeights, shownHeights []protocol.Height
	// previousReplyCount is that of the previous periodic round, if isPeriodic is set.
	previousReplyCount int
	isPeriodic         bool
	// requesters await a proof of signedHeights, which are verified. proofSent is closed when it is sent.
	requesters    []quorum.ValidatorIndex
	signedHeights []signedHeight
	proofSent     chan struct{}
}

// NewProber registers with config.Mesh, which must not run yet.
func NewProber(config ProberConfig) *Prober {
	directRate := getDirectRoundRate(config.Network)
	p := &Prober{
		config: config, verifier: newHeightVerifier(config.Network), nonceArrivals: make(chan struct{}, 1), upstreamIndex: int(newNonce()[0]),
		directLimiter: newLimiter(directRate), relayedLimiter: newLimiter(relayedRoundsPerSecond),
		isPeerLagging: make([]atomic.Bool, len(config.Network.Validators)), historyWarning: rate.Sometimes{Interval: time.Minute},
	}
	for range config.Network.Validators {
		p.requestLimiters = append(p.requestLimiters, newLimiter(2*(directRate+int(time.Second/tickInterval))))
	}
	p.probeChannel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelHeightProbe, MaxMessageBytes: maxProbeBytes, IsOpenToFollowers: true, Handle: p.receiveProbe,
	})
	p.proofChannel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelHeightProof, MaxMessageBytes: getMaxProofBytes(config.Network), Bulk: true, IsHandledByFollowers: true, Handle: p.receiveProof,
	})
	return p
}

func newLimiter(countPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(countPerSecond), countPerSecond)
}

func newNonce() (value nonce) {
	_, _ = rand.Read(value[:]) // It never fails.
	return value
}

func (p *Prober) isValidator(index quorum.ValidatorIndex) bool {
	return index < p2p.GetFollowerSelf(p.config.Network)
}

// openRound requires the mutex.
func (p *Prober) openRound(relay quorum.ValidatorIndex) *round {
	r := &round{startTime: p.config.Monitor.config.Now(), finalizedHeight: p.config.GetFinalized().Height, nonces: []nonce{newNonce()}, relay: relay}
	p.rounds = append(p.rounds[max(0, len(p.rounds)-maxOpenRounds):], r)
	return r
}

// startDirectRound asks every validator, also for the nodes in relayQueue. Only periodic rounds measure the lag, because
// it depends on the number of replies that the previous one has had time to collect.
func (p *Prober) startDirectRound(isPeriodic bool) *round {
	p.mutex.Lock()
	r := p.openRound(p.config.Self)
	p.takeRelayRequests(r)
	r.id, r.hasReplied, r.proofSent = computeRoundID(r.nonces), make(map[quorum.ValidatorIndex]bool), make(chan struct{})
	if isPeriodic {
		if p.lastPeriodicRound != nil {
			r.previousReplyCount = len(p.lastPeriodicRound.hasReplied)
		}
		r.isPeriodic, p.lastPeriodicRound = true, r
	}
	request := &heightRequest{RoundID: r.id, NeedsSignature: len(r.requesters) > 0}
	request.NeedsLastBlock = slices.ContainsFunc(r.requesters, func(requester quorum.ValidatorIndex) bool { return !p.isValidator(requester) })
	p.mutex.Unlock()

	p.probeChannel.Broadcast(protocol.MustEncodeRLP(&probeMessage{Request: request}))
	if reply := p.buildReply(request); reply != nil {
		p.recordReply(p.config.Self, reply)
	}
	return r
}

// buildReply returns nil while this validator may have cast votes, or shown blocks, that it does not know.
func (p *Prober) buildReply(request *heightRequest) *heightReply {
	monitor := p.config.Monitor
	voted, _ := p.config.WatchVotedHeight()
	if !voted.IsKnown || monitor.HasLostData() {
		return nil
	}
	reply := &heightReply{RoundID: request.RoundID, VotedHeight: voted.Height, ShownHeight: p.getShownHeight(), IsLagging: monitor.IsLagging()}
	if request.NeedsSignature {
		last := p.config.GetFinalized()
		reply.LastPayload = payloadRef{last.Height, last.Hash}
		if request.NeedsLastBlock {
			block := p.config.GetLastBlock()
			reply.LastBlock = &blockRef{block.Height, block.BlockHash}
		}
		reply.Signature = ed25519.Sign(p.config.Identity, reply.extractSignedHeight(p.config.Self).encodeStatement(p.config.Network, reply.RoundID))
	}
	return reply
}

// getShownHeight returns the height below which no node may get a lease from this one.
func (p *Prober) getShownHeight() protocol.Height {
	return max(p.config.Monitor.GetMaxShownHeight(), p.config.Network.GetFirstHeight()-1)
}

func (p *Prober) receiveProbe(from quorum.ValidatorIndex, encoding []byte) {
	var message probeMessage
	switch err := rlp.DecodeBytes(encoding, &message); {
	case err != nil:
		p.probeChannel.ReportInvalid(from, err)
	case message.Nonce != nil:
		p.queueRelayRequest(relayRequest{from, *message.Nonce})
	case !p.isValidator(from):
	case message.Reply != nil:
		p.recordReply(from, message.Reply)
	case message.Request != nil && p.requestLimiters[from].Allow():
		if reply := p.buildReply(message.Request); reply != nil {
			p.probeChannel.Send(from, protocol.MustEncodeRLP(&probeMessage{Reply: reply}))
		}
	}
}

func (p *Prober) recordReply(from quorum.ValidatorIndex, reply *heightReply) {
	p.mutex.Lock()
	r := p.findRound(func(r *round) bool { return r.relay == p.config.Self && r.id == reply.RoundID })
	if r == nil || r.hasReplied[from] {
		p.mutex.Unlock()
		return
	}
	p.countReply(r, from, reply)
	needsSignature := len(r.requesters) > 0
	p.mutex.Unlock()
	if needsSignature {
		p.recordSignedHeight(r, reply.extractSignedHeight(from))
	}
}

// findRound returns the latest round that satisfies condition, or nil. It requires the mutex.
func (p *Prober) findRound(condition func(*round) bool) *round {
	for _, r := range slices.Backward(p.rounds) {
		if condition(r) {
			return r
		}
	}
	return nil
}

// countReply requires the mutex.
func (p *Prober) countReply(r *round, from quorum.ValidatorIndex, reply *heightReply) {
	set, monitor := p.config.Network.ValidatorSet, p.config.Monitor
	r.hasReplied[from] = true
	p.isPeerLagging[from].Store(reply.IsLagging)
	var votedIndex, shownIndex int
	r.votedHeights, votedIndex = insertHeight(r.votedHeights, reply.VotedHeight)
	r.shownHeights, shownIndex = insertHeight(r.shownHeights, reply.ShownHeight)
	replyCount, quorumIndex := len(r.hasReplied), set.Quorum()-1
	if replyCount < set.Quorum() {
		return
	}
	// A confirmed request checks the lease, so that is renewed first.
	if shownIndex <= quorumIndex {
		p.reportLeaseHeight(r, r.shownHeights[quorumIndex], nil)
	}
	if votedIndex <= quorumIndex {
		p.reportVotedHeight(r, r.votedHeights[quorumIndex], nil)
	}
	if r.isPeriodic {
		monitor.probedHeight.Store(uint64(r.shownHeights[replyCount-set.WeakQuorum()]))
		monitor.RecordProbe(r.shownHeights, max(replyCount, r.previousReplyCount), set.Size())
	}
}

// insertHeight keeps heights ascending, and returns the index of height, which follows its equals.
func insertHeight(heights []protocol.Height, height protocol.Height) (_ []protocol.Height, index int) {
	index = len(heights)
	for index > 0 && heights[index-1] > height {
		index--
	}
	return slices.Insert(heights, index, height), index
}

func (p *Prober) reportLeaseHeight(r *round, height protocol.Height, matchesHistory func() bool) {
	monitor := p.config.Monitor
	monitor.RecordReport(Report{Height: max(height, p.getShownHeight()), RequestedAt: r.startTime, ReceivedAt: monitor.config.Now(), MatchesHistory: matchesHistory})
}

// reportVotedHeight takes a height that no reply of a quorum exceeds. It requires the mutex.
func (p *Prober) reportVotedHeight(r *round, height protocol.Height, matchesHistory func() bool) {
	r.votedHeight, r.hasQuorum = height, true
	p.config.Monitor.RecordConfirmation(Confirmation{Height: height, RequestedAt: r.startTime, IsEpochOpenAt: p.isEpochOpenAt, MatchesHistory: matchesHistory})
}

// isEpochOpenAt reports whether the epoch has a block above height, which must be finalized.
func (p *Prober) isEpochOpenAt(height protocol.Height) bool {
	// The log passes the last payload of an epoch only once the next epoch is known, so it is read first.
	finalized, network := p.config.GetFinalized(), p.config.Network
	if network.IsEndedBy(finalized) {
		return height < finalized.Height
	}
	return network.Epochs.GetByHeight(height+1).Epoch() == network.Epoch()
}
