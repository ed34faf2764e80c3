package rpc

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/watch"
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

func TestConfirmedReadDoesNotWaitBehindLaterReads(t *testing.T) {
	node := startNode(t, func(config *Config) { config.Now = time.Now })
	var confirmedTime watch.Value[time.Time]
	var arrivalCount atomic.Int64
	node.waitForConfirmation.Store(func(ctx context.Context, arrivalTime time.Time) error {
		if errors.Is(ctx.Err(), context.Canceled) {
			arrivalCount.Add(1)
		}
		_, err := confirmedTime.WaitUntil(ctx, arrivalTime.Before)
		return err
	})
	connection := node.server.DialInProcess()
	startReads := func(readCount int64) *errgroup.Group {
		var reads errgroup.Group
		arrivalCount.Store(0)
		for range readCount {
			reads.Go(func() error { return connection.Call(nil, "eth_blockNumber") })
		}
		require.Eventually(t, func() bool { return arrivalCount.Load() == readCount }, time.Minute, time.Millisecond)
		time.Sleep(leaseCheckInterval) // A read is counted before it enters the queue.
		return &reads
	}
	earlierReads := startReads(maxConfirmationWaiters + 1)
	roundTime := time.Now()
	laterReads := startReads(maxConfirmationWaiters)
	confirmedTime.Store(roundTime)
	require.NoError(t, earlierReads.Wait())
	confirmedTime.Store(time.Now())
	require.NoError(t, laterReads.Wait())
}
