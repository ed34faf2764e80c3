package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	blockInterval = 250 * time.Millisecond
	backlogLimit  = minNetworkBacklogLimit / executiontest.ValidatorCount
)

func (n *testNode) submitNonces(sender int, first, count uint64) {
	for nonce := first; nonce < first+count; nonce++ {
		n.submitTransaction(n.signTransfer(sender, nonce))
	}
}

func (n *testNode) commitBlocks(duration time.Duration) {
	for range duration / blockInterval {
		n.advanceTime(blockInterval)
		n.commitPayload(n.proposePayload(n.GetHeadPayload()))
	}
}

func newSlowNode(t *testing.T) *testNode {
	return newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.TransactionCount = 8 })
}

func TestCongestionRefusesAHotSenderButNoOtherAndThenEnds(t *testing.T) {
	const hotCount = 4 * backlogLimit
	node := newSlowNode(t)
	node.submitNonces(0, 0, hotCount)
	node.commitBlocks(congestionDelay)
	node.requireRefusal(node.signTransfer(0, hotCount), errCongested)

	other := node.submitTransaction(node.signTransfer(1, 0))
	node.commitBlocks(blockInterval)
	requireOutcome(t, other, nil)

	node.commitBlocks(3 * congestionHoldTime)
	node.submitNonces(0, hotCount, hotCount)
}

func TestRefusalsEndWithTheDelayBeforeTheHoldTime(t *testing.T) {
	node := newTestNode(t)
	node.submitNonces(0, 0, 2*backlogLimit)
	for range congestionDelay / blockInterval {
		node.advanceTime(blockInterval)
		node.commitPayload(node.NewPayload(node.GetHeadPayload(), nil).Seal())
	}
	node.requireRefusal(node.signTransfer(0, 2*backlogLimit), errCongested)
	node.commitBlocks(targetDelay + blockInterval)
	node.submitNonces(1, 0, 4*backlogLimit)
	node.advanceTime(minRefusalDelay)
	node.requireRefusal(node.signTransfer(1, 4*backlogLimit), errCongested)
}

func TestCongestionFromManySendersRefusesBeforeDecoding(t *testing.T) {
	node := newSlowNode(t)
	node.submitNonces(0, 0, 4*backlogLimit)
	node.commitBlocks(congestionDelay)
	admittedCount := priorityNonceCount
	for node.pool.congestion.admitSubmission(true) == nil {
		admittedCount++
	}
	require.Equal(t, backlogLimit, admittedCount)
	node.requireRefusal([]byte("not a transaction"), errCongested)
	node.submitNonces(0, 0, 4*backlogLimit) // Each is executed or pooled.
}

func TestSaturatedExecutionMakesASmallBacklogCongestion(t *testing.T) {
	for unexecutedCount, expected := range []error{nil, nil, errCongested} {
		node := newTestNode(t)
		node.pool.congestion.minLimit = minBacklogLimit
		node.finalizeSeries(uint64(unexecutedCount))
		for sender := 1; sender <= 4; sender++ {
			node.submitNonces(sender, 0, priorityNonceCount)
		}
		for range saturationWait / blockInterval {
			require.False(t, node.pool.congestion.isLimited.Load())
			node.advanceTime(blockInterval)
		}
		_, err := node.pool.Submit(node.signTransfer(5, 0))
		require.ErrorIs(t, err, expected, "%d unexecuted blocks", unexecutedCount)
	}
}

func TestFailedViewsPostponeCongestionByABoundedDelay(t *testing.T) {
	const hotCount = 4 * backlogLimit
	node := newSlowNode(t)
	node.submitNonces(0, 0, hotCount)
	for range (congestionDelay + maxFailedViewDelay) / (2 * blockInterval) {
		require.False(t, node.pool.congestion.isLimited.Load())
		node.pool.ObserveFailedView(blockInterval)
		node.advanceTime(blockInterval)
		node.commitBlocks(blockInterval)
	}
	node.requireRefusal(node.signTransfer(0, hotCount), errCongested)
}

func TestJunkPayloadCountsAsAFailedView(t *testing.T) {
	node := newTestNode(t)
	node.advanceTime(0)
	executeChild := func(skippedCount int) time.Duration {
		parent := node.GetHeadPayload()
		payload := node.NewPayload(parent, nil, slices.Repeat([][]byte{node.signTransfer(0, 1)}, skippedCount)...)
		payload.Timestamp = parent.Timestamp + protocol.Timestamp(blockInterval.Milliseconds())
		node.commitPayload(payload.Seal())
		return node.pool.congestion.sumFailedViewDelay()
	}
	require.Zero(t, executeChild(priorityNonceCount))
	require.Equal(t, blockInterval, executeChild(maxSenderNonces))
	node.advanceTime(historyDuration)
	require.Zero(t, executeChild(0))
}

func TestGapBetweenBlocksIsNotCongestion(t *testing.T) {
	node := newTestNode(t)
	for second := range uint64(5) {
		node.submitNonces(0, second*backlogLimit, backlogLimit)
		node.advanceTime(time.Second)
	}
	node.commitBlocks(congestionDelay)
	require.False(t, node.pool.congestion.isLimited.Load())
}

func TestEmptyBlocksAfterAnOutageAreNotCongestionAtOnce(t *testing.T) {
	node := newTestNode(t)
	node.submitNonces(0, 0, 2*backlogLimit)
	node.advanceTime(congestionDelay)
	for elapsed := time.Duration(0); elapsed < congestionDelay; elapsed += blockInterval {
		require.False(t, node.pool.congestion.isLimited.Load())
		node.commitPayload(node.NewPayload(node.GetHeadPayload(), nil).Seal())
		node.advanceTime(blockInterval)
	}
	require.True(t, node.pool.congestion.isLimited.Load())
}

func TestHotSenderBehindCensoringLeadersIsNotCongestion(t *testing.T) {
	const countPerBlock = 64
	node := newTestNode(t)
	for blockIndex := range uint64(4 * time.Second / blockInterval) {
		node.submitNonces(0, blockIndex*countPerBlock, countPerBlock)
		node.advanceTime(blockInterval)
		node.commitPayload(node.NewPayload(node.GetHeadPayload(), nil).Seal())
	}
	require.False(t, node.pool.congestion.isLimited.Load())
}

func TestTransactionsBehindANonceGapAreNotCongestion(t *testing.T) {
	node := newTestNode(t)
	node.submitNonces(0, 1, 2*backlogLimit)
	node.commitBlocks(2 * congestionDelay)
	node.submitNonces(1, 0, 2*backlogLimit)
}

func TestFullAdmissionQueueRefusesBeforeDecoding(t *testing.T) {
	node := newTestNode(t)
	require.True(t, node.pool.admissionQueue.TryAcquire(maxQueuedAdmissions))
	node.requireRefusal([]byte("not a transaction"), errAdmissionQueueFull)
}

func TestLargeBacklogIsCongestionWithoutAnyBlock(t *testing.T) {
	node := newTestNode(t)
	node.submitNonces(0, 0, minStallBacklog+1)
	node.now = node.now.Add(stallDelay)
	node.requireRefusal(node.signTransfer(0, minStallBacklog+1), errCongested)
}
