package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"github.com/pinchain/pinchain/client/pinapi"
)

var (
	// ErrWrongNetwork means that the node and the genesis file have different genesis hashes.
	ErrWrongNetwork = errors.New("the node belongs to another network")
	// ErrInvalidProof means that the node is faulty or lies. The outcome of the transaction is
	// unknown: ask another node.
	ErrInvalidProof = errors.New("receipt proof failed verification")
	// ErrRetiredEpoch wraps ErrInvalidProof. It means that only validators of an epoch that has ended certify a receipt.
	ErrRetiredEpoch = fmt.Errorf("%w: its signers are retired", ErrInvalidProof)
	// ErrSenderBacklog means that a MultiClient holds a transaction back, because the network has
	// refused its sender for overload, or because 4,096 are unfinished.
	ErrSenderBacklog = errors.New("the sender's earlier transactions wait for an overloaded network")
	// ErrOutcomeUnknown is wrapped by every error of a send that has made a request, beside the cause. Even after a refusal,
	// whoever received the transaction can submit it once it is valid. Only a receipt for its nonce decides the outcome.
	ErrOutcomeUnknown = errors.New("outcome unknown")

	// errNoReply marks a call that ended without a well-formed reply.
	errNoReply = errors.New("no valid reply")
)

// markOutcomeUnknown returns nil if err is nil.
func markOutcomeUnknown(transaction *types.Transaction, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w (%w: transaction %s with nonce %d may execute unless another uses that nonce)", err, ErrOutcomeUnknown, transaction.Hash(), transaction.Nonce())
}

// IsRetryable reports whether the same request may succeed later or at another node: the node is
// syncing, overloaded, unreachable or faulty, or the request timed out. It reports false for nil,
// a refused or reverted request, pruned history, ethereum.NotFound, a canceled context and a closed client.
// An expired context is retryable with a new one, so a retry loop must also check its own context.
func IsRetryable(err error) bool {
	if errors.Is(err, context.Canceled) || errors.Is(err, rpc.ErrClientQuit) {
		return false
	}
	if httpError, isHTTP := errors.AsType[rpc.HTTPError](err); isHTTP {
		return httpError.StatusCode == http.StatusTooManyRequests || httpError.StatusCode >= http.StatusInternalServerError
	}
	return IsSyncing(err) || IsOverloaded(err) || hasCode(err, pinapi.CodeReceiptTimeout) || hasCode(err, pinapi.CodeInternal) ||
		errors.Is(err, ErrInvalidProof) || isTransportFailure(err)
}

// IsSyncing reports whether a node refused a request because it is catching up, cut off or stopping.
func IsSyncing(err error) bool {
	return hasCode(err, pinapi.CodeSyncing) || hasCode(err, pinapi.CodeNotReady)
}

// IsPruned reports whether a node has deleted the blocks that could hold the answer. A retry at that
// node fails again: ask one that keeps its history.
func IsPruned(err error) bool { return hasCode(err, pinapi.CodeHistoryPruned) }

// GetFirstRetainedHeight returns 0 unless err says that a node has pruned the blocks below the result.
func GetFirstRetainedHeight(err error) uint64 {
	var pruned pinapi.PrunedHistory
	if dataError, hasData := errors.AsType[rpc.DataError](err); hasData && IsPruned(err) {
		encoding, _ := json.Marshal(dataError.ErrorData())
		_ = json.Unmarshal(encoding, &pruned)
	}
	return pruned.FirstRetainedHeight
}

// IsOverloaded reports whether a node refused a request because one of its queues is full, or
// err is ErrSenderBacklog.
func IsOverloaded(err error) bool {
	return hasCode(err, pinapi.CodeOverloaded) || errors.Is(err, ErrSenderBacklog)
}

func hasCode(err error, code int) bool {
	nodeError, isNodeError := errors.AsType[rpc.Error](err)
	return isNodeError && nodeError.ErrorCode() == code
}

func isTransportFailure(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	_, isWebSocketClose := errors.AsType[*websocket.CloseError](err)
	return isNetworkError || isWebSocketClose || errors.Is(err, errNoReply) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, io.ErrClosedPipe) || errors.Is(err, websocket.ErrCloseSent) || isReconnection(err)
}

// isReconnection recognizes the unexported error with which go-ethereum's client ends its pending calls if a write,
// and not a read, finds the connection broken.
func isReconnection(err error) bool {
	_, isNodeError := errors.AsType[rpc.Error](err)
	return err != nil && !isNodeError && strings.Contains(err.Error(), "client reconnected")
}
