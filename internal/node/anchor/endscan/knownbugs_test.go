package endscan

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestMissedUncertifiedAnchorsDoNotCostOneSignatureCheckEach(t *testing.T) {
	const anchorCount = 64
	h := newHarness(t)
	var checkpoints []protocol.CertifiedCheckpoint
	for height := range protocol.Height(anchorCount) {
		uncertified := h.chain.SignCheckpoint(0, protocol.Checkpoint{Height: height + 1})
		uncertified.ChangeHash[0]++
		checkpoints = append(checkpoints, uncertified.CertifiedCheckpoint)
	}
	h.chain.MineAnchors(checkpoints...)
	anchors := h.gate.scanner.listAnchors(h.chain.Tip.MsgBlock)
	require.Len(t, anchors, anchorCount)
	var checkCount atomic.Int64
	end, err := h.gate.scanner.findAnchor(t.Context(), anchors, func(anchor anchorscript.Anchor) bool {
		checkCount.Add(1)
		return h.gate.scanner.isCertified(anchor)
	})
	require.NoError(t, err)
	require.Nil(t, end)
	require.LessOrEqual(t, checkCount.Load(), int64(anchorCount), "an anchor was checked twice")
	knownbug.ExpectFailure(t, "signature checks", func(t testing.TB) {
		require.Less(t, checkCount.Load(), int64(anchorCount), "signature checks")
	})
}

// Such headers are also those of a current chain that has resumed after a pause.
func TestEighteenFutureTimestampsDoNotMakeAnOldTipRecent(t *testing.T) {
	var err error
	runWithClock(t, func(_ *testing.T, h *harness) {
		h.receiveFutureDatedBlocks(18)
		err = h.scanAndCheck()
	})
	knownbug.ExpectFailure(t, "refusal", func(t testing.TB) { require.Error(t, err, "refusal") })
}

// The node receives the same headers and blocks if the omitted block has no end anchor, in which case the operator's request must work.
func TestEndAnchorInABlockThatNoPeerHasSuspendsTheNode(t *testing.T) {
	h := newHarness(t)
	h.anchorChange(10)
	h.chain.MineEmptyBlocks(40)
	h.firstBodyHeight = 30
	h.requestSkip()
	require.NoError(t, h.syncAndCheck())
	require.NoError(t, h.scanAndCheck())
	require.NoError(t, h.gate.omitted.scanChain(t.Context(), h.tip.Load()))
	knownbug.ExpectFailure(t, "refusal", func(t testing.TB) { require.ErrorIs(t, h.gate.CheckEpochs(), ErrEpochEnded, "refusal") })
}
