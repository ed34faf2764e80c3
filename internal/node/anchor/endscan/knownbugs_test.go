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
	anchors := h.scanner.listAnchors(h.chain.Tip.MsgBlock)
	require.Len(t, anchors, anchorCount)
	var checkCount atomic.Int64
	end, err := h.scanner.findAnchor(t.Context(), anchors, func(anchor anchorscript.Anchor) bool {
		checkCount.Add(1)
		return h.scanner.isCertified(anchor)
	})
	require.NoError(t, err)
	require.Nil(t, end)
	knownbug.ExpectFailure(t, "signature checks", func(t testing.TB) {
		require.Less(t, checkCount.Load(), int64(anchorCount), "signature checks")
	})
}

func TestStartingNodeWaitsForTheLastAnnouncedBlocks(t *testing.T) {
	h := newHarness(t)
	h.chain.MineEmptyBlocks(20)
	h.indexedTip = h.chain.Tip.Ref
	require.NoError(t, h.scanner.ScanChain(t.Context(), h.chain.GetTipNode()))
	h.chain.MineEmptyBlocks(maxUnindexedBlocks)
	knownbug.ExpectFailure(t, "unscanned deep blocks", func(t testing.TB) { require.Error(t, h.scanner.CheckEpochs(), "unscanned deep blocks") })
}

func TestStartingNodeWaitsForAPeerThatFollowsALaggingOne(t *testing.T) {
	h := newHarness(t)
	require.NoError(t, h.mineAndCheck(20))
	h.indexedTip = h.chain.Tip.Ref
	h.chain.MineEmptyBlocks(2 * maxUnindexedBlocks)
	knownbug.ExpectFailure(t, "unscanned deep blocks", func(t testing.TB) { require.Error(t, h.scanner.CheckEpochs(), "unscanned deep blocks") })
}
