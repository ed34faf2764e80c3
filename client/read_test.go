package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const readLatency = 100 * time.Millisecond

// readWithBehavior reads at node 0, which is slower by the lag of behavior and returns its error. It returns the index of
// the node that answered.
func (n *simulatedNetwork) readWithBehavior(route Route, behavior nodeBehavior) (nodeIndex int, latency time.Duration, attemptCount int64, err error) {
	var attempts atomic.Int64
	startTime := time.Now()
	route.PreferredIndex = new(0)
	nodeIndex, err = ReadHedged(n.t.Context(), n.client, route, func(ctx context.Context, nodeIndex int, _ *Client) (int, error) {
		attempts.Add(1)
		own := behavior
		if nodeIndex != 0 {
			own = nodeBehavior{}
		}
		if !concurrency.Sleep(ctx, readLatency+own.lag) {
			return 0, ctx.Err()
		}
		return nodeIndex, own.err
	})
	return nodeIndex, time.Since(startTime), attempts.Load(), err
}

func TestReadGoesToASecondNodeOnlyIfThatCanHelp(t *testing.T) {
	for name, test := range map[string]struct {
		route           Route
		behavior        nodeBehavior
		expectedIndex   int
		expectedLatency time.Duration
	}{
		"healthy":     {Route{}, nodeBehavior{}, 0, readLatency},
		"slow":        {Route{}, nodeBehavior{lag: time.Minute}, 1, 2*readLatency + readTolerance},
		"only node":   {Route{NodeIndexes: []int{0}}, nodeBehavior{lag: time.Second}, 0, readLatency + time.Second},
		"syncing":     {Route{}, nodeBehavior{err: &nodeError{Code: pinapi.CodeSyncing}}, 1, 2 * readLatency},
		"overloaded":  {Route{}, nodeBehavior{err: &nodeError{Code: pinapi.CodeOverloaded}}, 0, readLatency},
		"final error": {Route{}, nodeBehavior{err: &nodeError{Code: pinapi.CodeInvalidParams}}, 0, readLatency},
	} {
		runSimulation(t, 2, 1, 1, func(t *testing.T, n *simulatedNetwork) {
			_, _, _, err := n.readWithBehavior(Route{}, nodeBehavior{})
			require.NoError(t, err)
			nodeIndex, latency, attemptCount, err := n.readWithBehavior(test.route, test.behavior)
			require.Equal(t, []any{test.expectedIndex, test.expectedLatency, int64(test.expectedIndex + 1)}, []any{nodeIndex, latency, attemptCount}, name)
			require.Equal(t, test.expectedIndex == 0 && test.behavior.err != nil, err != nil, name)
		})
	}
}

func TestHedgedReadsStayWithinTheirBudget(t *testing.T) {
	runSimulation(t, 2, 1, 1, func(t *testing.T, n *simulatedNetwork) {
		const readCount = 500
		var totalCount int64
		for range readCount {
			n.client.readLatencies.mean.Store(int64(readLatency)) // Every read is then late.
			n.client.readLatencies.deviation.Store(0)
			_, _, attemptCount, err := n.readWithBehavior(Route{}, nodeBehavior{lag: time.Second})
			require.NoError(t, err)
			totalCount += attemptCount
		}
		require.InDelta(t, readCount+initialHedgeTokens+readCount/receiptsPerHedge, totalCount, 1)
	})
}
