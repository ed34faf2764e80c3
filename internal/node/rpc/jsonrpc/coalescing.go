package jsonrpc

import (
	"bufio"
	"sync"
)

// writeBufferPools has the free buffers of smallWriteBufferBytes and of writeChunkBytes.
var writeBufferPools = map[int]*sync.Pool{smallWriteBufferBytes: {}, writeChunkBytes: {}}

type unbufferedWriter struct{ *connection }

func (w unbufferedWriter) Write(data []byte) (int, error) { return w.writeChunks(data) }

// bufferWrites joins the writes until flushWrites, of about byteCount, into few system calls. It does nothing while the write buffers'
// part of the budget is exhausted. A WebSocket's control frames are written concurrently with both methods.
func (c *connection) bufferWrites(byteCount int) {
	size := writeChunkBytes
	if byteCount <= smallMessageBytes {
		size = smallWriteBufferBytes
	}
	if !c.writeBufferMemory.TryAcquire(int64(size)) {
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeBuffer, _ = writeBufferPools[size].Get().(*bufio.Writer); c.writeBuffer == nil {
		c.writeBuffer = bufio.NewWriterSize(nil, size)
	}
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
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeBuffer == nil {
		return nil
	}
	err := c.writeBuffer.Flush()
	c.writeBuffer.Reset(nil)
	c.writeBufferMemory.Release(int64(c.writeBuffer.Size()))
	writeBufferPools[c.writeBuffer.Size()].Put(c.writeBuffer)
	c.writeBuffer = nil
	return err
}
