package observer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestDeepReorgOnAPruningNodeNeedsNoBodyBelowItsFork(t *testing.T) {
	requestCount := newHarness(t, 1).countFirstBlockRequestsInDeepReorg()
	knownbug.ExpectFailure(t, "requests for block 1", func(t testing.TB) {
		require.Zero(t, requestCount, "requests for block 1")
	})
}
