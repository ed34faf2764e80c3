package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/propertytest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
	"github.com/pinchain/pinchain/internal/watch"
)

const testTimeout = time.Minute

// startPools runs one connected pool for each validator. They share the chain of node.
func startPools(t *testing.T, node *testNode, leaders *watch.Value[[]quorum.ValidatorIndex]) (pools []*Pool) {
	var group errgroup.Group
	for index, mesh := range node.cluster.Meshes {
		pool := node.newPool(index, mesh, func(int) []quorum.ValidatorIndex { return leaders.Load() })
		group.Go(func() error { return pool.Run(t.Context()) })
		pools = append(pools, pool)
	}
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	node.cluster.Start()
	return pools
}

func TestEntryNodeForwardsToNextLeadersAndRetriesWithLaterOnes(t *testing.T) {
	node := newTestNode(t)
	var leaders watch.Value[[]quorum.ValidatorIndex]
	leaders.Store([]quorum.ValidatorIndex{1, 0, 2, 3})
	pools := startPools(t, node, &leaders)
	hasCopy := func(pool *Pool, raw []byte) bool { return pool.GetPendingTransaction(crypto.Keccak256Hash(raw)) != nil }
	waitUntil := func(condition func() bool) { require.Eventually(t, condition, testTimeout, time.Millisecond) }
	sendOnce := func(raw []byte) { pools[0].sendToLeaders([]batchItem{{raw: raw}}, leaderFanout) }

	// Only a submission is retried, and only a retry reaches the fourth leader.
	sentOnce, submitted := node.signTransfer(0, 0), node.signTransfer(1, 0)
	sendOnce(sentOnce)
	_, err := pools[0].Submit(submitted)
	require.NoError(t, err)
	waitUntil(func() bool {
		return hasCopy(pools[1], submitted) && hasCopy(pools[2], submitted) && hasCopy(pools[3], submitted)
	})
	require.False(t, hasCopy(pools[3], sentOnce))

	node.cluster.StopMesh(1)
	waitUntil(func() bool {
		sendOnce(sentOnce)
		return hasCopy(pools[3], sentOnce)
	})
}

func TestSubmissionReachesTheNextLeadersWithoutARetry(t *testing.T) {
	node := newTestNode(t)
	var leaders watch.Value[[]quorum.ValidatorIndex]
	pools := startPools(t, node, &leaders)
	entryPool := pools[0]
	entryPool.retryLimiter.SetBurst(0)
	leaders.Store([]quorum.ValidatorIndex{1, 0, 2, 3})
	isPooled := func(index int, raw []byte) bool {
		return pools[index].GetPendingTransaction(crypto.Keccak256Hash(raw)) != nil
	}
	// A link keeps its order, so a marker proves that it is connected and has delivered all earlier batches.
	sendMarker := func(marker []byte) {
		require.Eventually(t, func() bool {
			entryPool.sendToLeaders([]batchItem{{raw: marker}}, retryFanout)
			return isPooled(1, marker) && isPooled(2, marker) && isPooled(3, marker)
		}, testTimeout, time.Millisecond)
	}

	sendMarker(node.signTransfer(1, 0))
	submitted := node.signTransfer(0, 0)
	_, err := entryPool.Submit(submitted)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return isPooled(1, submitted) && isPooled(2, submitted) }, testTimeout, time.Millisecond)
	sendMarker(node.signTransfer(2, 0))
	require.False(t, isPooled(3, submitted))
}

func TestHotKeyEnteringAtAllValidatorsIsExecutedInOrder(t *testing.T) {
	const transactionCount = 400
	node := newTestNode(t)
	var leaders watch.Value[[]quorum.ValidatorIndex]
	leaders.Store([]quorum.ValidatorIndex{0, 1, 2, 3})
	pools := startPools(t, node, &leaders)
	var clients errgroup.Group
	submissions := make([]*Submission, transactionCount)
	for nonce := range slices.Backward(submissions) {
		raw := node.signTransfer(0, uint64(nonce))
		clients.Go(func() (err error) {
			submissions[nonce], err = pools[nonce%len(pools)].SubmitTracked(raw)
			return err
		})
	}
	require.NoError(t, clients.Wait())

	deadline := time.Now().Add(testTimeout)
	for slices.ContainsFunc(submissions, func(submission *Submission) bool { return !isDone(submission) }) {
		require.True(t, time.Now().Before(deadline), "submissions are still open")
		order, parent := leaders.Load(), node.GetHeadPayload()
		payload := node.NewPayload(parent, nil, pools[order[0]].SelectTransactions(parent)...).Seal()
		leaders.Store(slices.Concat(order[1:], order[:1]))
		for _, pool := range pools {
			pool.FinalizePayload(payload)
		}
		require.Empty(t, node.ExecutePayload(payload).Skipped)
	}
	for _, submission := range submissions {
		requireOutcome(t, submission, nil)
	}
}

func TestRetryIsDueByHeightOrTimeUnlessOrdered(t *testing.T) {
	node := newTestNode(t)
	ordered, censored := node.signTransfer(0, 0), node.signTransfer(1, 0)
	node.submitTransaction(ordered)
	node.submitTransaction(censored)
	require.Equal(t, [][]byte{ordered, censored}, listRawTransactions(node.pool.takeUnsent()))
	requireOverdue := func(expected ...[]byte) {
		t.Helper()
		require.Equal(t, expected, node.takeOverdue())
	}
	first := node.finalizeChild(node.GetHeadPayload())
	requireOverdue()
	node.finalizeChild(first, ordered)
	requireOverdue(censored)
	requireOverdue()
	node.now = node.now.Add(retryTimeout)
	requireOverdue(censored)
}

func TestFailedViewRetriesAllButFinalizedTransactionsWithTheirAge(t *testing.T) {
	const age = retryTimeout / 2
	node := newTestNode(t)
	finalized, discarded, unordered := node.signTransfer(0, 0), node.signTransfer(1, 0), node.signTransfer(2, 0)
	for _, raw := range [][]byte{finalized, discarded, unordered} {
		node.submitTransaction(raw)
	}
	parent := node.finalizeChild(node.GetHeadPayload(), finalized)
	node.pool.ObservePayload(node.NewPayload(parent, nil, discarded).Seal())
	node.pool.takeUnsent()
	node.now = node.now.Add(age)
	require.Empty(t, node.takeOverdue())

	node.pool.ObserveFailedView(age)
	node.pool.applyFailedViews()
	overdue, _ := node.pool.takeOverdue()
	require.Equal(t, []batchItem{{discarded, age}, {unordered, age}}, overdue)
	parent = node.finalizeChild(parent)
	require.Empty(t, node.takeOverdue())
	node.finalizeChild(parent)
	require.Equal(t, [][]byte{discarded, unordered}, node.takeOverdue(), "two more leaders have proposed")
}

// takeRetries returns the transactions of the next retry by timeout.
func (n *testNode) takeRetries() [][]byte {
	n.pool.takeUnsent()
	n.now = n.now.Add(retryTimeout)
	return n.takeOverdue()
}

func TestEveryRetrySpendsItsBudgetOnTheLowestNonces(t *testing.T) {
	node := newTestNode(t)
	for nonce := range uint64(8) {
		node.submitTransaction(node.signTransfer(0, 7-nonce))
	}
	node.submitNonces(1, 0, 1)
	expected := [][]byte{node.signTransfer(0, 0), node.signTransfer(1, 0), node.signTransfer(0, 1)}
	budget := len(slices.Concat(expected...))
	node.pool.retryLimiter = rate.NewLimiter(rate.Limit(2*budget), budget)
	for range 3 {
		require.Equal(t, expected, node.takeRetries())
	}
}

func TestRetriesBehindAGapStopUntilTheSenderAdvances(t *testing.T) {
	const gapCount = 2 * priorityNonceCount
	node := newTestNode(t)
	node.submitNonces(0, gapCount, 2)
	node.submitNonces(0, 2*gapWindow, 1)
	node.submitNonces(1, 0, gapCount)
	require.Len(t, node.takeRetries(), 2+gapCount)
	node.now = node.now.Add(gapTimeout)
	require.Len(t, node.takeRetries(), gapCount)
	node.commitPayload(node.finalizeChild(node.GetHeadPayload(), node.signTransfer(0, 0)))
	require.Len(t, node.takeRetries(), 2+gapCount)
}

func TestBatchesRoundTripWithinTheMessageLimit(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var items, decoded []batchItem
		for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 56, 512, 70_000, maxTransactionBytes}), 0, 3).Draw(t, "sizes") {
			count := rapid.IntRange(1, min(2*maxBatchBytes/size, 2*maxBatchTransactions)).Draw(t, "count")
			age := rapid.SampledFrom([]time.Duration{0, time.Millisecond, maxAge}).Draw(t, "age")
			items = append(items, slices.Repeat([]batchItem{{make([]byte, size), age}}, count)...)
		}
		for _, message := range encodeBatches(items) {
			require.LessOrEqual(t, len(message), maxBatchMessageBytes)
			batch, err := decodeBatch(message)
			require.NoError(t, err)
			decoded = append(decoded, batch...)
		}
		require.Equal(t, items, decoded)
	})
}

func TestBatchStatesAtMostTheMaximumAge(t *testing.T) {
	decoded, err := decodeBatch(encodeBatches([]batchItem{{[]byte{1}, submissionLifetime}})[0])
	require.NoError(t, err)
	require.Equal(t, []batchItem{{[]byte{1}, maxAge}}, decoded)
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(protocol.MustEncodeRLP([][]byte{{1}, {2, 3}}))
	f.Add(protocol.MustEncodeRLP([][]byte{{1}, {2, 3, 4}}))
	f.Add(protocol.MustEncodeRLP([][]byte{{1}}))
	f.Add(protocol.MustEncodeRLP(make([][]byte, 2*(maxBatchTransactions+1))))
	f.Add([]byte{0xc1, 0xc0})
	f.Add([]byte{0xc0, 0x00})
	f.Fuzz(func(t *testing.T, message []byte) {
		if items, err := decodeBatch(message); err == nil {
			require.LessOrEqual(t, len(items), maxBatchTransactions)
			var elements []any
			for _, item := range items {
				require.LessOrEqual(t, item.age, maxAge)
				elements = append(elements, item.raw, uint64(item.age.Milliseconds()))
			}
			require.Equal(t, message, protocol.MustEncodeRLP(elements))
		}
	})
}
