package readiness

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

func TestLeaseEndsInAPause(t *testing.T) {
	n := newTestNode(t, 100*time.Millisecond, 0)
	n.reachNetworkAt(1)
	n.advanceClock(time.Minute)
	require.Error(t, n.CheckCurrent())
}

func TestRequestAfterAPauseWithStoppedClocksNeedsALaterRound(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // WaitForConfirmation does not block.
	n := newTestNode(t, 100*time.Millisecond, 0)
	n.reachNetworkAt(1)
	arrivalTime := n.now
	n.RecordConfirmation(1, arrivalTime)
	require.NoError(t, n.CheckCurrent())
	require.Error(t, n.WaitForConfirmation(ctx, arrivalTime), "a round from before the pause")

	n.advanceClock(time.Nanosecond)
	n.RecordConfirmation(200, n.now)
	n.certifyBlock(199)
	require.Error(t, n.WaitForConfirmation(ctx, arrivalTime), "a height below that of the quorum")
	n.certifyBlock(200)
	require.NoError(t, n.WaitForConfirmation(ctx, arrivalTime))
}

func TestRoundsStartOnDemandAndAreShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 120 * time.Millisecond
		n := newTestNode(t, 100*time.Millisecond, 0)
		n.config.Now = time.Now
		var roundCount atomic.Int64
		go n.ScheduleRounds(t.Context(), rate.NewLimiter(rate.Inf, 0), func() bool {
			if roundCount.Add(1) == 1 {
				return false
			}
			requestedAt := time.Now()
			time.AfterFunc(roundTrip, func() { n.RecordConfirmation(0, requestedAt) })
			return true
		})
		confirmRequest := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout+time.Millisecond)
			defer cancel()
			return n.WaitForConfirmation(ctx, time.Now().Add(-time.Nanosecond))
		}
		time.Sleep(time.Second)
		require.NoError(t, confirmRequest(roundTrip))
		time.Sleep(time.Second)
		require.EqualValues(t, 2, roundCount.Load(), "one failed round and its repetition")

		var requests errgroup.Group
		for range 1000 {
			requests.Go(func() error { return confirmRequest(maxRoundDelay + roundTrip) })
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, requests.Wait())
		require.LessOrEqual(t, roundCount.Load()-2, int64(time.Second/maxRoundDelay)+1)
	})
}
