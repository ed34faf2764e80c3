package jsonrpc

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBodyThatTimesOutGetsARetryableStatus(t *testing.T) {
	server := newTestServer(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server.address = listener.Addr().String()
	served := make(chan error)
	go func() {
		served <- server.Serve(t.Context(), listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now()) // Otherwise httpReadTimeout applies.
			server.ServeHTTP(writer, request)
		}))
	}()
	t.Cleanup(func() { require.NoError(t, <-served) })

	stalled := server.sendRaw("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 100\r\n\r\n{")
	response, err := http.ReadResponse(bufio.NewReader(stalled), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
