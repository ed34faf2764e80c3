package observer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// A pin comes every 2 s. The peers take longer for each body, and validators answer at once.
func TestFollowerKeepsUpBesideSteadilySlowPeers(t *testing.T) {
	s := newPinSimulation(t)
	fetchDuration, _ := s.fetchPins(20, map[sourceID]time.Duration{0: 3 * time.Second, 1: 3 * time.Second})
	knownbug.ExpectFailure(t, "time for one pin", func(t testing.TB) { require.Less(t, fetchDuration, 2*time.Second, "time for one pin") })
}
