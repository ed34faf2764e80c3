package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

func TestConfirmationWakesABoundedNumberOfReads(t *testing.T) {
	node := startNode(t)
	connection := node.server.DialInProcess()
	requireBoundedWaiters(t, node, func() error { return connection.Call(nil, "eth_blockNumber") })
}

func TestConfirmationWakesABoundedNumberOfRefusedSends(t *testing.T) {
	node := startNode(t)
	unfunded := &executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}
	raw := hexutil.Bytes(mustSucceed(node.signPayment(unfunded, common.Address{1}, 1, 1).MarshalBinary())(t))
	connection := node.server.DialInProcess()
	requireBoundedWaiters(t, node, func() error {
		err := connection.Call(nil, "eth_sendRawTransaction", raw)
		if reply, isReply := errors.AsType[ethrpc.Error](err); !isReply || reply.ErrorCode() != codeRefused {
			return fmt.Errorf("expected error code %d, got: %w", codeRefused, err)
		}
		return nil
	})
}

// requireBoundedWaiters runs more than maxConfirmationWaiters concurrent calls of sendRequest, which must all succeed.
func requireBoundedWaiters(t *testing.T, node *testNode, sendRequest func() error) {
	const requestCount = maxConfirmationWaiters + 100
	confirmed := make(chan struct{})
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
	var requests errgroup.Group
	for range requestCount {
		requests.Go(sendRequest)
	}
	require.Eventually(t, func() bool { return waiterCount.Load() >= maxConfirmationWaiters }, time.Minute, time.Millisecond)
	require.Never(t, isLimitExceeded.Load, leaseCheckInterval, time.Millisecond)
	close(confirmed)
	require.NoError(t, requests.Wait())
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
