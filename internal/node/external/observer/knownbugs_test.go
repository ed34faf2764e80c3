package observer

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// The observer has no input for the validators' corrected time. A fix must pass networkTime to it here.
func TestSlowLocalClockAcceptsCurrentHeaders(t *testing.T) {
	h := newHarness(t, 1)
	networkTime := time.Now().Add(3 * time.Hour).Truncate(time.Second)
	parent := h.chain.MineBlock(h.base)
	current := h.chain.MineCustomBlock(parent, func(block *wire.MsgBlock) { block.Header.Timestamp = networkTime })
	h.fakePeers[0].SetTip(current)
	h.startObserver()
	h.waitUntil("the tip reaches the parent", func() bool { return h.Tip().Load().Height() >= parent.Ref.Height })
	knownbug.ExpectFailure(t, "header at networkTime", func(t testing.TB) {
		require.NotNil(t, h.Headers().Get(current.Ref.Hash), "header at networkTime")
	})
}

func TestDeepReorgNeedsNoBodyBelowItsFork(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.executePastUndoData()
	first := h.base.Ancestor(1)
	h.waitUntil("block 1 is pruned", func() bool { return !h.holdsBody(first) })
	requestCount := h.fakePeers[0].CountRequests(first)
	h.advanceTip(h.chain.MineEmptyBlocks(h.base, 610))
	knownbug.ExpectFailure(t, "requests for block 1", func(t testing.TB) {
		require.Equal(t, requestCount, h.fakePeers[0].CountRequests(first), "requests for block 1")
	})
}
