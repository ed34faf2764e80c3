package mempool

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
)

func TestUnderestimatedCallsWithoutATipDoNotStarveAHighTip(t *testing.T) {
	t.Parallel()
	const senderCount = 200
	// With a calleeOffset of 0, the costly calls have the estimates of the cheap ones.
	checkInclusion := func(t testing.TB, calleeOffset uint64) {
		n := newTestNetwork(t, 4)
		for nonce, duration := range []time.Duration{2 * time.Millisecond, 200 * time.Millisecond} {
			for index := range uint64(senderCount) {
				n.submitTransaction(int(index%4), mempooltest.Transaction{
					Sender: 1 + index, Callee: 1 + index + uint64(nonce)*calleeOffset, Nonce: uint64(nonce), GasLimit: params.MaxTxGas, Work: computeWork(duration),
				})
			}
			n.runFor(time.Second)
		}
		urgent := n.submitTransaction(1, mempooltest.Transaction{Tip: 10_000 * params.GWei})
		n.runFor(3 * time.Second)
		require.True(t, n.isExecuted(urgent), "the highest tip is pending after 3 s")

		n.lastSender = senderCount
		users := newClient(30, 1, time.Millisecond)
		n.runClients(10*time.Second, users)
		require.Less(t, users.maxLatency, 800*time.Millisecond)
		require.Zero(t, users.refusedCount)
		require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
	}
	checkInclusion(t, senderCount)
	checkInclusion(t, 0)
}

func TestLaterTransactionsWithAnEqualTipDoNotStarveALargeOne(t *testing.T) {
	t.Parallel()
	const userCount, smallDuration = 80, 8 * time.Millisecond
	checkInclusion := func(t testing.TB, duration time.Duration) {
		n := newTestNetwork(t, 4)
		users, spec := newClient(10, 1, smallDuration), mempooltest.Transaction{Callee: 1, Tip: 1, GasLimit: 5_000_000, Work: computeWork(duration)}
		runUsers := func(duration time.Duration) {
			for range duration / stepDuration {
				users.countPerStep = userCount - len(users.open)
				n.runClients(stepDuration, users)
			}
		}
		n.submitTransaction(1, spec) // Its execution sets the estimate.
		n.runClients(time.Second, users)
		runUsers(blockInterval)
		spec.Nonce++
		raw := n.submitTransaction(1, spec)
		runUsers(5 * time.Second)
		require.True(t, n.isExecuted(raw), "the oldest transaction is pending after 5 s")
	}
	checkInclusion(t, smallDuration)
	checkInclusion(t, 2*smallDuration)
	checkInclusion(t, 25*smallDuration)
}

func TestTransactionThatNeedsAWholeBlockDoesNotStarve(t *testing.T) {
	t.Parallel()
	for name, spec := range map[string]mempooltest.Transaction{
		"long":       {Tip: 1, GasLimit: params.MaxTxGas, Work: computeWork(2 * turnDuration)},
		"short":      {Tip: 1, GasLimit: params.MaxTxGas, Work: computeWork(time.Millisecond)},
		"higher tip": {Tip: 2, GasLimit: params.MaxTxGas, Work: computeWork(time.Millisecond)},
		"bytes":      {Tip: 1, GasLimit: 2_000_000, DataBytes: maxTransactionBytes - 200},
	} {
		for _, percent := range []int{50, 150} {
			t.Run(fmt.Sprintf("%s at %d%% load", name, percent), func(t *testing.T) {
				n, users, spec := newTestNetwork(t, 4), newClient(percent/5, 1, 5*time.Millisecond), spec
				n.setLowestLimits()
				spec.Callee = 1
				n.submitTransaction(1, spec) // Its execution sets the estimate.
				n.runClients(time.Second, users)
				spec.Nonce++
				raw := n.submitTransaction(1, spec)
				n.runClients(2*time.Second, users)
				require.True(t, n.isExecuted(raw), "the transaction is pending after 2 s")
				require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
			})
		}
	}
}

func TestArrivalShareTakesAFifthOfTheBlocksThatHoldOneTransaction(t *testing.T) {
	t.Parallel()
	const blockCount = 30
	n := newTestNetwork(t, 4)
	n.setLowestLimits()
	var transactionsByTip [2][][]byte
	for tip := range transactionsByTip {
		for _, spec := range n.repeatWithNewSenders(mempooltest.Transaction{Tip: int64(tip), GasLimit: params.MaxTxGas, Work: computeWork(time.Millisecond)}, blockCount) {
			transactionsByTip[tip] = append(transactionsByTip[tip], n.submitTransaction(0, spec))
		}
	}
	n.runFor(blockCount*blockInterval + finalizationDelay)
	require.InDelta(t, blockCount/arrivalShareDivisor, blockCount-len(slices.DeleteFunc(transactionsByTip[0], n.isExecuted)), 1, "executed transactions without a tip")
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}

func TestUnfundedTransactionsWithAHighTipCauseNoRefusalOfFundedOnes(t *testing.T) {
	t.Parallel()
	const fundedCount, unfundedPerFunded = 50, 40
	for name, flood := range map[string]struct {
		address         string
		connectionCount int
	}{"many connections of another address": {"127.0.0.2", 1000}, "one connection of the same address": {"127.0.0.1", 1}} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 4)
			n.ledger.IsUnfunded[mempooltest.GetAddress(0)] = true
			unfunded := n.ledger.NewTransaction(mempooltest.Transaction{Tip: params.Ether})
			var funded [][]byte
			for _, spec := range n.repeatWithNewSenders(mempooltest.Transaction{Tip: 1000 * params.GWei}, fundedCount) {
				funded = append(funded, n.ledger.NewTransaction(spec))
			}
			var acceptedCount, refusedCount atomic.Int64
			synctest.Test(t, func(*testing.T) {
				results := time.Tick(time.Millisecond)
				pool := &Pool{Machine: n.nodes[1].Machine, recoveries: &recoveryQueue{getTime: time.Now, countByTip: make(map[int64]int), decode: func(raw []byte) (*execution.Transaction, error) {
					<-results
					return n.ledger.DecodeSubmitted(raw, 0)
				}}}
				var clients sync.WaitGroup
				submitTransaction := func(client Client, raw []byte) {
					clients.Go(func() {
						if _, err := pool.SubmitForClient(client, raw); err == nil {
							acceptedCount.Add(1)
						} else if errors.Is(err, errRecoveryQueueFull) {
							refusedCount.Add(1)
						}
					})
					time.Sleep(370 * time.Microsecond) // Arrivals seldom coincide with results.
				}
				wallet := Client{"127.0.0.1", "wallet"}
				for index := range fundedCount * unfundedPerFunded {
					if submitTransaction(Client{flood.address, index % flood.connectionCount}, unfunded); (index+1)%unfundedPerFunded == 0 {
						submitTransaction(wallet, funded[index/unfundedPerFunded])
					}
				}
				clients.Wait()
			})
			require.Positive(t, refusedCount.Load())
			require.EqualValues(t, fundedCount, acceptedCount.Load(), "accepted funded transactions")
		})
	}
}

func TestOlderLargeTransactionsLeaveSmallOnesAPartOfTheArrivalShare(t *testing.T) {
	t.Parallel()
	const walletCount = 32
	n, users := newTestNetwork(t, 4), newClient(10, 1, time.Millisecond/2)
	for index := range uint64(4 * walletCount) {
		n.submitTransaction(int(index%4), mempooltest.Transaction{
			Sender: 1<<20 + index%walletCount, Nonce: index / walletCount, Callee: 1, Tip: 10, GasLimit: params.MaxTxGas, Work: computeWork(175 * time.Millisecond),
		})
	}
	n.runClients(10*time.Second, users)
	require.Less(t, users.maxLatency, 1500*time.Millisecond)
	require.Zero(t, users.refusedCount)
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}
