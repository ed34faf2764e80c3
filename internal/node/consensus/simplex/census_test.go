package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// restartWithStatus restarts the machine with an empty log.
func (h *harness) restartWithStatus(status LogStatus, absentPeers ...quorum.ValidatorIndex) {
	h.log = nil
	h.restartMachineWith(func(config *MachineConfig) { config.LogStatus, config.AbsentPeers = status, absentPeers })
}

func (h *harness) isPollAnswered() bool {
	replyCount := len(listSent[*RecoveryReply](h))
	h.receiveMessage(h.peers[0], &RecoveryRequest{})
	return len(listSent[*RecoveryReply](h)) > replyCount
}

func TestCensusWaitsForEveryValidatorThatIsNotAbsent(t *testing.T) {
	for _, status := range []LogStatus{LogUnverified, LogUnused, LogPermitted} {
		h := newHarness(t, 7)
		last := len(h.peers) - 1
		h.restartWithStatus(status, h.peers[0])
		for _, peer := range h.peers[1:last] {
			h.receiveMessage(peer, &Update{IsWaiting: true, Certificates: []*Certificate{h.signCertificate(NewNullifyBallot(1, 1))}})
		}
		h.receiveMessage(h.peers[last], &Update{}) // It need not have the sender's latest certificates.
		h.advanceClock(time.Minute)
		require.False(t, h.isPollAnswered())
		require.Empty(t, listEffects[WriteLog](h), "a write uses up the permission")
		require.Equal(t, ReportCensus{SilentPeers: h.peers[last:]}, listEffects[ReportCensus](h)[0])

		h.receiveMessage(h.peers[last], &Update{IsWaiting: true})
		require.True(t, h.isPollAnswered())
		require.False(t, listEffects[WriteLog](h)[0].HasLostVotes)
	}
}

func TestCensusWaitsForTheBlocksOfTheNewestBackup(t *testing.T) {
	h := newHarness(t, 4)
	block, ref := h.newBlock(firstView, genesisRef, "a")
	h.restartWithStatus(LogPermitted)
	for index, deliveredHeight := range []protocol.Height{0, 1, 0} {
		h.receiveMessage(h.peers[index], &Update{IsWaiting: true, DeliveredHeight: deliveredHeight, Certificates: []*Certificate{h.signCertificate(Ballot{Finalize, ref})}})
	}
	h.advanceClock(censusReportInterval)
	require.False(t, h.isPollAnswered())
	require.Equal(t, PeerHeight{h.peers[1], 1, 1}, listEffects[ReportCensus](h)[0].FindNewestPeer())

	h.receiveMessage(h.peers[1], block)
	require.True(t, h.isPollAnswered())
}

func TestUnusedKeyNeedsRepliesFromOneMemberOfEveryQuorum(t *testing.T) {
	for _, test := range []struct {
		status        LogStatus
		hasBlock      bool
		expectedCount int
	}{{LogUnused, false, 4}, {LogUnused, true, 4}, {LogUnverified, true, 7}, {LogPermitted, false, 7}} {
		h := newHarness(t, 10)
		_, ref := h.newBlock(firstView, genesisRef, "a")
		h.restartWithStatus(test.status)
		if test.hasBlock {
			h.receiveCertificate(Ballot{Notarize, ref})
		}
		replyCount := 0
		for ; !h.isPollAnswered(); replyCount++ {
			h.receiveMessage(h.peers[replyCount], &RecoveryReply{Nonce: h.machine.recovery.poll.nonce})
		}
		require.Equal(t, test.expectedCount, replyCount, "%+v", test)
	}
}

func TestCertificateWithAVoteOfAnUnusedKeyEndsItsCensus(t *testing.T) {
	h := newHarness(t, 4)
	_, ref := h.newBlock(firstView, genesisRef, "a")
	withOwnVote := *h
	withOwnVote.peers = []quorum.ValidatorIndex{h.self, h.peers[0], h.peers[1]}
	h.restartWithStatus(LogUnused)
	for _, peer := range h.peers {
		h.receiveMessage(peer, &Update{IsWaiting: true, Certificates: []*Certificate{withOwnVote.signCertificate(Ballot{Notarize, ref})}})
	}
	require.True(t, h.hasLostVotes)
	require.False(t, h.isPollAnswered())
}

func TestVotesOfAnotherKeyInTheLogAreIgnored(t *testing.T) {
	h := newHarness(t, 4)
	complaint := NewComplainBallot(2)
	h.log = append(h.log, Record{Vote: h.signVote(h.peers[1], complaint)})
	h.restartAndRecover()
	h.startTerm(1)
	h.advanceClock(time.Minute)
	var sentVotes []*Vote
	for _, update := range listSent[*Update](h) {
		sentVotes = append(sentVotes, update.Votes...)
	}
	require.Contains(t, sentVotes, h.signVote(h.self, complaint))
	require.NotContains(t, sentVotes, h.signVote(h.peers[1], complaint))
}

func TestPlanResumption(t *testing.T) {
	h := newHarness(t, 4)
	first, firstRef := h.newBlock(firstView, genesisRef, "a")
	second, secondRef := h.newBlock(firstView+1, firstRef, "b")
	third, thirdRef := h.newBlock(firstView+2, secondRef, "c")
	certify := func(ref BlockRef) Record { return Record{Certificate: &Certificate{Ballot: Ballot{Notarize, ref}}} }
	for name, test := range map[string]struct {
		records                       []Record
		hasLastFinalization, keepsLog bool
		expectedErr                   error
	}{
		"voter":                    {records: []Record{{Block: second}, {Block: third}, certify(thirdRef)}, keepsLog: true},
		"voter after a snapshot":   {records: []Record{{Block: first}, certify(firstRef)}, keepsLog: true},
		"follower":                 {hasLastFinalization: true, keepsLog: true},
		"follower without archive": {expectedErr: ErrNotResumable},
		"gap":                      {records: []Record{{Block: third}, certify(thirdRef)}, hasLastFinalization: true},
		"gap without archive":      {records: []Record{{Block: third}, certify(thirdRef)}, expectedErr: ErrNotResumable},
		"certificate alone":        {records: []Record{certify(secondRef)}, hasLastFinalization: true},
	} {
		keepsLog, err := PlanResumption(test.records, firstRef.Height, test.hasLastFinalization)
		require.ErrorIs(t, err, test.expectedErr, name)
		require.Equal(t, test.keepsLog, keepsLog, name)
	}
}
