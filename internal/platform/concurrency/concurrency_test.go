package concurrency_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

func TestSleepEndsWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime := time.Now()
		require.True(t, concurrency.Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(startTime))
		require.False(t, concurrency.Sleep(ctx, time.Hour))
		require.Equal(t, time.Minute, time.Since(startTime))
		require.False(t, concurrency.Sleep(ctx, 0))
	})
}

func TestPollUntilEndsWithTheConditionOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime, callCount := time.Now(), 0
		require.True(t, concurrency.PollUntil(ctx, time.Second, func() bool { callCount++; return callCount == 3 }))
		require.Equal(t, 2*time.Second, time.Since(startTime))
		require.False(t, concurrency.PollUntil(ctx, time.Second, func() bool { return false }))
		require.Equal(t, time.Minute, time.Since(startTime))
		require.True(t, concurrency.PollUntil(ctx, time.Second, func() bool { return true }))
	})
}

func TestRunParallelCallsEachIndexOnceWithinTheWorkerCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, callCounts := time.Now(), make([]int, 5)
		require.NoError(t, concurrency.RunParallel(t.Context(), len(callCounts), 2, func(_ context.Context, index int) error {
			callCounts[index]++
			time.Sleep(time.Second)
			return nil
		}))
		require.Equal(t, []int{1, 1, 1, 1, 1}, callCounts)
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}

func TestRunParallelSkipsTasksAfterAnError(t *testing.T) {
	callCount := 0
	err := concurrency.RunParallel(t.Context(), 5, 1, func(context.Context, int) error {
		callCount++
		return io.EOF
	})
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, 1, callCount)
}

func TestBackoffDoublesFromTheMinimumToTheMaximum(t *testing.T) {
	var backoff concurrency.Backoff
	for _, expected := range []time.Duration{2, 4, 8, 11, 11} {
		require.Equal(t, expected*time.Second, backoff.NextDelay(2*time.Second, 11*time.Second))
	}
}

func TestSleepWithJitterTakesAtLeastHalfOfTheDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 100 {
			startTime := time.Now()
			require.True(t, concurrency.SleepWithJitter(t.Context(), time.Minute))
			require.InDelta(t, 45, time.Since(startTime).Seconds(), 15)
		}
	})
}
