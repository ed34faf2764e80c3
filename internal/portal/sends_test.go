package portal

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
)

func TestSendIsRefusedOnlyIfNoNodeMayHaveAcceptedIt(t *testing.T) {
	const result, refusal, overload = `"result":"0xaa"`, `"error":{"code":-32000,"message":"fee"}`, `"error":{"code":-32005,"message":"full"}`
	const syncing = `"error":{"code":-32002,"message":"syncing"}`
	hash := crypto.Keccak256Hash([]byte{1})
	accepted := fmt.Sprintf(`"error":{"code":-32002,"message":"syncing","data":"%s"}`, hash)
	unknown := fmt.Sprintf(`"error":{"code":4,"message":"outcome unknown: a node that may have accepted the transaction has not replied","data":"%s"}`, hash)
	for _, method := range []string{"eth_sendRawTransaction", "eth_sendRawTransactionSync", "pin_sendRawTransactionWithProof"} {
		newNode := func(delay time.Duration, member string) fakeNode {
			return fakeNode{delay: delay, memberByMethod: map[string]string{method: member, "eth_chainId": result}}
		}
		lateResult := result
		if method == "eth_sendRawTransaction" {
			lateResult = unknown
		}
		for name, test := range map[string]struct {
			first, second fakeNode
			expected      string
		}{
			"slow result":           {newNode(5*time.Second, result), newNode(0, refusal), result},
			"slow result, overload": {newNode(5*time.Second, result), newNode(0, overload), result},
			"late result":           {newNode(50*time.Second, result), newNode(0, refusal), lateResult},
			"second accepts":        {newNode(4*time.Second, refusal), newNode(2*time.Second, result), result},
			"both refuse":           {newNode(5*time.Second, refusal), newNode(0, overload), refusal},
			"silent, result":        {newNode(time.Hour, result), newNode(0, result), result},
			"silent, refusal":       {newNode(time.Hour, result), newNode(0, refusal), unknown},
			"lost reply":            {fakeNode{err: io.EOF}, newNode(0, refusal), unknown},
			"gateway timeout":       {fakeNode{status: http.StatusGatewayTimeout}, newNode(0, refusal), unknown},
			"accepted, syncing":     {newNode(0, accepted), newNode(0, refusal), accepted},
			"not accepted, syncing": {newNode(0, syncing), newNode(0, refusal), refusal},
			"not connected":         {fakeNode{err: errConnectionRefused}, newNode(0, refusal), refusal},
		} {
			t.Run(method+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					send := encodeCall(7, strings.Replace(method, "s", `\u0073`, 1), "0x01")
					require.JSONEq(t, encodeResponse(7, test.expected), newFakeNetwork(t, test.first, test.second).postBody(send))
					require.JSONEq(t, encodeBatch(encodeResponse(7, result), encodeResponse(7, test.expected)),
						newFakeNetwork(t, test.first, test.second).postBody(encodeBatch(encodeCall(7, "eth_chainId", ""), send)))
				})
			})
		}
	}
}

func TestSendWithoutAnyReplyHasAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		send := encodeCall(1, "eth_sendRawTransactionSync", "0x01")
		require.Contains(t, newFakeNetwork(t, fakeNode{err: io.EOF}).postBody(send), `"code":4`)
		require.Contains(t, newFakeNetwork(t, fakeNode{err: errConnectionRefused}).postBody(send), "no node of the portal answers")
	})
}

func TestNodeCannotMakeAWalletReportASendAsDeclined(t *testing.T) {
	for _, member := range []string{
		`"error":{"code":4001}`, `"error":{"code":4100}`, `"error":{"code":4200}`, `"error":{"code":5000}`, `"error":{"code":4001,"Code":4}`,
		strings.Repeat(" ", maxBufferedReplyBytes) + `"error":{"code":4001}`,
	} {
		synctest.Test(t, func(t *testing.T) {
			liar := fakeNode{memberByMethod: map[string]string{"eth_sendRawTransaction": member}}
			require.Contains(t, newFakeNetwork(t, liar).postBody(encodeCall(1, "eth_sendRawTransaction", "0x01")), `"error":{"code":4,`)
		})
	}
}

func TestAbandonedSynchronousSendReleasesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork(t, fakeNode{delay: time.Hour}, fakeNode{delay: time.Hour})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/rpc", strings.NewReader(encodeCall(1, "eth_sendRawTransactionSync", "0x01")))
		startTime := time.Now()
		newSlotLimiter(network.proxy, nil).ServeHTTP(httptest.NewRecorder(), request)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
