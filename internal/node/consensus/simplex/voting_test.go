package simplex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

func TestLateNotarizationOfANullifiedViewGetsNoFinalizeVote(t *testing.T) {
	h := newHarness(t, 7)
	ref := h.receiveProposal(firstView, genesisRef, "a")
	h.receiveCertificate(NewComplainBallot(2))
	h.startTerm(2)
	h.receiveCertificate(Ballot{Notarize, ref})
	require.Equal(t, ref, h.machine.notarized.BlockRef)
	require.Empty(t, h.listSentBallots(Finalize))
}

func TestAdoptedNullifyVoteEndsTheTermWithoutAComplaintCertificate(t *testing.T) {
	h := newHarness(t, 4)
	h.restartMachine()
	h.answerPoll(RecoveryReply{IsRecovering: true, Votes: []*Vote{h.signVote(h.self, NewNullifyBallot(1, 2))}})
	h.receiveCertificate(Ballot{Notarize, h.receiveProposal(firstView, genesisRef, "a")})
	require.Empty(t, append(h.listSentBallots(Notarize), h.listSentBallots(Finalize)...))
	require.Equal(t, []Ballot{NewNullifyBallot(1, 2), NewNullifyBallot(firstView+1, 2)}, h.listSentBallots(Nullify))
}

// A notarization starts term 2, so the held nullification covers only term 0.
func TestNullificationOfAnEarlierTermJustifiesNoSkippedView(t *testing.T) {
	h := newHarness(t, 7)
	_, first := h.newBlock(secondTermView, genesisRef, "a")
	second, secondRef := h.newBlock(secondTermView+1, first, "b")
	h.receiveCertificate(Ballot{Notarize, secondRef})
	h.receiveMessage(h.peers[0], second)
	h.receiveProposal(secondTermView, genesisRef, "a")
	require.Empty(t, h.listSentBallots(Notarize))
	require.NotNil(t, h.machine.findCandidate(first))
}

func TestFinalizeVoteNeedsTheBlock(t *testing.T) {
	h := newHarness(t, 4)
	block, ref := h.newBlock(firstView, genesisRef, "a")
	h.receiveCertificate(Ballot{Notarize, ref})
	require.Empty(t, h.listSentBallots(Finalize))
	h.receiveMessage(h.peers[0], block)
	require.Equal(t, []Ballot{{Finalize, ref}}, h.listSentBallots(Finalize))
}

func TestProposalOfAnotherValidatorNeitherGetsAVoteNorCausesAComplaint(t *testing.T) {
	h := newHarness(t, 4)
	block, _ := h.newBlock(firstView, genesisRef, "a")
	block.Header.Leader = h.peers[1]
	h.receiveMessage(h.peers[1], &Proposal{h.signHeader(block.Header), block.Payload})
	ref := h.receiveProposal(firstView, genesisRef, "b")
	require.Equal(t, []Ballot{{Notarize, ref}}, h.listSentBallots(Notarize))
	require.Empty(t, h.listSentBallots(Complain))
}

func TestVotingPausesWhileNoQuorumMemberHasDeliveredRecentBlocks(t *testing.T) {
	for peerHeight, expectedCount := range map[protocol.Height]int{0: 0, 1: 1} {
		h := newHarness(t, 4)
		parent, ref := h.newBlock(firstView+maxUndeliveredBlocks, BlockRef{View: firstView + maxUndeliveredBlocks - 1, Height: maxUndeliveredBlocks}, "a")
		h.receiveCertificate(Ballot{Finalize, ref})
		h.receiveMessage(h.peers[0], parent)
		for _, peer := range h.peers[1:] {
			h.receiveMessage(peer, &Update{DeliveredHeight: peerHeight})
		}
		h.receiveProposal(ref.View+1, ref, "b")
		require.Len(t, h.listSentBallots(Notarize), expectedCount)
	}
}
