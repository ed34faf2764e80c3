package fairshare

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleBoundsTheTotalAndDividesItAmongAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, clients := NewThrottle(1), NewRegistry()
		var group sync.WaitGroup
		t.Cleanup(group.Wait)
		startFlood := func(address string, connectionCount int, cost time.Duration) *atomic.Int64 {
			admitted := new(atomic.Int64)
			for range connectionCount {
				group.Go(func() {
					for client := clients.connectFrom(address); t.Context().Err() == nil; {
						if throttle.ChargeTime(t.Context(), client, cost) == nil {
							admitted.Add(int64(cost))
						}
					}
				})
			}
			return admitted
		}
		manyConnections, fewConnections := startFlood("192.0.2.1", 200, 2*time.Millisecond), startFlood("192.0.2.2", 4, time.Millisecond)
		time.Sleep(time.Second)
		require.InEpsilon(t, time.Second+throttleBurst, manyConnections.Swap(0)+fewConnections.Swap(0), 0.01)
		time.Sleep(10 * time.Second)
		require.InEpsilon(t, 5*time.Second, manyConnections.Load(), 0.05)
		require.InEpsilon(t, 5*time.Second, fewConnections.Load(), 0.05)

		light := clients.connectFrom("192.0.2.1")
		for range 100 {
			startTime := time.Now()
			require.NoError(t, throttle.ChargeTime(t.Context(), light, 20*time.Microsecond))
			require.LessOrEqual(t, time.Since(startTime), 10*time.Millisecond)
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestThrottleYieldsToRunnableGoroutinesWithinItsBurst(t *testing.T) {
	const cost = yieldInterval / 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	throttle, client := NewThrottle(1), NewRegistry().connectFrom("192.0.2.1")
	var hasRun atomic.Bool
	go hasRun.Store(true)
	for range 20 {
		require.NoError(t, throttle.ChargeTime(t.Context(), client, cost))
	}
	require.True(t, hasRun.Load())
}
