package observer

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

func (h *harness) waitForScriptIndex(pin *bitcointest.Block) {
	ctx, cancel := context.WithTimeout(h.t.Context(), testTimeout)
	defer cancel()
	view, err := h.WaitView(ctx, pin.Ref.Hash)
	require.NoError(h.t, err)
	defer view.Release()
	_, err = view.(bitcoin.ScriptView).GetBalance([32]byte{}, 1)
	require.NoError(h.t, err)
}

func TestPruningKeepsTheBodiesThatALaggingScriptIndexNeeds(t *testing.T) {
	h := newHarness(t, 1)
	log := h.startObserverWithScriptIndex()
	pin := h.minePaymentBlocks(h.base, testSpentWindow+20)
	h.advanceTip(pin)
	h.SetExecutedPin(pin.Ref.Hash)
	h.waitUntil("pruning has reached the script index", func() bool { return !h.holdsBody(h.base) })
	h.stopObserver() // That completes the pruning.
	h.startObserver()
	h.waitForScriptIndex(pin)
	h.stopObserver()

	require.Equal(t, 1, strings.Count(log.String(), "building the script index"))
}

// The lag exceeds the blocks whose spent outputs the output index keeps for its views.
func TestPruningWaitsForTheScriptIndexAndThenContinues(t *testing.T) {
	h := newHarness(t, 1)
	log := h.startObserverWithScriptIndex()
	pin := h.base
	for range 8 {
		pin = h.chain.MineEmptyBlocks(h.minePaymentBlocks(pin, 2), 78)
		h.advanceTip(pin)
		h.SetExecutedPin(pin.Ref.Hash)
	}
	first := pin.Ancestor(h.base.Ref.Height + 1)
	require.True(t, h.holdsBody(first))

	h.waitForScriptIndex(pin)
	h.waitUntil("the bodies below the window are pruned", func() bool { return !h.holdsBody(pin.Ancestor(pin.Ref.Height - testSpentWindow)) })
	h.stopObserver()
	require.Equal(t, 1, strings.Count(log.String(), "building the script index"))
}

func TestRestartAfterAReorgKeepsTheScriptIndex(t *testing.T) {
	// The index writes a file for every 64 blocks, and the output index holds 80 in memory.
	for _, depth := range []int{8, 40, 79, 95} {
		t.Run(fmt.Sprint("depth ", depth), func(t *testing.T) {
			h := newHarness(t, 1)
			log := h.startObserverWithScriptIndex()
			executeChain := func(pin *bitcointest.Block) {
				h.advanceTip(pin)
				h.waitForScriptIndex(pin)
				h.SetExecutedPin(pin.Ref.Hash)
			}
			fork := h.minePaymentBlocks(h.base, 132-depth)
			executeChain(h.minePaymentBlocks(fork, depth))
			pin := h.minePaymentBlocks(h.chain.MineBlock(fork), depth)
			executeChain(pin)
			h.stopObserver()
			h.startObserver()
			h.waitForScriptIndex(pin)
			h.stopObserver()
			require.Equal(t, 1, strings.Count(log.String(), "building the script index"))
		})
	}
}

// startObserverWithScriptIndex returns the log, once the index is built at h.base.
func (h *harness) startObserverWithScriptIndex() *strings.Builder {
	log := new(strings.Builder)
	h.nextConfig.Logger = slog.New(slog.NewTextHandler(log, nil))
	h.startObserver()
	h.waitForScriptIndex(h.base)
	return log
}
