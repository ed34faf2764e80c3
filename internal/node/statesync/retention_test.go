package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// copyPayloads gives the joiner the first payloadCount payloads, as if it had lost only its derived data.
func (h *harness) copyPayloads(payloadCount protocol.Height) {
	h.CopyPayloads(payloadCount)
	h.joiner.guard.startHeight = payloadCount
}

func TestUnprunedNodeReplaysThePayloadsThatItsPeersHavePruned(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(snapshot.Interval)
	h.copyPayloads(snapshot.Interval)
	h.pruneSource(10)
	h.joiner.config.Route, h.joiner.selector.route = RouteSnapshot, RouteSnapshot
	h.startSyncers(append(h.servers, h.joiner)...)
	require.Eventually(t, func() bool { return h.joiner.config.Readiness.CheckCurrent() == nil }, waitTimeout, 20*time.Millisecond)
	require.Empty(t, h.joiner.config.Chain.ListGaps())
}

func TestSkipNeedsPeersThatRetainAsMuchAsThisNode(t *testing.T) {
	t.Parallel()
	var h *harness
	hasPayloads := false
	// Each call has its own nodes, because a server may still answer a request of the previous one.
	maySkip := func(own uint64, peers ...uint64) bool {
		h = newHarness(t, 1)
		h.ExtendSource(20)
		h.joiner.config.Retention = gaps.RetainBlocks(own)
		for index, server := range h.servers {
			server.config.Retention = gaps.RetainBlocks(peers[index])
		}
		if hasPayloads {
			h.copyPayloads(5)
		}
		h.cluster.Start()
		return h.joiner.maySkipBlocks(t.Context())
	}
	require.False(t, maySkip(0, 512, 512, 512), "the peers will prune the blocks, and still serve them")
	require.True(t, maySkip(0, 10, 10, 10), "no node has the next payload")
	require.False(t, maySkip(0, 0, 512, 512), "the only claim may be false, and the other peers still serve the next payload")
	require.True(t, maySkip(0, 0, 0, 512))
	require.True(t, maySkip(0, 0, 10, 10), "replay would depend on the claimant too")

	hasPayloads = true
	require.False(t, maySkip(0, 10, 10, 10))
	require.False(t, maySkip(11, 10, 10, 10))
	h.joiner.guard.advancedAt = time.Now().Add(-maxReplayStall - time.Second)
	require.True(t, h.joiner.maySkipBlocks(t.Context()), "replay has stalled")
	require.False(t, maySkip(0, 0, 10, 10), "the only claim may be false")
	require.True(t, maySkip(0, 0, 0, 10))
	require.True(t, maySkip(10, 10, 10, 10))
}

func TestLaggingArchivesPermitNoSnapshot(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(2 * MinSnapshotLag)
	h.servers[0].config.Retention = gaps.RetainBlocks(512)
	// These two are one block ahead of the joiner.
	ahead := statesynctest.NewFixture(t, 0).Empty
	payload, err := h.Current.Payloads.GetPayload(1)
	require.NoError(t, err)
	_, err = ahead.Chain.Execute(t.Context(), payload)
	require.NoError(t, err)
	for _, archive := range h.servers[1:] {
		archive.config.Chain, archive.config.Payloads = ahead.Chain, ahead.Payloads
	}
	h.cluster.Start()
	require.False(t, h.joiner.maySkipBlocks(t.Context()))
}
