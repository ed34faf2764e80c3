package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

func TestStageIsNotCurrentWhileAnOfflineValidatorMayHoldMissingBlocks(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	h.pruneSource(10)
	h.startSyncers(append(h.servers, h.joiner)...)
	h.waitForStatus(func(status pinapi.SyncStatus) bool { return status.Stage == pinapi.StageCurrent })

	h.cluster.StopMesh(0)
	h.waitForStatus(func(status pinapi.SyncStatus) bool {
		return h.joiner.pollPeerPruneLimit(t.Context()) == 10 && status.Stage == pinapi.StageBackfilling
	})
	blockCount, _ := h.joiner.CountMissingHistory()
	require.EqualValues(t, 10, blockCount)
}
