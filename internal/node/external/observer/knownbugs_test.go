package observer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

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
