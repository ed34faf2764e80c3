package jsonrpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// frameBufferBytes is covered by the messageOverheadBytes of the reply in the buffer, whose goroutine has ended.
	frameBufferBytes  = 8 << 10
	drainPollInterval = 5 * time.Millisecond
)

var upgrader = websocket.Upgrader{
	WriteBufferSize: frameBufferBytes,
	WriteBufferPool: new(sync.Pool),
	CheckOrigin:     func(*http.Request) bool { return true },
}

// webSocket has one reader, a goroutine for each message in progress, and one writer while it has queued replies.
type webSocket struct {
	server *Server
	peer   *connection
	frames *websocket.Conn
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// requestWindow and waitWindow count the messages toward maxWebSocketRequests and maxWebSocketNetworkWaits.
	requestWindow, waitWindow chan struct{}
	messageCount              atomic.Int64
	// isClosing is set by the first refuseMessage.
	isClosing atomic.Bool
	// subscriptions maps each id to its context.CancelFunc.
	subscriptions sync.Map

	mutex     sync.Mutex
	queue     []queuedReply
	isWriting bool
}

// queuedReply is a list of WebSocket messages. The writer releases owner, and then closes written if it is not nil.
type queuedReply struct {
	owner   *message
	texts   []net.Buffers
	written chan struct{}
}

func (r queuedReply) countBytes() (byteCount int) {
	for _, text := range r.texts {
		byteCount += countBytes(text)
	}
	return byteCount
}

// ServeWebSocket upgrades a request from Serve, and answers its messages. The caller must check the origin.
func (s *Server) ServeWebSocket(writer http.ResponseWriter, request *http.Request) {
	peer := getConnection(request)
	frames, err := upgrader.Upgrade(writer, request, nil)
	if err != nil {
		return // Upgrade has replied.
	}
	socket := &webSocket{server: s, peer: peer, frames: frames}
	socket.requestWindow, socket.waitWindow = make(chan struct{}, maxWebSocketRequests), make(chan struct{}, maxWebSocketNetworkWaits)
	socket.ctx, socket.cancel = context.WithCancel(request.Context())
	defer socket.cancel()
	context.AfterFunc(socket.ctx, func() { _ = peer.Close() })
	context.AfterFunc(peer.ctx, socket.cancel) // A reader whose window is full does not detect a revoked connection.
	s.webSockets.Store(socket, nil)
	defer s.webSockets.Delete(socket)
	go socket.sendPings()
	for socket.receiveMessage() {
	}
}

func (w *webSocket) sendPings() {
	for {
		select {
		case <-time.After(pingInterval):
			_ = w.frames.WriteControl(websocket.PingMessage, nil, time.Time{}) // A failed write has closed the connection.
		case <-w.ctx.Done():
			return
		}
	}
}

func (w *webSocket) newMessage(ctx context.Context) *message {
	m := w.server.newMessage(ctx, w.peer.client.Load(), w.abortTransfers)
	m.socket = w
	w.messageCount.Add(1)
	return m
}

func (w *webSocket) abortTransfers() {
	w.peer.abortTransfers()
	w.cancel()
}

// receiveMessage reports whether the connection is still open.
func (w *webSocket) receiveMessage() bool {
	_, reader, err := w.frames.NextReader()
	if err != nil || w.ctx.Err() != nil {
		return false
	}
	select {
	case w.requestWindow <- struct{}{}:
	case <-w.ctx.Done():
		return false
	}
	m := w.newMessage(w.ctx)
	m.window = w.requestWindow
	text, err := m.admitMessage(reader)
	if err != nil {
		w.refuseMessage(m, err)
		return false
	}
	if !m.isRefused {
		go func() {
			growStack(-1)
			w.answerMessage(m, &text, nil)
		}()
		return true
	}
	// A refusal gets no goroutine, and delays the next message until it is written.
	written := make(chan struct{})
	w.answerMessage(m, &text, written)
	select {
	case <-written:
	case <-w.ctx.Done():
	}
	return true
}

// growStack makes the runtime allocate the stack that a submission needs while there is only one frame to copy.
// Growing it twice within the decoders takes about 20 µs. The parameter keeps the compiler from removing the array,
// and a negative one avoids the time for clearing it.
//
//go:noinline
func growStack(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [10 << 10]byte
	return frame[index]
}

// answerMessage queues the reply with written, or closes the connection.
func (w *webSocket) answerMessage(m *message, text *[]byte, written chan struct{}) {
	w.peer.lease.BeginUse()
	defer w.peer.lease.EndUse()
	reply, err := m.answerText(text)
	subscriptions := m.subscriptions
	switch {
	case err != nil:
		w.refuseMessage(m, err)
	case reply == nil:
		w.queueReply(queuedReply{owner: m, written: written})
	default:
		w.queueReply(queuedReply{owner: m, texts: []net.Buffers{reply}, written: written})
	}
	// On a closed connection they only release their resources.
	for _, runSubscription := range subscriptions {
		go runSubscription()
	}
}

// refuseMessage closes the connection, because a client cannot match an error without an id to its request.
func (w *webSocket) refuseMessage(m *message, err error) {
	m.releaseResources()
	if w.isClosing.Swap(true) {
		return // Only one goroutine without a lease waits for the close frame.
	}
	if errors.Is(err, errRequestTooLarge) {
		w.sendClose(websocket.CloseMessageTooBig, err.Error())
	} else {
		w.sendClose(websocket.CloseTryAgainLater, err.Error())
	}
}

func (w *webSocket) sendClose(code int, reason string) {
	defer w.cancel()
	defer time.AfterFunc(shutdownTimeout, w.abortTransfers).Stop()
	_ = w.frames.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(code, reason), time.Time{}) // The connection is closed in any case.
	// The frame may have joined the buffered replies of the writer.
	_ = w.peer.flushWrites()
}

// drainReplies closes the connection once it has no message in progress, or when ctx ends.
func (w *webSocket) drainReplies(ctx context.Context) {
	concurrency.PollUntil(ctx, drainPollInterval, func() bool { return w.messageCount.Load() == 0 })
	w.sendClose(websocket.CloseNormalClosure, "")
}

func (w *webSocket) queueReply(reply queuedReply) {
	reply.owner.beginReply(reply.countBytes())
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue = append(w.queue, reply)
	if !w.isWriting {
		w.isWriting = true
		go w.writeReplies()
	}
}

// takeReplies empties the queue. An empty result ends the writer.
func (w *webSocket) takeReplies() (replies []queuedReply) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	replies, w.queue, w.isWriting = w.queue, nil, len(w.queue) > 0
	return replies
}

// writeReplies sends the replies that arrive during one system call with the next one, and adds no delay.
// A certificate releases all of a block's replies at once.
func (w *webSocket) writeReplies() {
	for replies := w.takeReplies(); len(replies) > 0; replies = w.takeReplies() {
		byteCount := 0
		for _, reply := range replies {
			byteCount += reply.countBytes()
		}
		w.peer.bufferWrites(byteCount)
		for index, reply := range replies {
			for _, text := range reply.texts {
				if w.ctx.Err() != nil {
					break
				}
				// After a close frame, sendClose ends the connection once it has flushed that frame.
				if err := w.writeText(text); err != nil && !errors.Is(err, websocket.ErrCloseSent) {
					w.cancel()
				}
			}
			replies[index] = queuedReply{}
			reply.owner.releaseResources()
			if reply.written != nil {
				close(reply.written)
			}
		}
		if w.peer.flushWrites() != nil {
			w.cancel()
		}
	}
}

func (w *webSocket) writeText(text net.Buffers) error {
	writer, err := w.frames.NextWriter(websocket.TextMessage)
	if err != nil {
		return err
	}
	_, err = text.WriteTo(writer)
	return errors.Join(err, writer.Close())
}
