package statesync

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
)

func TestStageIsNotCurrentWhileAnOfflineValidatorMayHoldMissingBlocks(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	h.pruneSource(10)
	h.servers[0].config.RetainedBlocks = 0
	h.startSyncers(append(h.servers, h.joiner)...)
	h.waitForStatus(func(status pinapi.SyncStatus) bool { return status.Stage == pinapi.StageCurrent })

	// The validator may have been restored from a backup, and stops again before it reports.
	connectionCount := h.joiner.losses.countConnections()
	h.cluster.StopMesh(0)
	h.cluster.StartMesh(0)
	require.Eventually(t, func() bool {
		return h.joiner.losses.countConnections() > connectionCount && len(h.joiner.getPeerLoss(0)) == 0
	}, waitTimeout, 20*time.Millisecond)
	h.cluster.StopMesh(0)
	h.waitForStatus(func(status pinapi.SyncStatus) bool {
		return h.joiner.pollPeerPruneLimit(t.Context()) == 10 && status.Stage == pinapi.StageBackfilling
	})
	blockCount, _ := h.joiner.CountMissingHistory()
	require.EqualValues(t, 10, blockCount)
}

func TestOfflineValidatorThatPrunesDoesNotKeepANodeBackfilling(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(20)
	h.pruneSource(10)
	unpruned := h.servers[0]
	unpruned.config.RetainedBlocks, h.joiner.config.RetainedBlocks = 0, 10
	h.startSyncers(h.servers...)
	expected := []retention{fullRetention, 10, 10, 10}
	for _, server := range h.servers {
		require.Eventually(t, func() bool { return slices.Equal(expected, server.listRetentions()) }, time.Minute, 20*time.Millisecond)
	}
	h.cluster.StopMesh(len(h.servers))
	require.Eventually(t, func() bool {
		isOffline := len(unpruned.config.Mesh.ListConnectedPeers()) == 2
		unpruned.pollPeerPruneLimit(t.Context())
		blockCount, _ := unpruned.CountMissingHistory()
		return isOffline && blockCount == 0
	}, time.Minute, 20*time.Millisecond)

	restarted := unpruned.config
	restarted.Mesh = p2ptest.NewCluster(t, h.source.Fixture).Meshes[0]
	require.Equal(t, expected, New(restarted).listRetentions())
}

func TestOfflineValidatorCountsAsPruningOnlyByTheLongestOfEnoughStatements(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(20)
	for statements, expectedLimit := range map[[2]retention]int{{10, 5}: 10, {10, 0}: 0, {10, 11}: 9, {10, fullRetention}: 0} {
		reports := gapReports{1: {Retentions: statements[:1]}, 2: {Retentions: statements[1:]}}
		require.EqualValues(t, expectedLimit, h.joiner.findOfflinePruneLimit(reports), "%v", statements)
	}
}
