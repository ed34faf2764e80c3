package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutageAfterAShortCongestionCausesNoRefusal(t *testing.T) {
	node := newTestNode(t)
	node.pool.congestedAt = node.now
	queued := rankedEntry{entry: new(entry), duration: maxQueueDelay / 2}
	node.pool.backlog = newBacklog([]rankedEntry{queued})
	node.pool.capacity.blocks = []blockUsage{{executedAt: node.now, levels: []tipLevel{{tip: 0, duration: 1}}}}
	node.pool.payloads.lastFinalizedAt = node.now
	require.ErrorIs(t, node.pool.checkBacklog(rank{sequence: 1}), ErrOverloaded)
	node.now = node.now.Add(outageTime)
	require.NoError(t, node.pool.checkBacklog(rank{sequence: 1}))
}

func TestOneStalledBlockDoesNotSetTheSlowdown(t *testing.T) {
	capacity := newCapacityModel(Config{BlockInterval: blockInterval})
	stalled := blockUsage{measuredTime: 5 * time.Second, accrualTime: 3 * time.Millisecond}
	capacity.addBlock(stalled, nil)
	require.LessOrEqual(t, capacity.slowdownPercent, int64(500))
	capacity.addBlock(stalled, nil)
	require.Greater(t, capacity.slowdownPercent, int64(30_000), "slowdown after two slow blocks")
}

func TestLargeBacklogIsRefusedWithoutAnyBlock(t *testing.T) {
	t.Parallel()
	n, client := newTestNetwork(t, 4), newClient(90, 1, time.Millisecond)
	n.runClients(time.Second, client)
	n.isStalled, client.countPerStep = true, 40 // Each node gets the capacity of the network.
	n.runClients(maxQueueDelay*3/4, client)
	require.Zero(t, client.refusedCount)
	n.runClients(maxQueueDelay/2, client)
	require.Positive(t, client.refusedCount)
}

func TestWaitingTipCoversSubmissionsBehindEmptyBlocks(t *testing.T) {
	node := newTestNode(t)
	node.submitTransaction(node.signTransfer(0, 0))
	node.submitTransaction(node.signTransfer(1, 1, raiseFees(50))) // It follows a nonce gap.
	node.advanceTime(sweepInterval)
	require.Nil(t, node.pool.GetWaitingTip())
	node.advanceTime(congestionWait)
	require.EqualValues(t, 100, node.pool.GetWaitingTip().Int64())
}
