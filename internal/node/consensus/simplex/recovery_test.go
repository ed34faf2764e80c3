package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestRecoverySkipsEveryViewThatCouldHoldALostVote(t *testing.T) {
	h := newHarness(t, 4)
	h.restartMachine()
	h.answerPoll(RecoveryReply{Certificates: []*Certificate{h.signCertificate(NewComplainBallot(2))}})
	h.startTerm(2)
	h.effects = nil
	parent := genesisRef
	for offset := range View(2*pipelineDepth + 1) {
		require.Empty(t, append(h.listSentBallots(Notarize), h.listSentBallots(Finalize)...), "before view %d", offset)
		parent = h.receiveProposal(secondTermView+offset, parent, "a")
		h.receiveCertificate(Ballot{Notarize, parent})
		h.receiveCertificate(Ballot{Finalize, parent})
	}
	require.Equal(t, []Ballot{{Notarize, parent}, {Finalize, parent}}, append(h.listSentBallots(Notarize), h.listSentBallots(Finalize)...))
}

func TestRecoveryOutlastsLeaderChangesWithoutAFinalization(t *testing.T) {
	h := newHarness(t, 7)
	h.restartMachine()
	h.answerPoll(RecoveryReply{})
	for term := leadership.Term(2); term < 6; term++ {
		h.receiveCertificate(NewComplainBallot(term))
		h.startTerm(term)
		h.receiveProposal(GetFirstView(term), genesisRef, "a")
	}
	require.Empty(t, append(h.listSentBallots(Notarize), h.listSentBallots(Nullify)...))
}

func TestRecoveryInAStalledNetworkKeepsAdoptedVotes(t *testing.T) {
	h := newHarness(t, 4)
	_, lost := h.newBlock(firstView, genesisRef, "lost")
	reply := RecoveryReply{
		Certificates: []*Certificate{h.machine.nullification}, Votes: []*Vote{h.signVote(h.self, Ballot{Notarize, lost}), h.signVote(h.self, Ballot{Finalize, lost})},
	}
	h.restartMachine()
	h.answerPoll(reply)
	h.receiveProposal(firstView, genesisRef, "other")
	h.advanceClock(time.Minute)
	require.Empty(t, listEffects[ReportRecovery](h), "a validator that is cut off must not assume a stall")
	h.answerPoll(reply)
	require.Equal(t, []ReportRecovery{{View: firstView, IsStalled: true}}, listEffects[ReportRecovery](h))
	require.Equal(t, []Ballot{{Notarize, lost}}, h.listSentBallots(Notarize))
	h.receiveCertificate(NewComplainBallot(2))
	require.Empty(t, h.listSentBallots(Nullify))
	h.receiveCertificate(Ballot{Notarize, lost})
	require.Equal(t, []Ballot{NewNullifyBallot(firstView+1, 2)}, h.listSentBallots(Nullify))
}

func TestRecoveryIgnoresStaleReplies(t *testing.T) {
	h := newHarness(t, 4)
	h.restartMachine()
	for _, peer := range h.peers {
		h.receiveMessage(peer, &RecoveryReply{Nonce: h.machine.recovery.poll.nonce + 1, IsRecovering: true})
	}
	require.Empty(t, listEffects[ReportRecovery](h))
}

func TestOwnForgedVotesAreNotAdoptedAndBanNoPeer(t *testing.T) {
	h := newHarness(t, 4)
	h.restartMachine()
	h.answerPoll(RecoveryReply{IsRecovering: true, Votes: []*Vote{{Ballot: NewNullifyBallot(1, 2)}}})
	require.Len(t, listEffects[ReportRecovery](h), 1)
	require.False(t, h.machine.hasSigned(NewNullifyBallot(1, 2)))
	for _, peer := range h.peers {
		require.False(t, h.machine.isBanned(peer))
	}
}

func TestAdoptedVotesAreBoundedAndFitTheirMessages(t *testing.T) {
	h := newHarness(t, 150)
	h.log = nil
	h.restartMachine()
	var view View
	for index, peer := range h.peers[:99] {
		reply := &RecoveryReply{Nonce: h.machine.recovery.poll.nonce, IsStalled: true}
		for index < 49 && len(reply.Votes)+3 <= maxMessageVotes {
			view++
			ref := BlockRef{View: firstView + view, Height: protocol.Height(view)}
			for _, ballot := range []Ballot{{Notarize, ref}, {Finalize, ref}, NewNullifyBallot(view%windowViews, 1)} {
				reply.Votes = append(reply.Votes, h.signVote(h.self, ballot))
			}
		}
		h.receiveMessage(peer, reply)
	}
	require.Len(t, h.listSentBallots(Notarize), windowViews)
	for _, update := range listSent[*Update](h) {
		require.LessOrEqual(t, len(EncodeMessage(update)), maxControlMessageBytes)
		require.NoError(t, update.validate(h.decoder))
	}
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

func TestStallPollStartsOnlyIfBlocksLackVotes(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount    int
		isNotarized   bool
		expectedCount int
	}{
		"failed leaders":            {voterCount: 1},
		"too few notarize votes":    {voterCount: 2, expectedCount: 2},
		"too few votes to finalize": {isNotarized: true, expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4)
			h.restartMachine()
			h.answerPoll(RecoveryReply{})
			_, ref := h.newBlock(firstView, genesisRef, "a")
			h.receiveVotes(Ballot{Notarize, ref}, h.peers[:test.voterCount]...)
			if test.isNotarized {
				h.receiveCertificate(Ballot{Notarize, ref})
			}
			timeoutCount := 0 // The number of timeouts before the poll, or 0 without one.
			for term := leadership.Term(1); term <= 5 && timeoutCount == 0; term++ {
				h.advanceClock(initialTimeout)
				h.startTerm(term + 1)
				if h.machine.recovery.poll != nil {
					timeoutCount = int(term)
				}
			}
			require.Equal(t, test.expectedCount, timeoutCount)
		})
	}
}

func TestStallThatPeersReportEndsRecoveryAtOnce(t *testing.T) {
	h := newHarness(t, 4)
	for _, expected := range []bool{false, true} {
		h.effects = nil
		h.advanceClock(initialTimeout)
		h.receiveMessage(h.peers[0], &RecoveryRequest{})
		require.Equal(t, expected, listSent[*RecoveryReply](h)[0].IsStalled)
	}
	h.restartMachine()
	h.answerPoll(RecoveryReply{IsStalled: true})
	require.Equal(t, []ReportRecovery{{View: firstView, IsStalled: true}}, listEffects[ReportRecovery](h))
}
