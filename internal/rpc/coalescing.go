package rpc

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"sync"
	"time"
)

var writeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// coalescingHijacker gives a WebSocket handler a coalescingConn, which receives within window.
type coalescingHijacker struct {
	http.ResponseWriter
	window *readWindow
}

func (h coalescingHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	return newCoalescingConn(windowedConn{connection, h.window}), buffers, nil
}

// coalescingConn sends the writes that arrive during one system call with the next one, and adds
// no delay. A certificate releases all of a block's replies at once.
type coalescingConn struct {
	net.Conn

	mutex sync.Mutex
	// flushed signals each change that flushWrites makes.
	flushed sync.Cond
	// unsent is nil if it would be empty, so an idle connection holds no buffer.
	unsent *bytes.Buffer
	// flushStartedAt is the start of the current system call, or zero if flushWrites is not running.
	flushStartedAt time.Time
	err            error
}

func newCoalescingConn(connection net.Conn) *coalescingConn {
	c := &coalescingConn{Conn: connection}
	c.flushed.L = &c.mutex
	return c
}

// Read waits while the client does not read its replies, because each request would add another.
func (c *coalescingConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	for !c.flushStartedAt.IsZero() && time.Since(c.flushStartedAt) >= maxFlushStall {
		c.flushed.Wait()
	}
	c.mutex.Unlock()
	return c.Conn.Read(buffer)
}

// SetWriteDeadline does nothing: flushTimeout bounds every write.
func (c *coalescingConn) SetWriteDeadline(time.Time) error { return nil }

// Write waits while maxUnsentBytes are queued. It returns the error of an earlier write.
func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && c.unsent != nil && c.unsent.Len() >= maxUnsentBytes {
		c.flushed.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	if c.unsent == nil {
		c.unsent = writeBuffers.Get().(*bytes.Buffer)
	}
	if c.flushStartedAt.IsZero() {
		c.flushStartedAt = time.Now()
		go c.flushWrites()
	}
	return c.unsent.Write(data)
}

func (c *coalescingConn) flushWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && c.unsent != nil {
		buffer := c.unsent
		c.unsent, c.flushStartedAt = nil, time.Now()
		c.flushed.Broadcast()
		c.mutex.Unlock()
		err := c.sendBuffer(buffer)
		c.mutex.Lock()
		c.err = err
	}
	c.flushStartedAt = time.Time{}
	c.flushed.Broadcast()
}

func (c *coalescingConn) sendBuffer(buffer *bytes.Buffer) error {
	err := c.Conn.SetWriteDeadline(time.Now().Add(flushTimeout))
	if err == nil {
		_, err = buffer.WriteTo(c.Conn)
	}
	if err != nil {
		_ = c.Conn.Close() // This ends the reader, and with it the connection's requests.
		return err
	}
	writeBuffers.Put(buffer)
	return nil
}

// Close sends the queued data first, for at most shutdownTimeout.
func (c *coalescingConn) Close() error {
	defer time.AfterFunc(shutdownTimeout, func() { _ = c.Conn.Close() }).Stop()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.flushStartedAt.IsZero() {
		c.flushed.Wait()
	}
	return c.Conn.Close()
}
