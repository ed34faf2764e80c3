package jsonrpc

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const maxTestConnections = testBudgetBytes / connectionOverheadBytes

type streamAPI struct{ *testAPI }

// Follow starts a subscription without notifications.
func (streamAPI) Follow(ctx context.Context) (bool, error) {
	subscription, err := NewSubscription(ctx)
	if err == nil {
		subscription.Start(ctx, func(ctx context.Context) { <-ctx.Done() })
	}
	return true, err
}

// Confirm waits for the network until released.
func (api streamAPI) Confirm(ctx context.Context) (bool, error) {
	return true, RunNetworkWait(ctx, func() error {
		_, err := api.Block(ctx)
		return err
	})
}

// startWaitingCalls returns count HTTP connections, each with a call of test_wait in progress.
func (s *testServer) startWaitingCalls(count int) (sockets []net.Conn) {
	call := formatCall("test_wait")
	for range count {
		sockets = append(sockets, s.sendRaw(formatPost(len(call), call)))
	}
	s.waitUntil(func() bool { return s.startedCount.Load() == int64(count) })
	return sockets
}

func (s *testServer) requireResults(sockets []net.Conn) {
	for _, socket := range sockets {
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(s.t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(s.t, err)
		require.NoError(s.t, response.Body.Close())
		require.Contains(s.t, string(body), `"result":true`)
	}
}

func TestRepliesToAllConnectionsAtOnceCloseNone(t *testing.T) {
	server := startServer(t, time.Hour)
	sockets := server.startWaitingCalls(maxTestConnections)
	close(server.released)
	server.requireResults(sockets)
}

func TestNewConnectionsCloseNoneWithACallOrASubscription(t *testing.T) {
	server := startServer(t, 0)
	require.NoError(t, server.RegisterAPI("stream", streamAPI{server.testAPI}))
	subscriber := server.dialWebSocket()
	callSubscriber := func(method string, parameters ...int) {
		require.NoError(t, subscriber.WriteMessage(websocket.TextMessage, []byte(formatCall(method, parameters...))))
		_, reply, err := subscriber.ReadMessage()
		require.NoError(t, err)
		require.Contains(t, string(reply), `"result"`)
	}
	callSubscriber("stream_follow")
	sockets := server.startWaitingCalls(10)
	for range 2 * maxTestConnections {
		server.sendRaw("")
	}
	require.NoError(t, server.dialClient("http").Call(nil, "test_add", 1))
	callSubscriber("test_add", 1)
	close(server.released)
	server.requireResults(sockets)
}

func TestCallsThatWaitForTheNetworkDoNotFillTheWindowOfAWebSocket(t *testing.T) {
	const callCount = 10 * maxWebSocketRequests
	server := startServer(t, time.Hour)
	require.NoError(t, server.RegisterAPI("stream", streamAPI{server.testAPI}))
	client := server.dialClient("ws")
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error { return client.Call(nil, "stream_confirm") })
	}
	server.waitUntil(func() bool { return server.startedCount.Load() == callCount })
	close(server.released)
	require.NoError(t, calls.Wait())
}
