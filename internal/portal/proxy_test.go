package portal

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const silentReply = ""

// scriptedNodes gives each request the reply that is indexed by its URL's host, and records those hosts.
type scriptedNodes struct {
	replyByHost map[string]string
	hosts       chan string
}

func (n scriptedNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	n.hosts <- request.URL.Host
	reply := n.replyByHost[request.URL.Host]
	if reply == silentReply {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(reply))}, nil
}

// newScriptedProxy returns a function that sends a request to a proxy of the nodes "0", "1" and so on, and returns the reply
// and the nodes that were asked.
func newScriptedProxy(t *testing.T, replies ...string) func(ctx context.Context, nodeOffset string) [2]string {
	nodes, urls := scriptedNodes{map[string]string{}, make(chan string, len(replies))}, []string{}
	for index, reply := range replies {
		nodes.replyByHost[fmt.Sprint(index)] = reply
		urls = append(urls, fmt.Sprintf("http://%d", index))
	}
	proxy, err := newRPCProxy(urls)
	require.NoError(t, err)
	proxy.client.Transport = nodes
	return func(ctx context.Context, nodeOffset string) [2]string {
		request, recorder := httptest.NewRequestWithContext(ctx, http.MethodPost, "/rpc", strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set(nodeOffsetHeader, nodeOffset)
		newSlotLimiter(proxy, nil).ServeHTTP(recorder, request)
		var hosts strings.Builder
		for len(nodes.hosts) > 0 {
			hosts.WriteString(<-nodes.hosts)
		}
		return [2]string{recorder.Body.String(), hosts.String()}
	}
}

const resultReply = `{"result":1}`

func encodeErrorReply(code int) string { return fmt.Sprintf(`{"error":{"code":%d}}`, code) }

func TestProxyLeavesSilentNodesWhateverTheClientsTimeout(t *testing.T) {
	const viemTimeout = 10 * time.Second
	for _, clientTimeout := range []time.Duration{time.Second, viemTimeout} {
		synctest.Test(t, func(t *testing.T) {
			postRequest := newScriptedProxy(t, silentReply, silentReply, resultReply)
			ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
			defer cancel()
			startTime := time.Now()
			require.Equal(t, [2]string{resultReply, "012"}, postRequest(ctx, ""))
			require.Less(t, time.Since(startTime), viemTimeout)
			require.Equal(t, [2]string{resultReply, "2"}, postRequest(t.Context(), ""))
		})
	}
}

func TestProxyLeavesANodeOnlyForErrorsOfThatNode(t *testing.T) {
	for code, expected := range map[int][2][2]string{
		5:      {{resultReply, "01"}, {resultReply, "1"}},
		-32002: {{resultReply, "01"}, {resultReply, "1"}},
		-32603: {{resultReply, "01"}, {resultReply, "1"}},
		4444:   {{resultReply, "01"}, {resultReply, "01"}},
		4:      {{encodeErrorReply(4), "0"}, {encodeErrorReply(4), "0"}},
		-32005: {{encodeErrorReply(-32005), "0"}, {encodeErrorReply(-32005), "0"}},
	} {
		postRequest := newScriptedProxy(t, encodeErrorReply(code), resultReply)
		require.Equal(t, expected, [2][2]string{postRequest(t.Context(), ""), postRequest(t.Context(), "")}, "code %d", code)
	}
	postRequest := newScriptedProxy(t, encodeErrorReply(4444), encodeErrorReply(-32002))
	require.Equal(t, [2]string{encodeErrorReply(4444), "01"}, postRequest(t.Context(), ""))
}

func TestProxyPassesALargeReplyWhole(t *testing.T) {
	reply := `{"result":"` + strings.Repeat("0", 10<<20) + `"}`
	handler := newTestHandler(t, Config{RPCURLs: []string{startNode(t, http.StatusOK, reply, new(atomic.Int64))}})
	require.Equal(t, len(reply), sendRequest(handler, http.MethodPost, "http://localhost/rpc", "application/json", "{}").Body.Len())
}

func TestProxyDoesNotRepeatAPollOfAFilter(t *testing.T) {
	const poll = `[{"method":"eth_blockNumber"},{"method":"eth_getFilterChanges"}]`
	var requestCount atomic.Int64
	other := startNode(t, http.StatusOK, resultReply, &requestCount)
	partial := startNode(t, http.StatusOK, `[{"error":{"code":-32002}},{"result":["a log"]}]`, new(atomic.Int64))
	requirePostReply(t, newTestHandler(t, Config{RPCURLs: []string{partial, other}}), "/rpc", poll, http.StatusOK, "a log")
	handler := newTestHandler(t, Config{RPCURLs: []string{startNode(t, http.StatusServiceUnavailable, "", new(atomic.Int64)), other}})
	requirePostReply(t, handler, "/rpc", poll, http.StatusBadGateway, "may be lost")
	require.Zero(t, requestCount.Load())
	requirePostReply(t, handler, "/rpc", poll, http.StatusOK, resultReply)
}

func TestProxyAppendsItsUsersAddress(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Header.Get(forwardedForHeader))
	}))
	t.Cleanup(node.Close)
	proxy, err := newRPCProxy([]string{node.URL})
	require.NoError(t, err)
	request, recorder := httptest.NewRequest(http.MethodPost, "/rpc", strings.NewReader("{}")), httptest.NewRecorder()
	request.RemoteAddr, request.Header[forwardedForHeader] = "[2001:db8::1]:4711", []string{"192.0.2.1", "192.0.2.2"}
	proxy.ServeHTTP(recorder, request)
	require.Equal(t, "192.0.2.1, 192.0.2.2, 2001:db8::1", recorder.Body.String())
}

func TestNodeOffsetSelectsTheNodeOfOneRequest(t *testing.T) {
	postRequest := newScriptedProxy(t, resultReply, resultReply)
	require.Equal(t, "1", postRequest(t.Context(), "3")[1])
	require.Equal(t, "0", postRequest(t.Context(), "")[1])
	require.Contains(t, postRequest(t.Context(), "-1")[0], "is not an integer")
}

// droppableConnection discards what it writes once isDropped is set, as a network does after the loss of a route.
type droppableConnection struct {
	net.Conn
	isDropped *atomic.Bool
}

func (c droppableConnection) Write(data []byte) (int, error) {
	if c.isDropped.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestProxyReplacesADeadHTTP2Connection(t *testing.T) {
	t.Parallel()
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Proto)
	}))
	node.EnableHTTP2 = true
	node.StartTLS()
	t.Cleanup(node.Close)
	proxy, err := newRPCProxy([]string{node.URL})
	require.NoError(t, err)
	var isDropped atomic.Pointer[atomic.Bool]
	transport := proxy.client.Transport.(*http.Transport)
	transport.TLSClientConfig = node.Client().Transport.(*http.Transport).TLSClientConfig
	transport.HTTP2.SendPingTimeout /= 50
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		isDropped.Store(new(atomic.Bool))
		return droppableConnection{connection, isDropped.Load()}, err
	}
	for _, isAnswerExpected := range []bool{true, false, true} {
		reply := sendRequest(proxy, http.MethodPost, "/rpc", "application/json", "{}").Body.String()
		if isAnswerExpected {
			require.Equal(t, "HTTP/2.0", reply)
			isDropped.Load().Store(true)
		}
	}
}
