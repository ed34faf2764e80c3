package observer

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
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
	var log strings.Builder
	h.nextConfig.Logger = slog.New(slog.NewTextHandler(&log, nil))
	h.startObserver()
	h.waitForScriptIndex(h.base)
	pin := h.minePaymentBlocks(h.base, testSpentWindow+20)
	h.advanceTip(pin)
	h.SetExecutedPin(pin.Ref.Hash)
	h.waitUntil("pruning has reached the script index", func() bool { return !h.holdsBody(h.base) })
	h.stopObserver() // That completes the pruning.
	h.startObserver()
	h.waitForScriptIndex(pin)
	h.stopObserver()

	buildCount := strings.Count(log.String(), "building the script index")
	require.LessOrEqual(t, buildCount, 2)
	knownbug.ExpectFailure(t, "builds", func(t testing.TB) { require.Equal(t, 1, buildCount, "builds") })
}
