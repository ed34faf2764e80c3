package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
)

// newLongIntervalClient offers percent of the capacity, which is 200 ms of work for each block at any longer interval.
func newLongIntervalClient(percent int, interval time.Duration) *testClient {
	return &testClient{countPerStep: 1, spec: mempooltest.Transaction{
		Tip: 1, Work: computeWork(200 * time.Millisecond * time.Duration(percent) / 100 / (interval / stepDuration)),
	}}
}

func TestFewFullBlocksOfALongIntervalCauseNoRefusal(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{time.Second, 2 * time.Second} {
		for fullBlockCount := range time.Duration(2) {
			t.Run(fmt.Sprintf("%d blocks of %s", fullBlockCount+1, interval), func(t *testing.T) {
				n := newTestNetworkWithInterval(t, 4, interval)
				usual, burst := newLongIntervalClient(30, interval), newLongIntervalClient(100, interval)
				burst.spec.Callee = 1
				submitLarge := func(count int) {
					for _, spec := range n.repeatWithNewSenders(mempooltest.Transaction{Tip: 1, Callee: 2, Work: computeWork(15 * time.Millisecond)}, count) {
						n.submitTransaction(3, spec)
					}
				}
				submitLarge(1)
				n.runClients(2*interval-handoverTime, usual)
				n.runClients(interval/2, burst)

				// The 10 large transactions rank last, and together take three quarters of a block.
				submitLarge(8)
				n.runClients(fullBlockCount*interval+interval/2, burst)
				require.Zero(t, burst.refusedCount)
				n.runClients(interval-stepDuration, usual)
				require.Zero(t, usual.refusedCount)
				submitLarge(2)
				n.runFor(3 * interval)
				require.Empty(t, n.nodes[3].backlog.swept)
			})
		}
	}
}

func TestLastingOverloadOfALongIntervalIsRefused(t *testing.T) {
	t.Parallel()
	const interval = time.Second
	n, client := newTestNetworkWithInterval(t, 16, interval), newLongIntervalClient(200, interval)
	n.runClients(7*interval, client)
	require.Positive(t, client.refusedCount)
	n.runClients(8*interval, client)
	t.Logf("longest wait at the onset: %s", client.maxLatency)
	n.runClients(10*interval, client)
	require.GreaterOrEqual(t, client.executedCount, 480)
	require.Less(t, client.maxLatency, 4*interval)
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}

func TestOverloadOfALongIntervalBuildsOnlyOneShortBacklog(t *testing.T) {
	t.Parallel()
	const interval = 3 * time.Second
	n, client := newTestNetworkWithInterval(t, 16, interval), newLongIntervalClient(300, interval)
	n.runClients(20*interval, client)
	require.Less(t, client.maxLatency, 7*interval, "longest wait at the onset")
	n.runClients(20*interval, client)
	require.Less(t, client.maxLatency, 4*interval)
}
