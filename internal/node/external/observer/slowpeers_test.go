package observer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A pin comes every 2 s. The peers take longer for each body, and validators answer at once.
func TestFollowerKeepsUpBesideSteadilySlowPeers(t *testing.T) {
	for _, latency := range []time.Duration{2100 * time.Millisecond, 3 * time.Second, 4500 * time.Millisecond} {
		s := newPinSimulation(t)
		latencies := map[sourceID]time.Duration{0: latency, 1: latency}
		s.fetchPins(3, latencies)
		for range 30 {
			fetchDuration, _ := s.fetchPins(1, latencies)
			require.Less(t, fetchDuration, 2*time.Second, "time for one pin at a latency of %s", latency)
		}
	}
}

func TestValidatorsOnASlowLinkAreRarelyAskedUntilTheyAreFaster(t *testing.T) {
	const pinCount = 100
	s := newPinSimulation(t)
	latencies := map[sourceID]time.Duration{0: 3 * time.Second, 1: 3 * time.Second, validatorSource: 3 * time.Second}
	requestCount := 0
	for range pinCount {
		_, requestCounts := s.fetchPins(1, latencies)
		requestCount += requestCounts[validatorSource]
	}
	require.Less(t, requestCount, pinCount/10)

	latencies[validatorSource] = 0
	fetchDuration, _ := s.fetchPins(20, latencies)
	require.Equal(t, schedulerTickInterval, fetchDuration)
}
