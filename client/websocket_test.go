package client

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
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
	synctest.Test(t, func(t *testing.T) {
		clientEnd, relayEnd := net.Pipe()
		go runRelay(relayEnd, dialPipe(t, func(connection *websocket.Conn) {
			for range 2 {
				_, _, _ = connection.ReadMessage()
			}
		}))
		stream := lateWriteConn{clientEnd, new(atomic.Bool), make(chan struct{})}
		dialer := websocket.Dialer{NetDial: func(_, _ string) (net.Conn, error) { return stream, nil }}
		connection, err := rpc.DialOptions(t.Context(), "ws://relay.invalid", rpc.WithWebsocketDialer(dialer))
		require.NoError(t, err)
		defer connection.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		go func() { // This call returns when the client has handled the failure.
			defer close(stream.release)
			assert.True(t, IsRetryable(connection.CallContext(t.Context(), nil, "eth_chainId")))
		}()
		synctest.Wait()
		stream.isDelayed.Store(true)
		require.Error(t, connection.CallContext(ctx, nil, "eth_blockNumber"))
		knownbug.ExpectFailure(t, "context deadline exceeded", func(t testing.TB) { require.NoError(t, ctx.Err()) })
	})
}
