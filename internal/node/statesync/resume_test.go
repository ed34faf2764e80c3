package statesync

import (
	"os"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

// Nodes that catch up together can request snapshots of two heights, which different validators build.
func TestInterruptedSnapshotIsResumedInEveryOrderOfTheReplies(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.cluster.Start()
	interrupted, newer := snapshotID{snapshotInterval, 0, common.Hash{1}}, snapshotID{2 * snapshotInterval, 0, common.Hash{2}}
	for index, ids := range [][]snapshotID{{interrupted, newer}, {newer}, {interrupted}} {
		s := h.servers[index].server
		s.mutex.Lock()
		for _, id := range ids {
			s.snapshots = append(s.snapshots, &heldSnapshot{offers: map[part]offer{0: {id, s.config.Signer.Sign(id.Statement())}}})
		}
		s.mutex.Unlock()
	}
	require.NoError(t, os.Mkdir(h.joiner.getChunkDirectory(interrupted), 0o700))
	require.Eventually(t, func() bool { return len(h.joiner.config.Mesh.ListConnectedPeers()) == len(h.servers) }, waitTimeout, 10*time.Millisecond)
	for completeCount := 0; completeCount < 50; {
		if result := h.joiner.pollOffers(t.Context(), h.joiner.newSearch(0, 0)); result.failureCount == 0 {
			require.Equal(t, &interrupted, result.certified)
			completeCount++
		}
	}
}
