package portal

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestTakesASlotFromTheAddressThatHoldsAll(t *testing.T) {
	server := httptest.NewServer(newTestHandler(t, Config{TrustedProxies: []string{"127.0.0.1", "::1"}}))
	t.Cleanup(server.Close)
	// The portal asks for the body once the request has a slot.
	openRequest := func(address string) (net.Conn, *bufio.Reader) {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "POST /rpc HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"+
			"Content-Length: 2\r\nExpect: 100-continue\r\nX-Forwarded-For: %s\r\n\r\n", address)
		require.NoError(t, err)
		reader := bufio.NewReader(connection)
		requireStatus(t, reader, http.StatusContinue)
		return connection, reader
	}
	closures := make(chan struct{}, maxActiveRequests)
	for range maxActiveRequests {
		_, reader := openRequest("192.0.2.1")
		go func() {
			_, _ = io.Copy(io.Discard, reader)
			closures <- struct{}{}
		}()
	}
	connection, reader := openRequest("192.0.2.2")
	_, err := io.WriteString(connection, "{}")
	require.NoError(t, err)
	requireStatus(t, reader, http.StatusOK)
	select {
	case <-closures:
	case <-time.After(requestTimeout):
		require.Fail(t, "the revoked request still waits for its body")
	}
	require.Empty(t, closures, "further aborted requests")
}

func requireStatus(t *testing.T, reader *bufio.Reader, expected int) {
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, expected, response.StatusCode)
}

// Without a trusted proxy, the addresses in X-Forwarded-For are forged.
func TestFurtherRequestsOfTheSameAddressWaitForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		replies := make(chan struct{})
		limiter := newSlotLimiter(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			startedCount.Add(1)
			<-replies
		}), nil)
		const requestCount = 3 * maxActiveRequests
		for index := range requestCount {
			request := httptest.NewRequest(http.MethodPost, "/rpc", nil)
			request.Header.Set(forwardedForHeader, fmt.Sprintf("198.51.100.%d", byte(index)))
			go limiter.ServeHTTP(httptest.NewRecorder(), request)
		}
		for endedCount := range requestCount {
			synctest.Wait()
			require.EqualValues(t, min(maxActiveRequests+endedCount, requestCount), startedCount.Load())
			replies <- struct{}{}
		}
	})
}

func TestTrustedProxyMustBeAnAddress(t *testing.T) {
	_, err := NewHandler(Config{RPCURLs: []string{"http://localhost:8545"}, TrustedProxies: []string{"proxy.example"}})
	require.ErrorContains(t, err, `"proxy.example" must be an IP address`)
}
