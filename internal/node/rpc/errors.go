package rpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// codeRefused is go-ethereum's code for a request that fails for a reason of its own.
const codeRefused = -32000

// errNullResult reports an unknown block or transaction. admitRequest turns it into a null result.
var errNullResult = errors.New("not found")

// rpcError is a JSON-RPC error object. It implements go-ethereum's rpc.Error and rpc.DataError.
type rpcError struct {
	code    int
	message string
	data    any
	// encoding is the JSON of the object, or nil if the transport encodes it.
	encoding []byte
}

func newError(code int, format string, args ...any) *rpcError {
	return &rpcError{code: code, message: fmt.Sprintf(format, args...)}
}

func (e *rpcError) Error() string  { return e.message }
func (e *rpcError) ErrorCode() int { return e.code }
func (e *rpcError) ErrorData() any { return e.data }

// GetEncoding implements jsonrpc.EncodedError.
func (e *rpcError) GetEncoding() []byte { return e.encoding }

// refusal marks an error of the mempool, which rejects input with go-ethereum's plain error
// values. Any other error without a known kind is a local failure.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

// requireBlock makes an unknown block an error, for the methods that have no null result.
func requireBlock(id pinapi.BlockID, err error) error {
	if errors.Is(err, errNullResult) {
		return newError(codeRefused, "header not found: block %s is not finalized", id)
	}
	return err
}

func checkLimit[Count int | uint64](name string, count, limit Count) error {
	if count > limit {
		return newError(pinapi.CodeInvalidParams, "%s is %d, and the limit is %d", name, count, limit)
	}
	return nil
}

// convertError returns the reply for the error of a request. It logs a local failure, whose text
// may name local paths, instead of sending it, and stops the server on corrupt data.
func (s *Server) convertError(err error) *rpcError {
	converted, isConverted := errors.AsType[*rpcError](err)
	_, isRefusal := errors.AsType[refusal](err)
	_, isFailedCall := errors.AsType[*execution.CallError](err)
	expired, isExpired := errors.AsType[expiredStateError](err)
	switch {
	case errors.Is(err, errkind.ErrCorrupt):
		s.reportFailure(err)
		return newError(pinapi.CodeInternal, "node is stopping: it read corrupt local data")
	case s.lifetime.Err() != nil && (!isConverted || converted.code != pinapi.CodeReceiptTimeout):
		return newError(pinapi.CodeSyncing, "node is stopping")
	case isExpired:
		return expired.buildReply(s.config.GetSyncStatus())
	case isConverted:
		return converted
	case errors.Is(err, fairshare.ErrQueueTimeout):
		return newError(pinapi.CodeOverloaded, "node is overloaded: %v", err)
	case errors.Is(err, mempool.ErrOverloaded), errors.Is(err, jsonrpc.ErrOutOfMemory):
		return newError(pinapi.CodeOverloaded, "%v", err)
	case errors.Is(err, errkind.ErrUnavailable):
		return convertUnavailable(err, s.config.GetSyncStatus())
	case errors.Is(err, context.DeadlineExceeded):
		return newError(codeRefused, "execution aborted (timeout = %v)", readTimeout)
	case isRefusal, isFailedCall, errors.Is(err, execution.ErrStatePruned), errors.Is(err, errkind.ErrNotRetained), errors.Is(err, context.Canceled):
		return newError(codeRefused, "%v", err)
	default:
		s.config.Logger.Error("RPC request failed", "error", err)
		return newError(pinapi.CodeInternal, "local failure: see the node's log")
	}
}
