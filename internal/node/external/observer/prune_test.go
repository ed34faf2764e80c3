package observer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

// storeFork mines count blocks on parent, and stores their bodies and the first headerCount headers.
func (h *harness) storeFork(parent *bitcointest.Block, count, headerCount int) []*bitcointest.Block {
	tip := h.chain.MineEmptyBlocks(parent, count)
	require.NoError(h.t, h.AddCertifiedHeaders(tip.ListHeadersAbove(parent.Ref.Height)[:headerCount]))
	blocks := tip.ListBlocksAbove(parent.Ref.Height)
	for _, block := range blocks {
		require.NoError(h.t, h.store.PutBody(block.Ref.Hash, bitcointest.EncodeBlock(block.MsgBlock)))
	}
	return blocks
}

func TestPruneForkBodiesDeletesOnlyOldForksThatWereNeverPinned(t *testing.T) {
	for name, archive := range map[string]bool{"pruned": false, "archive": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.nextConfig.Archive = archive
			h.startObserver()
			pin := h.minePaymentBlocks(h.base, testSpentWindow+30)
			h.advanceTip(pin)
			horizon := pin.Ancestor(pin.Ref.Height - testSpentWindow)
			neverPinned := append(h.storeFork(h.base, 2, 2), h.storeFork(horizon.Parent, 1, 1)...)
			retained := map[string][]*bitcointest.Block{
				"orphaned":         h.storeFork(pin.Ancestor(h.base.Ref.Height+5), 3, 3),
				"backfilled":       h.storeFork(pin.Ancestor(h.base.Ref.Height+10), 3, 1),
				"unknown header":   h.storeFork(pin.Ancestor(h.base.Ref.Height+15), 1, 0),
				"tip over horizon": h.storeFork(pin.Ancestor(horizon.Ref.Height-5), 6, 6),
			}
			orphanedHeights := make(map[bitcoin.Height]bool)
			for _, block := range append(retained["orphaned"], retained["backfilled"]...) {
				orphanedHeights[block.Ref.Height] = true
			}
			h.SetExecutedPin(pin.Ref.Hash)

			require.NoError(t, h.PruneForkBodies(h.base.Ref.Height, nil), "the reorgs up to an older pin are incomplete")
			require.NoError(t, h.PruneForkBodies(pin.Ref.Height, orphanedHeights))
			for _, block := range neverPinned {
				require.Equal(t, archive, h.holdsBody(block), block.Ref)
			}
			for reason, blocks := range retained {
				for _, block := range blocks {
					require.True(t, h.holdsBody(block), "%s: %s", reason, block.Ref)
				}
			}
		})
	}
}

func TestPruningKeepsSpareBodiesAndTheWindowOfAnExportedPin(t *testing.T) {
	const spareCount = 5
	h := newHarness(t, 1)
	h.nextConfig.SpareBodyCount = spareCount
	h.startObserver()
	exported := h.chain.MineEmptyBlocks(h.base, 2*testSpentWindow)
	requireHorizon := func(pin, windowEnd *bitcointest.Block) {
		h.advanceTip(pin)
		h.SetExecutedPin(pin.Ref.Hash)
		// The indexer applies the pin before it connects a later block.
		h.advanceTip(h.chain.MineBlock(pin))
		height := windowEnd.Ref.Height - testSpentWindow - spareCount
		h.waitUntil("the bodies are pruned", func() bool { return !h.holdsBody(pin.Ancestor(height)) })
		require.True(t, h.holdsBody(pin.Ancestor(height+1)))
	}
	requireHorizon(exported, exported)
	exporter, err := h.ExportIndex(exported.Ref.Hash)
	require.NoError(t, err)
	later := h.chain.MineEmptyBlocks(exported, 20)
	requireHorizon(later, exported)
	exporter.Release()
	last := h.chain.MineEmptyBlocks(later, 2)
	requireHorizon(last, last)
}

func TestPruningKeepsTheBodiesThatTheEndScanHasNotRead(t *testing.T) {
	h := newHarness(t, 1)
	h.nextConfig.GetScannedHeight = func() bitcoin.Height { return h.base.Ref.Height + 5 }
	h.startObserver()
	pin := h.chain.MineEmptyBlocks(h.base, 2*testSpentWindow)
	h.advanceTip(pin)
	h.SetExecutedPin(pin.Ref.Hash)
	h.waitUntil("the scanned bodies are pruned", func() bool { return !h.holdsBody(pin.Ancestor(h.base.Ref.Height + 5)) })
	h.stopObserver() // That completes the pruning.
	h.startObserver()
	require.True(t, h.holdsBody(pin.Ancestor(h.base.Ref.Height+6)))
}
