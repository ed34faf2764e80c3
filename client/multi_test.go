package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

func preferNode(index int) SendOptions { return SendOptions{Route: Route{PreferredIndex: &index}} }

func TestRequestsAvoidASlowNodeAndReturnAfterItRecovers(t *testing.T) {
	const nodeCount, seriesLength = 5, 400
	runSimulation(t, nodeCount, 3*seriesLength, 3*seriesLength, func(t *testing.T, network *simulatedNetwork) {
		countSeriesRequests := func() int {
			network.sendSeries(seriesLength, SendOptions{})
			counts, _ := network.takeRequestCounts()
			return counts[0]
		}
		network.nodes[0].behavior.Store(nodeBehavior{lag: lagTolerance * 2 / 3})
		countSeriesRequests()
		require.Less(t, countSeriesRequests(), seriesLength/nodeCount/2)
		network.nodes[0].behavior.Store(nodeBehavior{})
		time.Sleep(estimateLifetime)
		require.Greater(t, countSeriesRequests(), seriesLength/nodeCount/2)
	})
}

func TestNodeThatReportsLagIsAvoidedUntilItRecovers(t *testing.T) {
	const seriesLength = 200
	runSimulation(t, 3, 2*seriesLength, 2*seriesLength, func(t *testing.T, network *simulatedNetwork) {
		countSeriesRequests := func(behavior nodeBehavior) int {
			network.nodes[0].behavior.Store(behavior)
			network.sendSeries(seriesLength, preferNode(0))
			counts, _ := network.takeRequestCounts()
			return counts[0]
		}
		require.LessOrEqual(t, countSeriesRequests(nodeBehavior{reportsLag: true}), int(lagPollInterval/sendInterval)+1)
		require.GreaterOrEqual(t, countSeriesRequests(nodeBehavior{}), seriesLength-int(minSuspension/sendInterval)-1)
	})
}

func TestHotSenderUsesOneNodeAndLeavesAFaultyOne(t *testing.T) {
	const seriesLength, hedgeDelay = 200, baseLatency + 100*time.Millisecond
	for name, test := range map[string]struct {
		behavior   nodeBehavior
		maxLatency time.Duration
	}{
		"lagging":       {nodeBehavior{lag: time.Minute}, hedgeDelay + lagTolerance},
		"stalled":       {nodeBehavior{isStalled: true}, hedgeDelay + lagTolerance + 2*baseLatency},
		"forging":       {nodeBehavior{isForging: true}, baseLatency},
		"syncing":       {nodeBehavior{err: &nodeError{Code: pinapi.CodeSyncing}}, baseLatency},
		"false refusal": {nodeBehavior{err: errors.New("nonce too low")}, baseLatency},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 3, 1, 2*seriesLength, func(t *testing.T, network *simulatedNetwork) {
				network.delay.Store(baseLatency - time.Millisecond)
				time.AfterFunc(time.Second, func() { network.delay.Store(baseLatency / 2) })
				network.sendSeries(seriesLength, SendOptions{DisableHedgeBudget: true})
				counts, _ := network.takeRequestCounts()
				require.Contains(t, counts, seriesLength)

				network.nodes[0].behavior.Store(test.behavior)
				require.LessOrEqual(t, slices.Max(network.sendSeries(seriesLength, preferNode(0))), test.maxLatency)
			})
		})
	}
}

func TestHedgesStayWithinTheirBudgetWhenManyTransactionsAreOvertaken(t *testing.T) {
	const nodeCount, seriesLength, delay, burstLength = 3, 500, 10 * time.Second, 50
	runSimulation(t, nodeCount, 2*seriesLength, 2*seriesLength, func(t *testing.T, network *simulatedNetwork) {
		startTime := time.Now()
		network.sendSeries(seriesLength, SendOptions{})
		network.delay.Store(delay)
		time.AfterFunc((seriesLength-burstLength)*sendInterval, func() { network.delay.Store(baseLatency) })
		network.sendSeries(seriesLength, SendOptions{})
		_, requestCount := network.takeRequestCounts()
		hedgeCount, freeCount := requestCount-2*seriesLength, nodeCount*int(time.Since(startTime)/freeHedgeInterval+1)
		require.Greater(t, hedgeCount, freeCount)
		require.LessOrEqual(t, hedgeCount, freeCount+initialHedgeTokens+2*seriesLength/receiptsPerHedge)
	})
}

func TestSlowdownOfTheWholeNetworkCausesOneHedgeASecond(t *testing.T) {
	const nodeCount, seriesLength, delay = 30, 500, 4 * time.Second
	runSimulation(t, nodeCount, 2*seriesLength, 2*seriesLength, func(t *testing.T, network *simulatedNetwork) {
		network.sendSeries(seriesLength, SendOptions{})
		network.takeRequestCounts()
		network.delay.Store(delay)
		startTime := time.Now()
		network.sendSeries(seriesLength, SendOptions{})
		_, requestCount := network.takeRequestCounts()
		require.LessOrEqual(t, requestCount-seriesLength, int(time.Since(startTime)/freeHedgeInterval+1))
	})
}

// countHeldBack returns options that abandon nothing, and count each ErrSenderBacklog in heldBackCount.
func countHeldBack(options SendOptions, heldBackCount *atomic.Int64) SendOptions {
	options.ShouldAbandon = func(err error, _ bool) bool {
		if errors.Is(err, ErrSenderBacklog) {
			heldBackCount.Add(1)
		}
		return false
	}
	return options
}

func TestHotSenderLeavesOneRefusingNodeWithoutAPause(t *testing.T) {
	const seriesLength, capacity, delay = 1000, 50, 3 * time.Second
	runSimulation(t, 3, 1, seriesLength, func(t *testing.T, network *simulatedNetwork) {
		network.delay.Store(delay)
		network.nodes[0].behavior.Store(nodeBehavior{maxPendingCount: capacity})
		var heldBackCount atomic.Int64
		latencies := network.sendSeries(seriesLength, countHeldBack(preferNode(0), &heldBackCount))
		require.Zero(t, heldBackCount.Load())
		require.Equal(t, delay, slices.Max(latencies))
		_, requestCount := network.takeRequestCounts()
		require.Less(t, requestCount, seriesLength+capacity)
	})
}

// measureDroppingNodeLatency returns the highest latency behind a node that starts to drop transactions after receiptCount receipts.
func measureDroppingNodeLatency(t *testing.T, receiptCount int) (maxLatency time.Duration) {
	const seriesLength = 1500
	runSimulation(t, 4, receiptCount+seriesLength+100, receiptCount+seriesLength+100, func(t *testing.T, network *simulatedNetwork) {
		network.sendSeries(receiptCount, SendOptions{}) // These earn the hedges.
		network.nodes[0].behavior.Store(nodeBehavior{isDropping: true})
		maxLatency = slices.Max(network.sendSeries(seriesLength, preferNode(0)))
		require.Equal(t, baseLatency, slices.Max(network.sendSeries(100, preferNode(0))))
	})
	return maxLatency
}

func TestNodeThatAcceptsAndDropsCostsOneHedgeAndIsThenAvoided(t *testing.T) {
	require.LessOrEqual(t, measureDroppingNodeLatency(t, 800), 3*baseLatency+lagTolerance)
}

func TestNodeThatAcceptsAndDropsCostsANewClientOneHedge(t *testing.T) {
	require.LessOrEqual(t, measureDroppingNodeLatency(t, 100), 3*baseLatency+lagTolerance)
}

func TestDroppingNodeIsLeftAlthoughTheFirstHedgesAreDroppedToo(t *testing.T) {
	const seriesLength = 300
	runSimulation(t, 2, seriesLength, seriesLength, func(t *testing.T, network *simulatedNetwork) {
		for _, node := range network.nodes {
			node.behavior.Store(nodeBehavior{isDropping: true})
		}
		time.AfterFunc(5*time.Second, func() { network.nodes[1].behavior.Store(nodeBehavior{}) })
		require.Less(t, slices.Max(network.sendSeries(seriesLength, preferNode(0))), 10*time.Second)
	})
}

func TestOverloadOfAllNodesDoesNotDoubleTheRequests(t *testing.T) {
	const seriesLength = 100
	runSimulation(t, 2, seriesLength, seriesLength, func(t *testing.T, network *simulatedNetwork) {
		for _, node := range network.nodes {
			node.behavior.Store(nodeBehavior{err: &nodeError{Code: pinapi.CodeOverloaded}})
		}
		options := SendOptions{ShouldAbandon: func(err error, _ bool) bool { return errors.Is(err, ErrSenderBacklog) }}
		for _, transaction := range network.transactions {
			_, err := network.client.SendTransactionVerified(t.Context(), transaction, options)
			require.ErrorIs(t, err, ErrSenderBacklog)
		}
		_, requestCount := network.takeRequestCounts()
		require.Equal(t, seriesLength+1, requestCount)
	})
}

func TestSendersAvoidARefusingNode(t *testing.T) {
	const nodeCount, seriesLength = 5, 500
	runSimulation(t, nodeCount, seriesLength, seriesLength, func(t *testing.T, network *simulatedNetwork) {
		network.nodes[0].behavior.Store(nodeBehavior{err: &nodeError{Code: pinapi.CodeOverloaded}})
		require.Equal(t, baseLatency, slices.Max(network.sendSeries(seriesLength, SendOptions{})))
		counts, _ := network.takeRequestCounts()
		require.Less(t, counts[0], seriesLength/nodeCount/4)
	})
}

func TestSuspensionMovesOnlyAsManyOpenRequestsAsItsBudget(t *testing.T) {
	const seriesLength, moveCount = 30, 10
	runSimulation(t, 2, 1, seriesLength, func(t *testing.T, network *simulatedNetwork) {
		time.AfterFunc(seriesLength*sendInterval, func() { network.client.endpoints[0].suspend(maxSuspension) })
		network.client.moveTokens.balance.Store(moveCount*receiptsPerMove - seriesLength)
		network.sendSeries(seriesLength, preferNode(0))
		counts, _ := network.takeRequestCounts()
		require.Equal(t, seriesLength, counts[0])
		require.Positive(t, counts[1])
		require.LessOrEqual(t, counts[1], moveCount)
	})
}

// countPausedSends returns how often a sender is held back whose node refuses more than capacity pending transactions.
func countPausedSends(t *testing.T, capacity, moveTokenCount int64) int64 {
	var heldBackCount atomic.Int64
	seriesLength := int(capacity) + 10
	runSimulation(t, 2, 1, seriesLength, func(_ *testing.T, network *simulatedNetwork) {
		network.delay.Store(12 * time.Second)
		network.nodes[0].behavior.Store(nodeBehavior{maxPendingCount: capacity})
		network.client.moveTokens.balance.Store(moveTokenCount * receiptsPerMove)
		network.sendSeries(seriesLength, countHeldBack(preferNode(0), &heldBackCount))
	})
	return heldBackCount.Load()
}

func TestRefusedSenderPausesWithoutAMoveIfTheBudgetIsSpent(t *testing.T) {
	require.Positive(t, countPausedSends(t, 10, 0))
}

func TestRefusedSenderPausesWithoutAMoveIfItsBacklogIsOld(t *testing.T) {
	pausedCount := countPausedSends(t, int64(6*time.Second/sendInterval)+1, maxMoveTokens)
	require.Positive(t, pausedCount, "paused sends")
}

func TestOverloadedSenderKeepsTheNodeBusyWithFewRetries(t *testing.T) {
	const transactionCount, capacity, delay = 1000, 50, 2 * time.Second
	runSimulation(t, 1, 1, transactionCount, func(t *testing.T, network *simulatedNetwork) {
		network.delay.Store(delay)
		network.nodes[0].behavior.Store(nodeBehavior{maxPendingCount: capacity})
		startTime := time.Now()
		network.sendSeries(transactionCount, SendOptions{})
		_, requestCount := network.takeRequestCounts()
		require.Less(t, requestCount, 2*transactionCount)
		require.Less(t, time.Since(startTime), transactionCount/capacity*delay*3/2)
	})
}

func TestCallerMayAbandonATransactionThatNoNodeAccepted(t *testing.T) {
	runSimulation(t, 2, 1, 3, func(t *testing.T, network *simulatedNetwork) {
		for _, node := range network.nodes {
			node.behavior.Store(nodeBehavior{err: &nodeError{Code: pinapi.CodeOverloaded}})
		}
		options := SendOptions{ShouldAbandon: func(_ error, mayBeAccepted bool) bool { return !mayBeAccepted }}
		_, err := network.client.SendTransactionVerified(t.Context(), network.transactions[0], options)
		require.True(t, hasCode(err, pinapi.CodeOverloaded))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		heldBackErrors := make(chan error)
		time.AfterFunc(time.Millisecond, func() {
			_, err := network.client.SendTransactionVerified(ctx, network.transactions[1], options)
			heldBackErrors <- err
		})
		_, err = network.client.SendTransactionVerified(ctx, network.transactions[0], SendOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.True(t, IsOverloaded(err))
		require.ErrorIs(t, <-heldBackErrors, ErrSenderBacklog)
	})
}

func TestSendEndsWithAConfirmedErrorABadRouteOrClose(t *testing.T) {
	runSimulation(t, 3, 1, 1, func(t *testing.T, network *simulatedNetwork) {
		sendTransaction := func(behavior nodeBehavior, options SendOptions) error {
			for _, node := range network.nodes {
				node.behavior.Store(behavior)
			}
			_, err := network.client.SendTransactionVerified(t.Context(), network.transactions[0], options)
			return err
		}
		startTime := time.Now()
		err := sendTransaction(nodeBehavior{err: errors.New("nonce too low")}, SendOptions{})
		require.Zero(t, time.Since(startTime), "the confirmation by further nodes waits for no timer")
		require.True(t, hasCode(err, codeRefused) && !IsRetryable(err), err)
		require.EqualError(t, err,
			"nonce too low (outcome unknown: transaction "+network.transactions[0].Hash().Hex()+" with nonce 0 may execute unless another uses that nonce)")
		counts, _ := network.takeRequestCounts()
		require.ElementsMatch(t, []int{1, 1, 1}, counts)

		require.EqualError(t, sendTransaction(nodeBehavior{}, preferNode(3)), "route has a node index outside 0 to 2")

		time.AfterFunc(time.Hour, network.client.Close)
		require.ErrorIs(t, sendTransaction(nodeBehavior{isStalled: true}, SendOptions{}), rpc.ErrClientQuit)
		for index := range network.client.shards {
			require.Empty(t, network.client.shards[index].queueBySender)
		}
	})
}

func TestOverloadOfMostNodesSpreadsTheRequestsEvenly(t *testing.T) {
	const nodeCount, seriesLength = 4, 400
	for refusingCount, isEven := range map[int]bool{2: false, 3: true} {
		runSimulation(t, nodeCount, seriesLength, seriesLength, func(t *testing.T, network *simulatedNetwork) {
			network.client.recordNodeLatency(network.client.endpoints[0], time.Hour)
			for _, node := range network.client.endpoints[:refusingCount] {
				network.client.recordRefusal(Route{}, node)
			}
			network.sendSeries(seriesLength, SendOptions{})
			counts, _ := network.takeRequestCounts()
			require.Equal(t, isEven, counts[0] > seriesLength/nodeCount/2, "requests by node: %v", counts)
		})
	}
}

func TestDelaySuspendsAtMostAThirdOfTheNodesThatDeliverReceipts(t *testing.T) {
	runSimulation(t, 4, 1, 1, func(t *testing.T, network *simulatedNetwork) {
		network.sendSeries(1, preferNode(0))
		nodes := network.client.endpoints
		nodes[1].deliveredAt.advanceTo(time.Now(), 0)
		for index, isSpared := range []bool{false, true, false} {
			network.client.suspendForDelay(nodes[index])
			require.Equal(t, isSpared, nodes[index].isAvailable.Load(), "node %d", index)
		}
	})
}

func TestTimeoutsOfAStalledNetworkDoNotCopyABacklogToOtherNodes(t *testing.T) {
	const seriesLength = 200
	runSimulation(t, 4, 1, seriesLength, func(t *testing.T, network *simulatedNetwork) {
		network.delay.Store(3 * attemptTimeout)
		network.sendSeries(seriesLength, preferNode(0))
		counts, requestCount := network.takeRequestCounts()
		require.Greater(t, counts[0], 2*seriesLength)
		require.Less(t, requestCount-counts[0], seriesLength/2)
	})
}

func TestSendLeavesAStalledNodeAndThenOneThatReportsTimeouts(t *testing.T) {
	runSimulation(t, 3, 1, 1, func(t *testing.T, network *simulatedNetwork) {
		network.nodes[0].behavior.Store(nodeBehavior{isStalled: true})
		network.nodes[1].behavior.Store(nodeBehavior{err: &nodeError{Code: pinapi.CodeReceiptTimeout}})
		// The send moves from node 0 to node 1, which is the only available one at that time.
		network.client.endpoints[2].suspend(time.Millisecond)
		time.AfterFunc(time.Millisecond/2, func() { network.client.endpoints[0].suspend(time.Minute) })
		require.Less(t, network.sendSeries(1, preferNode(0))[0], 5*time.Second)
	})
}
