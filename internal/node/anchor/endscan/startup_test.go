package endscan

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// In these tests the scan runs only when it is called, which stands for one that uncertified anchors delay.

func TestRestartedNodeWaitsOnlyForTheBlocksThatItMissed(t *testing.T) {
	for _, hasMissedChange := range []bool{false, true} {
		h := newHarness(t)
		require.NoError(t, h.mineAndCheck(2))
		h.chain.MineEmptyBlocks(40)
		require.NoError(t, h.scanner.advanceAnswered(t.Context(), h.chain.GetTipNode()))

		h.restartScanner()
		uncertified := h.chain.SignCheckpoint(0, protocol.Checkpoint{Height: 30})
		uncertified.ChangeHash[0]++
		h.chain.MineDeepAnchor(uncertified)
		if hasMissedChange {
			h.anchorChange(10)
		}
		h.chain.MineEmptyBlocks(3)
		require.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable)
		require.NoError(t, h.scanner.advanceAnswered(t.Context(), h.chain.GetTipNode()))
		require.Equal(t, hasMissedChange, h.scanner.CheckEpochs() != nil)
	}
}

func TestStartingNodeDoesNotWaitForLaterBlocks(t *testing.T) {
	h := newHarness(t)
	h.chain.MineEmptyBlocks(20)
	firstTip := h.chain.GetTipNode()
	require.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable)
	h.chain.MineEmptyBlocks(20)
	require.NoError(t, h.scanner.ScanChain(t.Context(), firstTip))
	require.NoError(t, h.scanner.CheckEpochs())
}

func TestRestartWithoutAPeerIgnoresTheHeadersOfAnotherBranch(t *testing.T) {
	h := newHarness(t)
	genesis := h.chain.Tip.Ref
	require.NoError(t, h.mineAndCheck(30))
	checkAfterRestart := func() error {
		h.restartScanner()
		h.indexedTip, h.hasNoPeer = genesis, true
		h.scanner.startTime = h.scanner.startTime.Add(-firstTipTimeout)
		h.scanner.config.GetPinHeight = func() external.Height { return 27 }
		return h.scanner.CheckEpochs()
	}
	require.NoError(t, checkAfterRestart())
	h.chain.ReplaceBlocks(20)
	h.chain.MineEmptyBlocks(2 * maxUnindexedBlocks)
	require.NoError(t, checkAfterRestart())
}

func TestStartingNodeWaitsForAnnouncedBlocksOnlyWhileTheyArrive(t *testing.T) {
	h := newHarness(t)
	h.chain.MineEmptyBlocks(20)
	indexed := h.chain.GetTipNode()
	require.NoError(t, h.scanner.ScanChain(t.Context(), indexed))
	h.chain.MineEmptyBlocks(2 * maxUnindexedBlocks)
	h.indexedTip = indexed.Parent().Ref()
	require.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable)

	checkAfterTimeout := func() error {
		h.scanner.indexedTime = h.scanner.indexedTime.Add(-indexStallTimeout)
		return h.scanner.CheckEpochs()
	}
	h.indexedTip = indexed.Ref()
	require.ErrorIs(t, checkAfterTimeout(), errkind.ErrUnavailable)
	require.NoError(t, checkAfterTimeout())
}

func TestInterruptedDownloadDoesNotEndTheWaitOfAStartingNode(t *testing.T) {
	h := newHarness(t)
	h.chain.MineEmptyBlocks(20)
	indexed := h.chain.GetTipNode()
	require.NoError(t, h.scanner.ScanChain(t.Context(), indexed))
	h.chain.MineEmptyBlocks(2 * maxUnindexedBlocks)
	h.indexedTip = indexed.Parent().Ref()
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable)
		h.hasNoPeer = true
		time.Sleep(time.Second)
		assert.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable, "after a short disconnection")
		time.Sleep(indexStallTimeout)
		assert.NoError(t, h.scanner.CheckEpochs())
		h.hasNoPeer, h.indexedTip = false, indexed.Ref()
		assert.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable, "after the download has resumed")
	})
}

func TestNodeWaitsForTheMissedBlocksOfAPeerThatConnectsLate(t *testing.T) {
	h := newHarness(t)
	h.indexedTip, h.hasNoPeer = h.chain.Tip.Ref, true
	h.scanner.startTime = h.scanner.startTime.Add(-firstTipTimeout)
	require.NoError(t, h.scanner.CheckEpochs())
	h.chain.MineEmptyBlocks(20)
	h.indexedTip, h.hasNoPeer = h.chain.Tip.Ref, false
	require.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable)
	require.NoError(t, h.scanner.ScanChain(t.Context(), h.chain.GetTipNode()))
	require.NoError(t, h.scanner.CheckEpochs())
}
