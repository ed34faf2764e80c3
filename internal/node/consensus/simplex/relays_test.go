package simplex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
)

func TestLeaderStopsPreferringNearRelaysAfterProposalsTimeOut(t *testing.T) {
	const byzantineCount = 29
	h := newHarness(t, 150)
	h.topology = collectors.Topology{Groups: collectors.Groups{h.peers}, NearPeers: h.peers[:byzantineCount]}
	countByzantineRelays := func() (count int) {
		for _, relay := range h.machine.selectRelays(50) {
			if slices.Contains(h.topology.NearPeers, relay) {
				count++
			}
		}
		return count
	}
	for _, hasProposal := range []bool{false, false, false, true, true, true} {
		require.Equal(t, byzantineCount, countByzantineRelays())
		term := h.machine.getTerm()
		if hasProposal {
			h.receiveProposal(GetFirstView(term), genesisRef, "")
		}
		h.advanceClock(4 * initialTimeout)
		h.startTerm(term + 1)
	}
	require.Less(t, countByzantineRelays(), 20)
}

// relayHarness has a machine of 150 validators, and the shards of a proposal that it has not received.
type relayHarness struct {
	*harness
	signed SignedHeader
	shards []dispersal.Shard
}

// newRelayHarness finalizes the first block of the term if hasFinalized is set.
func newRelayHarness(t *testing.T, hasFinalized bool) relayHarness {
	h, view, parent := newHarness(t, 150), firstView, genesisRef
	h.topology.NearPeers = h.peers[1:2]
	if hasFinalized {
		view, parent = view+1, h.receiveProposal(view, parent, "parent")
		h.receiveCertificate(Ballot{Finalize, parent})
	}
	commitment, shards := h.decoder.codec.EncodePayload([]byte("payload"))
	return relayHarness{h, h.signHeader(h.newHeader(view, parent, commitment)), shards}
}

func (h relayHarness) receiveOwnShard(index int) {
	h.receiveMessage(h.signed.Header.Leader, &ProposalShard{h.signed, h.shards[index]})
}

func (h relayHarness) receiveDataShards() {
	for index, shard := range h.shards[:h.decoder.codec.DataShardCount()] {
		h.receiveMessage(h.peers[index+1], &ProposalShard{h.signed, shard})
	}
}

// requireRelayAfter also checks that the shard goes to every peer but the leader, once.
func (h relayHarness) requireRelayAfter(timeout time.Duration) {
	if timeout > 0 {
		h.advanceClock(timeout)
		require.Empty(h.t, listSent[*ProposalShard](h.harness))
		h.advanceClock(time.Millisecond)
	}
	require.Len(h.t, listSent[*ProposalShard](h.harness), 1)
	multicasts := listEffects[Multicast](h.harness)
	require.ElementsMatch(h.t, h.peers[1:], multicasts[len(multicasts)-1].To)
	h.advanceClock(notarizationTimeout)
	require.Len(h.t, listSent[*ProposalShard](h.harness), 1)
}

func TestReserveShardIsRelayedOnlyIfTheOthersDoNotSuffice(t *testing.T) {
	const lastPrimaryIndex, reserveIndex = 28, 29
	t.Run("primary shard", func(t *testing.T) {
		h := newRelayHarness(t, true)
		h.receiveOwnShard(lastPrimaryIndex)
		h.requireRelayAfter(0)
	})
	t.Run("start of a term", func(t *testing.T) {
		h := newRelayHarness(t, false)
		h.receiveOwnShard(reserveIndex)
		h.requireRelayAfter(0)
	})
	t.Run("a peer has fetched a block", func(t *testing.T) {
		h := newRelayHarness(t, true)
		h.receiveMessage(h.peers[1], &BlockRequest{h.signed.Header.Parent})
		h.receiveOwnShard(reserveIndex)
		h.requireRelayAfter(0)
	})
	t.Run("no near peer", func(t *testing.T) {
		h := newRelayHarness(t, true)
		h.topology.NearPeers = nil
		h.receiveOwnShard(reserveIndex)
		h.requireRelayAfter(0)
	})
	t.Run("not decoded", func(t *testing.T) {
		h := newRelayHarness(t, true)
		h.receiveOwnShard(reserveIndex)
		h.requireRelayAfter(decodeTimeout)
	})
	t.Run("not notarized", func(t *testing.T) {
		h := newRelayHarness(t, true)
		h.receiveOwnShard(reserveIndex)
		h.receiveDataShards()
		h.requireRelayAfter(notarizationTimeout)
	})
	t.Run("notarized", func(t *testing.T) {
		h := newRelayHarness(t, true)
		h.receiveOwnShard(reserveIndex)
		h.receiveDataShards()
		h.receiveCertificate(Ballot{Notarize, h.signed.Header.ComputeRef()})
		h.advanceClock(2 * notarizationTimeout)
		require.Empty(t, listSent[*ProposalShard](h.harness))
	})
}

func TestCollectorPassesOnTheCertificateOfAFasterOne(t *testing.T) {
	h := newHarness(t, 150)
	h.topology.Groups = collectors.Groups{{h.self}}
	ballot := Ballot{Notarize, h.receiveProposal(firstView, genesisRef, "")}
	h.effects = nil
	h.receiveCertificate(ballot)
	h.receiveCertificate(ballot)
	expected := Multicast{h.topology.ListCertificateRecipients(uint64(firstView), h.self, 150), &Update{Certificates: []*Certificate{h.signCertificate(ballot)}}}
	require.NotEmpty(t, expected.To)
	require.Equal(t, []Multicast{expected}, slices.DeleteFunc(listEffects[Multicast](h), func(sent Multicast) bool { return sent.Message.(*Update).Certificates == nil }))
}
