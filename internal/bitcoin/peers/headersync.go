package peers

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// maxFutureTimestamp is Bitcoin's limit on how far a header may be ahead of the current time.
	maxFutureTimestamp = blockchain.MaxTimeOffsetSeconds * time.Second
	// denseLocatorLength is the number of consecutive hashes that start a block locator.
	denseLocatorLength = 10
)

// headerSync follows the best chain of one connected peer. It is safe for concurrent use.
//
// A ping follows each getheaders. A peer answers in order, so until the pong the reply is still on
// the link, however slow that is, and no timer repeats the request. A request starts below the
// peer's last header, so that the reply ends at its tip even if that has moved back.
type headerSync struct {
	peer           *peer
	handler        Handler
	getCurrentTime func() time.Time

	mutex sync.Mutex
	// request is the latest one.
	request headerRequest
}

type headerRequest struct {
	pingNonce uint64
	// start is the first header of the locator, depth blocks below the peer's last header.
	start *headertree.Node
	depth bitcoin.Height
	// isPending is set until the pong, or until headers that link to the tree arrive.
	isPending bool
	// messageCount counts the headers messages since the request. A reply looks like an
	// announcement, so it is identified only if it is the only message before the pong.
	messageCount int
	// tip is the end of the peer's chain according to the last message, or nil.
	tip *headertree.Node
}

// pollHeaders asks for the peer's tip, unless a request is pending.
func (h *headerSync) pollHeaders() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.request.isPending {
		h.sendRequest(1)
	}
}

func (h *headerSync) sendRequest(depth bitcoin.Height) {
	last := h.handler.GetLocatorStart(h.peer.id)
	start := last.Ancestor(last.Height() - min(depth, last.Height()))
	h.request = headerRequest{pingNonce: h.request.pingNonce + 1, start: start, depth: depth}
	h.request.isPending = h.peer.sendMessage(&wire.MsgGetHeaders{ProtocolVersion: wire.ProtocolVersion, BlockLocatorHashes: BuildLocator(start)}) &&
		h.peer.sendMessage(wire.NewMsgPing(h.request.pingNonce))
}

// handleHeaders returns an error, which ends the connection, if a header is invalid.
func (h *headerSync) handleHeaders(received []*wire.BlockHeader) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request := &h.request
	request.messageCount++
	h.peer.updateStatus(func(status *Status) { status.IgnoresHeaderRequests = false })
	headers := dropFutureHeaders(received, h.getCurrentTime())
	switch err := h.handler.HandleHeaders(h.peer.id, headers); {
	case errors.Is(err, errkind.ErrUnavailable):
		if !request.isPending {
			h.sendRequest(1)
		}
		return nil
	case errors.Is(err, errkind.ErrInvalid):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w", errLocalFailure, err)
	}
	switch last := h.handler.GetLocatorStart(h.peer.id); {
	case len(headers) == wire.MaxBlockHeadersPerMsg:
		// Otherwise this answers an earlier request, and to continue would transfer the rest twice.
		if !request.start.Contains(last) {
			h.sendRequest(0)
		}
	case len(headers) > 0:
		request.isPending, request.tip = false, last
	case len(received) > 0:
		request.isPending = false
	case request.start.Height() > 0:
		// The peer's tip is start or one of its ancestors.
		h.sendRequest(2*request.depth + 1)
	default:
		request.isPending, request.tip = false, request.start
	}
	return nil
}

func (h *headerSync) handlePong(nonce uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request := &h.request
	if nonce != request.pingNonce {
		return
	}
	h.peer.updateStatus(func(status *Status) { status.IgnoresHeaderRequests = request.messageCount == 0 })
	if request.messageCount == 1 && request.tip != nil {
		h.handler.ConfirmTip(h.peer.id, request.tip)
	}
	request.isPending, request.tip = false, nil
}

// dropFutureHeaders returns the headers before the first whose timestamp is too far after now.
func dropFutureHeaders(received []*wire.BlockHeader, now time.Time) []wire.BlockHeader {
	headers := make([]wire.BlockHeader, 0, len(received))
	for _, header := range received {
		if header.Timestamp.After(now.Add(maxFutureTimestamp)) {
			break
		}
		headers = append(headers, *header)
	}
	return headers
}

// BuildLocator lists start and ancestors at exponentially growing distances, down to genesis.
func BuildLocator(start *headertree.Node) []*chainhash.Hash {
	locator := []*chainhash.Hash{new(start.Hash())}
	for node, step := start, bitcoin.Height(1); node.Height() > 0; {
		if len(locator) >= denseLocatorLength {
			step *= 2
		}
		node = node.Ancestor(node.Height() - min(step, node.Height()))
		locator = append(locator, new(node.Hash()))
	}
	return locator
}
