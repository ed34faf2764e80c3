package lend

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// pausedNode answers delay after resumed is closed.
type pausedNode struct {
	Node
	resumed chan struct{}
	delay   time.Duration
}

func (n pausedNode) PendingNonceAt(ctx context.Context, _ common.Address) (uint64, error) {
	select {
	case <-n.resumed:
		concurrency.Sleep(ctx, n.delay)
	case <-ctx.Done():
	}
	return 0, ctx.Err()
}

func TestPollsWaitOnceForAHangingNodeAndAgainAfterItsReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fast, slow := pausedNode{resumed: make(chan struct{}), delay: time.Millisecond}, pausedNode{resumed: make(chan struct{}), delay: time.Second}
		close(fast.resumed)
		group := NewNodeGroup(slow, fast)
		requirePoll := func(expectedCount int, expectedDuration time.Duration) {
			t.Helper()
			startTime := time.Now()
			nonces, err := pollNodes(t.Context(), group, func(ctx context.Context, node Node) (uint64, error) {
				return node.PendingNonceAt(ctx, common.Address{})
			})
			require.NoError(t, err)
			require.Len(t, nonces, expectedCount)
			require.Equal(t, expectedDuration, time.Since(startTime))
		}
		requirePoll(1, fast.delay+confirmationTimeout)
		requirePoll(1, 2*fast.delay+remainingRepliesTimeout)
		close(slow.resumed)
		time.Sleep(2 * slow.delay)
		requirePoll(2, slow.delay)
	})
}
