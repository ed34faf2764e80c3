package rpc

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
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

// runOnWorker encodes the result on the worker too, because for large results that is most of the work.
// handle may run again after it has failed; see fairshare.Pool.RunTask.
func (s *Server) runOnWorker(ctx context.Context, handle handler) (encoding json.RawMessage, err error) {
	err = s.workers.RunTask(ctx, jsonrpc.GetClient(ctx), func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		encoding, err = encodeResult(ctx, handle)
		return err
	})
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

// serveScan serves a read of the certified chain. It must end soon after its context does.
func (s *Server) serveScan(ctx context.Context, read func(context.Context, snapshot) (any, error)) (json.RawMessage, error) {
	return s.serveRequest(ctx, func(ctx context.Context) (any, error) {
		if err := s.config.Checkpoints.CheckCurrent(); err != nil {
			return nil, err
		}
		return read(ctx, s.takeSnapshot())
	})
}

// serveLookup is serveScan for a read of a few records, which needs no cancellation.
func (s *Server) serveLookup(ctx context.Context, read func(snapshot) (any, error)) (json.RawMessage, error) {
	return s.serveScan(ctx, func(_ context.Context, chain snapshot) (any, error) { return read(chain) })
}
