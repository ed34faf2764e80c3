package rpc

import (
	"context"
	"net"
	"sync"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
)

// readWindow counts the reads in progress from one WebSocket. Receiving, parsing and refusing a
// request run in no limiter's worker, so only backpressure bounds their cost. An HTTP connection
// needs none, because it carries one request at a time.
type readWindow struct {
	mutex     sync.Mutex
	hasSpace  sync.Cond
	readCount int
}

func newReadWindow() *readWindow {
	w := new(readWindow)
	w.hasSpace.L = &w.mutex
	return w
}

func (w *readWindow) addReads(count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.readCount += count; w.readCount < maxWebSocketReads {
		w.hasSpace.Signal()
	}
}

func (w *readWindow) waitForSpace() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.readCount >= maxWebSocketReads {
		w.hasSpace.Wait()
	}
}

// windowedConn receives nothing while its window is full. It has one reader.
type windowedConn struct {
	net.Conn
	window *readWindow
}

func (c windowedConn) Read(buffer []byte) (int, error) {
	c.window.waitForSpace()
	return c.Conn.Read(buffer)
}

// enterReadWindow counts the request of ctx in the window of its WebSocket, if it has one.
func (s *Server) enterReadWindow(ctx context.Context) (leaveWindow func()) {
	value, exists := s.readWindows.Load(ethrpc.PeerInfoFromContext(ctx).RemoteAddr)
	if !exists {
		return func() {}
	}
	window := value.(*readWindow)
	window.addReads(1)
	return func() { window.addReads(-1) }
}
