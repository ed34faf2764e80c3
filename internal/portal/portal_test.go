package portal

import (
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// startNode returns the URL of a server that gives every request the same reply.
func startNode(t *testing.T, status int, reply string, requestCount *atomic.Int64) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, reply)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func newTestHandler(t *testing.T, config Config) http.Handler {
	config.Logger = slog.New(slog.DiscardHandler)
	if config.RPCURLs == nil {
		config.RPCURLs = []string{startNode(t, http.StatusOK, "{}", new(atomic.Int64))}
	}
	handler, err := NewHandler(config)
	require.NoError(t, err)
	return handler
}

func sendRequest(handler http.Handler, method, url, contentType, body string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, url, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", contentType)
	handler.ServeHTTP(recorder, request)
	return recorder
}

func requirePostReply(t *testing.T, handler http.Handler, path, body string, expectedStatus int, expectedText string) {
	t.Helper()
	recorder := sendRequest(handler, http.MethodPost, "http://localhost"+path, "application/json", body)
	require.Contains(t, recorder.Body.String(), expectedText)
	require.Equal(t, expectedStatus, recorder.Code)
}

func TestPortalRefusesOtherHostsAndCrossOriginRequests(t *testing.T) {
	handler := newTestHandler(t, Config{AllowedHosts: []string{"lend.example"}})
	page := sendRequest(handler, http.MethodGet, "http://lend.example:8550/", "", "")
	require.Contains(t, page.Body.String(), "app.gen.js")
	require.Contains(t, page.Header().Get("Content-Security-Policy"), "trusted-types 'none'")
	require.Equal(t, http.StatusForbidden, sendRequest(handler, http.MethodGet, "http://other.example/", "", "").Code)
	for _, url := range []string{"http://localhost/rpc", "http://localhost/first-claim"} {
		require.Equal(t, http.StatusUnsupportedMediaType, sendRequest(handler, http.MethodPost, url, "text/plain", "{}").Code)
		require.Equal(t, http.StatusMethodNotAllowed, sendRequest(handler, http.MethodOptions, url, "", "").Code)
	}
	requirePostReply(t, handler, "/rpc", strings.Repeat(" ", maxRequestBytes+1), http.StatusBadRequest, "too large")
	requirePostReply(t, handler, "/first-claim", "{}", http.StatusNotFound, "no key")
	_, err := NewHandler(Config{RPCURLs: []string{"ws://localhost:8545"}})
	require.ErrorContains(t, err, "expected an http or https URL")
}

func TestProxyMovesToTheNextNodeAndStaysThere(t *testing.T) {
	var failureCount, successCount atomic.Int64
	failing := startNode(t, http.StatusServiceUnavailable, "", &failureCount)
	syncing := startNode(t, http.StatusOK, `{"error":{"code":-32002}}`, &failureCount)
	syncingBatch := startNode(t, http.StatusOK, `[{"result":1},{"error":{"code":-32002}}]`, &failureCount)
	current := startNode(t, http.StatusOK, `{"error":{"code":3}}`, &successCount)
	handler := newTestHandler(t, Config{RPCURLs: []string{failing, syncing, syncingBatch, current}})
	for range 2 {
		requirePostReply(t, handler, "/rpc", "{}", http.StatusOK, `"code":3`)
	}
	require.Equal(t, [2]int64{3, 2}, [2]int64{failureCount.Load(), successCount.Load()})

	requirePostReply(t, newTestHandler(t, Config{RPCURLs: []string{syncing, failing}}), "/rpc", "{}", http.StatusOK, "-32002")
	requirePostReply(t, newTestHandler(t, Config{RPCURLs: []string{failing}}), "/rpc", "{}", http.StatusBadGateway, "no node of the portal answers")
}

func TestSponsorPaysOnlyForAClaimThatTheContractAccepts(t *testing.T) {
	node, account := lendtest.NewNode(t), common.Address{0xa1}
	_, custodianKey := btcec.PrivKeyFromBytes([]byte{1})
	deployment, err := lend.Deploy(t.Context(), node, node.Accounts[0].Key, lend.DefaultParameters(custodianKey))
	require.NoError(t, err)
	operator, sponsor := lend.NewClient(node, deployment, node.Accounts[0].Key), lend.NewClient(node, deployment, node.Accounts[1].Key)
	_, err = operator.ConfigureGasGrants(t.Context(), contracts.GasGrantTerms{GrantWei: common.Big1, MinCollateralValue: 1, MaxDailyCount: 9}, big.NewInt(9))
	require.NoError(t, err)
	scheme, err := sponsor.GetDepositScheme()
	require.NoError(t, err)
	payment := node.External.NewPayment(node.Pin, wire.NewTxOut(50_000, scheme.BuildOutputScript(account)))
	body := fmt.Sprintf(`{"account":"%s","keyVersion":0,"txid":"0x%s","vout":0}`, account, payment.TxHash())
	handler := newTestHandler(t, Config{Sponsor: sponsor})

	node.MineBlocks(lend.MinConfirmations-1, payment)
	requirePostReply(t, handler, "/first-claim", body, http.StatusConflict, "5 of 6 required confirmations")
	node.MineBlocks(1)
	requirePostReply(t, handler, "/first-claim", strings.Replace(body, "vout", "index", 1), http.StatusBadRequest, "unknown field")
	requirePostReply(t, handler, "/first-claim", body, http.StatusOK, "transactionHash")
	requirePostReply(t, handler, "/first-claim", body, http.StatusConflict, "already had its gas grant")
	transactionCount, err := node.PendingNonceAt(t.Context(), sponsor.Address())
	require.NoError(t, err)
	require.EqualValues(t, 1, transactionCount)
}
