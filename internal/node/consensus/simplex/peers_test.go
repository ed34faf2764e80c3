package simplex

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

func TestFarFutureViewAllocatesNothing(t *testing.T) {
	h := newHarness(t, 4)
	roundCount := len(h.machine.rounds)
	for _, view := range []View{firstView + 1001, GetFirstView(1001), math.MaxUint64} {
		ref := h.receiveProposal(view, genesisRef, "a")
		for _, ballot := range []Ballot{{Notarize, ref}, NewNullifyBallot(view, 2), NewNullifyBallot(1, view.Term()), NewComplainBallot(view.Term())} {
			h.receiveVotes(ballot, h.peers[0])
		}
		h.receiveMessage(h.peers[0], &BlockRequest{ref})
	}
	h.receiveForgedCertificate(h.peers[0])
	require.Len(t, h.machine.rounds, roundCount)
	require.Empty(t, h.machine.tallies)
	require.Empty(t, h.machine.blocks)
}

func TestDeferredProposalsAreBounded(t *testing.T) {
	for payloadBytes, expected := range map[int]int{0: windowViews, maxDeferredBytes / 150 / 3: 3} {
		h := newHarness(t, 150)
		for offset := range View(2 * windowViews) {
			h.receiveProposal(firstView+1000+offset, genesisRef, string(make([]byte, payloadBytes)))
		}
		require.Len(t, h.machine.peers[h.peers[0]].deferred, expected)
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
	for term := leadership.Term(2); term <= 6; term++ {
		scheme.checkCount = 0
		for _, liar := range h.peers[:49] {
			h.receiveMessage(liar, &Update{Votes: []*Vote{{Ballot: NewNullifyBallot(1, term)}}})
		}
		h.receiveVotes(NewNullifyBallot(1, term), h.peers[49:]...)
		require.Equal(t, term, h.machine.getTerm())
		if term > 3 {
			require.Equal(t, 1, scheme.checkCount)
		}
	}
}

func (h *harness) receiveForgedCertificate(from quorum.ValidatorIndex) {
	forged := h.signCertificate(NewNullifyBallot(1, 1000))
	forged.Height++
	h.receiveMessage(from, &Update{Certificates: []*Certificate{forged}})
}

func TestBanEndsWhenFinalizationNeedsTheRepairedPeer(t *testing.T) {
	// Each case lasts one timeout, in which a faulty validator casts only some kinds of votes.
	for name, receiveCertificate := range map[string]func(*harness){
		"no certificate":      func(*harness) {},
		"only nullifications": func(h *harness) { h.startTerm(2) },
		"only notarizations": func(h *harness) {
			h.receiveCertificate(Ballot{Notarize, h.receiveProposal(firstView, genesisRef, "a")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4)
			h.receiveForgedCertificate(h.peers[1])
			h.advanceClock(initialTimeout / 2)
			receiveCertificate(h)
			h.advanceClock(initialTimeout / 2)
			term := h.findPeerTerm()
			h.startTerm(term)
			ref := h.receiveProposal(GetFirstView(term), h.machine.notarized.BlockRef, "b")
			h.receiveVotes(Ballot{Notarize, ref}, h.peers[1:]...)
			h.receiveVotes(Ballot{Finalize, ref}, h.peers[1:]...)
			require.Contains(t, h.listDelivered(), "b")
			require.False(t, h.machine.isBanned(h.peers[1]))
		})
	}
}

func TestForgedVoteDoesNotMaskTheVoteOfTheRepairedPeer(t *testing.T) {
	h, ballot := newHarness(t, 4), NewNullifyBallot(1, 2)
	h.receiveMessage(h.peers[0], &Update{Votes: []*Vote{{Ballot: ballot}}})
	h.receiveCertificate(NewComplainBallot(2))
	for range 2 { // A waiting validator resends its votes.
		h.receiveVotes(ballot, h.peers[:2]...)
		h.advanceClock(initialTimeout)
	}
	require.EqualValues(t, 2, h.machine.getTerm())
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

func TestRepliesToOnePeerAreRateLimited(t *testing.T) {
	h := newHarness(t, 150)
	request := &BlockRequest{h.receiveProposal(firstView, genesisRef, string(make([]byte, 1<<20)))}
	for range 100 {
		h.receiveMessage(h.peers[1], request)
	}
	h.receiveMessage(h.peers[2], request)
	require.Len(t, listSent[*Block](h), 2)
}

// sendNullifyVotesForLaterTerms finalizes blockCount blocks. After each, signer sends one Update of valid votes.
func (h *harness) sendNullifyVotesForLaterTerms(signer quorum.ValidatorIndex, parent BlockRef, blockCount int) {
	for range blockCount {
		parent = h.receiveProposal(max(parent.View+1, firstView), parent, "a")
		h.receiveCertificate(Ballot{Finalize, parent})
		update := &Update{}
		for term := range leadership.Term(50) {
			update.Votes = append(update.Votes, h.signVote(signer, NewNullifyBallot(parent.View+1, term+2)))
		}
		h.receiveMessage(signer, update)
		h.advanceClock(100 * time.Millisecond)
	}
}

func TestNullifyVotesOfOnePeerAllocateBoundedTallies(t *testing.T) {
	h := newHarness(t, 150)
	h.sendNullifyVotesForLaterTerms(h.peers[1], genesisRef, 600)
	require.Less(t, len(h.machine.tallies), 4000)
}

func TestValidVotesOfAPeerOnProbationCostNoPairingWithoutAQuorum(t *testing.T) {
	h, scheme := newHarness(t, 150), &countingScheme{}
	h.network.ValidatorSet, h.signers = quorum.NewSetWithScheme(150, scheme, scheme.Sign)
	h.restartAndRecover()
	// Each forged vote arrives before the first bisection, so none causes a ban.
	forger, parent := h.peers[1], genesisRef
	var ballots []Ballot
	for offset := range View(pipelineDepth) {
		parent = h.receiveProposal(firstView+offset, parent, "a")
		ballots = append(ballots, Ballot{Notarize, parent}, Ballot{Finalize, parent})
	}
	for _, ballot := range ballots {
		h.receiveMessage(forger, &Update{Votes: []*Vote{{Ballot: ballot}}})
	}
	for _, ballot := range ballots {
		h.receiveVotes(ballot, h.peers[2:]...)
	}
	scheme.checkCount = 0
	h.sendNullifyVotesForLaterTerms(forger, parent, 100)
	require.LessOrEqual(t, scheme.checkCount, 4*100, "pairings in 100 blocks")
}

// Whenever its ban has ended, each forger completes its probation, and then forges a vote for each open ballot.
func TestRepeatedForgeryCostsAboutOnePairingForEachBan(t *testing.T) {
	h, scheme := newHarness(t, 150), &countingScheme{}
	h.network.ValidatorSet, h.signers = quorum.NewSetWithScheme(150, scheme, scheme.Sign)
	h.restartAndRecover()
	var forgers, honest []quorum.ValidatorIndex
	for index, peer := range h.peers {
		if index%3 == 2 {
			forgers = append(forgers, peer)
		} else {
			honest = append(honest, peer)
		}
	}
	parent := genesisRef
	for range 5 {
		scheme.checkCount = 0
		var ballots []Ballot
		for range 2 {
			parent = h.receiveProposal(max(parent.View+1, firstView), parent, "a")
			ballots = append(ballots, Ballot{Notarize, parent}, Ballot{Finalize, parent})
		}
		for _, forger := range forgers {
			update := &Update{}
			for term := range leadership.Term(8) {
				update.Votes = append(update.Votes, h.signVote(forger, NewNullifyBallot(parent.View, term+2)))
			}
			for _, ballot := range ballots {
				update.Votes = append(update.Votes, &Vote{Ballot: ballot})
			}
			h.receiveMessage(forger, update)
		}
		for _, ballot := range ballots {
			h.receiveVotes(ballot, honest...)
		}
		h.advanceClock(initialTimeout)
	}
	require.Less(t, scheme.checkCount, 100)
}
