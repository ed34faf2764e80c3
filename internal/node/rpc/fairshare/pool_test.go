package fairshare

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

func newSleepingTask(duration time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		concurrency.Sleep(ctx, duration)
		return ctx.Err()
	}
}

// startLoad keeps taskCount tasks of duration in progress, and counts the nanoseconds of those that complete.
func startLoad(t *testing.T, pool *Pool, getClient func() *Client, taskCount int, duration time.Duration) *atomic.Int64 {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	completed := new(atomic.Int64)
	for range taskCount {
		group.Go(func() {
			for t.Context().Err() == nil {
				if pool.RunTask(t.Context(), getClient(), newSleepingTask(duration)) == nil {
					completed.Add(int64(duration))
				}
			}
		})
	}
	return completed
}

func TestWorkerTimeIsDividedAmongAddressesAndThenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, clients := NewPool(2), NewRegistry()
		startConnection := func(address string, taskCount int, duration time.Duration) *atomic.Int64 {
			client := clients.connectFrom(address)
			require.NoError(t, pool.RunTask(t.Context(), client, newSleepingTask(0)))
			return startLoad(t, pool, func() *Client { return client }, taskCount, duration)
		}
		manyTasks, fewTasks := startConnection("192.0.2.1", 32, 10*time.Millisecond), startConnection("192.0.2.1", 4, time.Millisecond)
		otherAddress := startConnection("192.0.2.2", 4, 3*time.Millisecond)
		time.Sleep(10 * time.Second)
		require.InEpsilon(t, 5*time.Second, manyTasks.Load(), 0.05)
		require.InEpsilon(t, 5*time.Second, fewTasks.Load(), 0.05)
		require.InEpsilon(t, 10*time.Second, otherAddress.Load(), 0.05)
	})
}

func TestShortTasksAreNotDelayedByAConnectionForEachHeavyTask(t *testing.T) {
	for _, heavyDuration := range []time.Duration{TimeSlice - time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pool, clients := NewPool(2), NewRegistry()
			connect := func() *Client { return clients.connectFrom("127.0.0.1") }
			completed, light := startLoad(t, pool, connect, 100, heavyDuration), connect()
			time.Sleep(3 * time.Second)
			// The first task of a connection competes with those of all new connections.
			require.NoError(t, pool.RunTask(t.Context(), light, newSleepingTask(time.Millisecond)))
			for range 100 {
				startTime := time.Now()
				require.NoError(t, pool.RunTask(t.Context(), light, newSleepingTask(time.Millisecond)))
				require.LessOrEqual(t, time.Since(startTime), 2*TimeSlice, "beside tasks of %v", heavyDuration)
				time.Sleep(100 * time.Millisecond)
			}
			require.Greater(t, time.Duration(completed.Load()), 10*time.Second)
		})
	}
}

func TestNewConnectionDoesNotWaitForAnEarlierBurstOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, clients := NewPool(2), NewRegistry()
		connect := func() *Client { return clients.connectFrom("127.0.0.1") }
		startLoad(t, pool, connect, 1500, 5*time.Millisecond)
		time.Sleep(12 * time.Millisecond)
		startTime := time.Now()
		require.NoError(t, pool.RunTask(t.Context(), connect(), newSleepingTask(time.Millisecond)))
		require.LessOrEqual(t, time.Since(startTime), TimeSlice)
	})
}

// startConnectionFlood runs a task of 10 ms on a new connection every millisecond, for duration.
func startConnectionFlood(t *testing.T, pool *Pool, clients *Registry, duration time.Duration) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	ctx := context.WithoutCancel(t.Context())
	group.Go(func() {
		for range duration.Milliseconds() {
			group.Go(func() { _ = pool.RunTask(ctx, clients.connectFrom("127.0.0.1"), newSleepingTask(10*time.Millisecond)) })
			time.Sleep(time.Millisecond)
		}
	})
}

func TestShortFirstTaskRunsBesideNewConnectionsOfItsOwnClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, clients := NewPool(2), NewRegistry()
		startConnectionFlood(t, pool, clients, QueueTimeout+time.Second)
		time.Sleep(103*time.Millisecond + time.Millisecond/2) // Later tasks of the flood arrive before a worker is free.
		for range 40 {
			require.NoError(t, pool.RunTask(t.Context(), clients.connectFrom("127.0.0.1"), newSleepingTask(time.Millisecond)), "first task")
			time.Sleep(103 * time.Millisecond)
		}
	})
}

func TestFirstTasksThatYieldedComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount, duration = 100, 10 * time.Millisecond
		pool, clients, startTime := NewPool(2), NewRegistry(), time.Now()
		var tasks errgroup.Group
		for range taskCount {
			tasks.Go(func() error {
				return pool.RunTask(t.Context(), clients.connectFrom("127.0.0.1"), newSleepingTask(duration))
			})
		}
		require.NoError(t, tasks.Wait())
		require.LessOrEqual(t, time.Since(startTime), taskCount*(trialSlice+duration)/2+duration)
	})
}

func TestFirstTaskDoesNotWaitForNewConnectionsOfAnotherClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, clients := NewPool(2), NewRegistry()
		startConnectionFlood(t, pool, clients, 3*time.Second)
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			startTime := time.Now()
			require.NoError(t, pool.RunTask(WithClass(t.Context(), "light"), clients.connectFrom("127.0.0.1"), newSleepingTask(time.Millisecond)))
			require.LessOrEqual(t, time.Since(startTime), TimeSlice)
		}
	})
}

func TestLongTaskContinuesWithAFreePermitAndOtherwiseRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, client := NewPool(2), NewRegistry().connectFrom("127.0.0.1")
		runDeclaredTask := func() (runCount int, err error) {
			err = pool.RunTask(t.Context(), client, func(ctx context.Context) error {
				runCount++
				return DeclareLong(ctx)
			})
			return runCount, err
		}
		runCount, err := runDeclaredTask()
		require.NoError(t, err)
		require.Equal(t, 1, runCount)

		go func() { _ = pool.RunLongTask(t.Context(), client, newSleepingTask(QueueTimeout+time.Second)) }()
		synctest.Wait()
		_, err = runDeclaredTask()
		require.ErrorIs(t, err, ErrQueueTimeout)
		runCount, err = runDeclaredTask()
		require.NoError(t, err)
		require.Equal(t, 2, runCount)
	})
}

func TestYieldingPoolRunsAQuarterOfTheTime(t *testing.T) {
	for duration, workerCount := range map[time.Duration]time.Duration{time.Millisecond: 2, 15 * time.Millisecond: 2, 200 * time.Millisecond: 1} {
		synctest.Test(t, func(t *testing.T) {
			var shouldYield atomic.Bool
			pool, client := NewPool(2), NewRegistry().connectFrom("192.0.2.1")
			pool.SetYieldCondition(shouldYield.Load)
			shouldYield.Store(true)
			completed := startLoad(t, pool, func() *Client { return client }, 3, duration)
			time.Sleep(10 * time.Second)
			shouldYield.Store(false)
			require.InEpsilon(t, workerCount*2500*time.Millisecond, completed.Swap(0), 0.1, "tasks of %v", duration)
			time.Sleep(10 * time.Second)
			require.InEpsilon(t, workerCount*10*time.Second, completed.Load(), 0.1, "tasks of %v", duration)
		})
	}
}

func TestShortTaskThatWasDescheduledOnceDoesNotWaitForAPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, client := NewPool(2), NewRegistry().connectFrom("127.0.0.1")
		startLoad(t, pool, func() *Client { return client }, 1, 2*time.Second)
		time.Sleep(2 * TimeSlice)
		startTime, delay := time.Now(), 2*TimeSlice
		require.NoError(t, pool.RunTask(t.Context(), client, func(ctx context.Context) error {
			time.Sleep(delay)
			delay = 0
			return ctx.Err()
		}))
		require.Equal(t, 2*TimeSlice, time.Since(startTime))
	})
}

func TestDiscardedAttemptsUseAQuarterOfAWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // The last pause must end before the test does.
		pool, client := NewPool(2), NewRegistry().connectFrom("127.0.0.1")
		startLoad(t, pool, func() *Client { return client }, 1, time.Minute)
		time.Sleep(2 * TimeSlice)
		var attemptCount atomic.Int64
		for range 1500 {
			go func() {
				_ = pool.RunTask(t.Context(), client, func(ctx context.Context) error {
					time.Sleep(5 * time.Millisecond)
					attemptCount.Add(1)
					return DeclareLong(ctx)
				})
			}()
		}
		time.Sleep(time.Second)
		require.InDelta(t, 50, attemptCount.Load(), 1)
	})
}
