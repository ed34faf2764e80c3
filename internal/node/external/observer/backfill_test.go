package observer

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestPinnedBodiesAreRetainedAndBackfilled(t *testing.T) {
	h := newHarness(t, 1)
	h.nextConfig.RetainsPinnedBodies = true
	h.startObserver()
	pin := h.executePastUndoData()
	h.stopObserver() // The pruning ends.
	h.startObserver()
	retained := pin.ListBlocksAbove(0)
	for _, block := range retained {
		require.True(t, h.holdsBody(block), block.Ref)
		require.NoError(t, h.store.DeleteBody(block.Ref.Hash)) // A snapshot brings no body.
		require.True(t, h.ExpectsPinnedBody(block.Ref.Height), block.Ref)
	}

	require.False(t, h.HoldsPinnedBodies(pin.Ref.Hash))
	h.waitUntil("the backfill ends", func() bool { return h.BackfillPinnedBodies(pin.Ref.Hash) == nil && h.HoldsPinnedBodies(pin.Ref.Hash) })
	for _, block := range retained {
		require.True(t, h.holdsBody(block), block.Ref)
	}
}

func TestOrphanedBranchWithoutHeadersServesViewsAgain(t *testing.T) {
	for name, length := range map[string]int{"short": 3, "long": outputindex.MaxUnflushedBlocks + 5} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.enableValidatorSource()
			orphan, pin := h.minePaymentBlocks(h.base, length), h.minePaymentBlocks(h.base, length+1)
			h.startObserver()
			h.advanceTip(pin)
			h.SetExecutedPin(pin.Ref.Hash)

			require.NoError(t, h.StoreOrphanedBranch(t.Context(), orphan.Ref.Hash, h.base.Ref.Hash, pin.Ref.Hash))
			require.NotNil(t, h.Headers().Get(orphan.Ref.Hash))
			history := History{h.Observer}
			history.RestoreOrphanedView(orphan.Ref.Hash)
			h.waitUntil("the orphaned pin has a view", func() bool {
				view, err := history.GetHistoricalView(t.Context(), orphan.Ref.Hash)
				if err == nil {
					view.Release()
				}
				return err == nil
			})
		})
	}
}

func TestOrphanedBranchAlsoComesFromExternalPeers(t *testing.T) {
	h := newHarness(t, 1)
	orphan, pin := h.minePaymentBlocks(h.base, 3), h.minePaymentBlocks(h.base, 4)
	h.startObserver()
	h.advanceTip(orphan)
	require.NoError(t, h.AddCertifiedHeaders(pin.ListHeadersAbove(h.base.Ref.Height)))
	require.NoError(t, h.store.DeleteBody(orphan.Parent.Ref.Hash))
	storeBranch := func() error {
		return h.StoreOrphanedBranch(t.Context(), orphan.Ref.Hash, h.base.Ref.Hash, pin.Ref.Hash)
	}
	require.ErrorIs(t, storeBranch(), errkind.ErrUnavailable)
	h.waitUntil("the branch is complete", func() bool { return storeBranch() == nil })
}

func TestTipFollowsPeersWhileThePinOfACurrentNodeStalls(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.SetExecutionCaughtUp(true)
	limit := h.chain.MineEmptyBlocks(h.base, maxLookaheadBlocks)
	h.advanceTip(limit)
	h.advanceTip(h.chain.MineEmptyBlocks(limit, 100))
}

func TestPinnedBodyIsMissingUntilItIsGivenUpAndIsStillFetched(t *testing.T) {
	runOnLink(t, 1, 1e9, func(h *harness, _ *peerstest.Link) {
		h.nextConfig.RetainsPinnedBodies = true
		h.startObserver()
		pin := h.chain.MineEmptyBlocks(h.base, 300)
		h.advanceTip(pin)
		h.stopObserver()
		var isHeld atomic.Bool
		h.nextConfig.FetchFromValidators = func(_ context.Context, hash chainhash.Hash) ([]byte, error) {
			if !isHeld.Load() {
				return nil, errkind.ErrUnavailable
			}
			return bitcointest.EncodeBlock(h.chain.GetBlock(hash).MsgBlock), nil
		}
		h.fakePeers[0].SetBehavior(peerstest.Behavior{IsPruned: true})
		h.startObserver()
		require.NoError(h.t, h.store.DeleteBody(h.base.Ref.Hash))
		backfillFor := func(duration time.Duration) {
			for range duration / time.Second {
				require.NoError(h.t, h.BackfillPinnedBodies(pin.Ref.Hash))
				time.Sleep(time.Second)
			}
		}
		backfillFor(2 * time.Minute)
		height := protocol.Height(h.base.Ref.Height)
		_, missing := h.ListMissingPinnedBodies(pin.Ref)
		require.Equal(h.t, gaps.Set{{First: height, Last: height}}, missing)
		require.True(h.t, h.ExpectsPinnedBody(h.base.Ref.Height))
		h.SetGivenUpBodies(missing)
		require.False(h.t, h.ExpectsPinnedBody(h.base.Ref.Height))
		isHeld.Store(true)
		backfillFor(5 * time.Second)
		require.True(h.t, h.HoldsPinnedBodies(pin.Ref.Hash))
	})
}

func TestOrphanedBranchNeedsItsBodiesBelowTheSpentWindowOfTheGenesisPin(t *testing.T) {
	h := newHarness(t, 1)
	orphan, fork := h.base, h.base.Ancestor(1)
	pin, horizonHeight := h.chain.MineEmptyBlocks(fork, 111), orphan.Ref.Height-testSpentWindow
	var prunedHeight watch.Value[bitcoin.Height]
	h.nextConfig.FetchFromValidators = func(_ context.Context, hash chainhash.Hash) ([]byte, error) {
		if block := h.chain.GetBlock(hash); block.Ref.Height > prunedHeight.Load() {
			return bitcointest.EncodeBlock(block.MsgBlock), nil
		}
		return nil, errkind.ErrUnavailable
	}
	h.nextConfig.Peers = nil
	h.startObserver()
	require.NoError(t, h.AddCertifiedHeaders(pin.ListHeadersAbove(0)))
	for index, expected := range []error{errkind.ErrUnavailable, nil} {
		prunedHeight.Store([]bitcoin.Height{horizonHeight, fork.Ref.Height}[index])
		require.ErrorIs(t, h.StoreOrphanedBranch(t.Context(), orphan.Ref.Hash, fork.Ref.Hash, pin.Ref.Hash), expected)
	}
}

func TestOrphanedBranchWithADamagedBodyIsIncomplete(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	orphan, pin := h.minePaymentBlocks(h.base, 1), h.minePaymentBlocks(h.base, 2)
	h.advanceTip(orphan)
	h.advanceTip(pin)
	h.damageFile("/external/bodies/"+orphan.Ref.Hash.String(), 100)
	require.ErrorIs(t, h.StoreOrphanedBranch(t.Context(), orphan.Ref.Hash, h.base.Ref.Hash, pin.Ref.Hash), errkind.ErrUnavailable)
}

func TestDamagedRetainedBodyIsBackfilledAfterItsRequestExpires(t *testing.T) {
	for name, isArchive := range map[string]bool{"recent body": false, "old body of an archive node": true} {
		t.Run(name, func(t *testing.T) {
			runOnLink(t, 0, 1e9, func(h *harness, _ *peerstest.Link) {
				pin, block := h.base, h.base.Parent
				if isArchive {
					block = pin.Ancestor(1)
				}
				var isHeld atomic.Bool
				h.nextConfig.Archive = isArchive
				h.nextConfig.FetchFromValidators = func(_ context.Context, hash chainhash.Hash) ([]byte, error) {
					if !isHeld.Load() {
						return nil, errkind.ErrUnavailable
					}
					return bitcointest.EncodeBlock(h.chain.GetBlock(hash).MsgBlock), nil
				}
				h.startObserver()
				require.NoError(h.t, h.AddCertifiedHeaders(pin.ListHeadersAbove(0)))
				for _, stored := range pin.ListBlocksAbove(0) {
					require.NoError(h.t, h.store.PutBody(stored.Ref.Hash, bitcointest.EncodeBlock(stored.MsgBlock)))
				}
				require.True(h.t, h.HoldsPinnedBodies(pin.Ref.Hash))

				h.damageFile("/external/bodies/"+block.Ref.Hash.String(), 100)
				require.False(h.t, h.holdsBody(block))
				require.True(h.t, h.ExpectsPinnedBody(block.Ref.Height))
				time.Sleep(2 * prefetchLifetime)
				require.False(h.t, h.HoldsPinnedBodies(pin.Ref.Hash))
				isHeld.Store(true)
				require.NoError(h.t, h.BackfillPinnedBodies(pin.Ref.Hash))
				time.Sleep(5 * time.Second)
				require.True(h.t, h.holdsBody(block))
				require.True(h.t, h.HoldsPinnedBodies(pin.Ref.Hash))
			})
		})
	}
}
