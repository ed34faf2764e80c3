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
