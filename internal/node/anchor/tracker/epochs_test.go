package tracker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

func (h *harness) mineDeepAndScan(next anchorscript.Anchor) *protocol.AnchorClaim {
	height := h.Tip.Ref.Height + 1
	claim := h.MineDeepAnchor(next)
	require.NoError(h.t, h.tracker.ScanBlock(h.GetTipNode().Ancestor(height), h.Tip.Ancestor(height).MsgBlock))
	h.executeUpTo(h.parent.Height + 1)
	return claim
}

func TestEndAnchorsAreClaimedInOrderAndRetiredKeysAreIgnored(t *testing.T) {
	h := newHarness(t)
	ends := []anchorscript.Anchor{h.AppendEpoch(t, 30, 10), h.AppendEpoch(t, 40, 4)}
	later := h.SignCheckpoint(2, h.CertifyHeight(50).Checkpoint)
	h.mineDeepAndScan(later)
	require.Nil(t, h.selectClaim())
	require.Zero(t, h.tracker.FindLatestAnchor(h.GetTipNode()).Height)

	claims := []*protocol.AnchorClaim{h.mineDeepAndScan(ends[0]), h.mineDeepAndScan(ends[1]), h.mineDeepAndScan(later)}
	require.EqualValues(t, 50, h.tracker.FindLatestAnchor(h.GetTipNode()).Height)
	for _, claim := range claims {
		require.Equal(t, claim, h.selectClaim())
		h.executeClaim(claim)
	}

	h.mineDeepAndScan(h.SignCheckpoint(0, h.CertifyHeight(60).Checkpoint))
	require.Nil(t, h.selectClaim())
	require.EqualValues(t, 50, h.tracker.FindLatestAnchor(h.GetTipNode()).Height)
}

func TestEndAnchorIsClaimedAfterItsBlockIsPruned(t *testing.T) {
	h := newHarness(t)
	end := h.AppendEpoch(t, 30, 4)
	h.isPruned = true
	h.MineEmptyBlocks(2 * retentionBlocks)
	h.executeUpTo(20_000)
	claim := h.mineDeepAndScan(end)
	require.Equal(t, claim, h.selectClaim())
	h.executeClaim(claim)
	require.Equal(t, end.Height, h.tracker.FindLatestAnchor(h.GetTipNode()).Height)
}
