package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/platform/longwork"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// scanAPI serves its function as test_scan.
type scanAPI func(context.Context) (json.RawMessage, error)

func (scan scanAPI) Scan(ctx context.Context) (json.RawMessage, error) { return scan(ctx) }

func (n *testNode) registerScan(read func(context.Context, snapshot) (any, error)) {
	require.NoError(n.t, n.server.RegisterAPI("test", scanAPI(func(ctx context.Context) (json.RawMessage, error) { return n.server.serveScan(ctx, read) })))
}

// occupyWorkers blocks workerCount workers with tasks that run starts, until the test ends.
func (n *testNode) occupyWorkers(workerCount int, run func(context.Context, *fairshare.Client, func(context.Context) error) error) {
	var started sync.WaitGroup
	for range workerCount {
		started.Add(1)
		go func() {
			_ = run(n.t.Context(), newTestClient(), func(context.Context) error {
				started.Done()
				<-n.t.Context().Done()
				return nil
			})
		}()
	}
	started.Wait()
}

func waitForCancellation(ctx context.Context, _ snapshot) (any, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func newTestClient() *fairshare.Client { return fairshare.NewRegistry().NewClient(netip.Addr{}) }

func TestLongReadsAreRefusedRetryablyAndBlockNoShortOne(t *testing.T) {
	t.Parallel()
	node, ctx := startNode(t), t.Context()
	node.occupyWorkers(countReadWorkers()/2, node.server.workers.RunLongTask)
	node.registerScan(waitForCancellation)
	results := make(chan error, 2*countReadWorkers())
	for range cap(results) {
		go func() { results <- getError(node.callMethod("test_scan")) }()
	}
	mustSucceed(node.client.BlockNumber(ctx))(t)
	require.NoError(t, node.client.SendTransaction(ctx, node.signTransfer(0)))
	for range cap(results) {
		err := receiveValue(t, results)
		require.True(t, client.IsOverloaded(err) && client.IsRetryable(err), "%v", err)
	}
}

func TestLongWorkOfAViewNeedsAPermit(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	node.occupyWorkers(countReadWorkers()/2, node.server.workers.RunLongTask)
	node.observeViewContext.Store(new(longwork.Declare))
	err := getError(node.callMethod("pin_getSpender", common.Hash{}))
	require.True(t, client.IsOverloaded(err), "%v", err)
}

func TestStatusMethodsNeedNoReadWorker(t *testing.T) {
	t.Parallel()
	node := startNode(t, func(config *Config) {
		config.ListValidators = func() []pinapi.ValidatorActivity { return make([]pinapi.ValidatorActivity, 150) }
	})
	node.occupyWorkers(countReadWorkers(), node.server.workers.RunTask)
	for _, method := range []string{"pin_getStatus", "pin_getValidators", "pin_getExternalHealth", "eth_syncing"} {
		require.NoError(t, getError(node.callMethod(method)), method)
	}
}

// BenchmarkStatusMethods is the source of statusCost.
func BenchmarkStatusMethods(b *testing.B) {
	node := startNode(b, func(config *Config) {
		config.ListValidators = func() []pinapi.ValidatorActivity { return make([]pinapi.ValidatorActivity, 150) }
	})
	for name, read := range map[string]handler{"status": node.server.readStatus, "150 validators": node.server.readValidators} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				mustSucceed(encodeResult(b.Context(), read))(b)
			}
		})
	}
}

func TestScanEndsAtTheReadTimeout(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	node.registerScan(waitForCancellation)
	requireCode(t, codeRefused, "timeout = 5s", getError(node.callMethod("test_scan")))
}

func TestOversizedResultIsRefusedBeforeItIsEncoded(t *testing.T) {
	receipts := slices.Repeat([]*receiptJSON{{Logs: []*types.Log{{Data: make([]byte, 2<<20)}}}}, 280)
	requireCode(t, pinapi.CodeInvalidParams, "size of the result", costtest.Check(t, 0, func() error {
		return getError(encodeResult(t.Context(), func(context.Context) (any, error) { return receipts, nil }))
	}))
}

func TestLargeLogsAreServedWithinTheirEstimate(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	c, logs := node.dial("ws"), make(chan types.Log)
	mustSucceed(c.SubscribeFilterLogs(ctx, ethereum.FilterQuery{}, logs))(t)
	transaction := node.signCall(0, nil, program.New().Push(1).Push(maxInlineLogBytes/2).Push(0).Op(vm.LOG1).Bytes())
	waitForReceipt := node.startSend(c, transaction)
	node.waitUntilPooled(transaction)
	block := node.commitBlock()
	expected := block.Receipts[0].Logs[0]
	require.False(t, node.server.isReplyCheap(execution.TransactionLocation{Height: block.Height()}, maxInlineLogBytes))
	require.Equal(t, expected.Data, mustSucceed(waitForReceipt())(t).Logs[0].Data)
	requireEqualJSON(t, expected, receiveValue(t, logs))
	receipt := newReceiptJSON(block.ExtractTransaction(0))
	require.GreaterOrEqual(t, estimateResultBytes(receipt), len(mustSucceed(json.Marshal(receipt))(t)))
}

func TestOneClientCannotKeepAllSubscriptionsOrFilters(t *testing.T) {
	node := startNode(t)
	heavyFilter := jsonObject{"address": make([]common.Address, 7*filterValuesPerWeight)}
	for method, parameters := range map[string][]any{"eth_subscribe": {"logs", heavyFilter}, "eth_newFilter": {heavyFilter}} {
		greedy, other := node.dial("ws").Client.Client(), node.dial("ws").Client.Client()
		for range maxSubscriptions / 8 {
			require.NoError(t, greedy.Call(nil, method, parameters...))
		}
		requireCode(t, pinapi.CodeOverloaded, "overloaded", greedy.Call(nil, method, parameters...))
		for range 10 {
			require.NoError(t, other.Call(nil, method, parameters...))
		}
	}
}

func TestResubmissionWithManyLogsIsLimitedLikeAReadOfItsReceipt(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	transaction := node.signCall(0, nil, slices.Repeat(program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0).Bytes(), 170))
	require.Len(t, node.commitBlock(transaction).Receipts[0].Logs, 170)
	node.occupyWorkers(countReadWorkers(), node.server.workers.RunTask)
	require.True(t, client.IsOverloaded(getError(node.callMethod("eth_getTransactionReceipt", transaction.Hash()))))
	err := getError(node.client.SendTransactionSync(t.Context(), transaction, nil))
	require.True(t, client.IsOverloaded(err), "error of a resubmission without a free worker: %v", err)
}

func TestExecutedSendDoesNotWaitForReadWorkers(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	c := node.dial("ws")
	logCode := program.New().Push(1).Push(maxInlineLogBytes / 2).Push(0).Op(vm.LOG1).Bytes()
	// The proof of the transfer contains the preceding receipt.
	transactions := []*types.Transaction{node.signCall(0, nil, logCode), node.signTransfer(0)}
	waitForLogs, waitForTransfer := node.startSend(c, transactions[0]), node.startSend(c, transactions[1])
	node.waitUntilPooled(transactions...)
	node.occupyWorkers(countReadWorkers(), node.server.workers.RunTask)
	block := node.commitBlock()
	require.False(t, node.server.isReplyCheap(execution.TransactionLocation{Height: block.Height(), Index: 1}, maxInlineLogBytes))
	require.Empty(t, mustSucceed(waitForTransfer())(t).Logs)
	require.Len(t, mustSucceed(waitForLogs())(t).Logs, 1)
}

// It stops the whole test process, so it must not run in parallel.
func TestReadThatTimesOutInAPauseIsRetryable(t *testing.T) {
	node := startNode(t)
	node.registerScan(func(ctx context.Context, chain snapshot) (any, error) {
		script := fmt.Sprintf("kill -STOP %d; sleep %.0f; kill -CONT %[1]d", os.Getpid(), readTimeout.Seconds())
		if err := exec.CommandContext(t.Context(), "sh", "-c", script).Run(); err != nil {
			return nil, err
		}
		return waitForCancellation(ctx, chain)
	})
	requireCode(t, pinapi.CodeSyncing, "was paused", getError(node.callMethod("test_scan")))
}
