package endscan

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/observer"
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
		return h.scanner.CheckEpochs()
	}
	require.NoError(t, checkAfterRestart())
	h.chain.ReplaceBlocks(20)
	h.chain.MineEmptyBlocks(128)
	require.NoError(t, checkAfterRestart())
}

func TestStartingNodeWaitsForAnnouncedBlocksOnlyWhileTheyArrive(t *testing.T) {
	h := newHarness(t)
	h.chain.MineEmptyBlocks(20)
	indexed := h.chain.GetTipNode()
	require.NoError(t, h.scanner.ScanChain(t.Context(), indexed))
	h.chain.MineEmptyBlocks(128)
	h.indexedTip = indexed.Parent().Ref()
	require.ErrorIs(t, h.scanner.CheckEpochs(), errkind.ErrUnavailable)

	checkAfterTimeout := func() error {
		h.scanner.downloads[0].progressTime = h.scanner.downloads[0].progressTime.Add(-indexStallTimeout)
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
	h.chain.MineEmptyBlocks(128)
	h.indexedTip = indexed.Parent().Ref()
	synctest.Test(t, func(t *testing.T) {
		h.scanner.startTime = time.Now().Add(-firstTipTimeout)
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

// mineIndexedBlocks mines and scans blocks. The observer indexes no later ones.
func (h *harness) mineIndexedBlocks(blockCount int) {
	h.chain.MineEmptyBlocks(blockCount)
	h.indexedTip = h.chain.Tip.Ref
	require.NoError(h.t, h.scanner.ScanChain(h.t.Context(), h.chain.GetTipNode()))
}

// trackAndCheck performs one step of trackAnsweredBlocks before CheckEpochs.
func (h *harness) trackAndCheck() error {
	require.NoError(h.t, h.scanner.advanceAnswered(h.t.Context(), h.Headers().Get(h.indexedTip.Hash)))
	return h.scanner.CheckEpochs()
}

func TestStartingNodeWaitsForExactlyTheAnnouncedBlocksThatAreDeep(t *testing.T) {
	for deepCount := range 2 {
		h := newHarness(t)
		h.mineIndexedBlocks(20)
		h.chain.MineEmptyBlocks(int(h.network.External.SuperfinalDepth()) - 1 + deepCount)
		require.Equal(t, deepCount > 0, h.trackAndCheck() != nil)
	}
}

func TestAnnouncedHeadersMakeAnEndAnchorDeepForAStartingNode(t *testing.T) {
	h := newHarness(t)
	h.anchorChange(10)
	h.mineIndexedBlocks(0)
	h.chain.MineEmptyBlocks(3)
	require.ErrorIs(t, h.trackAndCheck(), errkind.ErrUnavailable)
}

func TestStartingNodeWaitsForAPeerThatFollowsALaggingOne(t *testing.T) {
	for _, staleBlockCount := range []int{0, 1} {
		for _, isIndexedAtOnce := range []bool{false, true} {
			h := newHarness(t)
			h.mineIndexedBlocks(20)
			h.hasNoPeer, h.otherPeerChains = true, []observer.PeerChain{{Tip: h.chain.GetTipNode(), IsComplete: true}}
			require.ErrorIs(t, h.trackAndCheck(), errkind.ErrUnavailable, "before firstTipTimeout")
			h.scanner.startTime = h.scanner.startTime.Add(-firstTipTimeout)
			require.NoError(t, h.trackAndCheck())

			if staleBlockCount > 0 {
				h.chain.ReplaceBlocks(staleBlockCount)
			}
			h.chain.MineEmptyBlocks(20)
			if h.hasNoPeer = false; isIndexedAtOnce {
				h.indexedTip = h.chain.Tip.Ref
			}
			require.ErrorIs(t, h.trackAndCheck(), errkind.ErrUnavailable, "after the late announcement")
			h.mineIndexedBlocks(0)
			require.NoError(t, h.trackAndCheck())
		}
	}
}

func TestLaterBlocksInterruptANodeOnlyIfItsPeerWasSyncing(t *testing.T) {
	for _, isPeerSyncing := range []bool{false, true} {
		h := newHarness(t)
		h.isPeerSyncing, h.scanner.startTime = isPeerSyncing, h.scanner.startTime.Add(-firstTipTimeout)
		h.otherPeerChains = []observer.PeerChain{{Tip: h.Headers().Genesis()}} // It is unreachable.
		h.mineIndexedBlocks(20)
		require.NoError(t, h.trackAndCheck())
		h.isPeerSyncing = false
		h.chain.MineEmptyBlocks(128)
		require.Equal(t, isPeerSyncing, h.trackAndCheck() != nil)
	}
}

func TestBranchWithoutBodiesDelaysAStartOnlyOnce(t *testing.T) {
	h := newHarness(t)
	h.chain.MineEmptyBlocks(128)
	h.otherPeerChains = []observer.PeerChain{{Tip: h.chain.GetTipNode(), IsComplete: true}}
	h.chain.Tip = h.chain.Tip.Ancestor(20)
	h.mineIndexedBlocks(1)
	require.ErrorIs(t, h.trackAndCheck(), errkind.ErrUnavailable)
	h.scanner.downloads[1].progressTime = h.scanner.downloads[1].progressTime.Add(-indexStallTimeout)
	for range 3 {
		h.chain.MineEmptyBlocks(20)
		require.NoError(t, h.trackAndCheck())
		h.mineIndexedBlocks(0)
	}
}

func TestStartingNodeFollowsAGrowingChainUntilItsBacklogIsConstant(t *testing.T) {
	h := newHarness(t)
	h.mineIndexedBlocks(20)
	h.chain.MineEmptyBlocks(128)
	for _, blockCount := range []int{40, 20, 20} {
		require.ErrorIs(t, h.trackAndCheck(), errkind.ErrUnavailable)
		h.mineIndexedBlocks(0)
		h.chain.MineEmptyBlocks(blockCount)
	}
	require.NoError(t, h.trackAndCheck())
}

func TestStartingNodeWaitsWhileTheBlocksOfAHeavierBranchArrive(t *testing.T) {
	h := newHarness(t)
	h.mineIndexedBlocks(70)
	h.chain.MineEmptyBlocks(20)
	oldTip := h.chain.Tip
	h.chain.ReplaceBlocks(80)
	h.chain.MineEmptyBlocks(100)
	newTip := h.chain.Tip
	checkAfterTimeout := func() error {
		h.scanner.downloads[0].progressTime = h.scanner.downloads[0].progressTime.Add(-indexStallTimeout)
		return h.trackAndCheck()
	}
	h.chain.Tip = oldTip
	require.ErrorIs(t, h.trackAndCheck(), errkind.ErrUnavailable)
	h.chain.Tip, h.indexedBranchTip = newTip, newTip.Ancestor(20).Ref
	for range 3 {
		h.indexedBranchTip = newTip.Ancestor(h.indexedBranchTip.Height + 1).Ref
		require.ErrorIs(t, checkAfterTimeout(), errkind.ErrUnavailable)
	}
	for range 2 {
		h.chain.Tip = oldTip
		require.NoError(t, checkAfterTimeout())
		h.chain.Tip = newTip
		require.NoError(t, checkAfterTimeout(), "a change of branch without a new body is no progress")
	}
}

// completeRounds requires a refusal in each round of the download, during which the peer announces the next of blockCounts.
func (h *harness) completeRounds(blockCounts []int) {
	h.mineIndexedBlocks(20)
	h.chain.MineEmptyBlocks(40)
	for index, blockCount := range blockCounts {
		require.ErrorIs(h.t, h.trackAndCheck(), errkind.ErrUnavailable, "round %d of %v", index, blockCounts)
		h.mineIndexedBlocks(0)
		h.chain.MineEmptyBlocks(blockCount)
	}
}

func TestStartingNodeWaitsForAPeerThatIsCatchingUp(t *testing.T) {
	for _, blockCounts := range [][]int{{250, 0}, {60, 90, 135, 120, 20, 0}, {90, 90, 0}, {32, 26, 21, 0}, {20, 90, 80, 0}} {
		h := newHarness(t)
		h.completeRounds(blockCounts)
		require.NoError(t, h.trackAndCheck())
	}
}

func TestStartingNodeAnswersWithAConstantOrOscillatingBacklog(t *testing.T) {
	for _, blockCounts := range [][]int{{40}, {50, 50, 50}, {41, 40, 41, 40}, {90, 20, 90, 20}} {
		h := newHarness(t)
		h.completeRounds(blockCounts)
		require.NoError(t, h.trackAndCheck())
	}
}

func TestStartingNodeWaitsWhileBodiesArriveThatAreNotConnectedYet(t *testing.T) {
	h := newHarness(t)
	h.mineIndexedBlocks(70)
	h.chain.MineEmptyBlocks(100)
	require.ErrorIs(t, h.trackAndCheck(), errkind.ErrUnavailable)
	for _, newBodyCount := range []bitcoin.Height{1, 1, 0} {
		h.downloadedHeight += newBodyCount
		h.scanner.downloads[0].progressTime = h.scanner.downloads[0].progressTime.Add(-indexStallTimeout)
		require.Equal(t, newBodyCount > 0, h.trackAndCheck() != nil, "refusal after %d new bodies", newBodyCount)
	}
}
