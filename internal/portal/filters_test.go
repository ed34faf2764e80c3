package portal

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// installFilter returns the portal's id. The id at node N is "0xN".
func (n *fakeNetwork) installFilter(t *testing.T) string {
	var responses []struct{ Result string }
	require.NoError(t, json.Unmarshal([]byte(n.postBody(encodeBatch(encodeCall(1, "eth_chainId", ""), encodeCall(2, "eth_newFilter", "")))), &responses))
	require.Regexp(t, "^0x[0-9a-f]+$", responses[1].Result)
	return responses[1].Result
}

func TestFilterCallsGoToTheNodeThatInstalledTheFilter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork(t, fakeNode{}, fakeNode{})
		firstID := network.installFilter(t)
		network.nodes[0].delay = time.Hour
		secondID := network.installFilter(t)
		network.requireCurrentNode(t, 1)
		for _, method := range []string{"eth_getFilterChanges", "eth_getFilterLogs", "eth_uninstallFilter"} {
			require.JSONEq(t, encodeResult(1, "0x00x0"), network.postBody(encodeCall(1, method, firstID)))
			require.JSONEq(t, encodeBatch(encodeResult(1, "0x10x1"), encodeResult(2, "0x00x0"), encodeResult(3, "0x1")),
				network.postBody(encodeBatch(encodeCall(1, method, secondID), encodeCall(2, method, firstID), encodeCall(3, "eth_chainId", ""))))
		}
		network.requireCurrentNode(t, 1)
	})
}

func TestFilterIsLostOnlyWithItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork(t, fakeNode{}, fakeNode{})
		poll := encodeCall(1, "eth_getFilterChanges", network.installFilter(t))
		network.nodes[0].delay = time.Hour
		require.Regexp(t, `^\[\{.*"code":-32002.*\},\{.*"result":"0x1"\}\]`, network.postBody(encodeBatch(poll, encodeCall(2, "eth_chainId", ""))))
		require.Contains(t, network.postBody(poll), "does not answer")
		time.Sleep(time.Minute)
		require.Contains(t, network.postBody(poll), "filter not found")
		network.nodes[0] = fakeNode{}
		require.JSONEq(t, encodeResult(1, "0x00x0"), network.postBody(poll))
		network.nodes[0].err = errConnectionRefused
		require.Contains(t, network.postBody(poll), "filter not found")
	})
}

func TestMethodNameInAParameterIsNoPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork(t, fakeNode{err: errConnectionRefused}, fakeNode{})
		require.Contains(t, network.postBody(encodeCall(1, "eth_call", "eth_getFilterChanges")), `"result"`)
	})
}

func TestSplitBatchKeepsRepliesOfEverySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork(t, fakeNode{})
		poll := encodeCall(1, "eth_getFilterChanges", network.installFilter(t))
		sizes := []int{0, 3 << 20}
		for size := 32<<10 - 48; size < 32<<10-32; size++ { // The reply ends near the end of a window of arrayWriter.
			sizes = append(sizes, size)
		}
		for _, size := range sizes {
			result := strings.Repeat("]", size)
			network.nodes[0].memberByMethod = map[string]string{"eth_getFilterChanges": `"result":"` + result + `"`}
			expected := encodeBatch(encodeResult(1, result), encodeResult(1, result)) + "\n"
			require.True(t, expected == network.postBody(encodeBatch(poll, `{"method":"eth_chainId"}`, poll)), "result of %d bytes", size)
		}
	})
}

func FuzzSplitByRouteKeepsEachCall(f *testing.F) {
	f.Add(encodeBatch(encodeCall(1, "eth_getFilterLogs", "0x1f117e4d00c5a1"), "null", encodeCall(2, "eth_newFilter", ""), `{"method":1}`))
	f.Add(`{"method":"eth_sendRawTransaction","id":"<","params":["0x01"]}`)
	f.Fuzz(func(t *testing.T, body string) {
		request := nodeRequest{body: []byte(body), route: routeAnyNode}
		request.calls, request.isBatch = decodeCalls(request.body)
		callCount := 0
		for _, segment := range splitByRoute(request, 2) {
			calls, _ := decodeCalls(segment.body)
			callCount += len(calls)
			replaceDoubtfulResponses(segment, listSends(segment.calls), nil, nil)
		}
		require.Len(t, request.calls, callCount)
	})
}

func TestPollLearnsOfALongOutageBeforeAStockClientTimesOut(t *testing.T) {
	const viemTimeout = 10 * time.Second
	for name, failed := range map[string]fakeNode{
		"hung":    {delay: time.Hour},
		"cut off": {memberByMethod: map[string]string{"eth_getFilterChanges": `"error":{"code":-32002,"message":"node is syncing"}`}},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := newFakeNetwork(t, fakeNode{}, fakeNode{})
			poll := encodeCall(1, "eth_getFilterChanges", network.installFilter(t))
			network.nodes[0] = failed
			require.NotContains(t, network.postBody(poll), "filter not found", name)
			time.Sleep(maxFilterOutage + time.Second)
			startTime := time.Now()
			require.Contains(t, network.postBody(poll), "filter not found", name)
			require.Less(t, time.Since(startTime), viemTimeout, name)
		})
	}
}

func TestOnlyOnePollAtATimeWaitsForAFailedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork(t, fakeNode{}, fakeNode{})
		poll := encodeCall(1, "eth_getFilterChanges", network.installFilter(t))
		network.nodes[0].delay = time.Hour
		network.postBody(poll)
		var polls sync.WaitGroup
		var waitingCount atomic.Int64
		for range 20 {
			waitingCount.Add(1)
			polls.Go(func() {
				defer waitingCount.Add(-1)
				network.proxy.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/rpc", strings.NewReader(poll)))
			})
		}
		synctest.Wait()
		assert.EqualValues(t, 1, waitingCount.Load())
		polls.Wait()
		synctest.Wait()
		network.nodes[0] = fakeNode{}
		require.JSONEq(t, encodeResult(1, "0x00x0"), network.postBody(poll))
	})
}
