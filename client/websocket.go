package client

import (
	"bytes"
	"context"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"golang.org/x/sync/semaphore"
)

const (
	// socketReadBufferBytes lets one system call read about ten proofs.
	socketReadBufferBytes = 64 << 10
	socketWriteTimeout    = 10 * time.Second
	// requestQueueLength bounds the unwritten requests of a socket. Further callers wait.
	requestQueueLength = 256
)

// webSocketTransport implements proofTransport on one socket. After a failure, the next call dials again.
type webSocketTransport struct {
	url url.URL
	// lifetime ends with rpc.ErrClientQuit.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	dialSlot    *semaphore.Weighted
	current     atomic.Pointer[socket]
}

func dialWebSocket(ctx context.Context, address *url.URL) (*webSocketTransport, error) {
	t := &webSocketTransport{url: *address, dialSlot: semaphore.NewWeighted(1)}
	t.lifetime, t.endLifetime = context.WithCancelCause(context.Background())
	_, err := t.connectSocket(ctx)
	return t, err
}

func (t *webSocketTransport) close() { t.endLifetime(rpc.ErrClientQuit) }

func (t *webSocketTransport) getOpenSocket() *socket {
	if s := t.current.Load(); s != nil && s.lifetime.Err() == nil {
		return s
	}
	return nil
}

func (t *webSocketTransport) connectSocket(ctx context.Context) (*socket, error) {
	if err := t.dialSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.dialSlot.Release(1)
	if s := t.getOpenSocket(); s != nil || t.lifetime.Err() != nil {
		return s, context.Cause(t.lifetime)
	}
	connection, err := openWebSocket(ctx, t.url)
	if err != nil {
		return nil, err
	}
	s := startSocket(t.lifetime, connection)
	t.current.Store(s)
	return s, nil
}

// startSocket serves connection until it fails or ctx ends, and then closes it.
func startSocket(ctx context.Context, connection *websocket.Conn) *socket {
	s := &socket{pinger: newPinger(connection), requests: make(chan []byte, requestQueueLength)}
	lifetime, endLifetime := context.WithCancelCause(ctx)
	s.lifetime = lifetime
	context.AfterFunc(lifetime, func() { _ = connection.Close() })
	go func() { endLifetime(s.writeRequests()) }()
	go func() { endLifetime(s.readReplies()) }()
	go func() { endLifetime(s.sendPings(lifetime)) }()
	return s
}

func (t *webSocketTransport) exchangeMessages(ctx context.Context, requestID uint64, request []byte) (_ *bytes.Buffer, err error) {
	s := t.getOpenSocket()
	if s == nil {
		if s, err = t.connectSocket(ctx); err != nil {
			return nil, err
		}
	}
	replies := make(chan *bytes.Buffer, 1)
	s.replyChannels.Store(requestID, replies)
	defer s.replyChannels.Delete(requestID)
	for requests := s.requests; ctx.Err() == nil; {
		select {
		case requests <- request:
			requests = nil
		case reply := <-replies:
			return reply, nil
		case <-s.lifetime.Done():
			if len(replies) == 0 {
				return nil, context.Cause(s.lifetime)
			}
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// socket is one WebSocket connection.
type socket struct {
	*pinger
	// lifetime ends with the cause of the connection's end.
	lifetime context.Context
	requests chan []byte
	// replyChannels maps the id of each open request to a chan *bytes.Buffer of capacity 1.
	replyChannels sync.Map
}

func (s *socket) writeRequests() error {
	for {
		select {
		case request := <-s.requests:
			if err := s.connection.SetWriteDeadline(time.Now().Add(socketWriteTimeout)); err != nil {
				return err
			}
			if err := s.connection.WriteMessage(websocket.TextMessage, request); err != nil {
				return err
			}
		case <-s.lifetime.Done():
			return nil
		}
	}
}

// readReplies leaves decoding to the callers, which run in parallel.
func (s *socket) readReplies() error {
	for {
		reply := replyBuffers.Get().(*bytes.Buffer)
		if _, err := s.readMessage(reply); err != nil {
			return err
		}
		requestID, err := decodeReplyID(reply.Bytes())
		if err != nil {
			return err
		}
		if replies, isOpen := s.replyChannels.LoadAndDelete(requestID); isOpen {
			replies.(chan *bytes.Buffer) <- reply
		}
	}
}
