package rpc

import (
	"errors"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// convertUnavailable returns a permanent error if err needs a block that the node will not backfill,
// and otherwise a retryable one.
func convertUnavailable(err error, status pinapi.SyncStatus) *rpcError {
	neededHeight := status.FirstRetainedHeight
	if missing, isMissing := errors.AsType[*gaps.MissingError](err); isMissing {
		neededHeight = uint64(missing.NeededHeight)
	} else if unreadable, isUnreadable := errors.AsType[*coldstore.UnreadableError](err); isUnreadable {
		neededHeight = uint64(unreadable.NeededHeight)
	} else if view, isViewMissing := errors.AsType[missingViewError](err); isViewMissing {
		neededHeight = uint64(view.height)
	}
	if neededHeight >= status.FirstRetainedHeight {
		return newError(pinapi.CodeSyncing, "node is syncing: %v (stage: %s)", err, status)
	}
	return newPrunedError(status)
}

// missingViewError reports that the node holds the state of the block at height, but not the external view at its pin.
type missingViewError struct {
	error
	height protocol.Height
}

func (e missingViewError) Unwrap() error { return e.error }

// expiredStateError reports that the node no longer holds the state or the external view of the block at height.
type expiredStateError struct {
	error
	height protocol.Height
}

func (e expiredStateError) Unwrap() error { return e.error }

// buildReply uses the code for pruned history if the node does not retain the block either.
func (e expiredStateError) buildReply(status pinapi.SyncStatus) *rpcError {
	if uint64(e.height) >= status.FirstRetainedHeight {
		return newError(codeRefused, "%v", e)
	}
	pruned := newPrunedError(status)
	pruned.message += ": " + e.Error()
	return pruned
}

func newPrunedError(status pinapi.SyncStatus) *rpcError {
	pruned := newError(pinapi.CodeHistoryPruned,
		"pruned history unavailable: the answer is not in the blocks that this node retains, which start at height %d; ask a node with sync.retained_blocks = 0",
		status.FirstRetainedHeight)
	pruned.data = pinapi.PrunedHistory{FirstRetainedHeight: status.FirstRetainedHeight}
	return pruned
}
