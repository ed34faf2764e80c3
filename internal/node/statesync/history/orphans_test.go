package history

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/inventory"
)

// lostReorg names a branch that no node holds.
var lostReorg = system.Reorg{LocalHeight: 1, OldPinHeight: 1, OldPinHash: chainhash.Hash{1}}

// startOrphanBackfill starts that of a current validator that has listed reorg as its only one.
func (h *harness) startOrphanBackfill(reorg system.Reorg) *Keeper {
	b := &h.servers[0].orphans
	h.ExtendSource(1)
	h.Pin = h.Source.External.MineBlock(h.Source.External.MineBlock(h.Source.External.Genesis))
	require.NoError(h.t, b.config.Observer.AddCertifiedHeaders(h.Pin.ListHeadersAbove(0)))
	h.ExtendSource(2)
	require.EqualValues(h.t, 1, h.Source.GetHeadPayload().Pin.ReorgCount)
	b.reorgs = []system.Reorg{reorg}
	h.cluster.Start()
	var running sync.WaitGroup
	h.t.Cleanup(running.Wait)
	running.Go(func() { assert.ErrorIs(h.t, b.run(h.t.Context()), context.Canceled) })
	return h.servers[0]
}

func (h *harness) waitForMissingBranches(expectedCount uint64) {
	require.Eventually(h.t, func() bool {
		return h.servers[0].ReportHistory().Missing[inventory.Branches].CountHeights() == expectedCount
	}, waitTimeout, 20*time.Millisecond)
}

func TestNewPeerEndsTheBackoffOfOrphanedBranches(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.servers[0].orphans.retry.RecordFailure(time.Hour, time.Hour)
	h.startOrphanBackfill(system.Reorg{LocalHeight: 1})
	h.waitForMissingBranches(0)
}

func TestBranchOfPrunedBlocksIsNotMissing(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.servers[0].config.Retention = gaps.RetainBlocks(1)
	s := h.startOrphanBackfill(lostReorg)
	h.waitForMissingBranches(0)
	require.Contains(t, s.getStatus().History.Pruned, "branches:1")
}

func TestBranchThatNoValidatorHoldsIsMissingUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	branch := gaps.Set{{First: 1, Last: 1}}
	h.servers[0].orphans.branches.Store(branchHoldings{held: branch}) // The next read finds that a body is gone.
	s := h.startOrphanBackfill(lostReorg)
	h.waitForMissingBranches(1)
	// The pinned chain counts as a further branch, because the harness has no bodies.
	require.EqualValues(t, 2, s.getStatus().MissingBranchCount)

	require.NoError(t, s.config.GivenUpFile.WriteRanges(inventory.Ranges{inventory.Branches: branch}))
	require.NoError(t, s.loadGivenUpRanges())
	require.EqualValues(t, 1, s.getStatus().MissingBranchCount)
	require.Equal(t, "branches:1", s.getStatus().History.GivenUp)
}
