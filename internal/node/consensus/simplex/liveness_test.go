package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestStuckValidatorResendsNullifyAndEntryCertificate(t *testing.T) {
	h := newHarness(t, 4)
	h.receiveCertificate(NewComplainBallot(2))
	for _, interrupt := range []func(){func() { h.effects = nil }, h.restartMachine} {
		interrupt()
		h.advanceClock(initialTimeout)
		require.Equal(t, []Ballot{NewNullifyBallot(1, 2)}, h.listSentBallots(Nullify))
		updates := listSent[*Update](h)
		require.Equal(t, []*Certificate{h.signCertificate(NewNullifyBallot(1, 1)), h.signCertificate(NewComplainBallot(2))}, updates[len(updates)-1].Certificates)
	}
}

func TestViewBothNotarizedAndNullifiedGetsTheOtherCertificate(t *testing.T) {
	h := newHarness(t, 4)
	notarize, nullify := Ballot{Notarize, h.receiveProposal(firstView, genesisRef, "a")}, NewNullifyBallot(1, 2)
	h.receiveCertificate(notarize)
	h.receiveCertificate(nullify)
	for held, missing := range map[Ballot]Ballot{notarize: nullify, nullify: notarize} {
		h.effects = nil
		h.receiveMessage(h.peers[2], &Update{IsWaiting: true, Certificates: []*Certificate{h.signCertificate(held)}})
		require.Equal(t, []Effect{Send{h.peers[2], &Update{Certificates: []*Certificate{h.signCertificate(missing)}}}}, h.effects)
	}
}

func TestVotesGoToCollectorsUntilACertificateIsLate(t *testing.T) {
	h := newHarness(t, 10)
	h.topology.Groups, h.effects = collectors.Groups{h.peers}, nil
	vote := h.signVote(h.self, Ballot{Notarize, h.receiveProposal(firstView, genesisRef, "")})
	h.advanceClock(stageTimeout - 1)
	require.Equal(t, []Multicast{{h.topology.ListCollectors(uint64(firstView)), &Update{Votes: []*Vote{vote}}}}, listEffects[Multicast](h))
	require.Empty(t, listEffects[Broadcast](h))
	h.advanceClock(1)
	require.Equal(t, []*Vote{vote}, listEffects[Broadcast](h)[0].Message.(*Update).Votes)
}

func TestProposingNeedsNoFinalizedOrDeliveredParent(t *testing.T) {
	h := newHarness(t, 4)
	parent, ref := h.newBlock(firstView+999, BlockRef{View: firstView + 998, Height: 500}, "parent")
	h.receiveCertificate(Ballot{Notarize, ref})
	h.receiveMessage(h.peers[0], parent)
	for term := leadership.Term(2); term <= 4; term++ {
		h.startTerm(term)
	}
	requests := listEffects[BuildPayload](h)
	require.Equal(t, []BuildPayload{{View: requests[0].View, Parent: ref, ParentPayload: parent.Payload}}, requests)
	require.Len(t, listSent[*Proposal](h), 1)
	require.Empty(t, h.listDelivered())
}

func TestLeaderProposesEachIntervalUpToThePipelineDepth(t *testing.T) {
	h := newHarness(t, 4)
	h.startTerm(4)
	for count := 1; count < pipelineDepth+3; count++ {
		require.Len(t, listSent[*Proposal](h), min(count, pipelineDepth))
		h.advanceClock(leadership.DefaultSettings().BlockInterval)
	}
}

func TestLeaderCannotExceedTheBlockRate(t *testing.T) {
	h, parent := newHarness(t, 4), genesisRef
	for view := firstView; h.now < 10*time.Second; view++ {
		parent = h.receiveProposal(view, parent, "a")
		for !h.machine.hasVotedFor(parent) {
			h.advanceClock(time.Millisecond)
		}
		h.receiveCertificate(Ballot{Finalize, parent})
		require.LessOrEqual(t, int(parent.Height), 102+pipelineDepth)
	}
	require.GreaterOrEqual(t, int(parent.Height), 100)
}

func TestProposalThatOvertakesItsParentIsNotLost(t *testing.T) {
	source, h := newHarness(t, 7), newHarness(t, 7)
	parent, parentRef := source.newBlock(firstView, genesisRef, "hidden")
	source.receiveCertificate(Ballot{Notarize, source.receiveProposal(firstView, genesisRef, "hidden")})
	term := source.findPeerTerm()
	block, ref := source.newBlock(GetFirstView(term), parentRef, "a")

	h.receiveMessage(block.Header.Leader, &Proposal{h.signHeader(block.Header), block.Payload})
	h.receiveCertificate(Ballot{Notarize, parentRef})
	h.startTerm(term)
	h.receiveMessage(h.peers[0], parent)
	require.Equal(t, []Ballot{{Notarize, ref}}, h.listSentBallots(Notarize))
}

func TestWithheldBlockIsRequestedFromOtherPeers(t *testing.T) {
	h := newHarness(t, 4)
	_, ref := h.newBlock(firstView, genesisRef, "withheld")
	h.receiveCertificate(Ballot{Notarize, ref})
	h.advanceClock(10 * time.Second)
	for _, peer := range h.peers {
		require.Contains(t, h.effects, Send{peer, &BlockRequest{ref}})
	}
}

func TestFinalizedBlockIsFetchedForItsSeedAfterDelivery(t *testing.T) {
	h := newHarness(t, 4)
	finalized, finalizedRef := h.newBlock(firstView, genesisRef, "finalized")
	notarized, notarizedRef := h.newBlock(firstView+1, finalizedRef, "notarized")
	h.stepMachine(Skipped{finalizedRef.Height})
	h.receiveCertificate(Ballot{Finalize, finalizedRef})
	h.receiveCertificate(Ballot{Notarize, notarizedRef})
	h.receiveMessage(h.peers[0], notarized)
	h.advanceClock(10 * time.Second)
	require.Contains(t, h.effects, Send{h.peers[0], &BlockRequest{finalizedRef}})
	h.receiveMessage(h.peers[0], finalized)
	_, isKnown := h.machine.findLeader(firstView.Term() + 1)
	require.True(t, isKnown)
}

func TestRelayedShardCarriesOnlyAVerifiedSignature(t *testing.T) {
	h := newHarness(t, 7)
	commitment, shards := h.decoder.codec.EncodePayload([]byte("a"))
	signed := h.signHeader(h.newHeader(firstView, genesisRef, commitment))
	h.receiveMessage(h.peers[1], &ProposalShard{signed, shards[h.peers[1]]})
	h.receiveMessage(h.peers[0], &ProposalShard{SignedHeader{Header: signed.Header}, shards[h.self]})
	require.Equal(t, []*ProposalShard{{signed, shards[h.self]}}, listSent[*ProposalShard](h))
}

func TestOnlyTheFirstShardFromTheLeaderIsRelayed(t *testing.T) {
	h := newHarness(t, 7)
	commitment, shards := h.decoder.codec.EncodePayload([]byte("a"))
	signed := h.signHeader(h.newHeader(firstView, genesisRef, commitment))
	for _, peer := range h.peers[1:] {
		h.receiveMessage(peer, &ProposalShard{signed, shards[peer]})
	}
	require.Len(t, h.listSentBallots(Notarize), 1)
	for _, shard := range shards {
		h.receiveMessage(signed.Header.Leader, &ProposalShard{signed, shard})
	}
	require.Equal(t, []*ProposalShard{{signed, shards[0]}}, listSent[*ProposalShard](h))
}

func TestRemoteLeaderResignsOnceItsSeedIsFinalized(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		h := newHarness(t, 4)
		h.topology.IsRemote = isRemote
		h.startTerm(4)
		for index := range SeedRenewalPosition + 1 {
			require.Zero(t, h.machine.leaders.resignedTerm)
			h.receiveCertificate(Ballot{Finalize, listSent[*Proposal](h)[index].Header.ComputeRef()})
			h.stepMachine(DutyPolled{})
			h.advanceClock(leadership.DefaultSettings().BlockInterval)
		}
		require.Equal(t, isRemote, h.machine.leaders.resignedTerm == 4)
	}
}

func TestUnavailablePayloadIsVerifiedAgain(t *testing.T) {
	for verdict, delay := range map[error]time.Duration{errkind.ErrUnavailable: verifyRetryInterval, &consensus.ClockError{Delay: time.Second}: time.Second} {
		h := newHarness(t, 4)
		h.verdict = verdict
		ref := h.receiveProposal(firstView, genesisRef, "a")
		h.verdict = nil
		h.advanceClock(delay - 1)
		require.Empty(t, h.listSentBallots(Notarize))
		h.advanceClock(1)
		require.Equal(t, []Ballot{{Notarize, ref}}, h.listSentBallots(Notarize))
	}
}

func TestDeliveryResumesAboveSkippedPayloads(t *testing.T) {
	h := newHarness(t, 4)
	block, ref := h.newBlock(999, BlockRef{View: 998, Height: 500}, "after the snapshot")
	h.receiveCertificate(Ballot{Finalize, ref})
	h.receiveMessage(h.peers[0], block)
	require.Empty(t, h.listDelivered())
	h.stepMachine(Skipped{500})
	require.Equal(t, []string{"after the snapshot"}, h.listDelivered())
}
