package statesync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestValidatorsThatStopPruningTogetherCanGiveUpThePrunedHistory(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(20)
	h.pruneSource(10)
	for _, server := range h.servers {
		server.config.RetainedBlocks = 0
	}
	config := h.servers[0].config
	config.Mesh, config.Signer = h.joiner.config.Mesh, h.joiner.config.Signer
	h.joiner.config = config
	h.startSyncers(append(h.servers, h.joiner)...)
	pruned := gaps.Set{{First: 1, Last: 10}}
	require.EqualValues(t, 11, h.giveUpMissingBlocks(pruned, pruned).FirstRetainedHeight)
}

func TestSnapshotRouteReplaysIfTheValidatorsRefuse(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	h.joiner.config.Route, h.joiner.selector.route = RouteSnapshot, RouteSnapshot
	h.startSyncers(h.servers[0], h.joiner)
	for index := 1; index < len(h.servers); index++ { // One validator cannot certify a manifest.
		h.cluster.StopMesh(index)
	}
	h.waitForJoiner()
	require.Zero(t, h.joiner.GetStatus().SnapshotHeight)
}

func TestSnapshotFailsOnlyAfterEveryValidatorWasAskedToBuildIt(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	current := h.joiner.newSearch(h.joiner.selector.selectFirstPart(), 0)
	current.startTime, current.buildHeight = current.startTime.Add(-2*builderTimeout), snapshotInterval
	for _, hasFailed := range []bool{false, true} {
		_, err := h.joiner.advanceSearch(t.Context(), &current, func(progress) {})
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.Equal(t, hasFailed, h.joiner.hasSnapshotFailed.Load())
		current.buildHeight = snapshotInterval
	}
}

func TestReplayResumesIfTheValidatorsServeAnIndexButRefuseTheState(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	for _, syncer := range h.servers {
		syncer.server.buildLimiters[len(h.servers)][stateData].SetBurst(0)
	}
	executePayloads := h.joiner.config.ExecutePayloads
	h.joiner.config.ExecutePayloads = func(ctx context.Context) error {
		// The replay outlasts the next selection of a route.
		if !concurrency.Sleep(ctx, 3*pollInterval) {
			return ctx.Err()
		}
		return executePayloads(ctx)
	}
	h.joiner.config.Route, h.joiner.selector.route = RouteSnapshot, RouteSnapshot
	h.startSyncers(append(h.servers, h.joiner)...)
	require.Eventually(t, func() bool { return h.joiner.config.Readiness.CheckCurrent() == nil }, searchTimeout, 20*time.Millisecond)
	require.NotZero(t, h.importedCount.Load())
}
