package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// handler returns the result of a method.
type handler func(context.Context) (any, error)

// admitRequest runs handle unless the server is stopping, and converts its results into a reply.
func (s *Server) admitRequest(ctx context.Context, handle handler) (json.RawMessage, error) {
	if !s.storeUse.TryRLock() {
		return nil, s.convertError(context.Canceled)
	}
	defer s.storeUse.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	switch encoding, err := encodeResult(ctx, handle); {
	case errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), jsonrpc.ErrOutOfMemory):
		return nil, s.convertError(jsonrpc.ErrOutOfMemory)
	case errors.Is(err, errNullResult):
		return json.RawMessage("null"), nil
	case err != nil:
		return nil, s.convertError(err)
	default:
		return encoding, nil
	}
}

// admitRead is admitRequest for a read that needs the lease. After a pause, handle may run again once it has failed.
func (s *Server) admitRead(ctx context.Context, handle handler) (json.RawMessage, error) {
	return s.admitRequest(ctx, func(ctx context.Context) (result any, err error) {
		err = s.retryAfterPause(ctx, func() (err error) {
			result, err = handle(ctx)
			return err
		})
		return result, err
	})
}

// runOnWorker encodes the result on the worker too, because for large results that is most of the work.
// handle may run again after it has failed; see fairshare.Pool.RunTask.
func (s *Server) runOnWorker(ctx context.Context, handle handler) (json.RawMessage, error) {
	return runInPool(ctx, s.workers, handle)
}

func runInPool(ctx context.Context, workers *fairshare.Pool, handle handler) (encoding json.RawMessage, err error) {
	err = workers.RunTask(ctx, jsonrpc.GetClient(ctx), func(ctx context.Context) error {
		encoding, err = encodeWithTimeout(ctx, handle)
		return err
	})
	return encoding, err
}

// encodeWithTimeout applies readTimeout. Its error is final unless a pause of the process used up that time,
// which a late timer in the middle shows.
func encodeWithTimeout(ctx context.Context, handle handler) (json.RawMessage, error) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var wasRunning atomic.Bool
	defer time.AfterFunc(readTimeout/2, func() { wasRunning.Store(time.Since(startTime) < readTimeout*3/4) }).Stop()
	encoding, err := encodeResult(ctx, handle)
	if errors.Is(err, context.DeadlineExceeded) && time.Since(startTime) >= readTimeout && !wasRunning.Load() {
		return nil, errkind.Unavailablef("this node was paused during the request")
	}
	return encoding, err
}

// serveStatus serves a status method, whose cost no argument or transaction controls. It is charged to the transport's throttle
// and uses no worker, so that a queue of reads does not make the node appear down. It is answered while the node is syncing too.
func (s *Server) serveStatus(ctx context.Context, handle handler) (json.RawMessage, error) {
	if err := jsonrpc.ChargeTime(ctx, statusCost); err != nil {
		return nil, err
	}
	return s.admitRequest(ctx, handle)
}

// serveRequest serves a read that is answered while the node is syncing too.
func (s *Server) serveRequest(ctx context.Context, handle handler) (json.RawMessage, error) {
	return s.admitRequest(ctx, func(ctx context.Context) (any, error) { return s.runOnWorker(ctx, handle) })
}

// chainReader returns the result of a read of the certified chain. It must end soon after its context does.
type chainReader func(context.Context, snapshot) (any, error)

// getArrivalTime returns the time of Config.Now at which the request of ctx arrived, or a slightly later one.
func (s *Server) getArrivalTime(ctx context.Context) time.Time {
	elapsed := time.Since(jsonrpc.GetArrivalTime(ctx))
	return s.config.Now().Add(-elapsed)
}

// confirmLatest returns nil once the node shows every block that was final when the request of ctx arrived, and every block
// that an earlier call of its batch has shown.
func (s *Server) confirmLatest(ctx context.Context) error {
	err := s.confirmArrival(ctx)
	if height := protocol.Height(jsonrpc.GetRevealedHeight(ctx)); err == nil && height > 0 && !readiness.AcceptsFetchedBlocks(ctx) {
		return s.waitForState(ctx, height)
	}
	return err
}

func (s *Server) confirmArrival(ctx context.Context) error {
	arrivalTime := s.getArrivalTime(ctx)
	// With a canceled context the call does not block. It still includes arrivalTime in the next round.
	canceledCtx, cancel := context.WithCancel(ctx)
	cancel()
	if s.config.Checkpoints.WaitForConfirmation(canceledCtx, arrivalTime) == nil {
		return s.checkCurrent(ctx)
	}
	// The queue is FIFO. The reads ahead are confirmed or time out first, so it needs neither fair shares nor a timeout.
	startTime, waiters := time.Now(), s.confirmationWaiters
	if readiness.AcceptsFetchedBlocks(ctx) {
		waiters = s.fetchedWaiters
	}
	return jsonrpc.RunNetworkWait(ctx, func() error {
		if err := waiters.Acquire(ctx, 1); err != nil {
			return err
		}
		defer waiters.Release(1)
		return s.waitForConfirmation(ctx, arrivalTime, confirmationTimeout-time.Since(startTime))
	})
}

// waitForConfirmation checks the confirmation once even if timeout is not positive.
func (s *Server) waitForConfirmation(ctx context.Context, arrivalTime time.Time, timeout time.Duration) error {
	for remaining := max(timeout, time.Nanosecond); remaining > 0; remaining -= leaseCheckInterval {
		if err := cmp.Or(ctx.Err(), s.checkCurrent(ctx)); err != nil {
			return err
		}
		waitCtx, cancel := context.WithTimeout(ctx, min(remaining, leaseCheckInterval))
		err := s.config.Checkpoints.WaitForConfirmation(waitCtx, arrivalTime)
		if cancel(); err == nil {
			return nil
		}
	}
	return errkind.Unavailablef("no quorum of validators confirmed this node's latest block within %v", confirmationTimeout)
}

func (s *Server) readChain(ctx context.Context, isUnconfirmed bool, read chainReader) (json.RawMessage, error) {
	return s.runOnWorker(ctx, func(ctx context.Context) (any, error) {
		if err := s.checkCurrent(ctx); err != nil {
			return nil, err
		}
		chain := s.takeSnapshot()
		chain.isUnconfirmed = isUnconfirmed
		return read(ctx, chain)
	})
}

// serveChain serves a read of the certified chain. Unless needsLatest is set, read first gets an unconfirmed snapshot,
// and runs again on a confirmed one only if it returns errUnconfirmed.
func (s *Server) serveChain(ctx context.Context, needsLatest bool, read chainReader) (json.RawMessage, error) {
	return s.admitRead(ctx, func(ctx context.Context) (any, error) {
		if !needsLatest {
			if encoding, err := s.readChain(ctx, true, read); !errors.Is(err, errUnconfirmed) {
				return encoding, err
			}
		}
		if err := s.confirmLatest(ctx); err != nil {
			return nil, err
		}
		return s.readChain(ctx, false, read)
	})
}

// serveScan serves a read whose result depends on the latest block.
func (s *Server) serveScan(ctx context.Context, read chainReader) (json.RawMessage, error) {
	return s.serveChain(ctx, true, read)
}

// serveImmutable serves a read whose result no later block can change, provided that the node has the blocks that it names.
func (s *Server) serveImmutable(ctx context.Context, read chainReader) (json.RawMessage, error) {
	return s.serveChain(ctx, false, read)
}

// serveAtBlock serves a read whose result depends only on the block id.
func (s *Server) serveAtBlock(ctx context.Context, id pinapi.BlockID, read chainReader) (json.RawMessage, error) {
	return s.serveChain(ctx, isBlockTag(id), read)
}

// serveLookup is serveScan for a read of a few records, which needs no cancellation.
func (s *Server) serveLookup(ctx context.Context, read func(snapshot) (any, error)) (json.RawMessage, error) {
	return s.serveScan(ctx, func(_ context.Context, chain snapshot) (any, error) { return read(chain) })
}
