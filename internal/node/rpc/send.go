package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
)

// SendRawTransaction implements eth_sendRawTransaction. The returned hash promises nothing.
func (api ethAPI) SendRawTransaction(ctx context.Context, raw hexutil.Bytes) (json.RawMessage, error) {
	return api.server.serveSend(ctx, raw, defaultReceiptTimeout, func(_ context.Context, submission *acceptedSend) (any, error) {
		api.server.sendTimes.Add(submission.Hash(), time.Now())
		return submission.Hash(), nil
	})
}

// SendRawTransactionSync implements eth_sendRawTransactionSync (EIP-7966).
func (api ethAPI) SendRawTransactionSync(ctx context.Context, raw hexutil.Bytes, timeoutMs *json.RawMessage) (json.RawMessage, error) {
	receipt, err := api.server.serveSynchronousSend(ctx, raw, parseReceiptTimeout(timeoutMs), api.server.waitForReceipt)
	if reply, failed := errors.AsType[*rpcError](err); failed && reply.code == pinapi.CodeSyncing {
		return nil, &rpcError{code: pinapi.CodeNotReady, message: reply.message, data: reply.data}
	}
	return receipt, err
}

// SendRawTransactionWithProof implements pin_sendRawTransactionWithProof. The proof holds the receipt.
func (api pinAPI) SendRawTransactionWithProof(ctx context.Context, raw hexutil.Bytes, timeoutMs *json.RawMessage) (json.RawMessage, error) {
	return api.server.serveSynchronousSend(ctx, raw, parseReceiptTimeout(timeoutMs), api.server.waitForProof)
}

// parseReceiptTimeout accepts milliseconds as a JSON number or a quantity, since EIP-7966 uses
// both. As it requires, an invalid value selects the default.
func parseReceiptTimeout(parameter *json.RawMessage) time.Duration {
	var milliseconds math.HexOrDecimal64
	if parameter == nil || milliseconds.UnmarshalJSON(*parameter) != nil ||
		milliseconds == 0 || uint64(milliseconds) > uint64(maxReceiptTimeout.Milliseconds()) {
		return defaultReceiptTimeout
	}
	return time.Duration(milliseconds) * time.Millisecond
}

// serveSend submits raw to the mempool and replies with the result of getResult. An error without other data
// carries the transaction's hash once the mempool has accepted it.
func (s *Server) serveSend(ctx context.Context, raw []byte, timeout time.Duration, getResult func(context.Context, *acceptedSend) (any, error)) (json.RawMessage, error) {
	var accepted *acceptedSend
	result, err := s.admitRequest(ctx, func(ctx context.Context) (_ any, err error) {
		if err := cmp.Or(s.retryAfterPause(ctx, s.checkFollowing), jsonrpc.BeginWait(ctx)); err != nil {
			return nil, err
		}
		if accepted, err = s.submitTransaction(ctx, raw, timeout); err != nil {
			return nil, err
		}
		return getResult(ctx, accepted)
	})
	if reply, failed := errors.AsType[*rpcError](err); failed && accepted != nil && reply.data == nil {
		err = &rpcError{code: reply.code, message: reply.message, data: accepted.Hash()}
	}
	return result, rewordRetryable(err)
}

// resultWaiter returns the reply for an executed transaction, once its block is certified.
type resultWaiter func(context.Context, execution.TransactionLocation) (any, error)

func (s *Server) serveSynchronousSend(ctx context.Context, raw []byte, timeout time.Duration, waitForResult resultWaiter) (_ json.RawMessage, err error) {
	startTime := time.Now()
	var submission *mempool.Submission
	defer func() { s.config.ObserveSubmission(startTime, submission, err) }()
	return s.serveSend(ctx, raw, timeout, func(ctx context.Context, accepted *acceptedSend) (any, error) {
		submission = accepted.Submission
		ctx, cancel := context.WithDeadline(ctx, startTime.Add(timeout))
		defer cancel()
		result, err := s.followSubmission(ctx, accepted, waitForResult)
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			err = fmt.Errorf("the transaction was added to the mempool but was not processed in %v", timeout)
		case errors.Is(err, context.Canceled) && s.lifetime.Err() != nil:
			// CodeSyncing would claim that the transaction was refused, but a leader may hold it.
			err = errors.New("the transaction was added to the mempool, but the node is stopping")
		case errors.Is(err, context.Canceled) && !errors.Is(context.Cause(ctx), jsonrpc.ErrOutOfMemory):
			err = fmt.Errorf("the transaction was added to the mempool, but the request ended: %w", context.Cause(ctx))
		case !errors.Is(err, errOutcomeUnknown):
			return result, err
		}
		return nil, &rpcError{code: pinapi.CodeReceiptTimeout, message: err.Error()}
	})
}

func (s *Server) followSubmission(ctx context.Context, accepted *acceptedSend, waitForResult resultWaiter) (any, error) {
	location, isFetched := s.waitForFetched(ctx, accepted)
	if !isFetched {
		var err error
		if location, err = s.waitForExecution(ctx, accepted); err != nil {
			return nil, err
		}
	}
	maxLogBytes, workers := maxInlineLogBytes, s.receiptWorkers
	if accepted.IsRepeated() {
		maxLogBytes, workers = maxUnpaidLogBytes, s.workers
		// One transaction ends the wait of any number of its repetitions.
		if jsonrpc.ChargeTime(ctx, repeatedReplyCost) != nil {
			return nil, context.Canceled
		}
	}
	if !isFetched && s.isReplyCheap(location, maxLogBytes) {
		return waitForResult(ctx, location)
	}
	if _, err := s.waitForBlock(ctx, location.Height); err != nil {
		return nil, err
	}
	return runInPool(ctx, workers, func(ctx context.Context) (any, error) { return waitForResult(ctx, location) })
}

// isReplyCheap reports whether the receipt or proof at location has at most maxLogBytes of logs and its block is in
// memory. Any other reply needs a worker.
func (s *Server) isReplyCheap(location execution.TransactionLocation, maxLogBytes int) bool {
	block, isCached := s.config.Chain.GetCachedBlock(location.Height)
	if !isCached || location.Height+proofCacheBlocks <= s.config.Checkpoints.Certified().Load().Height {
		return false
	}
	// A proof has the preceding receipt too.
	return !slices.ContainsFunc(block.Receipts[max(location.Index, 1)-1:location.Index+1], func(receipt *types.Receipt) bool {
		return estimateListBytes(receipt.Logs) > maxLogBytes
	})
}

// waitForExecution returns the location of a submitted transaction, which may not be certified yet.
func (s *Server) waitForExecution(ctx context.Context, accepted *acceptedSend) (execution.TransactionLocation, error) {
	select {
	case <-accepted.Done():
	case <-ctx.Done():
		return execution.TransactionLocation{}, ctx.Err()
	}
	if location := accepted.Location(); location != nil {
		return *location, nil
	}
	return s.resolveDrop(ctx, accepted)
}

func (s *Server) waitForReceipt(ctx context.Context, location execution.TransactionLocation) (any, error) {
	fetched, err := s.waitForBlock(ctx, location.Height)
	if err != nil {
		return nil, err
	}
	return s.readReceipt(fetched, location)
}
