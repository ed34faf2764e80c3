package anchor_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

func (h *ruleHarness) applyAnchor(next anchorscript.Anchor) (kind anchor.EventKind) {
	for _, event := range h.applyClaim(h.MineDeepAnchor(next)) {
		kind = event.Kind
	}
	return kind
}

func TestNoAnchorPassesTheEndAnchorOfAnEarlierEpoch(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	firstEnd, secondEnd := h.AppendEpoch(t, 30, 10), h.AppendEpoch(t, 40, 1)
	later := h.SignCheckpoint(2, h.CertifyHeight(50).Checkpoint)
	for range 2 {
		fork := h.Tip
		premature := h.MineDeepAnchor(later)
		require.Empty(t, h.applyClaim(premature))
		require.Empty(t, h.applyAnchor(secondEnd))
		require.Equal(t, anchor.EventAccepted, h.applyAnchor(firstEnd))
		require.Equal(t, anchor.EventAccepted, h.applyAnchor(secondEnd))
		require.Empty(t, h.applyClaim(premature), "a reorg could remove the end anchors and leave this one")
		require.Equal(t, anchor.EventAccepted, h.applyAnchor(later))

		require.Len(t, anchor.ApplyReorg(h.storage, fork.Ref.Height), 3)
		h.ReplaceBlocks(int(h.Tip.Ref.Height - fork.Ref.Height))
		require.Zero(t, anchor.GetFrontier(h.storage))
		require.EqualValues(t, 50, anchor.GetSuperfinalHeight(h.storage))
	}
}

func TestRetiredKeysCountUntilTheChangeIsSuperfinal(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	end := h.AppendEpoch(t, 30, 4)
	earlyEnd := h.CertifyHeight(20).Checkpoint
	earlyEnd.ChangeHash = end.ChangeHash
	for _, checkpoint := range []protocol.Checkpoint{earlyEnd, h.CertifyHeight(30).Checkpoint, h.CertifyHeight(31).Checkpoint, h.CertifyConflict(31).Checkpoint} {
		require.Equal(t, anchor.EventConflict, h.applyAnchor(h.SignCheckpoint(0, checkpoint)))
	}
	require.Equal(t, anchor.EventAccepted, h.applyAnchor(end))
	require.Empty(t, h.applyAnchor(h.SignCheckpoint(0, h.CertifyHeight(32).Checkpoint)))
	require.Empty(t, h.applyAnchor(h.SignCheckpoint(0, h.CertifyConflict(32).Checkpoint)))
}

func TestEpochsAboveTheExecutingBlockDoNotAffectItsClaim(t *testing.T) {
	h := newRuleHarness(t, anchortest.NewFixture(t, 4))
	h.AppendEpoch(t, executingHeight+10, 4)
	require.Empty(t, h.applyAnchor(h.SignCheckpoint(1, h.CertifyHeight(executingHeight+20).Checkpoint)))
}
