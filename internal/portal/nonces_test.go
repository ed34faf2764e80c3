package portal

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneNodeCannotRaiseANonce(t *testing.T) {
	for method, format := range map[string]string{"eth_getTransactionCount": `"result":%s`, "eth_fillTransaction": `"result":{"tx":{"nonce":%s}}`} {
		newNode := func(delay time.Duration, nonce string) fakeNode {
			return fakeNode{delay: delay, memberByMethod: map[string]string{method: fmt.Sprintf(format, nonce), "eth_chainId": `"result":"0x1"`}}
		}
		low, high, down := newNode(0, `"0x1"`), newNode(0, `"0x3"`), fakeNode{err: errConnectionRefused}
		for name, test := range map[string]struct {
			nodes            []fakeNode
			expected         string
			expectedDuration time.Duration
		}{
			"one node":                {[]fakeNode{high}, "0x3", 0},
			"confirmed":               {[]fakeNode{high, low, high}, "0x3", 0},
			"another node is higher":  {[]fakeNode{low, high}, "0x1", 0},
			"too high":                {[]fakeNode{high, low, down}, "0x1", hedgeDelay},
			"slow honest node":        {[]fakeNode{high, newNode(2*time.Second, `"0x1"`)}, "0x1", hedgeDelay},
			"a number":                {[]fakeNode{newNode(0, "3"), low}, "0x1", hedgeDelay},
			"too long to decode":      {[]fakeNode{newNode(0, strings.Repeat(" ", maxBufferedReplyBytes)+`"0x3"`), low, low}, "0x1", 0},
			"the other node is down":  {[]fakeNode{high, down}, "0x3", 0},
			"the other node is stuck": {[]fakeNode{high, newNode(time.Hour, `"0x1"`)}, "0x3", hedgeDelay},
		} {
			t.Run(method+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					call, expected, startTime := encodeCall(7, method, "0x01"), encodeResponse(7, fmt.Sprintf(format, `"`+test.expected+`"`)), time.Now()
					require.JSONEq(t, expected, newFakeNetwork(t, test.nodes...).postBody(call))
					require.Equal(t, test.expectedDuration, time.Since(startTime))
					require.JSONEq(t, encodeBatch(expected), newFakeNetwork(t, test.nodes...).postBody(encodeBatch(call)))
				})
			})
		}
	}
}

func TestNodeCannotHideANonceFromThePortal(t *testing.T) {
	const honest = `[{"jsonrpc":"2.0","id":1,"result":"0x1"},{"jsonrpc":"2.0","id":2,"result":"0x9"}]`
	for name, lie := range map[string]string{
		"another spelling of the id": `[{"id":1.0,"result":"0x3"},{"id":2,"result":"0x9"}]`,
		"a second response":          `[{"id":1.0,"result":"0x3"},{"id":1,"result":"0x1"},{"id":1,"result":"0x3"},{"id":2,"result":"0x9"}]`,
		"padding":                    `[{"id":1,"result":"0x3"},` + strings.Repeat(" ", maxBufferedReplyBytes) + `{"id":2,"result":"0x9"}]`,
	} {
		synctest.Test(t, func(t *testing.T) {
			network := newFakeNetwork(t, fakeNode{}, fakeNode{}, fakeNode{})
			network.proxy.client.Transport = scriptedNodes{map[string]string{"0": lie, "1": honest, "2": honest}, make(chan string, 100)}
			require.JSONEq(t, honest, network.postBody(encodeBatch(encodeCall(1, "eth_getTransactionCount", "0x01"), encodeCall(2, "eth_blockNumber", ""))), name)
		})
	}
}

// changingNetwork answers as before until changeTime, and then as after.
type changingNetwork struct {
	before, after *fakeNetwork
	changeTime    time.Time
}

func (n changingNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	if time.Now().Before(n.changeTime) {
		return n.before.RoundTrip(request)
	}
	return n.after.RoundTrip(request)
}

func TestNonceOfAPendingTransactionIsReturnedOnceAnotherNodeHasReachedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newNode := func(nonce string) fakeNode {
			return fakeNode{memberByMethod: map[string]string{"eth_getTransactionCount": `"result":"` + nonce + `"`}}
		}
		network, startTime := newFakeNetwork(t, newNode("0x2"), newNode("0x1")), time.Now()
		network.proxy.client.Transport = changingNetwork{network, newFakeNetwork(t, newNode("0x2"), newNode("0x2")), startTime.Add(time.Second)}
		require.JSONEq(t, encodeResponse(7, `"result":"0x2"`), network.postBody(encodeCall(7, "eth_getTransactionCount", "0x01")))
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
