package jsonrpc

import (
	"bufio"
	"sync"
)

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeChunkBytes) }}

type unbufferedWriter struct{ *connection }

func (w unbufferedWriter) Write(data []byte) (int, error) { return w.writeChunks(data) }

// bufferWrites joins the writes until flushWrites into few system calls. A WebSocket's control frames are written
// concurrently with both methods.
func (c *connection) bufferWrites() {
	if !c.addRequestBytes(writeChunkBytes + frameBufferBytes) {
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.writeBuffer = writeBuffers.Get().(*bufio.Writer)
	c.writeBuffer.Reset(unbufferedWriter{c})
}

func (c *connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeBuffer == nil {
		return c.writeChunks(data)
	}
	return c.writeBuffer.Write(data)
}

func (c *connection) flushWrites() error {
	defer c.addRequestBytes(-writeChunkBytes - frameBufferBytes)
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeBuffer == nil {
		return nil
	}
	err := c.writeBuffer.Flush()
	c.writeBuffer.Reset(nil)
	writeBuffers.Put(c.writeBuffer)
	c.writeBuffer = nil
	return err
}
