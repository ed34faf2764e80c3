package portal

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeNode is the state of one node of a fakeNetwork.
type fakeNode struct {
	// delay precedes each reply, err or HTTP status.
	delay  time.Duration
	err    error
	status int
	// memberByMethod has the result or error member for each method. The default result is the node's index and the call's parameters.
	memberByMethod map[string]string
}

var errConnectionRefused = &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}

// fakeNetwork is a proxy and its nodes. A test replaces a node only while no request runs.
type fakeNetwork struct {
	proxy *rpcProxy
	nodes []fakeNode
}

func newFakeNetwork(t *testing.T, nodes ...fakeNode) *fakeNetwork {
	var urls []string
	for index := range nodes {
		urls = append(urls, fmt.Sprintf("http://%d", index))
	}
	proxy, err := newRPCProxy(urls)
	require.NoError(t, err)
	network := &fakeNetwork{proxy, nodes}
	proxy.client.Transport = network
	return network
}

func (n *fakeNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	nodeIndex, _ := strconv.Atoi(request.URL.Host)
	node, recorder := n.nodes[nodeIndex], httptest.NewRecorder()
	select {
	case <-time.After(node.delay):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	if node.err != nil {
		return nil, node.err
	}
	if node.status != 0 {
		http.Error(recorder, "refused", node.status)
		return recorder.Result(), nil
	}
	body, _ := io.ReadAll(request.Body)
	isBatch := body[0] == '['
	if !isBatch {
		body = fmt.Appendf(nil, "[%s]", body)
	}
	var calls []struct {
		ID     json.RawMessage
		Method string
		Params []string
	}
	if err := json.Unmarshal(body, &calls); err != nil {
		return nil, err
	}
	var responses []string
	for _, call := range calls {
		member, isSet := node.memberByMethod[call.Method]
		if !isSet {
			member = fmt.Sprintf(`"result":"0x%d%s"`, nodeIndex, strings.Join(call.Params, ""))
		}
		if call.ID != nil {
			responses = append(responses, fmt.Sprintf(`{"jsonrpc":"2.0","id":%s,%s}`, call.ID, member))
		}
	}
	reply := strings.Join(responses, ",")
	if isBatch && reply != "" {
		reply = "[" + reply + "]\n"
	}
	_, _ = recorder.WriteString(reply)
	return recorder.Result(), nil
}

// postBody returns the proxy's reply once all attempts have ended. It must run in a synctest bubble.
func (n *fakeNetwork) postBody(body string) string {
	defer synctest.Wait()
	recorder := httptest.NewRecorder()
	n.proxy.ServeHTTP(recorder, httptest.NewRequestWithContext(context.Background(), http.MethodPost, "/rpc", strings.NewReader(body)))
	return recorder.Body.String()
}

func (n *fakeNetwork) requireCurrentNode(t *testing.T, expectedIndex int) {
	t.Helper()
	clear(n.nodes)
	require.JSONEq(t, encodeResult(1, fmt.Sprintf("0x%d", expectedIndex)), n.postBody(encodeCall(1, "eth_blockNumber", "")))
}

func encodeCall(id int, method, parameter string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"%s","params":["%s"]}`, id, method, parameter)
}

func encodeResponse(id int, member string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,%s}`, id, member)
}

func encodeResult(id int, result string) string {
	return encodeResponse(id, `"result":"`+result+`"`)
}

func encodeBatch(elements ...string) string { return "[" + strings.Join(elements, ",") + "]" }

func TestRefusalOfOneUserMovesNoOther(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusRequestHeaderFieldsTooLarge, http.StatusServiceUnavailable} {
		for _, method := range []string{"eth_call", "eth_getFilterChanges"} {
			synctest.Test(t, func(t *testing.T) {
				network := newFakeNetwork(t, fakeNode{status: status}, fakeNode{})
				network.postBody(encodeCall(1, method, "0x1"))
				network.requireCurrentNode(t, 0)
			})
		}
	}
}

// longRequestTransport holds each request to node 0 that has a long body.
type longRequestTransport struct{ *fakeNetwork }

func (s longRequestTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "0" && request.ContentLength > 1000 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return s.fakeNetwork.RoundTrip(request)
}

func TestSlowRequestMovesNobodyFromANodeThatAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork(t, fakeNode{}, fakeNode{})
		network.proxy.client.Transport = longRequestTransport{network}
		replies := make(chan string)
		go func() { replies <- network.postBody(encodeCall(1, "eth_call", strings.Repeat("0", 1000))) }()
		time.Sleep(time.Second)
		network.postBody(encodeCall(1, "eth_blockNumber", ""))
		require.Contains(t, <-replies, `"0x1`)
		network.requireCurrentNode(t, 0)
	})
}

func TestForwardedForKeepsOnlyItsLastEntries(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "/rpc", nil)
	request.Header.Set(forwardedForHeader, strings.Repeat("x", 30_000)+", 198.51.100.7")
	require.Equal(t, "198.51.100.7, 192.0.2.1", listForwarders(request))
}
