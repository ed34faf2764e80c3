package jsonrpc

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client/pinapi"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // This one frees the content of each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestStalledClientsStayWithinTheBudgetAndExcludeNoOther(t *testing.T) {
	const messageBytes = 1 << 20
	largeCall := formatCall("test_repeat", messageBytes)
	var header strings.Builder
	for index := range 2500 {
		fmt.Fprintf(&header, "%x:\r\n", index)
	}
	for name, stallConnections := range map[string]func(*testServer){
		"unread HTTP replies": func(s *testServer) { s.sendRaw(formatPost(len(largeCall), largeCall)) },
		"unread WebSocket replies": func(s *testServer) {
			_ = s.dialWebSocket().WriteMessage(websocket.TextMessage, []byte(largeCall))
		},
		"unfinished HTTP bodies": func(s *testServer) { s.sendRaw(formatPost(MaxRequestBytes, strings.Repeat(" ", messageBytes-1))) },
		"unfinished WebSocket messages": func(s *testServer) {
			if writer, err := s.dialWebSocket().NextWriter(websocket.TextMessage); err == nil {
				_, _ = writer.Write(make([]byte, messageBytes))
			}
		},
		"unfinished headers": func(s *testServer) {
			for range 3 {
				s.sendRaw("POST / HTTP/1.1\r\n" + header.String())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			server, initialHeap := startServer(t, transferIdleTimeout), measureLiveHeap()
			for range 60 {
				stallConnections(server)
			}
			// This reply is larger than the lease of any stalled client.
			client := server.dialClient("http")
			server.waitUntil(func() bool { return client.Call(nil, "test_repeat", 4*messageBytes) == nil })
			require.Less(t, measureLiveHeap()-initialHeap, int64(2*testBudgetBytes))
		})
	}
}

func TestWaitingCallsAreSharedAndLeaveReadsUnaffected(t *testing.T) {
	const callCount = testBudgetBytes / messageOverheadBytes
	server := startServer(t, time.Hour)
	flooding, other := server.dialClient("ws"), server.dialClient("ws")
	results := make(chan error, callCount)
	for range callCount {
		go func() { results <- flooding.Call(nil, "test_wait") }()
	}
	server.waitUntil(func() bool { return int(server.startedCount.Load())+len(results) == callCount })
	require.NoError(t, flooding.Call(nil, "test_repeat", testBudgetBytes/2))
	acceptedCount, refusedCount := server.startedCount.Load(), len(results)
	require.Positive(t, refusedCount)

	var otherCalls errgroup.Group
	for range 100 {
		otherCalls.Go(func() error { return other.Call(nil, "test_wait") })
	}
	server.waitUntil(func() bool { return server.startedCount.Load() == acceptedCount+100 && len(results) >= refusedCount+99 })
	for range len(results) {
		var refusal ethrpc.Error
		require.ErrorAs(t, <-results, &refusal)
		require.Equal(t, pinapi.CodeOverloaded, refusal.ErrorCode())
	}
	close(server.released)
	require.NoError(t, otherCalls.Wait())
}

func TestWebSocketIsNotReadWhileItsWindowIsFull(t *testing.T) {
	server := startServer(t, time.Hour)
	flooding := server.dialClient("ws")
	var calls errgroup.Group
	for range 2 * maxWebSocketRequests {
		calls.Go(func() error { return flooding.Call(nil, "test_block") })
	}
	server.waitUntil(func() bool { return server.startedCount.Load() >= maxWebSocketRequests })
	require.NoError(t, server.dialClient("ws").Call(nil, "test_add", 1))
	require.Never(t, func() bool { return server.startedCount.Load() > maxWebSocketRequests }, 100*time.Millisecond, pollInterval)
	close(server.released)
	require.NoError(t, calls.Wait())
}

func TestIdleConnectionsYieldToNewOnes(t *testing.T) {
	server := startServer(t, 0)
	oldest := server.sendRaw("")
	for range testBudgetBytes / connectionOverheadBytes {
		server.sendRaw("")
	}
	require.NoError(t, server.dialClient("http").Call(nil, "test_add", 1))
	require.NoError(t, oldest.SetReadDeadline(time.Now().Add(httpReadTimeout/2)))
	_, err := io.ReadAll(oldest)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestOversizedWebSocketMessageClosesTheConnectionWithItsCause(t *testing.T) {
	socket := startServer(t, time.Hour).dialWebSocket()
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, make([]byte, MaxRequestBytes+1)))
	_, _, err := socket.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.CloseMessageTooBig), "%v", err)
}

func TestConcurrentWebSocketRepliesArriveWhole(t *testing.T) {
	client := startServer(t, time.Hour).dialClient("ws")
	var calls errgroup.Group
	calls.SetLimit(16)
	results := make([]string, 100)
	for index := range results {
		calls.Go(func() error { return client.Call(&results[index], "test_repeat", index*writeChunkBytes/80) })
	}
	require.NoError(t, calls.Wait())
	for index, result := range results {
		require.Len(t, result, index*writeChunkBytes/80)
	}
}

func TestClientThatReadsNoRepliesIsNotReadAndIsDisconnected(t *testing.T) {
	t.Parallel()
	server := startServer(t, time.Hour)
	socket := server.dialWebSocket()
	for range 500 {
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(formatCall("test_repeat", 200<<10))))
	}
	server.waitUntil(func() bool { return server.GetMemoryUsage() == 0 })
	require.Less(t, server.startedCount.Load(), int64(3*maxWebSocketRequests))
}

func TestConnectionsLeaveMostDescriptorsToTheStores(t *testing.T) {
	const descriptorLimit = 4096
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	server := newTestServer(t)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	for range descriptorLimit {
		server.connectionMemory.NewLease(server.clients.NewClient(netip.Addr{}), func() {}).Resize(connectionOverheadBytes)
	}
	require.EqualValues(t, descriptorLimit/4, server.GetMemoryUsage()/connectionOverheadBytes)
}

func TestRepeatedPanicsAreLoggedOnce(t *testing.T) {
	var log bytes.Buffer
	server := newTestServer(t)
	server.logger = slog.New(slog.NewTextHandler(&log, nil))
	for range 10 {
		reply, err := server.answerText([]byte(`{"jsonrpc":"2.0","id":1,"method":"test_panic"}`))
		require.NoError(t, err)
		require.Contains(t, string(reply), "crashed")
	}
	require.Equal(t, 1, bytes.Count(log.Bytes(), []byte("RPC method panicked")))
}
