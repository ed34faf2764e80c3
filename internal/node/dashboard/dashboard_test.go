package dashboard

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/ethereum/go-ethereum/common"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/metrics"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

type singleValidatorNode struct{}

func (singleValidatorNode) GetEpoch() pinapi.Epoch {
	return pinapi.Epoch{Validators: []pinapi.Validator{{Name: "alice"}}}
}

// syncingNode is a node that has just started. It serves only pin_getStatus and pin_getEpoch.
type syncingNode struct {
	singleValidatorNode
	callCount atomic.Int64
}

func (n *syncingNode) GetStatus() pinapi.NodeStatus {
	n.callCount.Add(1)
	return pinapi.NodeStatus{Syncing: true, Pin: pinapi.Pin{ExternalBlock: pinapi.ExternalBlock{Hash: bitcoin.ToDisplayOrder(*chaincfg.RegressionNetParams.GenesisHash)}}}
}

// handlerTransport passes on the context of a call, as the in-process connection of a node does.
type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	h.ServeHTTP(response, request)
	return response.Result(), nil
}

func newTestHandler(t *testing.T, node any, edits ...func(*Config)) http.Handler {
	network, methods := protocoltest.NewFixture(t, 1).Network, ethrpc.NewServer()
	require.NoError(t, methods.RegisterName("pin", node))
	require.NoError(t, methods.RegisterName("eth", node))
	transport, err := ethrpc.DialOptions(t.Context(), "http://localhost", ethrpc.WithHTTPClient(&http.Client{Transport: handlerTransport{methods}}))
	require.NoError(t, err)
	connection := client.NewClient(transport, nil)
	t.Cleanup(connection.Close)
	config := Config{
		Network: network, LendPath: filepath.Join(t.TempDir(), "lend.json"),
		Client: connection, Headers: newTestTree(t).Tree, ReadLatencies: metrics.NewRecorder(time.Now, slog.Default()).ReadLatencies,
		FetchPeerTips:      func(context.Context) []*headertree.Node { return make([]*headertree.Node, 1) },
		ListConnectedPeers: func() []quorum.ValidatorIndex { return nil },
	}
	for _, edit := range edits {
		edit(&config)
	}
	return NewHandler(config)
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

func TestNodeWithoutACertificateDrawsNoPin(t *testing.T) {
	body := getPage(newTestHandler(t, &syncingNode{}), "/api/overview").Body.String()
	require.Contains(t, body, `"isCertifiedKnown":false,"isSuperfinalKnown":false,"isObserverTipKnown":false`)
	require.NotContains(t, body, `"confirmations":1`)
}

// nodeWithoutBlocks is a current follower that does not serve pin_getBlockSummaries.
type nodeWithoutBlocks struct{ singleValidatorNode }

func (nodeWithoutBlocks) GetStatus() pinapi.NodeStatus           { return pinapi.NodeStatus{ValidatorIndex: -1} }
func (nodeWithoutBlocks) GetReorgs(_, _ uint64) []pinapi.Reorg   { return []pinapi.Reorg{} }
func (nodeWithoutBlocks) GetAnchors(_, _ uint64) []pinapi.Anchor { return []pinapi.Anchor{} }

func TestOverviewNeedsNeitherRecentBlocksNorAValidatorIndex(t *testing.T) {
	response := getPage(newTestHandler(t, nodeWithoutBlocks{}), "/api/overview")
	require.Regexp(t, `"state":"disconnected".*"throughputError":"[^"]*pin_getBlockSummaries`, response.Body.String())
}

// observingNode is validator 0 of 3.
type observingNode struct {
	nodeWithoutBlocks
	tip atomic.Pointer[headertree.Node]
}

func (*observingNode) GetEpoch() pinapi.Epoch {
	return pinapi.Epoch{Validators: make([]pinapi.Validator, 3)}
}

func (n *observingNode) GetStatus() pinapi.NodeStatus {
	tip := n.tip.Load()
	return pinapi.NodeStatus{ObserverTip: convertNode(tip), Pin: pinapi.Pin{ExternalBlock: convertNode(tip.Ancestor(tip.Height() - 3))}}
}

func TestBlocksDuringTheWaitForASilentPeerPutNoOtherPeerBehind(t *testing.T) {
	var node observingNode
	tree := newTestTree(t)
	reportedTip := tree.extendBranch(tree.Genesis(), 10)
	node.tip.Store(reportedTip)
	handler := newTestHandler(t, &node, func(config *Config) {
		config.Headers = tree.Tree
		config.ListConnectedPeers = func() []quorum.ValidatorIndex { return []quorum.ValidatorIndex{1, 2} }
		config.FetchPeerTips = func(context.Context) []*headertree.Node {
			node.tip.Store(tree.extendBranch(reportedTip, 5))
			return []*headertree.Node{nil, reportedTip, nil}
		}
	})
	require.Regexp(t, `"state":"following".*"state":"following".*"state":"unknown"`, getPage(handler, "/api/overview").Body.String())
}

// laggingNode never gets the confirmation of a quorum.
type laggingNode struct {
	nodeWithoutBlocks
	monitor *readiness.Monitor
}

func (n laggingNode) GetAnchors(ctx context.Context, _, _ uint64) ([]pinapi.Anchor, error) {
	return []pinapi.Anchor{}, n.monitor.WaitForConfirmation(ctx, time.Now())
}

func TestOverviewNeedsNoConfirmation(t *testing.T) {
	getHeight := func() protocol.Height { return 0 }
	monitor := readiness.NewMonitor(readiness.Config{BlockInterval: time.Second, GetFinalizedHeight: getHeight, GetExecutedHeight: getHeight, Now: time.Now})
	response := getPage(newTestHandler(t, laggingNode{monitor: monitor}), "/api/overview")
	require.Equal(t, http.StatusOK, response.Code, response.Body.String())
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

// prunedNode knows no local transaction. An external one has as many confirmations as its first byte says.
type prunedNode struct{}

type prunedError struct{}

func (prunedError) Error() string  { return "ask a node that keeps all history" }
func (prunedError) ErrorCode() int { return pinapi.CodeHistoryPruned }

func (prunedNode) GetTransactionReceipt(common.Hash) (any, error) { return nil, prunedError{} }

func (prunedNode) GetConfirmations(txids []common.Hash, _ pinapi.BlockID) pinapi.ConfirmationsAtPin {
	return pinapi.ConfirmationsAtPin{Confirmations: []uint32{uint32(txids[0][0])}}
}

func TestPrunedNodeGivesAPermanentErrorAndStillFindsExternalTransactions(t *testing.T) {
	handler := newTestHandler(t, prunedNode{})
	response := getPage(handler, "/api/lookup?query="+common.Hash{0, 1}.Hex())
	require.Equal(t, http.StatusGone, response.Code)
	require.Contains(t, response.Body.String(), prunedError{}.Error())
	require.Contains(t, getPage(handler, "/api/lookup?query="+common.Hash{7}.Hex()).Body.String(), `["Confirmations","7"]`)
}

func TestDeepReorgsStayListedBehindAnyNumberOfShallowOnes(t *testing.T) {
	var records []pinapi.Reorg
	for index := range uint64(2500) {
		records = append(records, pinapi.Reorg{Index: index, Deep: index < 10})
	}
	var history reorgHistory
	var readCount uint64
	readPage := func(_ context.Context, firstIndex, count uint64) ([]pinapi.Reorg, error) {
		require.LessOrEqual(t, count, uint64(pinapi.MaxPageLength))
		readCount += count
		return records[firstIndex:][:count], nil
	}
	for _, totalCount := range []uint64{20, 2500} {
		listed, err := history.listReorgs(t.Context(), readPage, totalCount)
		require.NoError(t, err)
		require.Equal(t, records[2:10], listed[:maxListedReorgs])
		require.Equal(t, records[totalCount-maxListedReorgs:totalCount], listed[maxListedReorgs:])
		require.Equal(t, totalCount, readCount)
	}
}
