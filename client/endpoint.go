package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

const (
	probeTimeout = 2 * time.Second
	// lagPollInterval is the period at which a node that is in use is asked whether it lags.
	lagPollInterval = 500 * time.Millisecond
	// epochPollInterval is the period at which any other available node is asked for its epoch.
	epochPollInterval = 5 * time.Second
	// A suspended node gets no requests while another is available. Its suspension grows by
	// suspensionFactor each time that it passes a probe and then delivers no receipt without a hedge.
	minSuspension    = 500 * time.Millisecond
	maxSuspension    = time.Minute
	suspensionFactor = 16
)

type dialFunc func(context.Context) (*Client, error)

// endpoint is a MultiClient's view of one node.
type endpoint struct {
	// failedAtNanos is the Unix time of the last call of suspend.
	failedAtNanos atomic.Int64

	// firstIndex is the lowest index with the same URL, and identifies the node.
	index, firstIndex int
	dial              dialFunc
	// connections are set once, by the holder of dialSlot. Each reconnects by itself.
	connections []atomic.Pointer[Client]
	dialSlot    *semaphore.Weighted

	isAvailable watch.Value[bool]
	// suspension is the time.Duration of the call of suspend that cleared isAvailable.
	suspension atomic.Int64
	// receiptCount counts the receipts that needed no hedge.
	receiptCount atomic.Uint64
	// wasCalled is set by runCall, and cleared at each lagPollInterval.
	wasCalled atomic.Bool
	// isSuspected means that the last transaction seemed to execute only through a hedge.
	isSuspected atomic.Bool

	// excessLatency is a time.Duration, and sampledAt the time of its last sample.
	excessLatency atomic.Int64
	sampledAt     latestTime
	// freeHedgedAt is the last hedge without a token of a request that was late at this node.
	freeHedgedAt latestTime
	// refusedAt is the last overload refusal, and deliveredAt the last receipt.
	refusedAt, deliveredAt latestTime
	// overloadedAt is the last time that over two thirds of the nodes of a route with this node were refusing.
	overloadedAt latestTime
}

func newEndpoint(index int, dial dialFunc, connectionCount int) *endpoint {
	return &endpoint{index: index, firstIndex: index, dial: dial, connections: make([]atomic.Pointer[Client], connectionCount), dialSlot: semaphore.NewWeighted(1)}
}

// maintainAvailability makes e available whenever it is not suspended and has passed a probe.
// It calls reportProbe after each probe, and when it returns.
func (e *endpoint) maintainAvailability(ctx context.Context, reportProbe func()) {
	defer reportProbe()
	for delay, previousDelay := time.Duration(0), time.Duration(0); concurrency.Sleep(ctx, delay); {
		isReady := e.probeStatus(ctx)
		reportProbe()
		delay = minSuspension
		if !isReady {
			continue
		}
		receiptCount := e.receiptCount.Load()
		e.isAvailable.Store(true)
		e.waitForSuspension(ctx)
		if delay = time.Duration(e.suspension.Load()); e.receiptCount.Load() == receiptCount {
			delay = min(max(delay, suspensionFactor*previousDelay), maxSuspension)
		}
		previousDelay = delay
	}
}

// waitForSuspension returns once e is suspended or ctx ends. It suspends a node that is in use and reports that it lags.
func (e *endpoint) waitForSuspension(ctx context.Context) {
	polledAt := time.Now()
	for isAvailable, changed := e.isAvailable.Watch(); isAvailable && ctx.Err() == nil; isAvailable, changed = e.isAvailable.Watch() {
		select {
		case <-time.After(lagPollInterval):
			wasCalled := e.wasCalled.Swap(false)
			if !wasCalled && time.Since(polledAt) < epochPollInterval {
				continue
			}
			polledAt = time.Now()
			if e.reportsLag(ctx) && wasCalled {
				e.suspend(minSuspension)
			}
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// reportsLag leaves a failure to the calls, which classify it. It requires a passed probe.
func (e *endpoint) reportsLag(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := e.connections[0].Load().fetchStatusAndEpochs(ctx)
	return err == nil && status.Late
}

func (e *endpoint) probeStatus(ctx context.Context) (isReady bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for index := range e.connections {
		connection, err := e.getConnection(ctx, index)
		if err != nil {
			return false
		}
		if status, err := connection.fetchStatusAndEpochs(ctx); err != nil || status.Syncing || status.Late {
			return false
		}
	}
	return true
}

func (e *endpoint) getConnection(ctx context.Context, index int) (connection *Client, err error) {
	if connection = e.connections[index].Load(); connection != nil {
		return connection, nil
	}
	if err := e.dialSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.dialSlot.Release(1)
	if connection = e.connections[index].Load(); connection == nil {
		connection, err = e.dial(ctx)
		e.connections[index].Store(connection)
	}
	return connection, err
}

// runCall suspends e if the error of call shows it to be faulty. A timeout or an overload does not:
// either is usually the same at every node.
func (e *endpoint) runCall(ctx context.Context, call func(*Client) error) error {
	e.wasCalled.Store(true)
	connection, err := e.getConnection(ctx, rand.IntN(len(e.connections)))
	if err == nil {
		err = call(connection)
	}
	switch {
	case errors.Is(err, ErrInvalidProof):
		e.suspend(maxSuspension)
	case IsRetryable(err) && !IsOverloaded(err) && !isTimeout(err):
		e.suspend(minSuspension)
	}
	return err
}

func isTimeout(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || hasCode(err, pinapi.CodeReceiptTimeout)
}

// isInOverload reports whether delays at e result from an overload of the network. Avoiding slow nodes would then move
// all traffic from one node to the next, which lags while the others are idle.
func (e *endpoint) isInOverload(now time.Time) bool {
	return e.overloadedAt.isAfter(now.Add(-estimateLifetime))
}

func (e *endpoint) suspend(duration time.Duration) {
	e.failedAtNanos.Store(time.Now().UnixNano())
	if e.isAvailable.Load() {
		e.suspension.Store(int64(duration))
		e.isAvailable.Store(false)
	}
}

func (e *endpoint) closeConnections() {
	for index := range e.connections {
		if connection := e.connections[index].Load(); connection != nil {
			connection.Close()
		}
	}
}
