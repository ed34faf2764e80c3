package observer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external"
)

// Three peers share one link and answer in order. Attestations arrive in descending order, and
// execution replaces its certified branch after every few blocks.
func TestCatchUpOnASharedLinkTransfersFewBodiesTwice(t *testing.T) {
	const peerCount, blockCount, transferTime = 3, 600, 25 * time.Millisecond
	s := newSimulation(t, external.Regtest, peerCount)
	tip := s.mineHeaders(s.tip, blockCount)
	for peer := range sourceID(peerCount) {
		s.recordAnnouncement(peer, tip)
	}
	for depth := range external.Height(maxExpiringBranches) {
		s.addExpiringBranch(attested, tip.Ancestor(tip.Height()-depth).Hash(), s.now)
	}
	var link []request
	pin, transferCount := s.addCertifiedBranch(s.tip.Hash()), 0
	for ; s.tip != tip; transferCount++ {
		require.Less(t, transferCount, blockCount*11/10)
		if transferCount%4 == 0 {
			s.removeBranch(pin)
			pin = s.addCertifiedBranch(tip.Ancestor(min(tip.Height(), s.tip.Height()+100)).Hash())
		}
		if link = append(link, s.advanceClock(transferTime)...); len(link) > 0 {
			s.deliverBody(link[0])
			link = link[1:]
		}
		for _, task := range s.planIndexBatch() {
			s.connected[task.node.Hash()] = true
		}
		require.LessOrEqual(t, len(link), 2*peerCount*maxRequestsPerPeer)
	}
}

func TestBodyThatIsBeingStoredIsNotRequestedAgain(t *testing.T) {
	s := newSimulation(t, external.Regtest, 2)
	tip := s.mineHeaders(s.tip, 1)
	s.recordAnnouncement(0, tip)
	s.recordAnnouncement(1, tip)
	require.Equal(t, []request{{0, tip.Hash()}}, s.advanceClock(0))
	s.recordArrival(0, tip.Hash(), s.now)
	require.Empty(t, s.advanceClock(stallTimeout))
	s.finishArrival(tip.Hash()) // It was malformed.
	require.Equal(t, []request{{1, tip.Hash()}}, s.advanceClock(0))
}
