package simplex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVotedHeightCoversAFinalizeVoteAcrossARestart(t *testing.T) {
	h := newHarness(t, 4)
	ref := h.receiveProposal(firstView, genesisRef, "a")
	height, isKnown := h.machine.getVotedHeight()
	require.True(t, isKnown)
	require.Zero(t, height, "a notarize vote finalizes nothing")

	h.receiveCertificate(Ballot{Notarize, ref})
	require.Equal(t, []Ballot{{Finalize, ref}}, h.listSentBallots(Finalize))
	height, _ = h.machine.getVotedHeight()
	require.Equal(t, ref.Height, height)

	h.restartMachine()
	_, isKnown = h.machine.getVotedHeight()
	require.False(t, isKnown, "the recovery is active")
	h.answerPoll(RecoveryReply{IsRecovering: true})
	height, isKnown = h.machine.getVotedHeight()
	require.True(t, isKnown)
	require.Equal(t, ref.Height, height)
}
