package statesync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

func TestValidatorsThatStopPruningTogetherCanGiveUpThePrunedHistory(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(20)
	h.pruneSource(10)
	for _, server := range h.servers {
		server.config.Retention = nil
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
	h.ExtendSource(snapshot.Interval)
	h.joiner.config.Route, h.joiner.selector.route = RouteSnapshot, RouteSnapshot
	h.startSyncers(h.servers[0], h.joiner)
	for index := 1; index < len(h.servers); index++ { // One validator cannot certify a manifest.
		h.cluster.StopMesh(index)
	}
	h.waitForJoiner()
	require.Zero(t, h.joiner.GetStatus().SnapshotHeight)
}

func TestReplayResumesIfTheValidatorsServeAnIndexButRefuseTheState(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.startSyncers(h.servers...)
	// Two states that are older than the index use the joiner's quota.
	for range 2 {
		h.ExtendSource(snapshot.Interval)
		search := h.joiner.snapshots.NewSearch(snapshot.KindState, h.Source.Chain.Head().Load().Height())
		require.Eventually(t, func() bool {
			_, err := search.Advance(t.Context())
			return err == nil
		}, waitTimeout, 20*time.Millisecond)
	}
	h.ExtendSource(snapshot.Interval)
	executePayloads := h.joiner.config.ExecutePayloads
	h.joiner.config.ExecutePayloads = func(ctx context.Context) error {
		// The replay outlasts the next selection of a route.
		if !concurrency.Sleep(ctx, 3*pollInterval) {
			return ctx.Err()
		}
		return executePayloads(ctx)
	}
	h.joiner.config.Route, h.joiner.selector.route = RouteSnapshot, RouteSnapshot
	h.startSyncers(h.joiner)
	require.Eventually(t, func() bool { return h.joiner.config.Readiness.CheckCurrent() == nil }, 2*time.Minute, 20*time.Millisecond)
	require.NotZero(t, h.importedCount.Load())
}
