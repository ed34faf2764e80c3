package p2p

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedFrameJoinsTheNextBatchOrLeavesAfterItsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchLengths, start := make(chan int), time.Now()
		queue := &frameQueue{consume: func(frames []frame) { batchLengths <- len(frames) }}
		defer queue.close()
		queue.pushDelayed(frame{}, time.Minute)
		time.Sleep(time.Second)
		queue.push(frame{})
		require.Equal(t, 2, <-batchLengths)
		synctest.Wait()
		queue.pushDelayed(frame{}, time.Minute)
		require.Equal(t, 1, <-batchLengths)
		require.Equal(t, time.Second+time.Minute, time.Since(start))
	})
}
