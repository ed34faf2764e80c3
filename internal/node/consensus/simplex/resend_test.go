package simplex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// forwardUpdates passes the updates that h has sent to recipient, as those of a peer.
func (h *harness) forwardUpdates(recipient *harness) {
	for _, update := range listSent[*Update](h) {
		recipient.receiveMessage(recipient.peers[2], &Update{IsWaiting: update.IsWaiting, Certificates: update.Certificates})
	}
}

func TestWithheldCertificateIsFetchedFromAnotherPeer(t *testing.T) {
	for name, isNotarizationWithheld := range map[string]bool{"notarization": true, "nullification": false} {
		t.Run(name, func(t *testing.T) {
			h, peer := newHarness(t, 7), newHarness(t, 7)
			notarized := h.receiveProposal(firstView, genesisRef, "a")
			peer.receiveCertificate(Ballot{Notarize, peer.receiveProposal(firstView, genesisRef, "a")})
			peer.receiveCertificate(NewNullifyBallot(1, 2))
			held, parent := Ballot{Notarize, notarized}, genesisRef
			if isNotarizationWithheld {
				held, parent = NewNullifyBallot(1, 2), notarized
			}
			h.receiveCertificate(held)
			block, ref := peer.newBlock(secondTermView, parent, "b")
			h.receiveMessage(block.Header.Leader, &Proposal{h.signHeader(block.Header), block.Payload})
			h.advanceClock(initialTimeout)
			require.NotContains(t, h.listSentBallots(Notarize), Ballot{Notarize, ref})

			peer.effects = nil
			h.forwardUpdates(peer)
			peer.forwardUpdates(h)
			require.Contains(t, h.listSentBallots(Notarize), Ballot{Notarize, ref})
		})
	}
}

func TestCertificatesOfATermChangeAreForwardedAtOnce(t *testing.T) {
	for _, ballot := range []Ballot{NewComplainBallot(2), NewNullifyBallot(1, 2)} {
		h := newHarness(t, 4)
		h.effects = nil
		h.receiveCertificate(ballot)
		broadcasts := listEffects[Broadcast](h)
		require.Len(t, broadcasts, 1)
		require.Contains(t, broadcasts[0].Message.(*Update).Certificates, h.signCertificate(ballot))
	}
}

func TestReconnectedPeerGetsTheOpenVotesAndMayLead(t *testing.T) {
	h := newHarness(t, 4)
	successor := h.peers[1]
	h.stepMachine(Disconnected{successor})
	ref := h.receiveProposal(firstView, genesisRef, "a")
	h.effects = nil
	h.stepMachine(Connected{successor})
	require.Equal(t, []Ballot{{Notarize, ref}}, h.listSentBallots(Notarize))
	h.startTerm(2)
	require.Empty(t, h.listSentBallots(Complain))
}

func TestRecoveryReplyReturnsTheVotesOfTheRequester(t *testing.T) {
	h := newHarness(t, 7)
	requester, ref := h.peers[1], h.receiveProposal(firstView, genesisRef, "a")
	var expected []*Vote
	for _, ballot := range []Ballot{{Notarize, ref}, {Finalize, ref}, NewNullifyBallot(firstView+1, 2)} {
		h.receiveVotes(ballot, requester, h.peers[2])
		expected = append(expected, h.signVote(requester, ballot))
	}
	h.receiveMessage(requester, &RecoveryRequest{})
	require.ElementsMatch(t, expected, listSent[*RecoveryReply](h)[0].Votes)
}
