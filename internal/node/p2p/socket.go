package p2p

import (
	"bufio"
	"cmp"
	"net"
	"sync"
	"time"
)

// socketBufferBytes is the most that the kernel sends as one segment.
const socketBufferBytes = 64 << 10

// socketBuffers holds *bufio.Writer values, so that an idle link owns none.
var socketBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketBufferBytes) }}

// socketConn is the connection below TLS. It fails any single read or write that takes longer than timeout.
// A write has at most socketBufferBytes, so a large message needs only steady progress.
type socketConn struct {
	net.Conn
	timeout time.Duration

	// writeMutex guards buffer, because TLS can also write during a read.
	writeMutex sync.Mutex
	// buffer is set during coalesceWrites.
	buffer *bufio.Writer
}

func (c *socketConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c *socketConn) Write(record []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	if c.buffer != nil {
		return c.buffer.Write(record)
	}
	return c.Conn.Write(record)
}

// coalesceWrites joins the TLS records of write, each of which would otherwise take a system call and a packet.
// Calls must not overlap.
func (c *socketConn) coalesceWrites(write func() error) error {
	buffer := socketBuffers.Get().(*bufio.Writer)
	defer socketBuffers.Put(buffer)
	buffer.Reset(c.Conn)
	c.writeMutex.Lock()
	c.buffer = buffer
	c.writeMutex.Unlock()

	err := write()

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.buffer = nil
	return cmp.Or(err, c.SetWriteDeadline(time.Now().Add(c.timeout)), buffer.Flush())
}
