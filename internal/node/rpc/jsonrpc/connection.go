package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
)

// budgetListener closes the connections that get no lease.
type budgetListener struct {
	*net.TCPListener
	server *Server
}

func (l budgetListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		address := socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
		accepted := &connection{Conn: socket, remoteAddress: address, clientAddress: address, throttle: l.server.throttle, writeBufferMemory: l.server.writeBufferMemory}
		accepted.client.Store(l.server.clients.NewClient(address))
		accepted.ctx, accepted.cancel = context.WithCancel(context.Background())
		accepted.lease = l.server.connectionMemory.NewLease(accepted.client.Load(), accepted.abortTransfers)
		if accepted.addRequestBytes(0) {
			accepted.lease.SetIdle(true)
			limitUnsentBytes(socket)
			return accepted, nil
		}
		accepted.abortTransfers()
	}
}

// limitUnsentBytes keeps an unread reply in the budget. By default the kernel takes megabytes of it, from
// the TCP memory that the links between validators need too. A kernel without the option keeps its default.
func limitUnsentBytes(socket *net.TCPConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, writeChunkBytes)
		})
	}
}

// connection is a TCP connection with a lease, whose idle time restarts at each write. It is not idle while it has a call or a subscription.
type connection struct {
	net.Conn
	// clientAddress is that of client. It differs from remoteAddress only behind a trusted proxy.
	remoteAddress, clientAddress netip.Addr
	client                       atomic.Pointer[fairshare.Client]
	lease                        *fairshare.Lease
	throttle                     *fairshare.Throttle
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// isHeaderRead, hasReadTimedOut and requestBytes describe the current HTTP request. requestBytes excludes its body.
	isHeaderRead, hasReadTimedOut atomic.Bool
	requestBytes                  atomic.Int64

	writeMutex sync.Mutex
	// writeBuffer is nil except after bufferWrites, and if the budget has no memory for it.
	writeBuffer       *bufio.Writer
	writeBufferMemory *semaphore.Weighted
}

type connectionKey struct{}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// addRequestBytes leaves the leases of ordinary connections equal, so that none of them revokes another for being larger.
func (c *connection) addRequestBytes(byteCount int) bool {
	return c.lease.Resize(connectionOverheadBytes + max(0, c.requestBytes.Add(int64(byteCount))-ordinaryHeaderBytes))
}

func (c *connection) observeState(state http.ConnState) {
	c.isHeaderRead.Store(state != http.StateNew && state != http.StateIdle)
	if state == http.StateIdle {
		c.hasReadTimedOut.Store(false)
		c.requestBytes.Store(0)
		c.addRequestBytes(0)
	}
}

// chargeTransfer waits for the client's share of the CPU time. After a failure c is closed.
func (c *connection) chargeTransfer(byteCount int, byteCost time.Duration) bool {
	err := c.throttle.ChargeTime(c.ctx, c.client.Load(), transferCost+time.Duration(byteCount)*byteCost)
	if err != nil {
		c.abortTransfers()
	}
	return err == nil
}

// Read accounts for the header lines, which net/http stores before it calls a handler.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), readChunkBytes)])
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// net/http reports a timeout inside a line of the header or the trailer as a syntax error.
		if c.hasReadTimedOut.Store(true); !c.isHeaderRead.Load() {
			_ = c.Close() // Otherwise it answers HTTP 400, which clients do not retry.
			return 0, err
		}
	}
	if count > 0 && !c.chargeTransfer(count, receivedByteCost) {
		return 0, net.ErrClosed
	}
	if !c.isHeaderRead.Load() && !c.addRequestBytes(count+valueOverheadBytes*bytes.Count(buffer[:count], []byte("\n"))) {
		c.abortTransfers()
		return 0, net.ErrClosed
	}
	return count, err
}

// writeChunks fails if the client stops reading, however large data is.
func (c *connection) writeChunks(data []byte) (writtenBytes int, err error) {
	c.lease.SetIdle(true)
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if !c.chargeTransfer(len(chunk), sentByteCost) {
			return writtenBytes, net.ErrClosed
		}
		if err := c.Conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return writtenBytes, err
		}
		count, err := c.Conn.Write(chunk)
		if writtenBytes += count; err != nil {
			c.abortTransfers()
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// SetWriteDeadline does nothing: writeTimeout bounds every write.
func (c *connection) SetWriteDeadline(time.Time) error { return nil }

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *connection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

func (c *connection) Close() error {
	c.cancel()
	c.lease.Release()
	return c.Conn.Close()
}

// abortTransfers closes c, and makes the kernel discard its unsent bytes. An error means that c was closed.
func (c *connection) abortTransfers() {
	_ = c.Conn.(*net.TCPConn).SetLinger(0)
	_ = c.Close()
}
