package simplex

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/quorum"
	"github.com/pinchain/pinchain/internal/quorum/quorumtest"
)

func TestStuckValidatorResendsNullifyAndEntryCertificate(t *testing.T) {
	h := newHarness(t, 4)
	h.nullifyViews(1, 1)
	h.advanceClock(initialTimeout)
	for _, interrupt := range []func(){func() { h.effects = nil }, h.restartMachine} {
		interrupt()
		h.advanceClock(initialTimeout)
		require.Equal(t, []Ballot{NewNullifyBallot(2)}, h.listSentBallots(2))
		updates := listSent[*Update](h)
		require.Contains(t, updates[len(updates)-1].Certificates, h.signCertificate(NewNullifyBallot(1)))
	}
}

func TestViewBothNotarizedAndNullifiedFetchesTheOtherCertificate(t *testing.T) {
	_, first := newBlock(1, genesisRef, "a")
	for _, test := range []struct {
		held, missing Ballot
		parent        BlockRef
	}{
		{Ballot{Notarize, first}, NewNullifyBallot(1), genesisRef},
		{NewNullifyBallot(1), Ballot{Notarize, first}, first},
	} {
		h := newHarness(t, 4)
		h.receiveProposal(1, genesisRef, "a")
		h.receiveCertificate(test.held)
		ref := h.receiveProposal(2, test.parent, "b")
		h.advanceClock(fetchDelay)
		require.Empty(t, h.listSentBallots(2))
		require.Contains(t, h.effects, Send{h.peers[1], &CertificateRequest{1}})
		h.receiveCertificate(test.missing)
		require.Equal(t, []Ballot{{Notarize, ref}}, h.listSentBallots(2))

		h.effects = nil
		h.receiveMessage(h.peers[2], &CertificateRequest{1})
		require.Subset(t, listSent[*Update](h)[0].Certificates, []*Certificate{h.signCertificate(test.held), h.signCertificate(test.missing)})
	}
}

func TestLateNotarizationDoesNotRestartTheView(t *testing.T) {
	h := newHarness(t, 4)
	ref := h.receiveProposal(1, genesisRef, "a")
	h.nullifyViews(1, 1)
	h.receiveProposal(2, genesisRef, "b")
	h.advanceClock(initialTimeout + payloadByteTime - time.Millisecond)
	h.receiveCertificate(Ballot{Notarize, ref})
	require.Contains(t, h.listSentBallots(1), Ballot{Finalize, ref})
	require.NotContains(t, h.listSentBallots(2), NewNullifyBallot(2))
	h.advanceClock(time.Millisecond)
	require.Contains(t, h.listSentBallots(2), NewNullifyBallot(2))
}

func TestProposingNeedsNoFinalizedOrDeliveredParent(t *testing.T) {
	h := newHarness(t, 4)
	parent, ref := newBlock(999, BlockRef{View: 998, Height: 500}, "parent")
	h.receiveCertificate(Ballot{Notarize, ref})
	h.receiveMessage(h.peers[0], parent)
	require.Equal(t, []BuildPayload{{View: 1000, Parent: ref, ParentPayload: parent.Payload}}, listEffects[BuildPayload](h))
	require.Len(t, listSent[*Proposal](h), 1)
	require.Empty(t, h.listDelivered())
}

func TestFastSkipsAreBoundedDuringAStall(t *testing.T) {
	h := newHarness(t, 4)
	h.machine.leaders.recordFailure(2, 0)
	for view := View(1); view < 40; view++ {
		h.nullifyViews(view, view)
		isSkipped := view%4 == 2 && view <= h.machine.leaders.skipHorizon
		require.Equal(t, isSkipped, slices.Contains(h.listSentBallots(view), NewNullifyBallot(view)), "view %d", view)
	}
}

func checkSilenceAfterVotes(tracker *leaderTracker, voterCount int) {
	tracker.scheduleSilenceCheck(time.Second, time.Millisecond)
	for _, validator := range tracker.order[:voterCount] {
		tracker.recordVote(validator, time.Second, initialTimeout)
	}
	tracker.checkSilence()
}

func TestSuspicionExpires(t *testing.T) {
	tracker := newHarness(t, 4).machine.leaders
	tracker.recordFailure(1, 0)
	require.Len(t, tracker.listExcluded(baseExclusionViews), 1)
	require.Empty(t, tracker.listExcluded(baseExclusionViews+1))

	checkSilenceAfterVotes(tracker, 2)
	require.Empty(t, tracker.listExcluded(unknownView), "fewer than a quorum voted")
	checkSilenceAfterVotes(tracker, 3)
	require.Equal(t, tracker.order[3:], tracker.listExcluded(unknownView))
	tracker.recordVote(tracker.order[3], 2*time.Second, initialTimeout)
	require.Empty(t, tracker.listExcluded(unknownView))
}

func TestRestartedLeaderIsReadmittedButNotRepeatedly(t *testing.T) {
	tracker := newHarness(t, 4).machine.leaders
	restartLeader := func(now time.Duration) (isReadmitted bool) {
		tracker.recordFailure(3, 0)
		tracker.records[tracker.getLeader(3)].isSilent = true
		tracker.records[tracker.getLeader(3)].lastVoteAt = now - outageTimeoutCount*initialTimeout
		tracker.recordVote(tracker.getLeader(3), now, initialTimeout)
		defer tracker.recordSuccess(3)
		return len(tracker.listExcluded(4)) == 0
	}
	for range readmissionBurst {
		require.True(t, restartLeader(time.Second))
	}
	require.False(t, restartLeader(readmissionInterval))
	require.True(t, restartLeader(readmissionInterval+time.Second))
}

func TestLeaderThatRestartsWithinItsViewIsReadmittedButNotRepeatedly(t *testing.T) {
	tracker := newHarness(t, 4).machine.leaders
	leader := tracker.getLeader(3)
	tracker.recordFailure(3, 0)
	tracker.recordRestart(leader, time.Second, time.Second)
	require.Empty(t, tracker.listExcluded(4), "the restart follows the failure")
	for range readmissionBurst - 1 {
		tracker.recordFailure(3, 2*time.Second)
		require.Empty(t, tracker.listExcluded(4), "the failure follows the restart")
	}
	tracker.recordFailure(3, 2*time.Second)
	tracker.recordRestart(leader, 3*time.Second, time.Second)
	require.Contains(t, tracker.listExcluded(4), leader)

	other := tracker.getLeader(4)
	tracker.recordSuccess(3)
	tracker.recordRestart(other, 0, time.Second)
	tracker.recordFailure(4, restartTimeoutCount*time.Second)
	require.Contains(t, tracker.listExcluded(5), other, "the restart is too old to explain the failure")
}

func TestOneOutageCostsALeaderOneReadmission(t *testing.T) {
	h := newHarness(t, 4)
	tracker, leader := h.machine.leaders, h.peers[2]
	tracker.records[leader].isSilent, tracker.records[leader].lastVoteAt = true, -outageTimeoutCount*initialTimeout
	tracker.recordFailure(3, 0)
	tracker.recordFailure(7, 0)
	update := &Update{IsAbstaining: true, Votes: []*Vote{h.signVote(leader, NewNullifyBallot(1))}}
	h.receiveMessage(leader, update)
	require.Len(t, tracker.listExcluded(8), 1)
	update.IsAbstaining = false
	h.receiveMessage(leader, update)
	require.Empty(t, tracker.listExcluded(8))
}

func TestAtMostFLeadersAreExcluded(t *testing.T) {
	tracker := newHarness(t, 150).machine.leaders
	for view := range View(150) {
		tracker.recordFailure(view, 0)
	}
	require.Len(t, tracker.listExcluded(150), 49)
	checkSilenceAfterVotes(tracker, 100)
	require.Len(t, tracker.listExcluded(150), 49)
}

func TestReportedLeadersOmitSkippedViewsAndSeenProposals(t *testing.T) {
	h := newHarness(t, 7)
	h.machine.leaders.recordFailure(2, 0)
	h.nullifyViews(4, 4)
	h.receiveProposal(1, genesisRef, "a")
	reports := listEffects[ReportLeaders](h)
	require.Equal(t, []quorum.ValidatorIndex{h.peers[2], h.peers[4], h.peers[5], h.self, h.peers[0]}, reports[len(reports)-1].Leaders)
}

func TestFarFutureViewAllocatesNothing(t *testing.T) {
	h := newHarness(t, 4)
	roundCount := len(h.machine.rounds)
	for _, view := range []View{1001, math.MaxUint64} {
		h.receiveVotes(NewNullifyBallot(view), h.peers[0])
		h.receiveMessage(h.peers[0], &BlockRequest{h.receiveProposal(view, genesisRef, "a")})
		h.receiveMessage(h.peers[0], &CertificateRequest{view})
	}
	h.receiveMessage(h.peers[0], &Update{Certificates: []*Certificate{{Ballot: NewNullifyBallot(1001)}}})
	require.Len(t, h.machine.rounds, roundCount)
	require.Empty(t, h.machine.blocks)
}

func TestWithheldBlockAndCertificateAreRequestedFromOtherPeers(t *testing.T) {
	h := newHarness(t, 4)
	h.advanceClock(10 * time.Second)
	_, ref := newBlock(1, genesisRef, "withheld")
	h.receiveCertificate(Ballot{Notarize, ref})
	h.advanceClock(10 * time.Second)
	for _, peer := range h.peers {
		require.Contains(t, h.effects, Send{peer, &CertificateRequest{1}})
		require.Contains(t, h.effects, Send{peer, &BlockRequest{ref}})
	}
}

// countingScheme counts the checks that would each be a pairing.
type countingScheme struct {
	quorumtest.Scheme
	checkCount int
}

func (s *countingScheme) Verify(message []byte, aggregate quorum.CompressedSignature, signers []quorum.ValidatorIndex) bool {
	s.checkCount++
	return s.Scheme.Verify(message, aggregate, signers)
}

func TestForgedVotesDoNotForceSingleChecks(t *testing.T) {
	h, scheme := newHarness(t, 150), &countingScheme{}
	h.network.ValidatorSet, h.signers = quorum.NewSetWithScheme(150, scheme, scheme.Sign)
	h.restartAndRecover()
	for view := View(1); view <= 5; view++ {
		scheme.checkCount = 0
		for _, liar := range h.peers[:49] {
			h.receiveMessage(liar, &Update{Votes: []*Vote{{Ballot: NewNullifyBallot(view)}}})
		}
		h.receiveVotes(NewNullifyBallot(view), h.peers[49:]...)
		require.Equal(t, view+1, h.machine.view)
		if view > 2 {
			require.Equal(t, 1, scheme.checkCount)
		}
	}
}

func (h *harness) receiveForgedCertificate(from quorum.ValidatorIndex) {
	forged := h.signCertificate(NewNullifyBallot(1000))
	forged.View++
	h.receiveMessage(from, &Update{Certificates: []*Certificate{forged}})
}

func TestBanEndsWhenFinalizationNeedsTheRepairedPeer(t *testing.T) {
	// Each case lasts one view timeout, in which a faulty validator casts only some kinds of votes.
	for name, runWithoutFinalization := range map[string]func(*harness){
		"no certificate": func(h *harness) { h.advanceClock(initialTimeout) },
		"only nullifications": func(h *harness) {
			h.advanceClock(initialTimeout / 2)
			h.nullifyViews(1, 1)
			h.advanceClock(initialTimeout / 2)
		},
		"only notarizations": func(h *harness) {
			h.advanceClock(initialTimeout / 2)
			h.receiveCertificate(Ballot{Notarize, h.receiveProposal(1, genesisRef, "a")})
			h.advanceClock(initialTimeout / 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4)
			h.receiveForgedCertificate(h.peers[1])
			runWithoutFinalization(h)
			h.nullifyViews(h.machine.view, 2)
			ref := h.receiveProposal(3, h.machine.notarized.BlockRef, "b")
			h.receiveVotes(Ballot{Notarize, ref}, h.peers[1:]...)
			h.receiveVotes(Ballot{Finalize, ref}, h.peers[1:]...)
			require.Contains(t, h.listDelivered(), "b")
			require.False(t, h.machine.isBanned(h.peers[1]))
		})
	}
}

func TestBannedPeerGetsARecoveryReply(t *testing.T) {
	h := newHarness(t, 4)
	h.receiveForgedCertificate(h.peers[1])
	h.receiveMessage(h.peers[1], &RecoveryRequest{Nonce: 1})
	require.Len(t, listSent[*RecoveryReply](h), 1)
}

func TestBanLastsWhileBlocksAreFinalized(t *testing.T) {
	h := newHarness(t, 4)
	h.receiveForgedCertificate(h.peers[1])
	for blockCount := 1; blockCount <= 10; blockCount++ {
		h.advanceClock(initialTimeout / 2)
		h.receiveCertificate(h.buildSegment(blockCount).Finalization.Ballot)
		require.True(t, h.machine.isBanned(h.peers[1]))
	}
}

func TestBansEndOncePerTimeoutDuringAStall(t *testing.T) {
	h := newHarness(t, 4)
	for range 3 {
		h.receiveForgedCertificate(h.peers[1])
		h.advanceClock(initialTimeout - time.Millisecond)
		require.True(t, h.machine.isBanned(h.peers[1]))
		h.advanceClock(time.Millisecond)
		require.False(t, h.machine.isBanned(h.peers[1]))
	}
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
			_, ref := newBlock(1, genesisRef, "a")
			h.receiveVotes(Ballot{Notarize, ref}, h.peers[:test.voterCount]...)
			if test.isNotarized {
				h.receiveCertificate(Ballot{Notarize, ref})
			}
			timeoutCount := 0 // The number of timeouts before the poll, or 0 without one.
			for view := View(1); view <= 5 && timeoutCount == 0; view++ {
				h.advanceClock(initialTimeout)
				h.nullifyViews(view, view)
				if h.machine.recovery.poll != nil {
					timeoutCount = int(view)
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
	require.Equal(t, []ReportRecovery{{View: 1, IsStalled: true}}, listEffects[ReportRecovery](h))
}

func TestRelayedShardCarriesOnlyAVerifiedSignature(t *testing.T) {
	h := newHarness(t, 7)
	commitment, shards := h.decoder.codec.EncodePayload([]byte("a"))
	signed := h.signHeader(Header{View: 1, Payload: commitment})
	h.receiveMessage(h.peers[1], &ProposalShard{signed, shards[h.peers[1]]})
	h.receiveMessage(h.peers[0], &ProposalShard{SignedHeader{Header: signed.Header}, shards[h.self]})
	require.Equal(t, []*ProposalShard{{signed, shards[h.self]}}, listSent[*ProposalShard](h))
}

func TestVotesForASecondProposalNullifyTheViewAtOnce(t *testing.T) {
	h := newHarness(t, 7)
	h.receiveProposal(1, genesisRef, "a")
	_, second := newBlock(1, genesisRef, "b")
	h.receiveVotes(Ballot{Notarize, second}, h.peers[1:3]...)
	require.NotContains(t, h.listSentBallots(1), NewNullifyBallot(1))
	h.receiveVotes(Ballot{Notarize, second}, h.peers[3])
	require.Contains(t, h.listSentBallots(1), NewNullifyBallot(1))
}

func TestFaultyLeadersAtMostDoubleTheTimeout(t *testing.T) {
	h := newHarness(t, 150)
	for view := View(1); view <= 49; view++ {
		h.receiveProposal(view, genesisRef, "")
		h.advanceClock(2 * initialTimeout)
		require.Contains(t, h.listSentBallots(view), NewNullifyBallot(view))
		h.nullifyViews(view, view)
	}
}

func TestUnavailablePayloadIsVerifiedAgain(t *testing.T) {
	h := newHarness(t, 4)
	h.verdict = errkind.ErrUnavailable
	ref := h.receiveProposal(1, genesisRef, "a")
	require.Empty(t, h.listSentBallots(1))
	h.verdict = nil
	h.advanceClock(verifyRetryInterval)
	require.Equal(t, []Ballot{{Notarize, ref}}, h.listSentBallots(1))
}

func TestRepliesToOnePeerAreRateLimited(t *testing.T) {
	h := newHarness(t, 150)
	request := &BlockRequest{h.receiveProposal(1, genesisRef, string(make([]byte, 1<<20)))}
	for range 100 {
		h.receiveMessage(h.peers[1], request)
	}
	h.receiveMessage(h.peers[2], request)
	require.Len(t, listSent[*Block](h), 2)
}

func TestDeliveryResumesAboveSkippedPayloads(t *testing.T) {
	h := newHarness(t, 4)
	block, ref := newBlock(999, BlockRef{View: 998, Height: 500}, "after the snapshot")
	h.receiveCertificate(Ballot{Finalize, ref})
	h.receiveMessage(h.peers[0], block)
	require.Empty(t, h.listDelivered())
	h.stepMachine(Skipped{500})
	require.Equal(t, []string{"after the snapshot"}, h.listDelivered())
}

func TestEachStageOfAProposalHasItsOwnTimeout(t *testing.T) {
	const stageTimeout, headerDelay = initialTimeout / 2, initialTimeout / 4
	for cause, test := range map[string]struct {
		hasProposal     bool
		verdict         error
		expectedTimeout time.Duration
	}{
		"no proposal":      {false, nil, stageTimeout},
		"no valid payload": {true, errkind.ErrUnavailable, headerDelay + stageTimeout + payloadByteTime},
		"too few votes":    {true, nil, initialTimeout + payloadByteTime},
	} {
		t.Run(cause, func(t *testing.T) {
			h := newHarness(t, 4)
			h.nullifyViews(1, 1) // The first view after a start is not assessed.
			h.verdict = test.verdict
			h.advanceClock(headerDelay)
			if test.hasProposal {
				h.receiveProposal(2, genesisRef, "a")
			}
			h.advanceClock(test.expectedTimeout - headerDelay - 1)
			require.NotContains(t, h.listSentBallots(2), NewNullifyBallot(2))
			h.advanceClock(1)
			require.Contains(t, h.listSentBallots(2), NewNullifyBallot(2))
			h.nullifyViews(2, 2)
			require.Equal(t, []ReportFailedView{{2, h.peers[1], test.expectedTimeout, cause}}, listEffects[ReportFailedView](h))
		})
	}
}

func TestTimeoutForAHeaderStartsAfterThePacingDelay(t *testing.T) {
	const blockInterval = initialViewDuration
	h := newHarness(t, 4)
	h.machine.timing.blockInterval = blockInterval
	h.receiveCertificate(Ballot{Notarize, h.receiveProposal(1, genesisRef, "a")})
	h.advanceClock(blockInterval + initialTimeout/2 - 1)
	require.Empty(t, h.listSentBallots(2))
	h.advanceClock(1)
	require.Equal(t, []Ballot{NewNullifyBallot(2)}, h.listSentBallots(2))
}

func TestNullificationBeforeTheOwnTimeoutExcludesTheLeaderOnce(t *testing.T) {
	h := newHarness(t, 4)
	for _, view := range []View{2, 6} {
		h.nullifyViews(h.machine.view, view-1)
		h.effects = nil
		h.advanceClock(initialTimeout/2 - 1)
		h.nullifyViews(view, view)
		require.Equal(t, view == 2, len(listEffects[ReportFailedView](h)) == 1, "view 6 is skipped, and so does not fail")
		require.Equal(t, h.peers[1:2], h.machine.leaders.listExcluded(view+1))
		require.Equal(t, 1, h.machine.leaders.records[h.peers[1]].failureCount)
	}
}

func TestSilenceWithinItsFailedViewDoesNotReadmitALeader(t *testing.T) {
	tracker := newHarness(t, 4).machine.leaders
	leader := tracker.getLeader(3)
	tracker.recordFailure(3, 0)
	tracker.records[leader].isSilent = true
	tracker.recordVote(leader, outageTimeoutCount*initialTimeout-1, initialTimeout)
	require.Contains(t, tracker.listExcluded(4), leader)
}
