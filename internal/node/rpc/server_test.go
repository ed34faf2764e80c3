package rpc

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const chainIDRequest = `{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}`

type httpReply struct {
	statusCode int
	header     http.Header
	body       string
}

// postRequest sends body to the node's own address; header only changes what the request claims.
func (n *testNode) postRequest(header http.Header, body string) httpReply {
	request := mustSucceed(http.NewRequestWithContext(n.t.Context(), http.MethodPost, "http://"+n.server.Address(), strings.NewReader(body)))(n.t)
	request.Header, request.Host, request.Close = header.Clone(), header.Get("Host"), true
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	return httpReply{response.StatusCode, response.Header, string(mustSucceed(io.ReadAll(response.Body))(n.t))}
}

func TestHostAndOriginChecks(t *testing.T) {
	defaultNode := startNode(t)
	listingNode := startNode(t, func(config *Config) {
		config.AllowedHosts, config.AllowedOrigins = []string{"rpc.example"}, []string{"https://app.example"}
	})
	openNode := startNode(t, func(config *Config) { config.AllowedHosts, config.AllowedOrigins = []string{"*"}, []string{"*"} })
	for _, test := range []struct {
		node         *testNode
		host, origin string
		isAllowed    bool
	}{
		{defaultNode, "localhost:8545", "", true},
		{defaultNode, "[::1]:8545", "", true},
		{defaultNode, "rpc.example", "", false},
		{defaultNode, "localhost.example", "", false},
		{defaultNode, "localhost", "https://app.example", false},
		{defaultNode, "localhost", "null", false},
		{listingNode, "RPC.example:443", "https://app.example", true},
		{listingNode, "rpc.example", "http://app.example", false},
		{listingNode, "other.example", "https://app.example", false},
		{openNode, "other.example", "https://other.example", true},
	} {
		header := http.Header{"Host": {test.host}}
		if test.origin != "" {
			header.Set("Origin", test.origin)
		}
		reply := test.node.postRequest(header, chainIDRequest)
		connection, err := ethrpc.DialOptions(t.Context(), "ws://"+test.node.server.Address(), ethrpc.WithHeaders(header))
		if !test.isAllowed {
			require.Equal(t, http.StatusForbidden, reply.statusCode, "%v", header)
			require.ErrorContains(t, err, "403", "%v", header)
			continue
		}
		require.Contains(t, reply.body, `"result":"0x539"`, "%v", header)
		require.Equal(t, test.origin, reply.header.Get("Access-Control-Allow-Origin"))
		require.NoError(t, err, "%v", header)
		connection.Close()
	}
}

func TestNewRefusesAccessListEntriesThatCannotMatch(t *testing.T) {
	require.ErrorContains(t, getError(New(Config{AllowedHosts: []string{"rpc.example:8545"}})), "without scheme and port")
	require.ErrorContains(t, getError(New(Config{AllowedOrigins: []string{"app.example"}})), "scheme://host")
	require.ErrorContains(t, getError(New(Config{AllowedOrigins: []string{"https://app.example/"}})), "scheme://host")
}

func TestRequestAndBatchLimits(t *testing.T) {
	node := startNode(t)
	oversized := node.postRequest(http.Header{"Expect": {"100-continue"}}, chainIDRequest+strings.Repeat(" ", jsonrpc.MaxRequestBytes))
	require.Equal(t, http.StatusRequestEntityTooLarge, oversized.statusCode)
	postBatch := func(length int) string {
		return node.postRequest(http.Header{}, "["+strings.Repeat(chainIDRequest+",", length-1)+chainIDRequest+"]").body
	}
	require.Equal(t, jsonrpc.MaxBatchLength, strings.Count(postBatch(jsonrpc.MaxBatchLength), `"result"`))
	require.Contains(t, postBatch(jsonrpc.MaxBatchLength+1), "batch too large")
}

func TestSendIsOverloadedFarAboveTheSendersNonce(t *testing.T) {
	node := startNode(t)
	node.Accounts[0].Nonce = 4096
	requireCode(t, pinapi.CodeOverloaded, "overloaded", getError(node.client.SendTransactionVerified(t.Context(), node.signTransfer(0))))
}

func TestStoppingEndsWaitingRequestsWithRetryableErrors(t *testing.T) {
	node := startNode(t)
	overHTTP, overWebSocket := node.signTransfer(0), node.signTransfer(1)
	waitForHTTP, waitForWebSocket := node.startSend(node.client, overHTTP), node.startSend(node.dial("ws"), overWebSocket)
	node.waitUntilPooled(overHTTP, overWebSocket)
	node.stopServer()
	require.NoError(t, node.waitForServer())
	require.Eventually(t, func() bool { return node.server.GetMemoryUsage() == 0 }, testTimeout, pollInterval)
	for _, err := range []error{getError(waitForHTTP()), getError(waitForWebSocket())} {
		require.True(t, client.IsRetryable(err), "%v", err)
		require.False(t, client.IsSyncing(err), "an accepted transaction is reported as refused: %v", err)
	}
	require.True(t, client.IsSyncing(getError(node.server.serveSend(t.Context(), nil, 0, nil))))
}

func TestFailedReadIsNoAnswerAndCorruptionStopsTheServer(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	queries := make([]pinapi.Outpoint, 1)
	node.viewError.Store(errors.New("read /private/index: input/output error"))
	_, err := node.client.GetOutputs(ctx, queries, pinapi.AtLatest())
	requireCode(t, pinapi.CodeInternal, "local failure", err)
	require.NotContains(t, err.Error(), "/private")

	node.expectedRunError = errkind.ErrCorrupt
	node.viewError.Store(errkind.Corruptf("checksum mismatch"))
	require.True(t, client.IsRetryable(getError(node.client.GetOutputs(ctx, queries, pinapi.AtLatest()))))
	require.ErrorIs(t, node.waitForServer(), errkind.ErrCorrupt)
}
