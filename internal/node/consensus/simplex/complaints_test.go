package simplex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// endTerm returns the cause that the machine reports.
func (h *harness) endTerm() consensus.Cause {
	h.receiveCertificate(NewComplainBallot(h.machine.getTerm() + 1))
	reports := listEffects[ReportLeaders](h)
	return reports[len(reports)-1].EndCause
}

func TestFaultyLeaderCausesAComplaintAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		expected consensus.Cause
		inject   func(*harness)
	}{
		"inconsistent shards": {consensus.CauseInvalid, func(h *harness) {
			commitment, shards := dispersal.CommitShards(100, [][]byte{make([]byte, 64), make([]byte, 64), make([]byte, 64), slices.Repeat([]byte{1}, 64)})
			for _, shard := range shards[:2] {
				h.receiveMessage(h.peers[0], &ProposalShard{h.signHeader(h.newHeader(firstView, genesisRef, commitment)), shard})
			}
		}},
		"invalid payload": {consensus.CauseInvalid, func(h *harness) {
			h.verdict = errkind.ErrInvalid
			h.receiveProposal(firstView, genesisRef, "a")
		}},
		"f+1 votes for a second proposal": {consensus.CauseInvalid, func(h *harness) {
			h.receiveProposal(firstView, genesisRef, "a")
			_, second := h.newBlock(firstView, genesisRef, "b")
			h.receiveVotes(Ballot{Notarize, second}, h.peers[1])
			require.Empty(t, h.listSentBallots(Complain))
			h.receiveVotes(Ballot{Notarize, second}, h.peers[2])
		}},
		"the leader's vote for a second proposal": {consensus.CauseInvalid, func(h *harness) {
			first := h.receiveProposal(firstView, genesisRef, "a")
			_, second := h.newBlock(firstView, genesisRef, "b")
			h.receiveVotes(Ballot{Notarize, first}, h.peers[1])
			h.receiveVotes(Ballot{Notarize, second}, h.peers[1])
			require.Empty(t, h.listSentBallots(Complain), "complaints after the equivocation of a voter")
			h.receiveVotes(Ballot{Notarize, second}, h.peers[0])
		}},
		"a notarization of a second proposal": {consensus.CauseInvalid, func(h *harness) {
			h.receiveProposal(firstView, genesisRef, "a")
			block, second := h.newBlock(firstView, genesisRef, "b")
			h.receiveCertificate(Ballot{Notarize, second})
			h.receiveMessage(h.peers[1], block)
		}},
		"changed seed": {consensus.CauseInvalid, func(h *harness) {
			block, _ := h.newBlock(firstView+1, h.receiveProposal(firstView, genesisRef, "a"), "b")
			block.Header.Seed.Signature[0]++
			h.receiveMessage(h.peers[0], &Proposal{h.signHeader(block.Header), block.Payload})
		}},
		"closed link": {consensus.CauseUnreachable, func(h *harness) { h.stepMachine(Disconnected{h.peers[0]}) }},
		"resignation": {consensus.CauseResigned, func(h *harness) { h.receiveMessage(h.peers[0], &Update{ResignedTerm: 1}) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4)
			test.inject(h)
			require.Equal(t, []Ballot{NewComplainBallot(2)}, h.listSentBallots(Complain))
			require.Equal(t, test.expected, h.endTerm())
		})
	}
}

func TestInvalidProposalThatOvertakesTheStartOfItsTermCausesAComplaint(t *testing.T) {
	h := newHarness(t, 4)
	h.receiveCertificate(NewComplainBallot(2))
	h.receiveProposal(secondTermView, genesisRef, "a")
	h.receiveProposal(secondTermView, genesisRef, "b")
	h.startTerm(2)
	require.Equal(t, []Ballot{NewComplainBallot(3)}, h.listSentBallots(Complain))
	h.startTerm(3)
	require.Len(t, h.listSentBallots(Complain), 1, "complaints after the start of the successor's term")
}

func TestLeaderWithEarlierEvidenceCausesAComplaintByItsVote(t *testing.T) {
	h := newHarness(t, 4)
	_, first := h.newBlock(firstView, genesisRef, "a")
	_, second := h.newBlock(firstView, genesisRef, "b")
	h.receiveVotes(Ballot{Notarize, first}, h.peers[1])
	h.receiveVotes(Ballot{Notarize, second}, h.peers[1])
	h.startTerm(2)
	h.receiveProposal(secondTermView, genesisRef, "a")
	require.Empty(t, h.listSentBallots(Complain))
	_, second = h.newBlock(secondTermView, genesisRef, "b")
	h.receiveVotes(Ballot{Notarize, second}, h.peers[1])
	require.Equal(t, []Ballot{NewComplainBallot(3)}, h.listSentBallots(Complain))
	require.Len(t, listEffects[ReportEvidence](h), 1)
}

// A validator that was paused during the first views of the term has seen no conflict, and the quorum of complaints may need it.
func TestLeaderResignsOnceTheChainOfItsTwinIsLonger(t *testing.T) {
	h := newHarness(t, 4)
	h.startTerm(4)
	require.Len(t, listSent[*Proposal](h), 1)
	_, first := h.newBlock(GetFirstView(4), genesisRef, "a")
	block, second := h.newBlock(first.View+1, first, "b")
	h.receiveCertificate(Ballot{Notarize, second})
	h.receiveMessage(h.peers[0], block)
	require.Equal(t, []Ballot{NewComplainBallot(5)}, h.listSentBallots(Complain))
	require.True(t, h.hasResigned(4))
}

func TestLeaderResignsAfterASegmentOfItsTwin(t *testing.T) {
	h := newHarness(t, 4)
	h.startTerm(4)
	firstBlock, first := h.newBlock(GetFirstView(4), genesisRef, "a")
	secondBlock, second := h.newBlock(first.View+1, first, "b")
	finalization := h.signCertificate(Ballot{Finalize, second})
	h.receiveMessage(h.peers[0], &Update{DeliveredHeight: second.Height, Certificates: []*Certificate{finalization}})
	h.advanceClock(syncDelay)
	h.receiveMessage(h.peers[0], &Segment{HeaderList{firstBlock.Header, secondBlock.Header}, finalization, PayloadList{firstBlock.Payload, secondBlock.Payload}})
	require.Equal(t, []string{"a", "b"}, h.listDelivered())
	require.True(t, h.hasResigned(4))
}

func (h *harness) hasResigned(term leadership.Term) bool {
	return slices.ContainsFunc(listSent[*Update](h), func(update *Update) bool { return update.ResignedTerm == term })
}

func TestEachStageOfAProposalHasItsOwnTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		hasProposal     bool
		verdict         error
		expectedTimeout time.Duration
	}{
		"no proposal":      {false, nil, stageTimeout},
		"no valid payload": {true, errkind.ErrUnavailable, initialTimeout},
		"too few votes":    {true, nil, initialTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4)
			if h.verdict = test.verdict; test.hasProposal {
				h.receiveProposal(firstView, genesisRef, "")
			}
			h.advanceClock(test.expectedTimeout - 1)
			require.Empty(t, h.listSentBallots(Complain))
			h.advanceClock(1)
			require.NotEmpty(t, h.listSentBallots(Complain))
			require.Equal(t, consensus.CauseTimeout, h.endTerm())
		})
	}
}

func TestLateNotarizationDoesNotRestartTheTimer(t *testing.T) {
	h := newHarness(t, 7)
	ref := h.receiveProposal(firstView, genesisRef, "a")
	h.startTerm(2)
	h.advanceClock(stageTimeout - 1)
	h.receiveCertificate(Ballot{Notarize, ref})
	require.Equal(t, ref, h.machine.notarized.BlockRef)
	require.Empty(t, h.listSentBallots(Complain))
	h.advanceClock(1)
	require.Equal(t, []Ballot{NewComplainBallot(3)}, h.listSentBallots(Complain))
}

func TestFewerThanAQuorumOfComplaintsStopNoVote(t *testing.T) {
	h := newHarness(t, 150)
	h.effects = nil
	h.advanceClock(initialTimeout)
	h.receiveVotes(NewComplainBallot(2), h.peers[:98]...)
	ref := h.receiveProposal(firstView, genesisRef, "a")
	h.receiveCertificate(Ballot{Notarize, ref})
	require.Equal(t, []Ballot{{Finalize, ref}}, h.listSentBallots(Finalize))
	require.Empty(t, h.listSentBallots(Nullify))
	h.receiveVotes(NewComplainBallot(2), h.peers[99])
	require.Equal(t, []Ballot{NewNullifyBallot(firstView+1, 2)}, h.listSentBallots(Nullify))
}

func TestOldDutyCausesAComplaintOneDeadlineIntoTheTerm(t *testing.T) {
	h, parent := newHarness(t, 4), genesisRef
	for view := firstView; len(h.listSentBallots(Complain)) == 0 && h.now < time.Minute; view++ {
		parent = h.receiveProposal(view, parent, "")
		h.receiveCertificate(Ballot{Finalize, parent})
		h.advanceClock(DutyPollInterval)
		h.stepMachine(DutyPolled{Duty: consensus.Duty{Cause: consensus.CausePin, Wait: time.Hour}})
	}
	require.Equal(t, leadership.InclusionDeadline+DutyPollInterval, h.now)
	require.Equal(t, consensus.CausePin, h.endTerm())
}

func TestOneComplaintSkipsAtMostFUnreachableSuccessors(t *testing.T) {
	h := newHarness(t, 19)
	for _, peer := range slices.Backward(h.peers) {
		h.stepMachine(Disconnected{peer})
	}
	require.Equal(t, []Ballot{NewComplainBallot(2), NewComplainBallot(3), NewComplainBallot(5), NewComplainBallot(8)}, h.listSentBallots(Complain))
}

func TestSilenceCountsOnlyIfAQuorumWasHeard(t *testing.T) {
	for heardCount, expected := range map[int][]Ballot{3: nil, 4: {NewComplainBallot(3), NewComplainBallot(4)}} {
		h := newHarness(t, 7)
		h.advanceClock(stageTimeout - 1)
		h.startTerm(2)
		for _, peer := range h.peers[3 : 2+heardCount] {
			h.receiveMessage(peer, &Update{})
		}
		h.advanceClock(stageTimeout - 1)
		require.Equal(t, expected, h.listSentBallots(Complain))
	}
}

// The leader sends one shard of each block early, and the rest every 490 ms.
func TestEarlyHeadersDoNotHideASlowLeader(t *testing.T) {
	h := newHarness(t, 4)
	commitment, shards := h.decoder.codec.EncodePayload([]byte("a"))
	header := h.newHeader(firstView, genesisRef, commitment)
	sendShard := func(header Header, peer quorum.ValidatorIndex) {
		h.receiveMessage(h.peers[0], &ProposalShard{h.signHeader(header), shards[peer]})
	}
	sendShard(header, h.peers[0])
	for range 100 {
		next := h.newHeader(header.View+1, header.ComputeRef(), commitment)
		sendShard(next, h.peers[0])
		h.advanceClock(initialTimeout - 10*time.Millisecond)
		sendShard(header, h.peers[1])
		h.receiveCertificate(Ballot{Finalize, header.ComputeRef()})
		header = next
	}
	require.NotEmpty(t, h.listSentBallots(Complain), "after %d blocks in %s", len(h.listDelivered()), h.now)
}

func TestRepeatedFailuresOfOneLeaderDoNotLengthenTheTimeout(t *testing.T) {
	for failingCount, expectedTimeout := range map[int]time.Duration{1: initialTimeout, 2: 32 * initialTimeout} {
		h := newHarness(t, 4)
		monitor := h.machine.leaders.monitor
		for term := leadership.Term(1); term <= 24; term++ {
			if leader, _ := h.machine.findLeader(term); slices.Contains(h.peers[:failingCount], leader) {
				h.advanceClock(monitor.GetTimeout())
			}
			h.startTerm(term + 1)
		}
		require.Equal(t, expectedTimeout, monitor.GetTimeout(), "%d failing leaders", failingCount)
	}
}

// splitTerm is a harness that holds the proposal for term 2 of the leader under the old seed.
type splitTerm struct {
	*harness
	// parent has the new seed and is not finalized. proposal, which is not sent yet, is that of the leader under that seed.
	parent, ref BlockRef
	proposal    *Proposal
}

func newSplitTerm(t *testing.T) splitTerm {
	h, parent := newHarness(t, 10), genesisRef
	for view := firstView; view <= firstView+SeedRenewalPosition; view++ {
		if parent != genesisRef {
			h.receiveCertificate(Ballot{Finalize, parent})
		}
		parent = h.receiveProposal(view, parent, "a")
		h.receiveCertificate(Ballot{Notarize, parent})
		h.advanceClock(leadership.DefaultSettings().BlockInterval)
	}
	h.receiveCertificate(NewComplainBallot(2))
	block, _ := h.newBlock(secondTermView, parent, "a")
	block.Header.Seed = h.machine.getSeed(parent)
	h.receiveMessage(block.Header.Leader, &Proposal{h.signHeader(block.Header), block.Payload})
	require.Len(t, h.machine.rounds[secondTermView].candidates, 1)

	leader := leadership.NewSuccession(len(h.signers), h.machine.succession.genesisHash, block.Header.Seed, leadership.History{}).GetLeader(2)
	require.NotContains(t, []quorum.ValidatorIndex{h.self, block.Header.Leader}, leader)
	block.Header.Leader = leader
	return splitTerm{h, parent, block.Header.ComputeRef(), &Proposal{h.signHeader(block.Header), block.Payload}}
}

// The validator learns of the finalization of a new seed only after a proposal of the leader under the previous seed.
func TestProposalOfAFormerlyExpectedLeaderDoesNotMakeTheLeaderInvalid(t *testing.T) {
	for name, inject := range map[string]func(splitTerm){
		"two proposals before the start of the term": func(h splitTerm) {
			h.receiveProposal(secondTermView, h.parent, "b")
			h.receiveCertificate(Ballot{Finalize, h.parent})
			h.startTerm(2)
		},
		"the leader's proposal after the finalization": func(h splitTerm) {
			h.startTerm(2)
			h.receiveCertificate(Ballot{Finalize, h.parent})
			h.receiveMessage(h.proposal.Header.Leader, h.proposal)
			h.receiveCertificate(Ballot{Notarize, h.ref})
		},
		"f+1 votes for the leader's proposal before the finalization": func(h splitTerm) {
			h.startTerm(2)
			h.receiveMessage(h.proposal.Header.Leader, h.proposal)
			h.receiveVotes(Ballot{Notarize, h.ref}, h.peers[2:6]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSplitTerm(t)
			inject(h)
			require.Equal(t, consensus.CauseUnknown, h.endTerm())
		})
	}
}

func TestVotesThatOvertakeTheProposalOfAnotherLeaderProveNoEquivocation(t *testing.T) {
	h := newSplitTerm(t)
	h.startTerm(2)
	h.receiveVotes(Ballot{Notarize, h.ref}, h.peers[2:6]...)
	h.receiveMessage(h.proposal.Header.Leader, h.proposal)
	cause := h.endTerm()
	knownbug.ExpectFailure(t, "cause of the split term", func(t testing.TB) { require.NotEqual(t, consensus.CauseInvalid, cause, "cause of the split term") })
}
