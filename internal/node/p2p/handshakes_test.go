package p2p

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeFloodLeavesPeersTheirReservedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newHandshakeLimiter(Config{PeerAddresses: []string{"192.0.2.1:9000", "validator.example:9000"}})
		configured, authenticated, unknown := parseHost("192.0.2.1:1"), parseHost("192.0.2.2:1"), parseHost("192.0.2.3:1")
		limiter.moveReservation(1, authenticated)
		// floodForSecond offers 10,000 handshakes.
		floodForSecond := func(hostCount int) (admittedCount int) {
			for index := range 10_000 {
				time.Sleep(100 * time.Microsecond)
				if limiter.admitHandshake(netip.AddrFrom4([4]byte{198, 51, 100, byte(index % hostCount)})) {
					admittedCount++
				}
			}
			return admittedCount
		}
		require.InDelta(t, hostHandshakeBurst+hostHandshakesPerSecond, floodForSecond(1), 1)
		require.True(t, limiter.admitHandshake(unknown))

		floodForSecond(250)
		require.InDelta(t, sharedHandshakesPerSecond, floodForSecond(250), 1)
		for range inboundLinkBurst {
			require.True(t, limiter.admitHandshake(configured))
			require.True(t, limiter.admitHandshake(authenticated))
		}
	})
}
