package mempool

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
)

func TestSlowRecoveryRefusesAllButHigherTips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := time.Tick(time.Millisecond)
		queue := NewRecoveryQueue(time.Now, func() bool { return true }, func([]byte) (*execution.Transaction, error) {
			<-results
			return new(execution.Transaction), nil
		})
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 8000 {
			clients.Go(func() { _, _ = queue.DecodeSubmitted(Client{}, nil, 1) })
			time.Sleep(time.Millisecond / 2)
		}
		startTime := time.Now()
		_, err := queue.DecodeSubmitted(Client{}, nil, 2)
		require.NoError(t, err)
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
				results := time.Tick(time.Millisecond)
				queue := NewRecoveryQueue(time.Now, func() bool { return true }, func([]byte) (*execution.Transaction, error) {
					<-results
					return new(execution.Transaction), nil
				})
				var clients sync.WaitGroup
				submitTransaction := func(client Client, tip int64, refusalCount *atomic.Int64) {
					clients.Go(func() {
						if _, err := queue.DecodeSubmitted(client, nil, tip); errors.Is(err, ErrOverloaded) {
							refusalCount.Add(1)
						}
					})
					time.Sleep(370 * time.Microsecond) // Arrivals seldom coincide with results.
				}
				for index := range walletCount * floodPerWallet {
					submitTransaction(Client{flood.address, index % flood.connectionCount}, 2, &floodRefusalCount)
					if (index+1)%floodPerWallet == 0 {
						submitTransaction(Client{"127.0.0.1", "wallet"}, 1, &walletRefusalCount)
					}
				}
				clients.Wait()
			})
			require.Positive(t, floodRefusalCount.Load())
			require.Zero(t, walletRefusalCount.Load())
		})
	}
}

func TestOnlyItsLengthBoundsTheQueueWhileBlocksHaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan struct{})
		queue := NewRecoveryQueue(time.Now, func() bool { return false }, func([]byte) (*execution.Transaction, error) {
			<-results
			return new(execution.Transaction), nil
		})
		var clients sync.WaitGroup
		var refusalCount atomic.Int64
		submitTransactions := func(count int) {
			for range count {
				clients.Go(func() {
					if _, err := queue.DecodeSubmitted(Client{}, nil, 1); err != nil {
						refusalCount.Add(1)
					}
				})
			}
			synctest.Wait()
		}
		submitTransactions(maxQueuedRecoveries / 2)
		time.Sleep(time.Minute) // The machine stalls.
		results <- struct{}{}
		synctest.Wait()
		submitTransactions(maxQueuedRecoveries/2 + 2)
		close(results)
		clients.Wait()
		require.EqualValues(t, 1, refusalCount.Load())
	})
}
