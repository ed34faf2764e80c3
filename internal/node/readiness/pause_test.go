package readiness

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/protocol"
)

func (n *testNode) confirmHeight(height protocol.Height, requestedAt time.Time) {
	n.RecordConfirmation(Confirmation{Height: height, RequestedAt: requestedAt, IsEpochOpenAt: func(protocol.Height) bool { return true }})
}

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
	n.confirmHeight(1, arrivalTime)
	require.NoError(t, n.CheckCurrent())
	require.Error(t, n.WaitForConfirmation(ctx, arrivalTime), "a round from before the pause")

	n.advanceClock(time.Nanosecond)
	n.confirmHeight(200, n.now)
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
		go n.scheduleRounds(t.Context(), func(context.Context) (time.Time, time.Duration, error) {
			roundCount.Add(1)
			requestedAt := time.Now()
			time.AfterFunc(roundTrip, func() { n.confirmHeight(0, requestedAt) })
			return requestedAt, maxRoundDelay, nil
		})
		confirmRequest := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout+time.Millisecond)
			defer cancel()
			return n.WaitForConfirmation(ctx, time.Now().Add(-time.Nanosecond))
		}
		time.Sleep(time.Second)
		require.NoError(t, confirmRequest(roundTrip))
		time.Sleep(time.Second)
		require.EqualValues(t, 1, roundCount.Load())

		var requests errgroup.Group
		for range 1000 {
			requests.Go(func() error { return confirmRequest(maxRoundDelay + roundTrip) })
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, requests.Wait())
		require.LessOrEqual(t, roundCount.Load()-1, int64(time.Second/maxRoundDelay)+1)
	})
}
