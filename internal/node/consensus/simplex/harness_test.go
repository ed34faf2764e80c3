package simplex

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

const (
	// initialTimeout and stageTimeout are those of the default settings.
	initialTimeout = 500 * time.Millisecond
	stageTimeout   = 300 * time.Millisecond
	// firstView starts term 1, and secondTermView term 2.
	firstView, secondTermView = View(1) << viewBitsPerTerm, View(2) << viewBitsPerTerm
)

var genesisRef = BlockRef{}

// harness scripts the peers of one machine. Until a block is notarized, its validator is the leader of term n.
type harness struct {
	t       testing.TB
	network *protocol.Network
	signers []*quorum.Signer
	decoder *Decoder
	self    quorum.ValidatorIndex
	// peers holds the leaders of the terms from 1 to n-1, until a block is notarized.
	peers []quorum.ValidatorIndex

	machine  *Machine
	topology collectors.Topology
	now      time.Duration
	log      []Record
	// hasLostVotes and hasLostData are stored with log.
	hasLostVotes, hasLostData bool
	// effects holds all effects since the last restart.
	effects []Effect
	// isDiskStalled leaves every WriteLog incomplete.
	isDiskStalled bool
	verdict       error
}

// newHarness returns a harness whose machine votes in firstView.
func newHarness(t testing.TB, validatorCount int) *harness {
	set, signers := quorumtest.NewSet(validatorCount)
	h := newHarnessInTermZero(t, &protocol.Network{ValidatorSet: set}, signers)
	h.startTerm(1)
	return h
}

func newHarnessInTermZero(t testing.TB, network *protocol.Network, signers []*quorum.Signer) *harness {
	h := &harness{t: t, network: network, signers: signers, decoder: NewDecoder(network)}
	h.topology = collectors.NewTopology(len(signers))
	h.restartMachine()
	order := listEffects[ReportLeaders](h)[0].Leaders
	h.peers, h.self = order[:len(order)-1], order[len(order)-1]
	h.restartAndRecover()
	return h
}

func (h *harness) restartMachine() { h.restartMachineWith(func(*MachineConfig) {}) }

func (h *harness) restartMachineWith(editConfig func(*MachineConfig)) {
	config := MachineConfig{
		Network: h.network, Signer: h.signers[h.self], Codec: h.decoder.codec, MaxDirectBytes: 1 << 20, Seed: uint64(h.now), Records: h.log,
		HasLostData: h.hasLostData, Settings: leadership.DefaultSettings(), GetTopology: func() collectors.Topology { return h.topology },
	}
	if h.hasLostVotes {
		config.LogStatus = LogLost
	}
	editConfig(&config)
	h.effects, h.machine = nil, NewMachine(config, h.now)
	h.stepMachine(Tick{})
}

// restartAndRecover restarts as if all validators had.
func (h *harness) restartAndRecover() {
	h.restartMachine()
	h.answerPoll(RecoveryReply{IsRecovering: true})
}

func (h *harness) answerPoll(reply RecoveryReply) {
	reply.Nonce = h.machine.recovery.poll.nonce
	for _, peer := range h.peers {
		h.receiveMessage(peer, &reply)
	}
}

// stepMachine completes each request of the machine at once.
func (h *harness) stepMachine(event Event) {
	effects := slices.Clone(h.machine.Step(h.now, event))
	h.effects = append(h.effects, effects...)
	for _, effect := range effects {
		switch effect := effect.(type) {
		case WriteLog:
			if !h.isDiskStalled {
				h.log = slices.DeleteFunc(append(h.log, effect.Records...), func(r Record) bool { return r.View() < effect.PruneBelow })
				h.hasLostVotes, h.hasLostData = effect.HasLostVotes, effect.HasLostData
				h.stepMachine(LogSynced{})
			}
		case BuildPayload:
			h.stepMachine(PayloadBuilt{View: effect.View, Parent: effect.Parent, Payload: fmt.Append(nil, "built at ", h.now)})
		case VerifyPayload:
			h.stepMachine(PayloadVerified{Ref: effect.Ref, Err: h.verdict})
		case Deliver:
			h.stepMachine(Delivered{effect.Segment.LastHeight()})
		}
	}
}

func (h *harness) advanceClock(duration time.Duration) {
	end := h.now + duration
	for h.machine.GetDeadline() <= end {
		h.now = h.machine.GetDeadline()
		h.stepMachine(Tick{})
	}
	h.now = end
}

func (h *harness) receiveMessage(from quorum.ValidatorIndex, message Message) {
	decoded, err := h.decoder.DecodeMessage(EncodeMessage(message))
	require.NoError(h.t, err)
	h.stepMachine(Received{from, decoded})
}

func (h *harness) signVote(signer quorum.ValidatorIndex, ballot Ballot) *Vote {
	return &Vote{ballot, h.signers[signer].Sign(ballot.Statement())}
}

func (h *harness) receiveVotes(ballot Ballot, signers ...quorum.ValidatorIndex) {
	for _, signer := range signers {
		h.receiveMessage(signer, &Update{Votes: []*Vote{h.signVote(signer, ballot)}})
	}
}

func (h *harness) signCertificate(ballot Ballot) *Certificate {
	tally := quorum.NewAggregator(h.network.ValidatorSet).NewTally(ballot.Statement())
	for _, peer := range h.peers {
		tally.AddVote(peer, h.signVote(peer, ballot).Signature)
	}
	votes, _ := tally.Certify(len(h.peers))
	return &Certificate{ballot, votes}
}

func (h *harness) receiveCertificate(ballot Ballot) {
	h.receiveMessage(h.peers[0], &Update{Certificates: []*Certificate{h.signCertificate(ballot)}})
}

func (h *harness) startTerm(term leadership.Term) {
	h.receiveCertificate(NewNullifyBallot(h.machine.notarized.View+1, term))
}

// newHeader names the leader that the machine expects, or else the first peer.
func (h *harness) newHeader(view View, parent BlockRef, payload dispersal.Commitment) Header {
	header := Header{View: view, Parent: parent, Payload: payload}
	if term := view.Term(); term > 0 {
		var isKnown bool
		if header.Leader, isKnown = h.machine.findLeader(term); !isKnown {
			header.Leader = h.peers[0]
		}
		if view >= GetFirstView(term)+SeedRenewalPosition {
			header.Seed = leadership.SignSeed(h.signers[header.Leader], term)
		}
	}
	return header
}

func (h *harness) newBlock(view View, parent BlockRef, payload string) (*Block, BlockRef) {
	block := &Block{h.newHeader(view, parent, dispersal.CommitDirect([]byte(payload))), []byte(payload)}
	return block, block.Header.ComputeRef()
}

func (h *harness) signHeader(header Header) SignedHeader {
	return SignedHeader{header, h.signVote(header.Leader, Ballot{Notarize, header.ComputeRef()}).Signature}
}

func (h *harness) receiveProposal(view View, parent BlockRef, payload string) BlockRef {
	block, ref := h.newBlock(view, parent, payload)
	require.NotEqual(h.t, h.self, block.Header.Leader)
	h.receiveMessage(block.Header.Leader, &Proposal{h.signHeader(block.Header), block.Payload})
	return ref
}

// findPeerTerm returns the first term after the current one that a peer leads.
func (h *harness) findPeerTerm() leadership.Term {
	term := h.machine.getTerm() + 1
	if leader, _ := h.machine.findLeader(term); leader == h.self {
		term++
	}
	return term
}

// buildSegment returns a finalized chain with one block in each view from 1 to blockCount.
func (h *harness) buildSegment(blockCount int) *Segment {
	segment, last := &Segment{}, BlockRef{}
	for view := range View(blockCount) {
		var block *Block
		block, last = h.newBlock(view+1, last, fmt.Sprint("payload ", view+1))
		segment.Headers, segment.Payloads = append(segment.Headers, block.Header), append(segment.Payloads, block.Payload)
	}
	segment.Finalization = h.signCertificate(Ballot{Finalize, last})
	return segment
}

func listEffects[T Effect](h *harness) (matches []T) {
	for _, effect := range h.effects {
		if match, isMatch := effect.(T); isMatch {
			matches = append(matches, match)
		}
	}
	return matches
}

// listSent returns the sent and the broadcast messages of one type.
func listSent[T Message](h *harness) (matches []T) {
	for _, effect := range h.effects {
		var message Message
		switch effect := effect.(type) {
		case Send:
			message = effect.Message
		case Multicast:
			message = effect.Message
		case Broadcast:
			message = effect.Message
		}
		if match, isMatch := message.(T); isMatch {
			matches = append(matches, match)
		}
	}
	return matches
}

// listSentBallots returns the distinct ballots of kind for which the machine sent a vote.
func (h *harness) listSentBallots(kind VoteKind) (ballots []Ballot) {
	for _, update := range listSent[*Update](h) {
		for _, vote := range update.Votes {
			if vote.Kind == kind && !slices.Contains(ballots, vote.Ballot) {
				ballots = append(ballots, vote.Ballot)
			}
		}
	}
	return ballots
}

func (h *harness) listDelivered() (payloads []string) {
	for _, deliver := range listEffects[Deliver](h) {
		for _, payload := range deliver.Segment.Payloads {
			payloads = append(payloads, string(payload))
		}
	}
	return payloads
}
