package jsonrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
)

const (
	testTimeout  = time.Minute
	pollInterval = 2 * time.Millisecond
	// testBudgetBytes is the size of each part of a test server's budget.
	testBudgetBytes = 8 << 20
)

// testAPI is served in the namespace "test".
type testAPI struct {
	// released ends every call of Block and Wait. startedCount counts those calls, and those of Repeat.
	released     chan struct{}
	startedCount atomic.Int64
}

func (*testAPI) Add(first int, second *int) int {
	if second == nil {
		return first
	}
	return first + *second
}

func (*testAPI) Panic() int { panic("planted bug") }

func (api *testAPI) Repeat(ctx context.Context, byteCount int) (string, error) {
	defer api.startedCount.Add(1)
	if err := ReserveResult(ctx, byteCount+len(`""`)); err != nil {
		return "", err
	}
	return strings.Repeat("a", byteCount), nil
}

func (api *testAPI) Block(ctx context.Context) (bool, error) {
	api.startedCount.Add(1)
	select {
	case <-api.released:
		return true, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

func (api *testAPI) Wait(ctx context.Context) (bool, error) {
	if err := BeginWait(ctx); err != nil {
		return false, err
	}
	return api.Block(ctx)
}

type testServer struct {
	*Server
	*testAPI
	t       testing.TB
	address string
}

func newTestServer(t testing.TB) *testServer {
	s := &testServer{Server: NewServer(fairshare.NewPool(2), fairshare.NewThrottle(1), slog.New(slog.DiscardHandler)), testAPI: &testAPI{released: make(chan struct{})}, t: t}
	require.NoError(t, s.RegisterAPI("test", s.testAPI))
	return s
}

// startServer returns a server with a small budget. The test fails unless all of it is released at the end.
func startServer(t *testing.T, idleTimeout time.Duration, proxies ...netip.Prefix) *testServer {
	s := newTestServer(t)
	s.SetTrustedProxies(proxies)
	for _, part := range []**fairshare.Quota{&s.connectionMemory, &s.waitingMemory, &s.messageMemory} {
		*part = fairshare.NewQuota(testBudgetBytes, idleTimeout)
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	s.address = listener.Addr().String()
	served := make(chan error)
	go func() {
		served <- s.Serve(t.Context(), listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if websocket.IsWebSocketUpgrade(request) {
				s.ServeWebSocket(writer, request)
			} else {
				s.ServeHTTP(writer, request)
			}
		}))
	}()
	t.Cleanup(func() {
		require.NoError(t, <-served)
		s.waitUntil(func() bool { return s.GetMemoryUsage() == 0 })
	})
	return s
}

func (s *testServer) waitUntil(condition func() bool) {
	s.t.Helper()
	require.Eventually(s.t, condition, testTimeout, pollInterval)
}

func (s *testServer) dialClient(scheme string) *ethrpc.Client {
	client, err := ethrpc.Dial(scheme + "://" + s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(client.Close)
	return client
}

func (s *testServer) dialWebSocket() *websocket.Conn {
	socket, response, err := websocket.DefaultDialer.Dial("ws://"+s.address, nil)
	require.NoError(s.t, err)
	require.NoError(s.t, response.Body.Close())
	s.t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// sendRaw writes text to a new connection, and reads nothing. The server may have closed the connection.
func (s *testServer) sendRaw(text string) net.Conn {
	socket, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = socket.Close() })
	_, _ = socket.Write([]byte(text))
	return socket
}

func formatPost(contentLength int, body string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", contentLength, body)
}

func formatCall(method string, parameters ...int) string {
	encoding, _ := json.Marshal(parameters)
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, encoding)
}
