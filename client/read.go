package client

import (
	"context"
	"sync"
	"time"
)

// readTolerance is the least time by which a read must exceed the mean to be hedged.
const readTolerance = 50 * time.Millisecond

// ReadHedged returns the result of read at a node of route. If that node is much slower than recent reads, or fails with a
// retryable error other than an overload, it also runs read at a second node, and returns the first answer.
// A budget limits such hedges to about a tenth of the reads. Like that of CallNode, the result is the unverified statement of one node.
//
// read must change nothing, must be safe to run twice at once, and must return soon after its context ends.
func ReadHedged[Result any](ctx context.Context, m *MultiClient, route Route, read func(ctx context.Context, nodeIndex int, connection *Client) (Result, error)) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	var last outcome
	if last.err = m.checkRoute(route); last.err != nil {
		return last.result, last.err
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, openCount, startTime := make(chan outcome, 2), 0, time.Now()
	startAttempt := func(node *endpoint) {
		openCount++
		attempts.Go(func() {
			var result Result
			err := node.runCall(ctx, func(connection *Client) (err error) {
				result, err = read(ctx, node.index, connection)
				return err
			})
			outcomes <- outcome{result, err}
		})
	}
	first := m.selectEndpoint(route, nil)
	startAttempt(first)
	hedgeTimer, hasSecond := time.NewTimer(m.readLatencies.getHedgeDelay(readTolerance)), false
	defer hedgeTimer.Stop()
	startSecond := func(isFree bool) {
		second := m.selectEndpoint(route, first)
		if !hasSecond && second.firstIndex != first.firstIndex && second.isAvailable.Load() && (isFree || m.readHedgeTokens.takeToken()) {
			hasSecond = true
			startAttempt(second)
		}
	}
	for openCount > 0 {
		select {
		case <-hedgeTimer.C:
			startSecond(false)
		case last = <-outcomes:
			openCount--
			switch {
			case last.err == nil:
				m.readLatencies.addSample(time.Since(startTime))
				m.readHedgeTokens.addReceipt()
				return last.result, nil
			case !IsRetryable(last.err) || ctx.Err() != nil:
				return last.result, last.err
			case !IsOverloaded(last.err):
				startSecond(true) // The failed node does no work for the read, so this adds no load.
			}
		}
	}
	return last.result, last.err
}
