package endscan

import (
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestFirstConfirmationOfAnEndSuspendsANodeUntilItHasThatEnd(t *testing.T) {
	h := newHarness(t)
	h.chain.MineEmptyBlocks(1)
	require.NoError(t, h.syncAndCheck())
	firstEnd := h.anchorChange(10)
	require.ErrorIs(t, h.syncAndCheck(), ErrEpochEnded)

	secondEnd := h.anchorChange(20)
	require.NoError(t, h.network.Epochs.Append(firstEnd, nil))
	require.ErrorIs(t, h.syncAndCheck(), ErrEpochEnded)
	h.restartNode()
	require.ErrorIs(t, h.gate.CheckEpochs(), ErrEpochEnded)
	h.requestSkip()
	require.ErrorIs(t, h.scanAndCheck(), ErrEpochEnded)

	require.NoError(t, h.network.Epochs.Append(secondEnd, nil))
	h.chain.MineDeepAnchor(h.chain.SignCheckpoint(0, protocol.Checkpoint{Height: 30, ChangeHash: [32]byte{1}}))
	h.mineUncertifiedEnd(h.chain.SignCheckpoint(2, protocol.Checkpoint{Height: 30}))
	require.NoError(t, h.syncAndCheck(), "neither retired keys nor junk suspend a node")
}

func TestEarliestEndAnchorDecidesUntilAReorgRemovesIt(t *testing.T) {
	h := newHarness(t)
	h.anchorChange(10)
	forged := h.chain.EndEpoch(t, 12, protocoltest.DeriveKeys(50, 1)).Network
	require.NoError(t, h.network.Epochs.Append(forged.PreviousEnd, nil))
	h.chain.MineDeepAnchor(anchorscript.Anchor{CertifiedCheckpoint: forged.ParentCheckpoint})
	require.ErrorIs(t, h.syncAndCheck(), ErrEpochEnded)
	h.chain.ReplaceBlocks(int(h.chain.Tip.Ref.Height))
	require.NoError(t, h.syncAndCheck())
}

func TestOnlyADeepEndIsMissingForAReplay(t *testing.T) {
	h := newHarness(t)
	h.anchorChange(10)
	for _, blockCount := range []int{int(h.network.External.SuperfinalDepth()) - 2, 1} {
		h.chain.MineEmptyBlocks(blockCount)
		require.ErrorIs(t, h.syncAndCheck(), ErrEpochEnded)
		_, _, err := h.gate.scanner.FindMissingEnd()
		require.Equal(t, blockCount == 1, err != nil)
	}
}

func TestBlocksThatASnapshotSkippedAreSearchedBeforeTheFirstAnswer(t *testing.T) {
	for _, isHidden := range []bool{false, true} {
		h := newHarness(t)
		if end := h.anchorChange(10); !isHidden {
			require.NoError(t, h.network.Epochs.Append(end, nil))
		}
		h.chain.MineEmptyBlocks(40)
		h.firstBodyHeight = h.chain.Tip.Ref.Height - 2
		h.config.Peers = []string{peerstest.StartPeer(t, h.chain.External, h.chain.Tip).Address()}
		h.restartNode()
		if err := h.syncAndCheck(); isHidden {
			require.ErrorIs(t, err, ErrEpochEnded)
		} else {
			require.NoError(t, err)
		}
	}
}

func TestScanOmitsUnavailableBlocksOnlyOnTheOperatorsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.chain.MineEmptyBlocks(40)
		h.firstBodyHeight = 30
		require.ErrorContains(t, h.syncAndCheck(), SkipCommand)
		h.requestSkip()
		require.NoError(t, h.syncAndCheck())
		h.anchorChange(10)
		require.ErrorIs(t, h.syncAndCheck(), ErrEpochEnded, "the scan continues above the omitted blocks")
	})
}

func TestBlocksThatAnEarlierReleaseSkippedAreSearched(t *testing.T) {
	h := newHarness(t)
	beforeGap := position{Hash: h.chain.Tip.Ref.Hash, Height: h.chain.Tip.Ref.Height}
	h.anchorChange(10)
	h.chain.MineEmptyBlocks(20)
	stored := progress{Scanned: position{Hash: h.chain.Tip.Ref.Hash, Height: h.chain.Tip.Ref.Height}, BeforeGap: beforeGap}
	require.NoError(t, locateFile[progress](h.config.Config, progressFileName).Write(stored))
	h.restartNode()
	require.ErrorIs(t, h.syncAndCheck(), ErrEpochEnded)
}

func TestOmittedBlocksAreSearchedOnceAPeerHasThem(t *testing.T) {
	for _, isHidden := range []bool{false, true} {
		h := newHarness(t)
		if end := h.anchorChange(10); !isHidden {
			require.NoError(t, h.network.Epochs.Append(end, nil))
		}
		h.chain.MineEmptyBlocks(40)
		h.firstBodyHeight = 30
		h.requestSkip()
		require.NoError(t, h.syncAndCheck())
		require.NoError(t, h.scanAndCheck())
		require.Equal(t, h.chain.Tip.Ref.Height, h.gate.scanner.Scanned.Height)
		require.NoError(t, h.gate.omitted.scanChain(t.Context(), h.tip.Load()))
		require.NoError(t, h.gate.CheckEpochs(), "no answer waits for the omitted blocks")

		h.config.Peers = []string{peerstest.StartPeer(t, h.chain.External, h.chain.Tip).Address()}
		h.restartNode()
		require.NoError(t, h.gate.omitted.scanChain(t.Context(), h.chain.GetTipNode()))
		if h.restartNode(); isHidden {
			require.ErrorIs(t, h.syncAndCheck(), ErrEpochEnded)
		} else {
			require.NoError(t, h.syncAndCheck())
			require.Nil(t, h.gate.omitted.scanner.Load())
		}
	}
}

func TestScanFollowsAShorterBranchWithMoreWork(t *testing.T) {
	h := newHarness(t)
	params, err := bitcoin.Retarget.Params()
	require.NoError(t, err)
	chain := bitcointest.NewChainWithParams(params, 10)
	h.chain.Headers = headertree.New(params)
	// The first retarget multiplies the target by sixteenthCount/16.
	mineBranch := func(interval time.Duration, sixteenthCount int64, length int) *headertree.Node {
		target := new(big.Int).Mul(blockchain.CompactToBig(params.PowLimitBits), big.NewInt(sixteenthCount))
		bits, tip := blockchain.BigToCompact(target.Rsh(target, 4)), chain.Genesis
		for range length {
			tip = chain.MineCustomBlock(tip, func(block *wire.MsgBlock) {
				if block.Header.Timestamp = tip.Header.Timestamp.Add(interval); tip.Ref.Height >= 7 {
					block.Header.Bits = bits
				}
			})
		}
		nodes, err := h.Headers().AddHeaders(tip.ListHeadersAbove(0))
		require.NoError(t, err)
		return nodes[length-1]
	}
	longer, heavier := mineBranch(3*time.Second, 16, 15), mineBranch(time.Second, 7, 13)
	h.gate.scanner.moveTo(longer, 0)
	require.Nil(t, h.gate.scanner.selectNextBlock(longer.Parent()), "a lagging tip discards no progress")
	require.Same(t, heavier.Ancestor(1), h.gate.scanner.selectNextBlock(heavier))
}

func TestOmittedBlockThatTheNodeBackfillsIsSearchedAboveAnUnavailableOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.chain.MineEmptyBlocks(10)
		end, endHeight := h.anchorChange(10), h.chain.Tip.Ref.Height
		h.chain.MineEmptyBlocks(40)
		scanOmitted := func() error {
			require.NoError(t, h.gate.omitted.scanChain(t.Context(), h.tip.Load()))
			return h.gate.CheckEpochs()
		}
		h.firstBodyHeight = 30
		h.requestSkip()
		require.NoError(t, h.syncAndCheck())
		require.NoError(t, h.scanAndCheck())
		require.NoError(t, scanOmitted())

		h.firstBodyHeight = endHeight - 1
		time.Sleep(downloadRetryInterval)
		require.ErrorIs(t, scanOmitted(), ErrEpochEnded)
		h.restartNode()
		require.ErrorIs(t, h.gate.CheckEpochs(), ErrEpochEnded)
		require.NoError(t, h.network.Epochs.Append(end, nil))
		require.NoError(t, h.syncAndCheck())
		require.NoError(t, scanOmitted())
	})
}
