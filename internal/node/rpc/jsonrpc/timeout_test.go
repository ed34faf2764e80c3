package jsonrpc

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startServerWithHook returns a server that calls hook before it serves each request.
func startServerWithHook(t *testing.T, hook http.HandlerFunc) *testServer {
	server := newTestServer(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server.address = listener.Addr().String()
	served := make(chan error)
	go func() {
		served <- server.Serve(t.Context(), listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			hook(writer, request)
			server.ServeHTTP(writer, request)
		}))
	}()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return server
}

// expireReadDeadline replaces the wait for httpReadTimeout.
func expireReadDeadline(writer http.ResponseWriter, _ *http.Request) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
}

// readStatus reads one whole response from socket.
func readStatus(t *testing.T, socket net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestBodyThatTimesOutGetsARetryableStatus(t *testing.T) {
	stalled := startServerWithHook(t, expireReadDeadline).sendRaw(formatPost(100, "{"))
	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, stalled))
}

func TestChunkedBodyThatTimesOutGetsARetryableStatus(t *testing.T) {
	const header = "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n"
	const body = "2\r\n{}\r\n0\r\nName: value\r\n\r\n"
	server := startServerWithHook(t, expireReadDeadline)
	for byteCount := range len(body) {
		require.Equal(t, http.StatusServiceUnavailable, readStatus(t, server.sendRaw(header+body[:byteCount])), "body %q", body[:byteCount])
	}
	require.Equal(t, http.StatusBadRequest, readStatus(t, server.sendRaw(header+"size\r\n")), "malformed chunk")
}

func TestHeaderThatTimesOutGetsNoFinalStatus(t *testing.T) {
	connections := make(chan *connection, 1)
	server := startServerWithHook(t, func(_ http.ResponseWriter, request *http.Request) { connections <- getConnection(request) })
	call := formatCall("test_add", 1)
	for _, prefix := range []string{"POST / HT", "POST / HTTP/1.1\r\n", "POST / HTTP/1.1\r\nHo", "POST / HTTP/1.1\r\nHost: localhost\r\n\r"} {
		socket := server.sendRaw(formatPost(len(call), call))
		require.Equal(t, http.StatusOK, readStatus(t, socket))
		accepted := <-connections
		server.waitUntil(func() bool { return accepted.requestBytes.Load() == 0 })
		_, err := socket.Write([]byte(prefix))
		require.NoError(t, err)
		server.waitUntil(func() bool { return accepted.requestBytes.Load() > 0 })
		server.waitUntil(func() bool { return accepted.SetReadDeadline(time.Now()) != nil }) // It fails once the server has closed the socket.
		reply, err := io.ReadAll(socket)
		require.NoError(t, err)
		require.Empty(t, string(reply), "reply to %q", prefix)
	}
	require.Equal(t, http.StatusBadRequest, readStatus(t, server.sendRaw("POST / HT\r\n\r\n")), "malformed header")
}
