package mempool

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

type fakeLoad struct{ isCongested, hasBacklog, followsOutage atomic.Bool }

func (l *fakeLoad) IsCongested() bool   { return l.isCongested.Load() }
func (l *fakeLoad) HasBacklog() bool    { return l.hasBacklog.Load() }
func (l *fakeLoad) FollowsOutage() bool { return l.followsOutage.Load() }

// testQueue has one core. It must be used in a synctest bubble.
type testQueue struct {
	*RecoveryQueue
	DecodeSubmitted func(Client, []byte, int64) (*execution.Transaction, error)
	fakeLoad
	clients     sync.WaitGroup
	decodeCount atomic.Int64
}

// newTestQueue returns a queue whose recoveries each call waitForResult.
func newTestQueue(isCongested bool, waitForResult func()) *testQueue {
	q := new(testQueue)
	q.isCongested.Store(isCongested)
	q.RecoveryQueue = NewRecoveryQueue(NewRecoverySettings(1), &q.fakeLoad)
	q.DecodeSubmitted = q.WrapDecoder(func([]byte) (*execution.Transaction, error) {
		waitForResult()
		q.decodeCount.Add(1)
		return new(execution.Transaction), nil
	})
	return q
}

func sleepMillisecond() { time.Sleep(time.Millisecond) }

func (q *testQueue) startSubmission(client Client, tip int64, refusalCount *atomic.Int64) {
	q.clients.Go(func() {
		if _, err := q.DecodeSubmitted(client, nil, tip); errors.Is(err, ErrOverloaded) {
			refusalCount.Add(1)
		}
	})
}

// offerLoad returns the number of recoveries during duration.
func (q *testQueue) offerLoad(interval, duration time.Duration, refusalCount *atomic.Int64) int64 {
	startCount := q.decodeCount.Load()
	for range duration / interval {
		q.startSubmission(Client{}, 1, refusalCount)
		time.Sleep(interval)
	}
	return q.decodeCount.Load() - startCount
}

func (q *testQueue) measureDelay(t *testing.T, client Client, tip int64) time.Duration {
	startTime := time.Now()
	_, err := q.DecodeSubmitted(client, nil, tip)
	require.NoError(t, err)
	return time.Since(startTime)
}

func TestHigherTipAndLightClientOvertakeAFullQueue(t *testing.T) {
	for _, isCongested := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			queue := newTestQueue(isCongested, sleepMillisecond)
			defer queue.clients.Wait()
			var refusalCount atomic.Int64
			queue.offerLoad(time.Millisecond/3, 3*time.Second, &refusalCount)
			require.Positive(t, refusalCount.Load())
			require.LessOrEqual(t, queue.measureDelay(t, Client{}, 2), 3*time.Millisecond)
			require.LessOrEqual(t, queue.measureDelay(t, Client{Connection: "wallet"}, 0), 5*time.Millisecond)
		})
	}
}

func TestFullBlocksBoundTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTestQueue(true, sleepMillisecond)
		queue.offerLoad(time.Millisecond/2, 4*time.Second, new(atomic.Int64))
		startTime := time.Now()
		queue.clients.Wait()
		require.InEpsilon(t, maxRecoveryDelay, time.Since(startTime), 0.1)
	})
}

func TestBurstAfterAnOutageIsQueuedButALastingOverloadIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTestQueue(true, sleepMillisecond)
		queue.followsOutage.Store(true)
		queue.hasBacklog.Store(true)
		var refusalCount atomic.Int64
		queue.offerLoad(time.Millisecond, time.Second, &refusalCount)
		queue.clients.Wait()
		require.Zero(t, refusalCount.Load())

		queue.hasBacklog.Store(false)
		queue.offerLoad(time.Millisecond/2, 2*maxBurstDuration, &refusalCount)
		startTime := time.Now()
		queue.clients.Wait()
		require.InEpsilon(t, maxRecoveryDelay, time.Since(startTime), 0.1)
	})
}

func TestFloodWithAnUnfundedTipCausesNoRefusalOfAnotherClient(t *testing.T) {
	const walletCount, floodPerWallet = 50, 40
	for name, flood := range map[string]struct {
		address         string
		connectionCount int
	}{"many connections of another address": {"127.0.0.2", 1000}, "one connection of the same address": {"127.0.0.1", 1}} {
		t.Run(name, func(t *testing.T) {
			var walletRefusalCount, floodRefusalCount atomic.Int64
			synctest.Test(t, func(*testing.T) {
				queue := newTestQueue(true, sleepMillisecond)
				submitTransaction := func(client Client, tip int64, refusalCount *atomic.Int64) {
					queue.startSubmission(client, tip, refusalCount)
					time.Sleep(370 * time.Microsecond) // Arrivals seldom coincide with results.
				}
				for index := range walletCount * floodPerWallet {
					submitTransaction(Client{Address: flood.address, Connection: index % flood.connectionCount}, 2, &floodRefusalCount)
					if (index+1)%floodPerWallet == 0 {
						submitTransaction(Client{Address: "127.0.0.1", Connection: "wallet"}, 1, &walletRefusalCount)
					}
				}
				queue.clients.Wait()
			})
			require.Positive(t, floodRefusalCount.Load())
			require.Zero(t, walletRefusalCount.Load())
		})
	}
}

func TestBacklogOfAnOutageLeavesRoomForTheClientsOfFailedNodes(t *testing.T) {
	for followsOutage, isRefused := range map[bool]bool{false: true, true: false} {
		synctest.Test(t, func(t *testing.T) {
			queue := newTestQueue(true, func() {})
			queue.hasBacklog.Store(true)
			queue.followsOutage.Store(followsOutage)
			var refusalCount atomic.Int64
			queue.offerLoad(time.Second/(minPacedRate*3/2), 2*maxBurstDuration, &refusalCount)
			queue.clients.Wait()
			require.Equal(t, isRefused, refusalCount.Load() > 0, "%d refusals", refusalCount.Load())
		})
	}
}

// countRefusalsBesideBots returns those of one wallet with walletRate and of single requests with singleRate, in a paced queue
// that two bots with a higher tip keep full. Both rates must divide 100.
func countRefusalsBesideBots(t *testing.T, walletRate, singleRate int) int64 {
	var botRefusalCount, refusalCount atomic.Int64
	synctest.Test(t, func(*testing.T) {
		queue := newTestQueue(true, func() {})
		queue.hasBacklog.Store(true)
		for step := range 500 {
			for index := range 10 {
				queue.startSubmission(Client{Address: fmt.Sprint("bot", index%2)}, 2, &botRefusalCount)
				time.Sleep(990 * time.Microsecond)
			}
			if step%(100/singleRate) == 0 {
				queue.startSubmission(Client{Address: step}, 1, &refusalCount)
			}
			if step%(100/walletRate) == 0 {
				queue.startSubmission(Client{Address: "wallet"}, 1, &refusalCount)
			}
		}
		queue.clients.Wait()
	})
	require.Positive(t, botRefusalCount.Load())
	return refusalCount.Load()
}

func TestBotsCauseNoRefusalOfClientsWithAFewWaitingTransactions(t *testing.T) {
	require.Zero(t, countRefusalsBesideBots(t, minPacedRate/4, minPacedRate/2))
	require.Zero(t, countRefusalsBesideBots(t, minPacedRate/2, minPacedRate/4))
}

func TestManySingleRequestsDoNotMakeASmallClientOneOfTheLargest(t *testing.T) {
	var queue turnQueue
	var bot, wallet turnEntry
	for index := range 30 {
		bot = queue.addValue(Client{Address: "bot"}, nil)
		queue.addValue(Client{Address: index}, nil)
	}
	for range 3 {
		wallet = queue.addValue(Client{Address: "wallet"}, nil)
	}
	require.True(t, bot.isAmongLargest())
	require.False(t, wallet.isAmongLargest())
}

func TestOnlyItsLengthBoundsTheQueueWhileBlocksHaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan struct{})
		queue := newTestQueue(false, func() { <-results })
		var refusalCount atomic.Int64
		submitTransactions := func(count int) {
			for range count {
				queue.startSubmission(Client{}, 1, &refusalCount)
			}
			synctest.Wait()
		}
		submitTransactions(maxQueuedRecoveries / 2)
		time.Sleep(time.Minute) // The machine stalls.
		results <- struct{}{}
		synctest.Wait()
		submitTransactions(maxQueuedRecoveries/2 + 3) // One has finished, and one has the worker.
		close(results)
		queue.clients.Wait()
		require.EqualValues(t, 1, refusalCount.Load())
	})
}

func TestRecoveriesYieldToABacklogAndResumeGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offeredRate, interval = 2000, time.Second / 2000
		queue := newTestQueue(false, func() {})
		defer queue.clients.Wait()
		var refusalCount atomic.Int64
		require.EqualValues(t, 3*offeredRate, queue.offerLoad(interval, 3*time.Second, &refusalCount))

		queue.hasBacklog.Store(true)
		require.InEpsilon(t, offeredRate/10, queue.offerLoad(interval, time.Second/5, &refusalCount), 0.2)
		queue.offerLoad(interval, 5*time.Second, &refusalCount)
		require.InEpsilon(t, minPacedRate, queue.offerLoad(interval, time.Second, &refusalCount), 0.1)
		require.LessOrEqual(t, queue.measureDelay(t, Client{}, 2), 3*time.Second/minPacedRate)
		queue.mutex.Lock()
		require.InEpsilon(t, maxQueueAge.Seconds()*minPacedRate, len(queue.byTip), 0.1)
		queue.mutex.Unlock()

		queue.hasBacklog.Store(false)
		require.Less(t, queue.offerLoad(interval, time.Second/5, &refusalCount), int64(minPacedRate/2))
		queue.offerLoad(interval, 4*time.Second, &refusalCount)
		require.Zero(t, queue.measureDelay(t, Client{}, 1))
	})
}

func TestCanceledSubmissionIsNotRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results, canceled := make(chan struct{}), make(chan struct{})
		queue := newTestQueue(false, func() { <-results })
		var refusalCount atomic.Int64
		queue.startSubmission(Client{}, 1, &refusalCount)
		synctest.Wait()
		for index := range 10 {
			queue.startSubmission(Client{Address: fmt.Sprint(index % 3), Connection: index % 2, Canceled: canceled}, int64(index), &refusalCount)
		}
		synctest.Wait()
		close(canceled)
		synctest.Wait()
		close(results)
		queue.clients.Wait()
		require.EqualValues(t, 10, refusalCount.Load())
		require.EqualValues(t, 1, queue.decodeCount.Load())
		require.Empty(t, queue.byTurn.childByKey)
	})
}

func TestSlowNodeRefusesNothingWhileBlocksHaveRoom(t *testing.T) {
	const offeredRate, secondCount = 2 * minPacedRate, 6
	var refusalCount atomic.Int64
	synctest.Test(t, func(*testing.T) {
		queue := newTestQueue(false, func() {})
		queue.hasBacklog.Store(true)
		queue.offerLoad(time.Second/offeredRate, secondCount*time.Second, &refusalCount)
		queue.clients.Wait()
	})
	require.Less(t, refusalCount.Load(), int64((offeredRate-minPacedRate)*secondCount), "ceiling")
	knownbug.ExpectFailure(t, "refusals", func(t testing.TB) { require.Zero(t, refusalCount.Load(), "refusals") })
}
