package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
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
		payload := node.NewPayload(parent, nil, pools[order[0]].SelectTransactions(parent, parent.Timestamp+executiontest.BlockInterval)...).Seal()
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

func TestSubmissionReachesOnlyTheLeader(t *testing.T) {
	n := newTestNetwork(t, 7)
	n.isStalled = true
	raw := n.submitTransaction(6, mempooltest.Transaction{})
	n.runFor(proposalTimeout)
	require.Equal(t, []quorum.ValidatorIndex{0, 6}, n.listHolders(raw))
}

func TestRetryRepairsALostBatch(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.isDropped = func(testMessage) bool { return true }
	raw := n.submitTransaction(3, mempooltest.Transaction{})
	n.runFor(2 * blockInterval)
	n.isDropped = func(message testMessage) bool { return message.getKind() != KindForwarded }
	n.runFor(2 * retryInterval)
	require.True(t, n.isExecuted(raw))
}

func TestLeaderChangeForwardsTheTransactionsOfDiscardedProposals(t *testing.T) {
	n := newTestNetwork(t, 7)
	raw := n.submitTransaction(6, mempooltest.Transaction{})
	n.runFor(blockInterval + linkDelay)
	require.Equal(t, [][]byte{raw}, n.tip.Transactions)
	n.changeLeader(4)
	n.runFor(blockInterval + linkDelay + finalizationDelay)
	require.True(t, n.isExecuted(raw))
}

func TestRetriesBehindAGapStopUntilTheSenderAdvances(t *testing.T) {
	n := newTestNetwork(t, 4)
	gapped := n.submitTransaction(3, mempooltest.Transaction{Nonce: 2})
	n.runFor(gapTimeout)
	require.Contains(t, n.listHolders(gapped), n.leaders[0])
	n.runFor(peerLifetime + retryInterval)
	require.NotContains(t, n.listHolders(gapped), n.leaders[0])
	n.submitTransaction(2, mempooltest.Transaction{Nonce: 0})
	n.runFor(2 * retryInterval)
	require.Contains(t, n.listHolders(gapped), n.leaders[0])
}

func TestSubmissionSurvivesAChangeOfEpoch(t *testing.T) {
	node := newTestNode(t)
	var leaders watch.Value[[]quorum.ValidatorIndex]
	leaders.Store([]quorum.ValidatorIndex{0})
	pools, raw := startPools(t, node, &leaders), node.signTransfer(0, 0)
	submission, err := pools[1].SubmitTracked(raw)
	require.NoError(t, err)
	pools[1].ObservePayload(node.NewPayload(node.GetHeadPayload(), nil, raw).Seal())

	next := p2ptest.NewCluster(t, node.Fixture)
	slices.Reverse(pools)
	for index, pool := range pools {
		pool.EnterEpoch(node.Network, quorum.ValidatorIndex(index), next.Meshes[index])
	}
	next.Start()
	require.Eventually(t, func() bool { return pools[0].GetPendingTransaction(submission.Hash()) != nil }, testTimeout, time.Millisecond)
	node.ExecuteBlock(nil, raw)
	<-submission.Done()
	require.NoError(t, submission.Err())
}

func TestNewLinkToTheLeaderRepeatsLostBatches(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.isDropped = func(testMessage) bool { return true }
	raw := n.submitTransaction(3, mempooltest.Transaction{})
	n.runFor(2 * linkDelay)
	n.isDropped = nil
	n.nodes[3].ObserveConnection(0)
	n.runFor(2 * linkDelay)
	require.Contains(t, n.listHolders(raw), n.leaders[0])
}

// recordForwarded submits 300 transactions of 20 KB from firstNonce on to node, the highest nonce first. It drops all
// messages, and returns the transactions that node sends to the leader in each of 5 retry intervals.
func (n *testNetwork) recordForwarded(node *networkNode, firstNonce uint64) (intervals [5][][]byte) {
	for offset := range uint64(300) {
		if _, err := node.Submit(n.ledger.NewTransaction(mempooltest.Transaction{Nonce: firstNonce + 299 - offset, DataBytes: 20_000})); err != nil {
			require.ErrorIs(n.t, err, ErrOverloaded)
		}
	}
	for index := range intervals {
		n.isDropped = func(message testMessage) bool {
			if kind, items, _ := DecodeMessage(message.encoding); kind == KindForwarded && message.to == n.leaders[0] {
				intervals[index] = append(intervals[index], items...)
			}
			return true
		}
		n.runFor(retryInterval)
	}
	return intervals
}

func TestEveryRetrySpendsItsBudgetOnTheLowestNonces(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	intervals := n.recordForwarded(n.nodes[3], 0)
	for _, retried := range intervals[2:] {
		require.NotEmpty(t, retried)
		for nonce, raw := range retried {
			require.EqualValues(t, nonce, n.nodes[3].table.findEncoding(raw).nonce)
		}
		require.LessOrEqual(t, len(slices.Concat(retried...)), 2<<20, "retried bytes")
	}

	n.isDropped = nil
	clear(n.maxWaits)
	n.runFor(4 * retryInterval)
	require.Empty(t, n.nodes[3].table.accounts, "submissions beyond the first retry must execute too")
	require.Less(t, slices.Max(n.maxWaits[:3]), inclusionDeadline)
}

func TestFollowerForwardsNoFasterThanItsUpstreamReads(t *testing.T) {
	t.Parallel()
	const upstreamBytesPerSecond = 2 << 20
	n := newTestNetwork(t, 4)
	follower := n.nodes[3]
	follower.EnterEpoch(n.network, 4) // This index is outside the validator set.
	intervals := n.recordForwarded(follower, 1)
	require.LessOrEqual(t, len(slices.Concat(slices.Concat(intervals[:]...)...)), len(intervals)*upstreamBytesPerSecond, "forwarded bytes")
	require.GreaterOrEqual(t, len(slices.Concat(intervals[:]...)), 300, "forwarded transactions")
}
