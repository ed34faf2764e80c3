package simplex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/consensus/dispersal"
)

var genesisRef = BlockRef{}

func TestCertificateNeedsTheQuorumOfEveryValidatorCount(t *testing.T) {
	for validatorCount, expected := range map[int]int{3: 2, 4: 3, 5: 4, 6: 4, 7: 5, 8: 6, 9: 6, 148: 99, 149: 100, 150: 100} {
		h := newHarness(t, validatorCount)
		h.receiveVotes(NewNullifyBallot(1), h.peers[:expected-1]...)
		require.Equal(t, View(1), h.machine.view, "%d validators", validatorCount)
		h.receiveVotes(NewNullifyBallot(1), h.peers[expected-1])
		require.Equal(t, View(2), h.machine.view, "%d validators", validatorCount)
	}
}

func TestNoPathSignsBothFinalizeAndNullify(t *testing.T) {
	for name, interrupt := range map[string]func(*harness){
		"rebroadcast": func(h *harness) { h.advanceClock(5 * initialTimeout) },
		"log replay":  (*harness).restartAndRecover,
	} {
		t.Run("nullify first, "+name, func(t *testing.T) {
			h := newHarness(t, 4)
			ref := h.receiveProposal(1, genesisRef, "a")
			h.advanceClock(initialTimeout + payloadByteTime)
			interrupt(h)
			h.receiveCertificate(Ballot{Notarize, ref})
			h.advanceClock(5 * initialTimeout)
			require.ElementsMatch(t, []Ballot{{Notarize, ref}, NewNullifyBallot(1)}, h.listSentBallots(1))
		})
		t.Run("finalize first, "+name, func(t *testing.T) {
			h := newHarness(t, 4)
			ref := h.receiveProposal(1, genesisRef, "a")
			h.receiveCertificate(Ballot{Notarize, ref})
			interrupt(h)
			h.receiveVotes(NewNullifyBallot(1), h.peers[:2]...)
			h.advanceClock(5 * initialTimeout)
			require.ElementsMatch(t, []Ballot{{Notarize, ref}, {Finalize, ref}}, h.listSentBallots(1))
		})
	}
	t.Run("after pruning", func(t *testing.T) {
		h := newHarness(t, 4)
		h.advanceClock(initialTimeout)
		_, tip := newBlock(101, genesisRef, "tip")
		h.receiveCertificate(Ballot{Finalize, tip})
		h.advanceClock(initialTimeout)
		require.False(t, slices.ContainsFunc(h.log, func(record Record) bool { return record.View() == 1 }))
		h.restartAndRecover()
		h.receiveCertificate(Ballot{Notarize, h.receiveProposal(1, genesisRef, "a")})
		require.Empty(t, h.listSentBallots(1))
	})
}

func TestProposalThatSkipsViewsNeedsEachNullification(t *testing.T) {
	h := newHarness(t, 7)
	h.nullifyViews(1, 1)
	h.receiveCertificate(Ballot{Notarize, h.receiveProposal(2, genesisRef, "skipped")})
	h.nullifyViews(3, 3)
	ref := h.receiveProposal(4, genesisRef, "a")
	require.Empty(t, h.listSentBallots(4))
	h.nullifyViews(2, 2)
	require.Equal(t, []Ballot{{Notarize, ref}}, h.listSentBallots(4))
}

func TestSignerCountsOnceAcrossLogAndNetwork(t *testing.T) {
	h := newHarness(t, 4)
	h.advanceClock(initialTimeout)
	h.restartMachine()
	h.answerPoll(RecoveryReply{IsRecovering: true, Votes: []*Vote{h.signVote(h.self, NewNullifyBallot(1))}})
	h.receiveVotes(NewNullifyBallot(1), h.peers[0], h.peers[0])
	require.Equal(t, View(1), h.machine.view)
	h.receiveVotes(NewNullifyBallot(1), h.peers[1])
	require.Equal(t, View(2), h.machine.view)
}

func TestRestartResumesFromHighestViewAndNeverProposesTwice(t *testing.T) {
	h := newHarness(t, 4)
	h.nullifyViews(1, 3)
	require.Len(t, listSent[*Proposal](h), 1)
	h.receiveCertificate(Ballot{Notarize, h.receiveProposal(1, genesisRef, "late")})
	require.Equal(t, View(1), h.log[len(h.log)-1].View())

	h.advanceClock(time.Millisecond)
	h.restartAndRecover()
	require.Equal(t, View(4), h.machine.view)
	h.advanceClock(initialTimeout)
	require.Empty(t, listSent[*Proposal](h))
}

func TestVotedBlockDoesNotMaskCertifiedBlock(t *testing.T) {
	h := newHarness(t, 4)
	h.receiveProposal(1, genesisRef, "voted")
	certified, ref := newBlock(1, genesisRef, "certified")
	h.receiveCertificate(Ballot{Finalize, ref})
	h.advanceClock(fetchDelay)
	require.Contains(t, listSent[*BlockRequest](h), &BlockRequest{ref})
	h.receiveMessage(h.peers[0], certified)
	require.Equal(t, []string{"certified"}, h.listDelivered())
}

func TestFetchedBlockIsCheckedAgainstItsCertificate(t *testing.T) {
	h := newHarness(t, 4)
	certified, ref := newBlock(1, genesisRef, "certified")
	h.receiveCertificate(Ballot{Finalize, ref})
	other, _ := newBlock(1, genesisRef, "different")
	h.receiveMessage(h.peers[0], other)
	require.Empty(t, h.listDelivered())
	require.Empty(t, h.machine.blocks)
	_, err := h.decoder.DecodeMessage(EncodeMessage(&Block{certified.Header, other.Payload}))
	require.ErrorContains(t, err, "payload has root")
}

func TestVoteAndProposalWaitForFsync(t *testing.T) {
	h := newHarness(t, 4)
	h.isDiskStalled = true
	ref := h.receiveProposal(1, genesisRef, "a")
	h.receiveVotes(Ballot{Notarize, ref}, h.peers[1])
	require.Equal(t, View(1), h.machine.view, "an own vote must not complete a certificate before it is durable")
	h.advanceClock(5 * initialTimeout)
	require.Empty(t, h.listSentBallots(1))
	h.nullifyViews(1, 3)
	require.Len(t, listEffects[BuildPayload](h), 1)
	require.Empty(t, listSent[*Proposal](h))
}

func TestInconsistentShardsNullifyTheViewAtOnce(t *testing.T) {
	h := newHarness(t, 4)
	contents := [][]byte{make([]byte, 64), make([]byte, 64), make([]byte, 64), slices.Repeat([]byte{1}, 64)}
	commitment, shards := dispersal.CommitShards(100, contents)
	for _, shard := range shards[:2] {
		h.receiveMessage(h.peers[0], &ProposalShard{h.signHeader(Header{View: 1, Payload: commitment}), shard})
	}
	require.Equal(t, []Ballot{NewNullifyBallot(1)}, h.listSentBallots(1))
}

func TestEvidenceNeedsTwoValidSignatures(t *testing.T) {
	h := newHarness(t, 4)
	first, second := h.receiveProposal(1, genesisRef, "a"), h.receiveProposal(1, genesisRef, "b")
	h.receiveMessage(h.peers[1], &Update{Votes: []*Vote{h.signVote(h.peers[1], Ballot{Finalize, first}), {Ballot: NewNullifyBallot(1)}}})
	leader := h.peers[0]
	expected := Evidence{leader, *h.signVote(leader, Ballot{Notarize, first}), *h.signVote(leader, Ballot{Notarize, second})}
	require.Equal(t, []ReportEvidence{{expected}}, listEffects[ReportEvidence](h))
}

func TestRecoverySkipsEveryViewThatCouldHoldALostVote(t *testing.T) {
	h := newHarness(t, 4)
	h.restartMachine()
	_, tip := newBlock(20, genesisRef, "tip")
	h.answerPoll(RecoveryReply{Certificates: []*Certificate{h.signCertificate(Ballot{Finalize, tip})}})
	lastUnsafeView := tip.View + h.machine.leaders.skipHorizon + 1
	for view := tip.View + 1; view <= lastUnsafeView; view++ {
		h.advanceClock(2 * initialTimeout)
		h.nullifyViews(view, view)
	}
	h.receiveCertificate(Ballot{Notarize, h.receiveProposal(tip.View+1, tip, "late")})
	h.advanceClock(4 * initialTimeout)
	for view := range lastUnsafeView + 1 {
		require.Empty(t, h.listSentBallots(view))
	}
	require.NotEmpty(t, h.listSentBallots(lastUnsafeView+1))
}

func TestRecoveryWithholdsOnlyFinalizeVotesAfterANewFinalization(t *testing.T) {
	h := newHarness(t, 7)
	h.restartMachine()
	h.answerPoll(RecoveryReply{})
	var parent BlockRef
	for view := View(1); view <= h.machine.leaders.skipHorizon+2; view++ {
		if h.machine.leaders.getLeader(view) == h.self {
			parent = listSent[*Proposal](h)[0].Header.ComputeRef()
		} else {
			parent = h.receiveProposal(view, parent, "a")
		}
		h.receiveCertificate(Ballot{Notarize, parent})
		h.receiveCertificate(Ballot{Finalize, parent})
		var expected []Ballot
		if view > 2 {
			expected = append(expected, Ballot{Notarize, parent})
		}
		if view > h.machine.leaders.skipHorizon+1 {
			expected = append(expected, Ballot{Finalize, parent})
		}
		require.Equal(t, expected, h.listSentBallots(view), "view %d", view)
	}
}

func TestRecoveryInAStalledNetworkKeepsAdoptedVotes(t *testing.T) {
	h := newHarness(t, 4)
	_, lost := newBlock(1, genesisRef, "lost")
	h.restartMachine()
	h.answerPoll(RecoveryReply{Votes: []*Vote{h.signVote(h.self, Ballot{Notarize, lost})}})
	h.receiveProposal(1, genesisRef, "other")
	h.advanceClock(time.Minute)
	require.Empty(t, listEffects[ReportRecovery](h), "a validator that is cut off must not assume a stall")
	h.answerPoll(RecoveryReply{})
	require.Equal(t, []ReportRecovery{{View: 1, IsStalled: true}}, listEffects[ReportRecovery](h))
	require.ElementsMatch(t, []Ballot{{Notarize, lost}, NewNullifyBallot(1)}, h.listSentBallots(1))
}

func TestRecoveryIgnoresStaleAndForgedReplies(t *testing.T) {
	h := newHarness(t, 4)
	h.restartMachine()
	for _, peer := range h.peers {
		h.receiveMessage(peer, &RecoveryReply{Nonce: h.machine.recovery.poll.nonce + 1, IsRecovering: true})
	}
	h.answerPoll(RecoveryReply{IsRecovering: true, Votes: []*Vote{{Ballot: NewNullifyBallot(1)}}})
	require.Empty(t, listEffects[ReportRecovery](h))
	require.Empty(t, h.log)
}

func TestFalseRecoveryClaimsDoNotEndRecovery(t *testing.T) {
	h := newHarness(t, 4)
	h.restartMachine()
	nonce := h.machine.recovery.poll.nonce
	for index, peer := range h.peers {
		h.receiveMessage(peer, &RecoveryReply{Nonce: nonce, IsRecovering: index == 0, IsStalled: index == 0})
	}
	require.Nil(t, h.machine.recovery.poll)
	require.Empty(t, listEffects[ReportRecovery](h))
}
