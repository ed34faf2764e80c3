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

func TestStartingNodeDoesNotAnswerWithoutTheBlocksThatItMissed(t *testing.T) {
	h := newHarness(t)
	h.indexedTip, h.hasNoPeer = h.chain.Tip.Ref, true
	h.anchorChange(10)
	h.chain.MineEmptyBlocks(3)
	h.scanner.startTime = h.scanner.startTime.Add(-firstTipTimeout)
	knownbug.ExpectFailure(t, "unscanned end anchor", func(t testing.TB) { require.Error(t, h.scanner.CheckEpochs(), "unscanned end anchor") })
}

func TestStartingNodeWaitsForAPeerThatCatchesUpAtTheDownloadRate(t *testing.T) {
	h := newHarness(t)
	h.completeRounds([]int{40})
	knownbug.ExpectFailure(t, "unscanned deep blocks", func(t testing.TB) { require.Error(t, h.trackAndCheck(), "unscanned deep blocks") })
}
