package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// dialPipe returns the client end of an in-memory WebSocket, and runs serve on the other end.
func dialPipe(t *testing.T, serve func(*websocket.Conn)) *websocket.Conn {
	clientEnd, serverEnd := net.Pipe()
	go func() {
		defer serverEnd.Close()
		buffers := bufio.NewReadWriter(bufio.NewReader(serverEnd), bufio.NewWriter(serverEnd))
		request, err := http.ReadRequest(buffers.Reader)
		if !assert.NoError(t, err) {
			return
		}
		if connection, err := new(websocket.Upgrader).Upgrade(pipeHijacker{pipe: serverEnd, buffers: buffers}, request, nil); assert.NoError(t, err) {
			serve(connection)
		}
	}()
	dialer := websocket.Dialer{NetDial: func(_, _ string) (net.Conn, error) { return clientEnd, nil }}
	connection, _, err := dialer.Dial("ws://node.invalid", nil) //nolint:bodyclose // the dialer has buffered the body
	require.NoError(t, err)
	return connection
}

func TestProofSocketEndsOnlyIfTheNodeSendsNothing(t *testing.T) {
	discardMessages := func(connection *websocket.Conn) {
		for err := error(nil); err == nil; {
			_, _, err = connection.ReadMessage()
		}
	}
	ignorePings := func(connection *websocket.Conn) {
		connection.SetPingHandler(func(string) error { return nil })
		discardMessages(connection)
	}
	sendLongReply := func(connection *websocket.Conn) {
		go ignorePings(connection)
		writer, err := connection.NextWriter(websocket.TextMessage)
		for ; err == nil; time.Sleep(socketPingInterval) {
			_, err = writer.Write(make([]byte, 16<<10))
		}
	}
	for name, test := range map[string]struct {
		serve         func(*websocket.Conn)
		expectedError error
	}{
		"no frames":  {ignorePings, errNoReply},
		"only pongs": {discardMessages, context.DeadlineExceeded},
		"long reply": {sendLongReply, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			var transport webSocketTransport
			transport.current.Store(startSocket(ctx, dialPipe(t, test.serve)))
			_, err := transport.exchangeMessages(ctx, 1, []byte("{}"))
			assert.ErrorIs(t, err, test.expectedError, name)
			cancel()
			time.Sleep(2 * socketPingInterval) // sendLongReply returns after its next write.
		})
	}
}

// lateWriteConn returns from a write only after release is closed, if isDelayed is set. It simulates a descheduled writer.
type lateWriteConn struct {
	net.Conn
	isDelayed *atomic.Bool
	release   chan struct{}
}

func (c lateWriteConn) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	if c.isDelayed.Load() {
		<-c.release
	}
	return byteCount, err
}

func TestCallEndsIfItsConnectionFailsBeforeItsWriteReturns(t *testing.T) {
	t.Run("single call", func(t *testing.T) { checkFailureDuringWrite(t, false) })
	t.Run("concurrent call", func(t *testing.T) { checkFailureDuringWrite(t, true) })
}

func checkFailureDuringWrite(t *testing.T, hasConcurrentCall bool) {
	synctest.Test(t, func(t *testing.T) {
		isDelayed, release, dialCount := new(atomic.Bool), make(chan struct{}), 0
		connection, err := dialRelay(t.Context(), func() (net.Conn, net.Conn) {
			clientEnd, relayEnd := net.Pipe()
			return lateWriteConn{clientEnd, isDelayed, release}, relayEnd
		}, func(context.Context) (*websocket.Conn, error) {
			dialCount++
			readsConcurrentCall := hasConcurrentCall && dialCount == 1
			return dialPipe(t, func(connection *websocket.Conn) {
				if readsConcurrentCall {
					_, _, _ = connection.ReadMessage()
				}
				_, request, _ := connection.ReadMessage()
				assert.Contains(t, string(request), "eth_blockNumber")
			}), nil
		})
		require.NoError(t, err)
		defer connection.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if hasConcurrentCall {
			result := make(chan error, 1)
			go func() { result <- connection.CallContext(ctx, nil, "eth_chainId") }()
			synctest.Wait()
			defer func() {
				assert.True(t, IsRetryable(<-result))
				assert.NoError(t, ctx.Err())
			}()
		}
		isDelayed.Store(true)
		time.AfterFunc(5*time.Second, func() { close(release) })
		for index := range 2 {
			err = connection.CallContext(ctx, nil, "eth_blockNumber")
			require.NoError(t, ctx.Err())
			require.True(t, IsRetryable(err), "%v", err)
			require.Equal(t, index+1, dialCount)
		}
	})
}

func TestEveryCallOnAFailingWebSocketEndsWithARetryableError(t *testing.T) {
	connection, err := dialRelay(t.Context(), net.Pipe, func(context.Context) (*websocket.Conn, error) {
		return dialPipe(t, func(connection *websocket.Conn) { _, _, _ = connection.ReadMessage() }), nil
	})
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var callers sync.WaitGroup
	deadline := time.Now().Add(time.Second)
	for range 16 {
		callers.Go(func() {
			for time.Now().Before(deadline) && !t.Failed() {
				err := connection.CallContext(ctx, nil, "eth_blockNumber")
				assert.True(t, IsRetryable(err), "%v", err)
			}
		})
	}
	callers.Wait()
	require.NoError(t, ctx.Err())
}

func TestCallOnAPausedNodeFailsAlthoughOtherCallsAreSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, err := dialRelay(t.Context(), net.Pipe, func(context.Context) (*websocket.Conn, error) {
			return dialPipe(t, func(connection *websocket.Conn) {
				_, _ = io.Copy(io.Discard, connection.NetConn()) // The kernel of a paused node still accepts bytes.
			}), nil
		})
		require.NoError(t, err)
		defer connection.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		go func() {
			for concurrency.Sleep(ctx, 7*time.Second) {
				_ = connection.Notify(ctx, "eth_chainId")
			}
		}()
		err = connection.CallContext(ctx, nil, "eth_blockNumber")
		require.NoError(t, ctx.Err())
		require.True(t, IsRetryable(err), "%v", err)
	})
}
