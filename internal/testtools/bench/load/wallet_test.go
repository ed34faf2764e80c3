package load

import (
	"bytes"
	"encoding/json"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
)

// walletTrace is an element of testdata/wallet-calls.json. test/clients/wallet-calls.test.ts describes its fields.
type walletTrace struct {
	Name, Library    string
	LacksFill        bool
	NullReceiptCount int
	Steps            [][]string
}

// walletNode suggests nonce 7, 900,000 gas, a tip of 3 and a base fee of 1,000.
type walletNode struct{ nullReceiptCount atomic.Int64 }

func (*walletNode) ChainId() hexutil.Uint                                   { return 1 } //nolint:revive // the Go name determines the JSON-RPC name
func (*walletNode) BlockNumber() hexutil.Uint                               { return 1 }
func (*walletNode) GasPrice() hexutil.Uint                                  { return 2003 }
func (*walletNode) MaxPriorityFeePerGas() hexutil.Uint                      { return 3 }
func (*walletNode) GetTransactionCount(common.Address, string) hexutil.Uint { return 7 }
func (*walletNode) EstimateGas(walletDraft) hexutil.Uint                    { return 900_000 }
func (*walletNode) SendRawTransaction(hexutil.Bytes) common.Hash            { return common.Hash{} }
func (*walletNode) GetTransactionByHash(common.Hash) struct{}               { return struct{}{} }

func (*walletNode) GetBlockByNumber(string, bool) map[string]hexutil.Uint {
	return map[string]hexutil.Uint{"baseFeePerGas": 1000}
}

func (n *walletNode) GetTransactionReceipt(common.Hash) any {
	if n.nullReceiptCount.Add(-1) >= 0 {
		return nil
	}
	return &types.Receipt{Status: types.ReceiptStatusSuccessful, BlockNumber: big.NewInt(1), Logs: []*types.Log{}}
}

type fillingNode struct{}

func (fillingNode) FillTransaction(walletDraft) map[string]map[string]hexutil.Uint {
	return map[string]map[string]hexutil.Uint{"tx": {"nonce": 7, "gas": 900_000, "maxPriorityFeePerGas": 3, "maxFeePerGas": 2003}}
}

// startWalletNode returns the URL of a node that behaves as trace says, and a function that lists its requests so far.
func startWalletNode(t *testing.T, trace walletTrace) (url string, listRequests func() []string) {
	methods, node := rpc.NewServer(), new(walletNode)
	node.nullReceiptCount.Store(int64(trace.NullReceiptCount))
	require.NoError(t, methods.RegisterName("eth", node))
	if !trace.LacksFill {
		require.NoError(t, methods.RegisterName("eth", fillingNode{}))
	}
	var mutex sync.Mutex
	var requests []string
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var calls []struct{ Method string }
		_ = json.Unmarshal([]byte("["+strings.Trim(string(body), "[]")+"]"), &calls) // The comparison shows a failure.
		var names []string
		for _, call := range calls {
			names = append(names, call.Method)
		}
		mutex.Lock()
		requests = append(requests, strings.Join(names, " "))
		mutex.Unlock()
		request.Body = io.NopCloser(bytes.NewReader(body))
		methods.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(requests)
	}
}

func newWalletPlan(t *testing.T, library string) *Plan {
	return newTestPlan(t, "validators=2", "duration=10s", `stream=[{name="w", keys=5, wallet="`+library+`", load={rate=5, mix.repay=1}}]`)
}

func listWalletArrivals(plan *Plan) []arrival {
	return slices.DeleteFunc(slices.Collect(plan.listTransactions), func(a arrival) bool { return plan.getCohort(a) != Wallet })
}

func TestWalletsMakeTheRequestsOfTheLibraries(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("testdata/wallet-calls.json")
	require.NoError(t, err)
	var traces []walletTrace
	require.NoError(t, json.Unmarshal(text, &traces))
	for _, trace := range traces {
		t.Run(trace.Library+" and "+trace.Name, func(t *testing.T) {
			url, listRequests := startWalletNode(t, trace)
			clients, err := newStockClients(t.Context(), []string{url, url}, new(http.Transport), nil)
			require.NoError(t, err)
			var recorder memoryRecorder
			plan := newWalletPlan(t, trace.Library)
			g := &generator{Config: Config{Plan: plan, Clock: Clock{time.Now()}, Recorder: &recorder}, stockClients: clients, lacksFill: make([]atomic.Bool, 2)}
			require.NoError(t, g.runRequest(t.Context(), listWalletArrivals(plan)[0], 0))
			require.Equal(t, Succeeded, g.result.Samples[0].Outcome)

			requests := listRequests()
			for _, step := range trace.Steps {
				require.ElementsMatch(t, step, requests[:min(len(step), len(requests))])
				requests = requests[len(step):]
			}
			require.Empty(t, requests)

			var sent types.Transaction
			require.Len(t, recorder.submissions, 1)
			require.NoError(t, sent.UnmarshalBinary(recorder.submissions[0].Transaction))
			expectedCap := map[string]uint64{"viem": 2403, "ethers": 2003}[trace.Library]
			if trace.LacksFill {
				expectedCap = 1203
			}
			require.Equal(t, []uint64{7, 900_000, 3, expectedCap}, []uint64{sent.Nonce(), sent.Gas(), sent.GasTipCap().Uint64(), sent.GasFeeCap().Uint64()})
		})
	}
}

func TestWalletsTakeTheirKeysInTurn(t *testing.T) {
	t.Parallel()
	arrivals := listWalletArrivals(newWalletPlan(t, "viem"))
	require.Greater(t, len(arrivals), 10)
	for index, next := range arrivals {
		require.Equal(t, next.stage.stream.firstAccount+index%5, next.sender)
	}
}
