package observer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestDeepReorgOnAPruningNodeNeedsNoBodyBelowItsFork(t *testing.T) {
	h := newHarness(t, 1)
	h.nextConfig.KeepsUndoLog = true
	requestCount := h.countFirstBlockRequestsInDeepReorg(h.base.Ref.Height + 50)
	knownbug.ExpectFailure(t, "requests for block 1", func(t testing.TB) {
		require.Zero(t, requestCount, "requests for block 1")
	})
}

// The undo log starts at the height of a snapshot, or of the upgrade from a release that wrote none.
func TestDeepReorgBelowTheStartOfTheUndoLogNeedsNoBodyBelowItsFork(t *testing.T) {
	h := newHarness(t, 1)
	h.startObserver()
	h.executePastUndoData()
	h.stopObserver()
	h.nextConfig.KeepsUndoLog = true
	h.startObserver()
	h.SetFirstRetainedPin(h.base.Ref.Height)
	requestCount := h.countFirstBlockRequestsInReorgAtBase()
	knownbug.ExpectFailure(t, "requests for block 1", func(t testing.TB) { require.Zero(t, requestCount, "requests for block 1") })
}
