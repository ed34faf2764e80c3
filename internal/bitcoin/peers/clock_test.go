package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLocalClockIsCorrectedOnlyIntoTheRangeOfThePeers(t *testing.T) {
	now := time.Now()
	newClock := func(offset time.Duration) *peerClock {
		arrivalTime := now.Add(-time.Minute)
		return &peerClock{reportedTime: arrivalTime.Round(0).Add(offset), arrivalTime: arrivalTime}
	}
	for name, test := range map[string]struct {
		clocks   []*peerClock
		expected time.Duration
	}{
		"no peer has connected":            {[]*peerClock{nil}, 0},
		"a truncated accurate clock":       {[]*peerClock{newClock(-999 * time.Millisecond)}, 0},
		"one peer agrees":                  {[]*peerClock{newClock(-time.Hour), newClock(0), newClock(time.Hour)}, 0},
		"all are ahead":                    {[]*peerClock{newClock(2 * time.Hour), newClock(time.Hour), nil}, time.Hour},
		"all are behind":                   {[]*peerClock{newClock(-2 * time.Hour), newClock(-time.Hour)}, -time.Hour + handshakeTimeResolution},
		"one is behind, the other unknown": {[]*peerClock{newClock(-time.Hour), nil}, 0},
	} {
		require.Equal(t, test.expected, computeCorrection(test.clocks, now), name)
	}
}
