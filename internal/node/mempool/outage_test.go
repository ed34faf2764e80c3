package mempool

import (
	"testing"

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
