package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/propertytest"
	"github.com/pinchain/pinchain/internal/quorum"
)

func (n *testNode) signTransfers(sender int, count uint64) (transfers [][]byte) {
	for nonce := range count {
		transfers = append(transfers, n.signTransfer(sender, nonce))
	}
	return transfers
}

func TestLeaderOrdersTheValidatedPartOfABacklog(t *testing.T) {
	node := newTestNode(t)
	recent, oldest := node.signTransfers(0, 4*chunkSize), node.signTransfers(1, 4*chunkSize)
	node.queueWithAge(1, 0, recent...)
	// The higher nonces arrive first, as they do if a retry follows new submissions.
	node.queueWithAge(2, time.Second, oldest[2*chunkSize:]...)
	node.queueWithAge(2, 2*time.Second, oldest[:2*chunkSize]...)
	for range 4 {
		require.True(t, node.pool.admitNextChunk())
	}
	require.ElementsMatch(t, slices.Concat(recent[:chunkSize], oldest[:3*chunkSize]), node.pool.SelectTransactions(node.GetHeadPayload()))
}

func TestLeaderValidatesNothingThatWasOrderedWhileItWasQueued(t *testing.T) {
	node := newTestNode(t)
	transfers := node.signTransfers(0, 2)
	node.queueWithAge(1, 0, transfers...)
	node.now = node.now.Add(time.Millisecond)
	proposal := node.NewPayload(node.GetHeadPayload(), nil, transfers[0]).Seal()
	node.pool.ObservePayload(proposal)
	require.True(t, node.pool.admitNextChunk())
	require.Equal(t, 1, node.pool.table.usage.entryCount)
	require.Equal(t, transfers[1:], node.pool.SelectTransactions(proposal))

	node.forwardTransactions(1, transfers...)
	require.Equal(t, transfers, node.pool.SelectTransactions(node.GetHeadPayload()), "retry after the proposal has failed")
}

func TestClaimedAgesTakeAtMostHalfOfTheValidation(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		peerCount, now := rapid.IntRange(1, 20).Draw(t, "peer count"), time.Now()
		queued := newInbox(peerCount)
		for peer := range quorum.ValidatorIndex(peerCount) {
			age := time.Duration(rapid.Int64Range(0, int64(maxAge)).Draw(t, "age"))
			queued.addItems(peer, slices.Repeat([]batchItem{{[]byte{1}, age}}, 2*peerCount*chunkSize), now)
		}
		isServed := make(map[quorum.ValidatorIndex]bool)
		for range 2 * peerCount {
			peer, chunk := queued.takeChunk(now)
			require.Len(t, chunk, chunkSize)
			isServed[peer] = true
		}
		require.Len(t, isServed, peerCount)
	})
}

func TestInboxBoundsEachPeerAndDropsWhatARetryHasSuperseded(t *testing.T) {
	queued, now := newInbox(3), time.Now()
	queued.addItems(0, slices.Repeat([]batchItem{{raw: []byte{1}}}, maxInboxEntries+1), now)
	queued.addItems(1, slices.Repeat([]batchItem{{raw: make([]byte, maxInboxBytes/2)}}, 3), now)
	require.Len(t, queued.queues[0].items, maxInboxEntries)
	require.Len(t, queued.queues[1].items, 2)

	now = now.Add(retryTimeout)
	queued.addItems(2, []batchItem{{raw: []byte{2}}}, now)
	peer, chunk := queued.takeChunk(now)
	require.EqualValues(t, 2, peer)
	require.Equal(t, []inboxItem{{[]byte{2}, now, now}}, chunk)
	_, chunk = queued.takeChunk(now)
	require.Empty(t, chunk)
	for _, queue := range queued.queues {
		require.Zero(t, queue.usage)
	}
}
