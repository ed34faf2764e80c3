package dashboard

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/metrics"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/quorum"
)

// syncingNode is a node that has just started. It serves only pin_getStatus.
type syncingNode struct{ callCount atomic.Int64 }

func (n *syncingNode) GetStatus() pinapi.NodeStatus {
	n.callCount.Add(1)
	return pinapi.NodeStatus{Syncing: true}
}

func newTestHandler(t *testing.T, node any) http.Handler {
	network, methods := protocoltest.NewFixture(t, 1).Network, ethrpc.NewServer()
	require.NoError(t, methods.RegisterName("pin", node))
	connection := client.NewClient(ethrpc.DialInProc(methods), client.NewVerifier(network))
	t.Cleanup(connection.Close)
	return NewHandler(Config{
		Network: network, ValidatorNames: []string{"alice"}, LendPath: filepath.Join(t.TempDir(), "lend.json"),
		Client: connection, Headers: newTestTree(t).Tree, ReadLatencies: metrics.NewRecorder(time.Now).ReadLatencies,
		ListAttestedHeaders: func() []chainhash.Hash { return make([]chainhash.Hash, 1) },
		ListConnectedPeers:  func() []quorum.ValidatorIndex { return nil },
	})
}

func getPage(handler http.Handler, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestNodeIsReadOnlyOnRequestAndOnceForAllViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node syncingNode
		handler := newTestHandler(t, &node)
		for expectedCount := range int64(3) {
			time.Sleep(time.Hour)
			require.Equal(t, expectedCount, node.callCount.Load())
			for range 10 {
				require.Contains(t, getPage(handler, "/api/overview").Body.String(), `"reorgs":[],"throughput":[]`)
			}
		}
	})
}

// nodeWithoutBlocks is a current follower that does not serve pin_getBlockSummaries.
type nodeWithoutBlocks struct{}

func (nodeWithoutBlocks) GetStatus() pinapi.NodeStatus           { return pinapi.NodeStatus{ValidatorIndex: -1} }
func (nodeWithoutBlocks) GetReorgs(_, _ uint64) []pinapi.Reorg   { return []pinapi.Reorg{} }
func (nodeWithoutBlocks) GetAnchors(_, _ uint64) []pinapi.Anchor { return []pinapi.Anchor{} }

func TestOverviewNeedsNeitherRecentBlocksNorAValidatorIndex(t *testing.T) {
	response := getPage(newTestHandler(t, nodeWithoutBlocks{}), "/api/overview")
	require.Regexp(t, `"state":"disconnected".*"throughputError":"[^"]*pin_getBlockSummaries`, response.Body.String())
}

func TestEveryReplyHasThePolicyAndAnExactContentType(t *testing.T) {
	handler := newTestHandler(t, &syncingNode{})
	for path, contentType := range map[string]string{
		"/": "text/html", "/main.js": "text/javascript", "/api/overview": "application/json", "/api/lookup?query=<b>": "text/plain", "/package.json": "text/plain",
	} {
		header := getPage(handler, path).Header()
		require.Contains(t, header.Get("Content-Type"), contentType, path)
		require.Equal(t, "nosniff", header.Get("X-Content-Type-Options"), path)
		require.Contains(t, header.Get("Content-Security-Policy"), "default-src 'none'", path)
		require.NotContains(t, header.Get("Content-Security-Policy"), "unsafe", path)
	}
}

func TestLookupErrorsNameTheCause(t *testing.T) {
	handler := newTestHandler(t, &syncingNode{})
	for query, expected := range map[string]string{
		"0x12":                          "expected a transaction hash of 64 hex digits",
		strings.Repeat("a", 129):        "the limit is 128",
		strings.Repeat("a", 64) + ":x":  "invalid",
		"0xA" + strings.Repeat("a", 39): "EIP-55 checksum",
		" 0x" + strings.Repeat("a", 40): "lend.json, beside the node's genesis file",
	} {
		response := getPage(handler, "/api/lookup?query="+url.QueryEscape(query))
		require.Contains(t, []int{http.StatusBadRequest, http.StatusNotFound}, response.Code, query)
		require.Contains(t, response.Body.String(), expected)
	}
}

func TestThroughputCoversOnlyCompleteSeconds(t *testing.T) {
	buildBlocks := func(timestampsMs ...uint64) (blocks []pinapi.BlockSummary) {
		for _, timestampMs := range timestampsMs {
			blocks = append(blocks, pinapi.BlockSummary{TimestampMs: timestampMs, TransactionCount: 3, QueryCount: 5})
		}
		return blocks
	}
	require.Empty(t, sumThroughput(buildBlocks(1000, 1200)))
	require.Equal(t, []throughputSample{{2, 6, 10}, {}, {1, 3, 5}}, sumThroughput(buildBlocks(900, 1000, 1999, 3500, 4000)))
	require.Len(t, sumThroughput(buildBlocks(0, 1e12)), maxThroughputSeconds)
}
