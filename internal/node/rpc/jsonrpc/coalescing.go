package jsonrpc

import (
	"bufio"
	"net"
	"net/http"
	"sync"
)

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeChunkBytes) }}

// coalescingHijacker gives peer to a WebSocket upgrader.
type coalescingHijacker struct {
	http.ResponseWriter
	peer *coalescingConn
}

func (h coalescingHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	_, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	return h.peer, buffers, err
}

// coalescingConn joins the writes between bufferWrites and flushWrites into few system calls. Control frames
// are written concurrently with those two methods.
type coalescingConn struct {
	*connection
	mutex sync.Mutex
	// buffer is nil in an idle connection, and if the budget has no memory for it.
	buffer *bufio.Writer
}

func (c *coalescingConn) bufferWrites() {
	if !c.addRequestBytes(writeChunkBytes + frameBufferBytes) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer = writeBuffers.Get().(*bufio.Writer)
	c.buffer.Reset(c.connection)
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer == nil {
		return c.connection.Write(data)
	}
	return c.buffer.Write(data)
}

func (c *coalescingConn) flushWrites() error {
	defer c.addRequestBytes(-writeChunkBytes - frameBufferBytes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer == nil {
		return nil
	}
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	writeBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}
