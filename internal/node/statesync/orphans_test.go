package statesync

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
)

// completeOrphanBackfill runs that of a current validator with one incomplete reorg, whose retry is not due, until it is complete.
func completeOrphanBackfill(h *harness, reorg system.Reorg, peerCount int) {
	b := &h.servers[0].orphans
	b.incomplete, b.retry = []system.Reorg{reorg}, backoff{retryTime: time.Now().Add(time.Hour), peerCount: peerCount}
	startOrphanBackfill(h)
	require.Eventually(h.t, func() bool { return b.completeCount.Load() == 1 }, waitTimeout, 20*time.Millisecond)
}

// startOrphanBackfill starts that of a current validator that has listed its only reorg.
func startOrphanBackfill(h *harness) {
	b := &h.servers[0].orphans
	h.extendSource(1)
	h.pin = h.source.External.MineBlock(h.source.External.MineBlock(h.source.External.Genesis))
	require.NoError(h.t, b.config.Observer.AddCertifiedHeaders(h.pin.ListHeadersAbove(0)))
	h.extendSource(2)
	require.EqualValues(h.t, 1, h.source.GetHeadPayload().Pin.ReorgCount)
	b.listedCount = 1
	h.cluster.Start()
	var running sync.WaitGroup
	h.t.Cleanup(running.Wait)
	running.Go(func() { assert.ErrorIs(h.t, b.run(h.t.Context()), context.Canceled) })
}

func TestNewPeerEndsTheBackoffOfOrphanedBranches(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	completeOrphanBackfill(h, system.Reorg{LocalHeight: 1}, len(h.servers)-1)
}

func TestBranchOfPrunedBlocksIsNotMissing(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.servers[0].config.RetainedBlocks = 1
	completeOrphanBackfill(h, system.Reorg{LocalHeight: 1, OldPinHash: chainhash.Hash{1}}, len(h.servers))
}

func TestBranchThatNoValidatorHoldsStopsCountingAsMissing(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.servers[0].orphans.failureCounts[1] = exhaustiveAttemptCount - 2
	h.cluster.Start()
	require.Eventually(t, func() bool { return len(h.servers[0].config.Mesh.ListConnectedPeers()) == len(h.servers) }, waitTimeout, 20*time.Millisecond)
	completeOrphanBackfill(h, system.Reorg{LocalHeight: 1, OldPinHeight: 1, OldPinHash: chainhash.Hash{1}}, len(h.servers))

	restarted := h.servers[0].config
	restarted.Mesh = p2ptest.NewCluster(t, h.source.Fixture).Meshes[0]
	require.Equal(t, exhaustiveAttemptCount, New(restarted).orphans.failureCounts[1])
}

func TestCompleteBranchThatLosesABodyIsMissingAgain(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	b := &h.servers[0].orphans
	b.complete = []system.Reorg{{LocalHeight: 1, OldPinHeight: 1, OldPinHash: chainhash.Hash{1}}}
	b.completeCount.Store(1)
	startOrphanBackfill(h)
	require.Eventually(t, func() bool { return b.completeCount.Load() == 0 }, time.Minute, 20*time.Millisecond)
}

func TestBranchThatAQuorumLacksDelaysNoChangeWhileTheOtherValidatorsAreOffline(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	s := h.servers[0]
	var offlineCount atomic.Int64
	offlineCount.Store(1)
	s.orphans.countOtherValidators = func() int { return len(h.servers) + int(offlineCount.Load()) }
	s.orphans.incomplete = []system.Reorg{{LocalHeight: 1, OldPinHeight: 1, OldPinHash: chainhash.Hash{1}}}
	s.orphans.quorumFailureCounts[1] = exhaustiveAttemptCount - 2
	h.cluster.Start()
	require.Eventually(t, func() bool { return s.orphans.countOfflineValidators() == 1 }, waitTimeout, 20*time.Millisecond)
	startOrphanBackfill(h)
	// The pinned chain counts as a further branch, because the harness has no bodies.
	countBranches := func() uint64 {
		_, branchCount := s.CountMissingHistory()
		return branchCount
	}
	require.Eventually(t, func() bool { return countBranches() == 1 }, time.Minute, 20*time.Millisecond)
	require.EqualValues(t, 2, s.GetStatus().MissingBranchCount, "the offline validator may hold the branch")
	require.NoFileExists(t, s.config.LostBranchFile)

	offlineCount.Store(0)
	require.EqualValues(t, 2, countBranches(), "the validator has returned")
	offlineCount.Store(2)
	require.Eventually(t, func() bool { return countBranches() == 2 }, time.Minute, 20*time.Millisecond, "no quorum is connected")
}
