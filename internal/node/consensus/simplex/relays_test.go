package simplex

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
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
