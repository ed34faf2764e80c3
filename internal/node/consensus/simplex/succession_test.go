package simplex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

// deliverEffect passes a sent message to its recipients among harnesses, and returns it.
func deliverEffect(from quorum.ValidatorIndex, effect Effect, harnesses []*harness) (message Message) {
	var recipients []quorum.ValidatorIndex
	switch effect := effect.(type) {
	case Send:
		message, recipients = effect.Message, []quorum.ValidatorIndex{effect.To}
	case Multicast:
		message, recipients = effect.Message, effect.To
	case Broadcast:
		message = effect.Message
	}
	for _, h := range harnesses {
		if message != nil && h.self != from && (recipients == nil || slices.Contains(recipients, h.self)) {
			h.stepMachine(Received{from, message})
		}
	}
	return message
}

// notarizationWithholder completes the notarization of each term's first block with the Byzantine votes.
type notarizationWithholder struct {
	source    *harness
	byzantine []quorum.ValidatorIndex
	tallies   map[Ballot]*quorum.Tally
	withheld  *Certificate
}

func (w *notarizationWithholder) observeMessage(from quorum.ValidatorIndex, message Message) {
	update, isUpdate := message.(*Update)
	if !isUpdate {
		return
	}
	set := w.source.network.ValidatorSet
	for _, vote := range update.Votes {
		if vote.Kind != Notarize || !vote.View.startsTerm() {
			continue
		}
		if w.tallies[vote.Ballot] == nil {
			w.tallies[vote.Ballot] = quorum.NewAggregator(set).NewTally(vote.Statement())
			for _, index := range w.byzantine {
				w.tallies[vote.Ballot].AddVote(index, w.source.signVote(index, vote.Ballot).Signature)
			}
		}
		w.tallies[vote.Ballot].AddVote(from, vote.Signature)
		if votes, isCertified := w.tallies[vote.Ballot].Certify(set.Quorum()); isCertified && vote.View > w.withheld.View {
			w.withheld = &Certificate{vote.Ballot, votes}
		}
	}
}

// The Byzantine validators lead term 1, and afterwards send only one certificate a term: the notarization of the
// previous term's first block, which needs their votes, to one validator that has just entered the new term.
// Every honest message arrives after 10 ms.
func TestWithheldNotarizationsDoNotSplitEveryTerm(t *testing.T) {
	const messageDelay = 10 * time.Millisecond
	set, signers := quorumtest.NewSet(40)
	source := newHarnessInTermZero(t, &protocol.Network{ValidatorSet: set}, signers)
	order := append(slices.Clone(source.peers), source.self)
	slices.Reverse(order[1:]) // The other Byzantine validators lead last.
	byzantine := order[:set.MaxFaulty()]
	var honest []*harness
	for _, self := range order[set.MaxFaulty():] {
		h := &harness{t: t, network: source.network, signers: signers, decoder: source.decoder, self: self, peers: byzantine, topology: collectors.NewTopology(set.Size())}
		h.restartMachine()
		honest = append(honest, h)
	}
	withholder := &notarizationWithholder{source, byzantine, map[Ballot]*quorum.Tally{}, &Certificate{}}
	var handledTerm leadership.Term
	first := honest[0]
	for first.now < time.Minute && first.machine.finalized.View == 0 {
		sent := make([][]Effect, len(honest))
		for index, h := range honest {
			h.advanceClock(messageDelay)
			sent[index], h.effects = h.effects, nil
		}
		for index, effects := range sent {
			for _, effect := range effects {
				withholder.observeMessage(honest[index].self, deliverEffect(honest[index].self, effect, honest))
			}
		}
		term := first.machine.getTerm()
		if term == handledTerm {
			continue
		}
		handledTerm = term
		leader, _ := first.machine.findLeader(term)
		if slices.Contains(byzantine, leader) {
			for _, h := range honest[:set.Quorum()-len(byzantine)] {
				h.receiveProposal(GetFirstView(term), h.machine.notarized.BlockRef, "a")
			}
		} else {
			victim := honest[slices.IndexFunc(honest, func(h *harness) bool { return h.self != leader })]
			victim.receiveMessage(byzantine[0], &Update{Certificates: []*Certificate{withholder.withheld}})
		}
	}
	require.Less(t, first.now, 5*time.Second, "time of the first finalization; term %d, finalized view %s", handledTerm, first.machine.finalized.View)
}

// The validator missed the first proposal of the term, and each BlockRequest takes 80 ms.
func TestDistantValidatorLearnsTheLeaderFromAnyBlockOfTheTerm(t *testing.T) {
	source, h := newHarness(t, 4), newHarness(t, 4)
	var previous *Block
	parent := genesisRef
	for offset := range View(100) {
		block, ref := source.newBlock(firstView+offset, parent, "a")
		if offset > 0 {
			h.receiveMessage(block.Header.Leader, &Proposal{h.signHeader(block.Header), block.Payload})
		}
		h.receiveCertificate(Ballot{Notarize, ref})
		h.advanceClock(20 * time.Millisecond)
		if offset > 0 {
			h.receiveMessage(h.peers[1], previous)
			h.receiveCertificate(Ballot{Finalize, parent})
		}
		h.advanceClock(80 * time.Millisecond)
		previous, parent = block, ref
	}
	require.Greater(t, len(h.listSentBallots(Notarize)), 90)
}

func newHarnessWithHistory(t *testing.T) *harness {
	set, signers := quorumtest.NewSet(4)
	h := newHarnessInTermZero(t, &protocol.Network{ValidatorSet: set, Genesis: protocol.Genesis{InitialRulesVersion: historyRulesVersion}}, signers)
	h.startTerm(1)
	return h
}

// finalizeUpToSeed finalizes the blocks of the current term up to the one that renews the seed, whose header passes through editSeedHeader.
func (h *harness) finalizeUpToSeed(editSeedHeader func(*Header)) {
	first := GetFirstView(h.machine.getTerm())
	for view := first; view <= first+SeedRenewalPosition; view++ {
		block, _ := h.newBlock(view, h.machine.notarized.BlockRef, "a")
		header := &block.Header
		if !view.renewsSeed() {
			header.Seed = h.machine.getSeed(header.Parent)
		}
		header.History = h.machine.DeriveHistory(*header, false)
		if view.renewsSeed() {
			editSeedHeader(header)
		}
		h.receiveMessage(header.Leader, &Proposal{h.signHeader(*header), block.Payload})
		h.advanceClock(leadership.DefaultSettings().BlockInterval)
		if h.machine.hasVotedFor(header.ComputeRef()) {
			h.receiveCertificate(Ballot{Finalize, header.ComputeRef()})
		}
	}
}

func TestLeaderWithoutAHandoverGoesLast(t *testing.T) {
	for _, isHandover := range []bool{false, true} {
		h := newHarnessWithHistory(t)
		h.finalizeUpToSeed(func(header *Header) { header.History.IsHandover = isHandover })
		require.Equal(t, isHandover, h.machine.leaders.monitor.GetCause() == consensus.CauseResigned)
		term := leadership.Term(2)
		require.NotEqual(t, h.self, h.machine.succession.order.GetLeader(term))
		h.startTerm(term)
		h.finalizeUpToSeed(func(*Header) {})
		require.Equal(t, isHandover, h.machine.getHistory(h.machine.finalized.BlockRef) == leadership.History{})
		if !isHandover {
			require.Equal(t, h.peers[0], h.machine.succession.reported.Leaders[3])
		}
	}
}

func TestFalseHistoryIsInvalid(t *testing.T) {
	h := newHarnessWithHistory(t)
	h.finalizeUpToSeed(func(header *Header) { header.History.FailedLeaders = string([]byte{0, byte(h.self)}) })
	require.Equal(t, consensus.CauseInvalid, h.machine.leaders.monitor.GetCause())
}

func TestRemoteLeaderHandsOverAtOnceOnlyIfItsPredecessorDidNotFail(t *testing.T) {
	for _, isHandover := range []bool{false, true} {
		h := newHarnessWithHistory(t)
		h.topology.IsRemote = true
		h.finalizeUpToSeed(func(header *Header) { header.History.IsHandover = isHandover })
		h.machine.leaders.monitor.RecordCause(consensus.CauseTransaction)
		h.startTerm(2 + leadership.Term(slices.Index(h.machine.succession.order.ListLeaders(2), h.self)))
		var last Header
		for index := range SeedRenewalPosition + 1 {
			last = listSent[*Proposal](h)[index].Header
			h.receiveCertificate(Ballot{Finalize, last.ComputeRef()})
			h.advanceClock(leadership.DefaultSettings().BlockInterval)
		}
		require.Equal(t, isHandover, last.History.IsHandover)
	}
}

// countBlocksUntilRemoteHandover lets a remote leader follow a term that ended for cause.
func countBlocksUntilRemoteHandover(t *testing.T, cause consensus.Cause) int {
	h := newHarnessWithHistory(t)
	h.topology.IsRemote = true
	h.finalizeUpToSeed(func(*Header) {})
	h.machine.leaders.monitor.RecordCause(cause)
	h.startTerm(2 + leadership.Term(slices.Index(h.machine.succession.order.ListLeaders(2), h.self)))
	return h.countBlocksUntilHandover(func(int) {})
}

// countBlocksUntilHandover finalizes up to 1,000 of the machine's proposals, and calls beforeBlock with the index of each.
func (h *harness) countBlocksUntilHandover(beforeBlock func(int)) (blockCount int) {
	for ; blockCount < 1000; blockCount++ {
		beforeBlock(blockCount)
		header := listSent[*Proposal](h)[blockCount].Header
		if header.History.IsHandover && header.Seed.Term == header.View.Term() {
			break
		}
		h.receiveCertificate(Ballot{Finalize, header.ComputeRef()})
		h.advanceClock(leadership.DefaultSettings().BlockInterval)
	}
	return blockCount
}

func TestRemoteLeaderHandsOverWithinHalfAMinuteAfterAFailedPredecessor(t *testing.T) {
	require.InDelta(t, 210, countBlocksUntilRemoteHandover(t, consensus.CauseTimeout), 5)
}

func TestRemoteLeaderHandsOverAfterAMinuteIfItsPredecessorLied(t *testing.T) {
	require.InDelta(t, 610, countBlocksUntilRemoteHandover(t, consensus.CauseTransaction), 5)
}
