package rpc

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConfirmationWakesABoundedNumberOfReads(t *testing.T) {
	const readCount = maxConfirmationWaiters + 100
	node, confirmed := startNode(t), make(chan struct{})
	var waiterCount atomic.Int64
	var isLimitExceeded atomic.Bool
	node.waitForConfirmation.Store(func(ctx context.Context, _ time.Time) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		defer waiterCount.Add(-1)
		if waiterCount.Add(1) > maxConfirmationWaiters {
			isLimitExceeded.Store(true)
		}
		select {
		case <-confirmed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	var reads errgroup.Group
	connection := node.server.DialInProcess()
	for range readCount {
		reads.Go(func() error { return connection.Call(nil, "eth_blockNumber") })
	}
	require.Eventually(t, func() bool { return waiterCount.Load() >= maxConfirmationWaiters }, time.Minute, time.Millisecond)
	require.Never(t, isLimitExceeded.Load, leaseCheckInterval, time.Millisecond)
	close(confirmed)
	require.NoError(t, reads.Wait())
}
