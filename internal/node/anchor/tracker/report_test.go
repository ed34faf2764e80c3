package tracker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/protocol"
)

func (h *harness) executeAndGetBacklog() duty.Backlog {
	h.executeUpTo(h.parent.Height + 1)
	return h.tracker.SnapshotClaims().GetBacklog(h.Headers)
}

func TestBacklogHoldsADeepAnchorUntilItIsAccepted(t *testing.T) {
	h := newHarness(t)
	claims := h.mineAndScan(h.CertifyHeight(20), h.CertifyConflict(30))
	h.MineEmptyBlocks(4)
	require.Zero(t, h.executeAndGetBacklog().AvailableHeight)
	h.MineEmptyBlocks(1)
	backlog := h.executeAndGetBacklog()
	require.EqualValues(t, 20, backlog.AvailableHeight)
	require.Equal(t, protocol.MustEncodeRLP(claims[0]), backlog.EncodeReport())
	require.True(t, backlog.IsIncludedIn(&protocol.Payload{AnchorClaim: claims[0]}))
	require.False(t, backlog.IsIncludedIn(&protocol.Payload{AnchorClaim: &protocol.AnchorClaim{Outpoint: claims[0].Outpoint}}))
	h.executeClaim(claims[0])
	require.Zero(t, h.executeAndGetBacklog().AvailableHeight)
}

func TestFalseReportsDoNotDisplaceAReportedAnchor(t *testing.T) {
	h := newHarness(t)
	claims := h.MineAnchors(h.CertifyHeight(20), h.CertifyHeight(10), h.ForgeCheckpoint(90, 0))
	h.MineEmptyBlocks(5)
	unmined := protocol.AnchorClaim{Outpoint: claims[0].Outpoint, Script: h.Codec.EncodeScript(h.CertifyHeight(80))}
	reports := []Report{{0, *claims[1]}, {0, unmined}, {0, protocol.AnchorClaim{}}, {1, *claims[2]}, {2, *claims[0]}, {3, *claims[0]}}
	require.NoError(t, h.tracker.ObserveReports(reports, h.GetTipNode(), h.External.NewView(h.Tip)))
	require.Equal(t, claims[0], h.selectClaim())
	require.Len(t, h.tracker.candidates, 1, "neither a copy nor a lower anchor is verified")
	require.True(t, h.tracker.announcers[1].isFaulty)
}
