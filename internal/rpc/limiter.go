package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/client/pinapi"
)

// limiter bounds one class of requests: at most maxAdmitted are in progress, of which the workers
// run some and the rest wait in arrival order.
type limiter struct {
	name        string
	maxAdmitted int64
	admitted    *semaphore.Weighted
	workers     chan struct{}
}

func newLimiter(name string, workerCount, maxAdmitted int64) *limiter {
	return &limiter{name: name, maxAdmitted: maxAdmitted, admitted: semaphore.NewWeighted(maxAdmitted), workers: make(chan struct{}, workerCount)}
}

// acquireSlot waits for a worker. After it returns nil the caller must call releaseSlot.
func (l *limiter) acquireSlot(ctx context.Context) (err error) {
	if !l.admitted.TryAcquire(1) {
		return newError(pinapi.CodeOverloaded, "node is overloaded: %d %s are in progress", l.maxAdmitted, l.name)
	}
	select {
	case l.workers <- struct{}{}:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(queueTimeout):
		err = newError(pinapi.CodeOverloaded, "node is overloaded: the request waited %v behind other %s", queueTimeout, l.name)
	}
	l.admitted.Release(1)
	return err
}

func (l *limiter) releaseSlot() {
	<-l.workers
	l.admitted.Release(1)
}

// drainRequests refuses every later request, and waits for those in progress.
func (l *limiter) drainRequests() {
	_ = l.admitted.Acquire(context.Background(), l.maxAdmitted) // fails only when its context ends
}

// serveRequest runs handle in a slot of limiter. The result is encoded in the slot too, because
// for large results that is most of the work.
func (s *Server) serveRequest(ctx context.Context, limiter *limiter, handle func(context.Context) (any, error)) (json.RawMessage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	if err := limiter.acquireSlot(ctx); err != nil {
		return nil, s.convertError(err)
	}
	defer limiter.releaseSlot()
	result, err := handle(ctx)
	if errors.Is(err, errNullResult) {
		return json.RawMessage("null"), nil
	}
	if err != nil {
		return nil, s.convertError(err)
	}
	return json.Marshal(result)
}

// serveRead is serveRequest for a read of the certified chain, which ends after readTimeout.
func (s *Server) serveRead(ctx context.Context, limiter *limiter, read func(context.Context, snapshot) (any, error)) (json.RawMessage, error) {
	defer s.enterReadWindow(ctx)()
	return s.serveRequest(ctx, limiter, func(ctx context.Context) (any, error) {
		if err := s.config.Checkpoints.CheckCurrent(); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		return read(ctx, s.takeSnapshot())
	})
}

// serveLookup serves a read of a few records.
func (s *Server) serveLookup(ctx context.Context, read func(snapshot) (any, error)) (json.RawMessage, error) {
	return s.serveRead(ctx, s.lookups, func(_ context.Context, chain snapshot) (any, error) { return read(chain) })
}

// serveScan serves a read that runs the EVM, or whose cost grows with a range or a list.
func (s *Server) serveScan(ctx context.Context, read func(context.Context, snapshot) (any, error)) (json.RawMessage, error) {
	return s.serveRead(ctx, s.scans, read)
}
