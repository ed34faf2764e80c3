package corepool

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargestRequestStartsFirstAndSmallOnesUseTheRemainingCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores, startTime := pool{freeCount: 4}, time.Now()
		requests := []struct{ coreCount, minuteCount int }{{1, 1}, {1, 2}, {2, 3}, {3, 10}}
		startMinutes := make([]int, len(requests))
		var group sync.WaitGroup
		for index, next := range requests {
			group.Go(func() {
				duration := time.Duration(next.minuteCount) * time.Minute
				defer cores.reserveCores(next.coreCount, duration)()
				startMinutes[index] = int(time.Since(startTime).Minutes())
				time.Sleep(duration)
			})
		}
		group.Wait()
		require.Equal(t, []int{2, 0, 10, 0}, startMinutes)
	})
}

func TestCoreCountIsAtMostThatOfTheMachine(t *testing.T) {
	for text, expected := range map[string]int{"": 8, "3": 3, "9": 8} {
		count, err := parseCoreCount(text, 8)
		require.NoError(t, err)
		require.Equal(t, expected, count, "text %q", text)
	}
	for _, text := range []string{"0", "half"} {
		_, err := parseCoreCount(text, 8)
		require.ErrorContains(t, err, "expected a positive integer")
	}
}
