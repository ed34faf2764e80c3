package observer

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

// executePastUndoData follows a branch on base until the index can no longer read base and its
// body is pruned. It returns the executed pin, which is the tip.
func (h *harness) executePastUndoData() *bitcointest.Block {
	pin := h.minePaymentBlocks(h.base, 400)
	h.advanceTip(pin)
	h.SetExecutedPin(pin.Ref.Hash)
	pin = h.minePaymentBlocks(pin, 200)
	h.advanceTip(pin)
	h.SetExecutedPin(pin.Ref.Hash)
	h.waitUntil("base is below the undo data", func() bool { return !h.index.HasBlock(h.Headers().Get(h.base.Ref.Hash)) })
	h.waitUntil("the executed pin is saved", func() bool {
		saved, err := h.store.LoadExecutedPin()
		return err == nil && *saved == pin.Ref.Hash
	})
	return pin
}

// countFirstBlockRequestsInDeepReorg starts the observer, and replaces a pinned chain whose fork is below the floor of the index.
func (h *harness) countFirstBlockRequestsInDeepReorg(firstRetainedPin bitcoin.Height) int {
	h.startObserver()
	h.SetFirstRetainedPin(firstRetainedPin)
	h.executePastUndoData()
	return h.countFirstBlockRequestsInReorgAtBase()
}

// countFirstBlockRequestsInReorgAtBase replaces the chain of executePastUndoData.
func (h *harness) countFirstBlockRequestsInReorgAtBase() int {
	first := h.base.Ancestor(1)
	if h.config.RetainsPinnedBodies {
		require.NoError(h.t, h.store.DeleteBody(first.Ref.Hash)) // A rebuild of the index must request it.
	}
	h.waitUntil("block 1 is pruned", func() bool { return !h.holdsBody(first) })
	requestCount := h.fakePeers[0].CountRequests(first)
	tip := h.chain.MineEmptyBlocks(h.base, 610)
	h.advanceTip(tip)
	h.requireView(tip)
	return h.fakePeers[0].CountRequests(first) - requestCount
}

func TestDeepReorgNeedsNoBodyBelowItsFork(t *testing.T) {
	h := newHarness(t, 1)
	h.nextConfig.RetainsPinnedBodies = true
	require.Zero(t, h.countFirstBlockRequestsInDeepReorg(0))
}

func TestDeepReorgWithinTheRetainedBlocksNeedsNoBodyBelowItsFork(t *testing.T) {
	h := newHarness(t, 1)
	h.nextConfig.KeepsUndoLog = true
	require.Zero(t, h.countFirstBlockRequestsInDeepReorg(h.base.Ref.Height))
}

func TestDeepReorgWithoutItsUndoFilesRebuildsTheIndex(t *testing.T) {
	h := newHarness(t, 1)
	h.nextConfig.RetainsPinnedBodies = true
	h.startObserver()
	h.executePastUndoData()
	h.stopObserver()
	require.NoError(t, os.RemoveAll(filepath.Join(h.nextConfig.IndexDirectory, "undo")))
	h.startObserver()
	tip := h.chain.MineEmptyBlocks(h.base, 610)
	h.advanceTip(tip)
	h.requireView(tip)
}

func (h *harness) damageFile(path string, offset int64) {
	file, err := h.filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(h.t, err)
	_, err = file.WriteAt([]byte("damage"), offset)
	require.NoError(h.t, err)
	require.NoError(h.t, file.Close())
}

func TestTipAndCertifiedHeadersSurvivePowerLoss(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	tip, certified := h.minePaymentBlocks(h.base, 20), h.minePaymentBlocks(h.base, 5)
	h.advanceTip(tip)
	h.crashObserver()

	h.nextConfig.Peers = nil
	h.startObserver()
	for _, block := range tip.ListBlocksAbove(h.base.Ref.Height) {
		require.True(t, h.holdsBody(block))
		require.NotNil(t, h.Headers().Get(block.Ref.Hash))
	}
	require.NoError(t, h.AddCertifiedHeaders(certified.ListHeadersAbove(h.base.Ref.Height)))
	h.crashObserver()

	h.startObserver()
	require.NotNil(t, h.Headers().Get(certified.Ref.Hash))
	h.requireView(tip)
}

func TestPruningKeepsRecentAndOrphanedBodies(t *testing.T) {
	for name, archive := range map[string]bool{"pruned": false, "archive": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.nextConfig.Archive = archive
			h.startObserver()
			orphaned := h.minePaymentBlocks(h.base, 1)
			h.advanceTip(orphaned)
			pin := h.executePastUndoData()
			h.waitUntil("the script index releases the bodies", func() bool { return archive || !h.holdsBody(pin.Ancestor(pin.Ref.Height-testSpentWindow)) })
			h.stopObserver()

			h.startObserver()
			h.waitForTip(pin)
			require.True(t, h.holdsBody(orphaned))
			for _, block := range pin.ListBlocksAbove(h.base.Ref.Height) {
				require.Equal(t, archive || pin.Ref.Height-block.Ref.Height < testSpentWindow, h.holdsBody(block), block.Ref)
			}
		})
	}
}

func TestRestartAfterReorgDeeperThanUndoDataRebuilds(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	oldPin := h.executePastUndoData()
	h.stopObserver()

	replacement := h.minePaymentBlocks(h.base, 610)
	h.fakePeers[0].SetTip(replacement)
	h.startObserver()
	h.requireView(oldPin)
	h.waitForTip(replacement)
	h.requireView(oldPin)
	h.requireView(replacement)
}

func TestExecutionCanRestartFromGenesisPin(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	tip := h.executePastUndoData()
	h.stopObserver()

	h.startObserver()
	h.SetExecutedPin(h.base.Ref.Hash)
	h.requireView(h.base)
	h.requireView(tip)
}

func TestCorruptIndexIsRebuiltFromPrunedBodies(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	pin := h.executePastUndoData()
	h.stopObserver()
	require.NoError(t, filepath.WalkDir(h.nextConfig.IndexDirectory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasPrefix(filepath.Base(path), "MANIFEST") {
			return err
		}
		return os.WriteFile(path, []byte(strings.Repeat("damage", 100)), 0o600)
	}))

	h.startObserver()
	h.requireView(pin)
	require.Greater(t, h.fakePeers[0].CountRequests(h.base), 1)
}

func TestDamagedHeadersAndExecutedPinAreRecovered(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	tip := h.minePaymentBlocks(h.base, 20)
	h.advanceTip(tip)
	h.stopObserver()
	h.damageFile("/external/headers", 1000)
	h.damageFile("/external/executed-pin", 10)

	h.startObserver()
	h.waitForTip(tip)
	h.requireView(tip)
}

func TestDamagedOrphanedBodyIsFetchedAgain(t *testing.T) {
	h := newHarness(t, 1)
	h.enableValidatorSource()
	h.startObserver()
	orphaned := h.minePaymentBlocks(h.base, 1)
	h.advanceTip(orphaned)
	h.advanceTip(h.minePaymentBlocks(h.base, 2))

	h.damageFile("/external/bodies/"+orphaned.Ref.Hash.String(), 100)
	require.False(t, h.holdsBody(orphaned))
	h.waitUntil("the body is held again", func() bool { return h.holdsBody(orphaned) })
}
