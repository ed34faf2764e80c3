package readiness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestLeaseEndsInAPause(t *testing.T) {
	// requireRefusal pauses a current node for a minute, of which its clocks count measuredDuration.
	requireRefusal := func(reporter testing.TB, measuredDuration time.Duration) {
		n := newTestNode(t, 100*time.Millisecond, 0)
		n.reachNetworkAt(1)
		n.advanceClock(measuredDuration)
		require.Error(reporter, n.CheckCurrent(), "the lease outlasted the pause")
	}
	requireRefusal(t, time.Minute)
	knownbug.ExpectFailure(t, "the lease outlasted the pause", func(t testing.TB) { requireRefusal(t, 0) })
}
