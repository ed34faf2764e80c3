package statesync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func (h *harness) waitForStatus(condition func(pinapi.SyncStatus) bool) {
	require.Eventually(h.t, func() bool { return condition(h.joiner.GetStatus()) }, waitTimeout, 20*time.Millisecond)
}

// pruneSource deletes the blocks up to limit.
func (h *harness) pruneSource(limit protocol.Height) {
	require.NoError(h.t, h.servers[0].config.Payloads.PrunePayloads(limit))
	require.NoError(h.t, h.Source.Chain.PruneBlocks(limit))
	for _, server := range h.servers {
		server.config.Retention = gaps.RetainBlocks(uint64(h.Source.Chain.Head().Load().Height() - limit))
	}
}

func TestReplayNeedsNoFinalizationFromConsensus(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(20)
	h.startSyncers(h.servers[0], h.joiner)
	h.waitForJoiner()
	require.Zero(t, h.joiner.GetStatus().SnapshotHeight)
}

func TestReplayReportsThatAllPeersHavePruned(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(20)
	h.pruneSource(10)
	h.joiner.config.Route = RouteReplay
	h.startSyncers(h.joiner)
	h.waitForStatus(func(status pinapi.SyncStatus) bool { return status.Stage == pinapi.StageHistoryPruned })
	require.Zero(t, h.joiner.config.Payloads.Last().Load().Height)
}

// prunedTracker is the Checkpoints of a node whose peers cannot certify a range that starts at or below pruneLimit.
type prunedTracker struct {
	history.Checkpoints
	pruneLimit protocol.Height
}

func (p prunedTracker) ObtainCertificate(ctx context.Context, heights gaps.Range) (protocol.CertifiedCheckpoint, error) {
	if heights.First <= p.pruneLimit {
		return protocol.CertifiedCheckpoint{}, errkind.ErrUnavailable
	}
	return p.Checkpoints.ObtainCertificate(ctx, heights)
}

// startReplayBesideEmptyPeer starts joiner with RouteReplay. One server reports 0 instead of pruneLimit, as after a loss of its payload log.
func (h *harness) startReplayBesideEmptyPeer(pruneLimit protocol.Height) {
	h.servers[0].config.Retention, h.servers[0].config.Payloads = nil, h.joiner.config.Payloads
	h.joiner.config.Checkpoints = prunedTracker{h.joiner.config.Checkpoints, pruneLimit}
	h.joiner.config.Route, h.joiner.selector.route = RouteReplay, RouteReplay
	h.startSyncers(h.joiner)
}

func TestReplayWithALostPayloadLogNeedsNoPayloadThatItHasExecuted(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(20)
	for height := range protocol.Height(12) {
		payload, err := h.servers[0].config.Payloads.GetPayload(height + 1)
		require.NoError(t, err)
		_, err = h.joiner.config.Chain.Execute(t.Context(), payload)
		require.NoError(t, err)
	}
	h.pruneSource(10)
	h.startReplayBesideEmptyPeer(10)
	require.Eventually(t, func() bool { return h.joiner.config.Readiness.CheckCurrent() == nil }, time.Minute, 20*time.Millisecond)
	require.Empty(t, h.joiner.config.Chain.ListGaps())
}

func TestHistoryThatAllPeersHavePrunedIsMissingUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(snapshot.Interval)
	h.pruneSource(10)
	h.startSyncers(append(h.servers, h.joiner)...)
	pruned := gaps.Set{{First: 1, Last: 10}}
	status := h.giveUpMissingBlocks(pruned, pruned)
	require.EqualValues(t, 11, status.FirstRetainedHeight)
	require.EqualValues(t, 10, status.MissingBlockCount)
}

// fixedState replaces the state of a Readiness.
type fixedState struct {
	history.Readiness
	state pinapi.NodeState
}

func (f fixedState) GetState() pinapi.NodeState { return f.state }

func TestBacklogThatTheWholeNetworkSharesIsReportedAsExecuting(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(1)
	s := h.servers[0]
	require.NoError(t, s.config.Payloads.Append(h.Source.NewPayload(h.Source.GetHeadPayload(), nil).Seal()))
	for _, state := range []pinapi.NodeState{pinapi.StateBacklog, pinapi.StateSyncing} {
		s.config.Readiness = fixedState{s.config.Readiness, state}
		status := s.GetStatus()
		require.Equal(t, pinapi.SyncStatus{State: state, Stage: pinapi.StageExecuting, Done: 1, Total: 2, MissingBranchCount: 1, History: status.History}, status)
	}
}

func TestSkipTargetInTheOwnLogNeedsNoPeer(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(5)
	target := h.Source.GetHeadPayload()
	require.NoError(t, h.joiner.config.Payloads.SkipTo(target))
	fetched, _ := h.joiner.History.FetchSkipTarget(t.Context(), target.Height, target.Hash) // The error concerns the pin's header.
	require.Equal(t, target, fetched)
	_, err := h.joiner.History.FetchSkipTarget(t.Context(), target.Height, target.ParentHash)
	require.Error(t, err)
}
