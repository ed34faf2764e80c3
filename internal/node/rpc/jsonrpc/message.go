package jsonrpc

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
)

// message accounts for the memory of one request and its reply, or of one group of notifications. One
// goroutine uses it at a time; only revokeMemory is concurrent.
type message struct {
	server *Server
	client *fairshare.Client
	// socket is nil unless the transport is a WebSocket.
	socket *webSocket
	// transportCtx is the parent of ctx. It ends when no reply can be delivered.
	transportCtx context.Context
	// ctx is the context of the methods. It has the message as a value.
	ctx            context.Context
	cancel         context.CancelCauseFunc
	abortTransfers func()
	isTransferring atomic.Bool
	startTime      time.Time

	// waitingLease is nil before BeginWait, and then takes the first maxWaitingBytes from lease.
	lease, waitingLease *fairshare.Lease
	// heldBytes is the size of both leases without messageOverheadBytes. committedBytes is the part that
	// the request and the finished calls need.
	heldBytes, committedBytes int
	replyBytes                int
	// isRefused is set once holdOrRefuse has canceled the message.
	isRefused bool
	// window is the semaphore of the WebSocket in which the message has an element, or nil.
	window chan struct{}
	// revealedHeight is the result of GetRevealedHeight.
	revealedHeight atomic.Uint64
	// subscriptions start once the reply that has their ids is queued.
	subscriptions []func()
}

type messageKey struct{}

func (s *Server) newMessage(ctx context.Context, client *fairshare.Client, abortTransfers func()) *message {
	m := &message{server: s, client: client, transportCtx: ctx, abortTransfers: abortTransfers, startTime: time.Now()}
	m.ctx, m.cancel = context.WithCancelCause(context.WithValue(ctx, messageKey{}, m))
	m.lease = s.messageMemory.NewLease(client, m.revokeMemory)
	return m
}

func getMessage(ctx context.Context) *message { return ctx.Value(messageKey{}).(*message) }

// GetClient returns the caller of the method whose context is ctx.
func GetClient(ctx context.Context) *fairshare.Client { return getMessage(ctx).client }

// GetArrivalTime returns the time at which the request or batch of ctx began to arrive.
func GetArrivalTime(ctx context.Context) time.Time { return getMessage(ctx).startTime }

// CountReplyBytes returns the size of the results of the earlier calls in the batch of ctx.
func CountReplyBytes(ctx context.Context) int { return getMessage(ctx).replyBytes }

// RevealHeight records that the reply of the method whose context is ctx may show the block at height.
func RevealHeight(ctx context.Context, height uint64) {
	m := getMessage(ctx)
	m.revealedHeight.Store(max(height, m.revealedHeight.Load()))
}

// GetRevealedHeight returns the highest argument of RevealHeight in the batch of ctx.
func GetRevealedHeight(ctx context.Context) uint64 { return getMessage(ctx).revealedHeight.Load() }

// ChargeTime waits until the caller of the method whose context is ctx may use cost outside the workers.
func ChargeTime(ctx context.Context, cost time.Duration) error {
	return getMessage(ctx).chargeTime(cost)
}

// ReserveResult sets the memory of the result of the method whose context is ctx, or returns ErrOutOfMemory.
// A result within its reservation is either sent, or the connection is closed.
func ReserveResult(ctx context.Context, byteCount int) error {
	if m := getMessage(ctx); !m.holdBytes(m.committedBytes + byteCount) {
		return ErrOutOfMemory
	}
	return nil
}

// BeginWait declares that the method whose context is ctx waits for the chain. Its message moves to the part of the
// budget that reads cannot exhaust, and no longer delays the later messages of its WebSocket. The error is ErrOutOfMemory.
func BeginWait(ctx context.Context) error {
	m := getMessage(ctx)
	if m.waitingLease != nil {
		return nil
	}
	totalBytes := int64(messageOverheadBytes + m.heldBytes)
	lease := m.server.waitingMemory.NewLease(m.client, m.revokeMemory)
	if !lease.Resize(min(totalBytes, maxWaitingBytes)) {
		return ErrOutOfMemory
	}
	lease.SetIdle(true)
	m.waitingLease = lease
	m.lease.Resize(max(0, totalBytes-maxWaitingBytes))
	m.leaveWindow()
	return nil
}

// RunNetworkWait calls wait, which waits for other nodes and does no work. Meanwhile the message of ctx delays no later one of its
// WebSocket, unless maxWebSocketNetworkWaits others wait too. Otherwise a connection would get only maxWebSocketRequests replies for each round trip.
// The caller must hold no lock that other calls wait for, because it may then have to wait for them to end.
func RunNetworkWait(ctx context.Context, wait func() error) error {
	m := getMessage(ctx)
	if m.socket == nil || m.window != m.socket.requestWindow {
		return wait()
	}
	select {
	case m.socket.waitWindow <- struct{}{}:
		m.leaveWindow()
		m.window = m.socket.waitWindow
	default:
		return wait()
	}
	return cmp.Or(wait(), m.moveToWindow(ctx, m.socket.requestWindow))
}

// resizeLeases returns false if the memory is not available, or if a lease was revoked.
func (m *message) resizeLeases(byteCount int) bool {
	remainingBytes := int64(messageOverheadBytes + byteCount)
	if m.waitingLease != nil {
		if !m.waitingLease.Resize(min(remainingBytes, maxWaitingBytes)) {
			return false
		}
		remainingBytes = max(0, remainingBytes-maxWaitingBytes)
	}
	return m.lease.Resize(remainingBytes)
}

// holdBytes fails only for an increase.
func (m *message) holdBytes(byteCount int) bool {
	if !m.resizeLeases(byteCount) && byteCount > m.heldBytes {
		return false
	}
	m.heldBytes = byteCount
	return true
}

// holdOrCancel sets committedBytes. After a failure, every further call is refused.
func (m *message) holdOrCancel(byteCount int) bool {
	m.committedBytes = byteCount
	isHeld := m.holdBytes(byteCount)
	if !isHeld {
		m.cancel(ErrOutOfMemory)
	}
	return isHeld
}

// holdOrRefuse is holdOrCancel for a message of textBytes whose ids are not known yet. A small one that is canceled
// moves to the connections' part of the budget, so that its refusal can carry the ids. The result is false if it has no lease.
func (m *message) holdOrRefuse(byteCount, textBytes int) bool {
	if !m.isRefused && m.holdOrCancel(byteCount) {
		return true
	}
	m.isRefused, m.committedBytes = true, byteCount
	return textBytes <= smallMessageBytes && m.replaceLeases(m.server.connectionMemory, byteCount)
}

// replaceLeases releases the leases, and reports whether part has granted a new one of byteCount.
func (m *message) replaceLeases(part *fairshare.Quota, byteCount int) bool {
	m.releaseLeases()
	m.lease, m.waitingLease, m.heldBytes = part.NewLease(m.client, m.revokeMemory), nil, byteCount
	defer m.lease.SetIdle(m.isTransferring.Load())
	return m.resizeLeases(byteCount)
}

// beginReply sets the leases to a reply of byteCount, or closes the connection.
func (m *message) beginReply(byteCount int) {
	m.setTransferring(true)
	isHeld := m.resizeLeases(byteCount) || m.replaceLeases(m.server.messageMemory, byteCount) ||
		byteCount <= smallMessageBytes && m.replaceLeases(m.server.connectionMemory, byteCount)
	if !isHeld {
		m.abortTransfers()
	}
}

func (m *message) setTransferring(isTransferring bool) {
	if m.isTransferring.Swap(isTransferring) != isTransferring {
		m.lease.SetIdle(isTransferring)
		if m.waitingLease != nil {
			m.waitingLease.SetIdle(isTransferring)
		}
	}
}

func (m *message) revokeMemory() {
	if m.isTransferring.Load() {
		m.abortTransfers()
	}
	m.cancel(ErrOutOfMemory)
}

func (m *message) leaveWindow() {
	if m.window != nil {
		<-m.window
		m.window = nil
	}
}

// moveToWindow waits for room in window, and then leaves the current one.
func (m *message) moveToWindow(ctx context.Context, window chan struct{}) error {
	select {
	case window <- struct{}{}:
		m.leaveWindow()
		m.window = window
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *message) releaseLeases() {
	m.lease.Release()
	if m.waitingLease != nil {
		m.waitingLease.Release()
	}
}

func (m *message) releaseResources() {
	m.cancel(nil)
	m.releaseLeases()
	m.leaveWindow()
	if m.socket != nil {
		m.socket.messageCount.Add(-1)
	}
}
