package simplex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

func TestCertificateNeedsTheQuorumOfEveryValidatorCount(t *testing.T) {
	for validatorCount, expected := range map[int]int{3: 2, 4: 3, 5: 4, 6: 4, 7: 5, 8: 6, 9: 6, 148: 99, 149: 100, 150: 100} {
		h := newHarness(t, validatorCount)
		h.receiveVotes(NewNullifyBallot(1, 2), h.peers[:expected-1]...)
		require.EqualValues(t, 1, h.machine.getTerm(), "%d validators", validatorCount)
		h.receiveVotes(NewNullifyBallot(1, 2), h.peers[expected-1])
		require.EqualValues(t, 2, h.machine.getTerm(), "%d validators", validatorCount)
	}
}

func TestNoPathSignsBothFinalizeAndNullify(t *testing.T) {
	for name, interrupt := range map[string]func(*harness){
		"rebroadcast": func(h *harness) { h.advanceClock(5 * initialTimeout) },
		"log replay":  (*harness).restartAndRecover,
	} {
		t.Run("nullify first, "+name, func(t *testing.T) {
			h := newHarness(t, 4)
			ref := h.receiveProposal(firstView, genesisRef, "a")
			h.receiveCertificate(NewComplainBallot(2))
			interrupt(h)
			h.receiveCertificate(Ballot{Notarize, ref})
			h.advanceClock(5 * initialTimeout)
			require.Subset(t, h.listSentBallots(Nullify), []Ballot{NewNullifyBallot(1, 2), NewNullifyBallot(firstView+1, 2)})
			require.Empty(t, h.listSentBallots(Finalize))
		})
		// The parent has no notarization of its own, and must not be skipped.
		t.Run("finalize first, "+name, func(t *testing.T) {
			h := newHarness(t, 4)
			h.effects = nil
			ref := h.receiveProposal(firstView+1, h.receiveProposal(firstView, genesisRef, "a"), "b")
			h.receiveCertificate(Ballot{Notarize, ref})
			interrupt(h)
			h.receiveCertificate(NewComplainBallot(2))
			h.receiveVotes(NewNullifyBallot(1, 2), h.peers[:2]...)
			h.advanceClock(5 * initialTimeout)
			require.Equal(t, []Ballot{{Finalize, ref}}, h.listSentBallots(Finalize))
			require.Equal(t, []Ballot{NewNullifyBallot(firstView+2, 2)}, h.listSentBallots(Nullify))
		})
	}
	t.Run("after pruning", func(t *testing.T) {
		h := newHarness(t, 4)
		block, ref := h.newBlock(firstView, genesisRef, "a")
		h.receiveCertificate(NewComplainBallot(2))
		_, tip := h.newBlock(secondTermView+100, genesisRef, "tip")
		h.receiveCertificate(Ballot{Finalize, tip})
		h.advanceClock(initialTimeout)
		require.False(t, slices.ContainsFunc(h.log, func(record Record) bool { return record.View() <= secondTermView }))
		h.restartAndRecover()
		h.receiveMessage(h.peers[0], &Proposal{h.signHeader(block.Header), block.Payload})
		h.receiveCertificate(Ballot{Notarize, ref})
		require.Empty(t, append(h.listSentBallots(Notarize), h.listSentBallots(Finalize)...))
	})
}

func TestProposalThatSkipsViewsNeedsANullificationOfEach(t *testing.T) {
	h := newHarness(t, 7)
	h.receiveCertificate(NewNullifyBallot(firstView+1, 2))
	ref := h.receiveProposal(secondTermView, genesisRef, "a")
	require.Empty(t, h.listSentBallots(Notarize))
	h.receiveCertificate(NewNullifyBallot(1, 2))
	require.Equal(t, []Ballot{{Notarize, ref}}, h.listSentBallots(Notarize))
	h.receiveProposal(secondTermView+2, ref, "skips a view of its own term")
	require.Len(t, h.listSentBallots(Notarize), 1)
}

func TestFirstBlockOfATermNeedsANotarizedParent(t *testing.T) {
	h := newHarness(t, 7)
	parent := h.receiveProposal(firstView, genesisRef, "voted")
	h.startTerm(2)
	h.receiveProposal(secondTermView, parent, "a")
	require.Equal(t, []Ballot{{Notarize, parent}}, h.listSentBallots(Notarize))
}

func TestPipelineFollowsOwnVotesUpToItsDepth(t *testing.T) {
	h := newHarness(t, 4)
	var chain []Ballot
	for parent := genesisRef; len(chain) < pipelineDepth+2; {
		parent = h.receiveProposal(firstView+View(len(chain)), parent, "a")
		chain = append(chain, Ballot{Notarize, parent})
	}
	require.Equal(t, chain[:pipelineDepth], h.listSentBallots(Notarize))
	h.receiveCertificate(chain[0])
	require.Equal(t, chain[:pipelineDepth+1], h.listSentBallots(Notarize))
}

func TestChildOfACompetingBlockWaitsForItsNotarization(t *testing.T) {
	h := newHarness(t, 4)
	voted, competing := h.receiveProposal(firstView, genesisRef, "a"), h.receiveProposal(firstView, genesisRef, "b")
	child := h.receiveProposal(firstView+1, competing, "c")
	require.Equal(t, []Ballot{{Notarize, voted}}, h.listSentBallots(Notarize))
	h.receiveCertificate(Ballot{Notarize, competing})
	require.Equal(t, []Ballot{{Notarize, voted}, {Notarize, child}}, h.listSentBallots(Notarize))
}

func TestSignerCountsOnceAcrossLogAndNetwork(t *testing.T) {
	h, ballot := newHarness(t, 4), NewNullifyBallot(1, 2)
	h.receiveCertificate(NewComplainBallot(2))
	h.restartMachine()
	h.answerPoll(RecoveryReply{IsRecovering: true, Votes: []*Vote{h.signVote(h.self, ballot)}})
	h.receiveVotes(ballot, h.peers[0], h.peers[0])
	require.EqualValues(t, 1, h.machine.getTerm())
	h.receiveVotes(ballot, h.peers[1])
	require.EqualValues(t, 2, h.machine.getTerm())
}

func TestRestartResumesFromHighestViewAndNeverProposesTwice(t *testing.T) {
	h := newHarness(t, 4)
	h.startTerm(4)
	require.Len(t, listSent[*Proposal](h), 1)
	slices.Reverse(h.log)

	h.advanceClock(time.Millisecond)
	h.restartAndRecover()
	require.EqualValues(t, 4, h.machine.getTerm())
	require.Equal(t, []Ballot{NewComplainBallot(5)}, h.listSentBallots(Complain), "it resigns at once")
	h.advanceClock(initialTimeout)
	require.Empty(t, listSent[*Proposal](h))
}

func TestVotedBlockDoesNotMaskCertifiedBlock(t *testing.T) {
	h := newHarness(t, 4)
	h.receiveProposal(firstView, genesisRef, "voted")
	certified, ref := h.newBlock(firstView, genesisRef, "certified")
	h.receiveCertificate(Ballot{Finalize, ref})
	h.advanceClock(fetchDelay)
	require.Contains(t, listSent[*BlockRequest](h), &BlockRequest{ref})
	h.receiveMessage(h.peers[0], certified)
	require.Equal(t, []string{"certified"}, h.listDelivered())
}

func TestFetchedBlockIsCheckedAgainstItsCertificate(t *testing.T) {
	h := newHarness(t, 4)
	certified, ref := h.newBlock(firstView, genesisRef, "certified")
	h.receiveCertificate(Ballot{Finalize, ref})
	other, _ := h.newBlock(firstView, genesisRef, "different")
	h.receiveMessage(h.peers[0], other)
	require.Empty(t, h.listDelivered())
	require.Empty(t, h.machine.blocks)
	_, err := h.decoder.DecodeMessage(EncodeMessage(&Block{certified.Header, other.Payload}))
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "payload has root")
}

func TestVoteAndProposalWaitForFsync(t *testing.T) {
	h := newHarness(t, 4)
	h.isDiskStalled, h.effects = true, nil
	ref := h.receiveProposal(firstView, genesisRef, "a")
	h.receiveVotes(Ballot{Notarize, ref}, h.peers[1])
	require.Zero(t, h.machine.notarized.View, "an own vote must not complete a certificate before it is durable")
	h.receiveCertificate(NewComplainBallot(4))
	h.advanceClock(5 * initialTimeout)
	for kind := range voteKindCount {
		require.Empty(t, h.listSentBallots(kind))
	}
	h.startTerm(4)
	require.Len(t, listEffects[BuildPayload](h), 1)
	require.Empty(t, listSent[*Proposal](h))
}

func TestEvidenceNeedsTwoValidSignatures(t *testing.T) {
	h := newHarness(t, 4)
	first, second := h.receiveProposal(firstView, genesisRef, "a"), h.receiveProposal(firstView, genesisRef, "b")
	leader, forger, voter := h.peers[0], h.peers[1], h.peers[2]
	finalize, nullify := Ballot{Finalize, first}, NewNullifyBallot(firstView, 2)
	h.receiveMessage(forger, &Update{Votes: []*Vote{h.signVote(forger, finalize), {Ballot: nullify}}})
	for _, ballot := range []Ballot{finalize, NewNullifyBallot(firstView+1, 2), NewComplainBallot(2), nullify} {
		h.receiveVotes(ballot, voter)
	}
	require.Equal(t, []ReportEvidence{
		{Evidence{leader, *h.signVote(leader, Ballot{Notarize, first}), *h.signVote(leader, Ballot{Notarize, second})}},
		{Evidence{voter, *h.signVote(voter, finalize), *h.signVote(voter, nullify)}},
	}, listEffects[ReportEvidence](h))
}

func TestHeaderOfTheFirstReleaseKeepsItsEncoding(t *testing.T) {
	payload := dispersal.CommitDirect([]byte("a"))
	released := struct {
		View    View
		Parent  BlockRef
		Payload dispersal.Commitment
	}{7, BlockRef{View: 5, Height: 3}, payload}
	require.Equal(t, protocol.MustEncodeRLP(released), protocol.MustEncodeRLP(Header{View: 7, Parent: released.Parent, Payload: payload}))
}

// Another validator may have finalized the block, for which this one holds only its own vote.
func TestVotesOfTheFirstReleaseStayBinding(t *testing.T) {
	set, signers := quorumtest.NewSet(4)
	h := newHarnessInTermZero(t, &protocol.Network{ValidatorSet: set}, signers)
	block, ref := h.newBlock(7, genesisRef, "a")
	skip := Ballot{Nullify, BlockRef{View: 9}}
	h.log = []Record{
		{Block: block},
		{Certificate: h.signCertificate(Ballot{Notarize, ref})},
		{Vote: h.signVote(h.self, Ballot{Finalize, ref})},
		{Vote: h.signVote(h.self, skip)},
		{Certificate: h.signCertificate(skip)},
	}
	h.restartAndRecover()
	h.advanceClock(initialTimeout)
	require.Equal(t, []Ballot{{Finalize, ref}}, h.listSentBallots(Finalize))
	require.Equal(t, []Ballot{NewNullifyBallot(8, 1)}, h.listSentBallots(Nullify))
	h.receiveVotes(Ballot{Finalize, ref}, h.peers[:2]...)
	require.Equal(t, []string{"a"}, h.listDelivered())
}
