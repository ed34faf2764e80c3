package rpc

import (
	"context"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// listImmutableReads returns the parameters of each method whose result no block after block can change.
func listImmutableReads(block *execution.Block) map[string][]any {
	number := hexutil.Uint64(block.Height())
	reads := listLookups(block)
	maps.Copy(reads, listBlockReads(block))
	maps.Copy(reads, map[string][]any{
		"eth_getTransactionByHash": {block.Transactions()[0].Hash()},
		"eth_getLogs":              {jsonObject{"fromBlock": "0x0", "toBlock": number}},
		"pin_getHeaders":           {1, uint64(number)},
	})
	delete(reads, "pin_getFinality")
	delete(reads, "eth_feeHistory")
	return reads
}

// A node has its lease but no confirmation after a pause in which its clocks stopped.
func TestUnconfirmedNodeAnswersOnlyImmutableReads(t *testing.T) {
	node := startNode(t)
	certified := node.commitBlock(node.signTransfer(0))
	uncertified := node.executeBlock(node.signTransfer(0))
	node.waitForConfirmation.Store(func(context.Context, time.Time) error { return context.DeadlineExceeded })

	for method, parameters := range listImmutableReads(certified) {
		require.NotNil(t, mustSucceed(node.callMethod(method, parameters...))(t), method)
	}
	sender := certified.Senders[0]
	latestReads := map[string][]any{
		"eth_blockNumber": nil, "eth_call": {jsonObject{"to": sender}}, "eth_newBlockFilter": nil, "pin_getPin": nil,
		"eth_getBalance": {sender}, "eth_getTransactionCount": {sender, "pending"}, "eth_getBlockByNumber": {"superfinal", false},
		"eth_getLogs": {jsonObject{"fromBlock": "0x0"}}, "pin_getFinality": {certified.Hash()}, "pin_getReorgs": {0, 1},
		"debug_traceTransaction": {uncertified.Transactions()[0].Hash()},
	}
	for _, reads := range []map[string][]any{listImmutableReads(uncertified), latestReads} {
		for method, parameters := range reads {
			result, err := node.callMethod(method, parameters...)
			require.True(t, client.IsSyncing(err), "%s returned %v and error %v", method, result, err)
		}
	}
}

func TestAdviceNeedsOnlyTheLease(t *testing.T) {
	node := startNode(t)
	sender := node.commitBlock(node.signTransfer(0)).Senders[0]
	node.waitForConfirmation.Store(func(context.Context, time.Time) error { return context.DeadlineExceeded })
	for method, parameters := range map[string][]any{
		"eth_gasPrice": nil, "eth_maxPriorityFeePerGas": nil, "eth_feeHistory": {1, "latest", []int{50}},
		"eth_estimateGas": {jsonObject{"from": sender, "to": sender}},
	} {
		node.currentError.Store(nil)
		require.NotNil(t, mustSucceed(node.callMethod(method, parameters...))(t), method)
		node.currentError.Store(errkind.Unavailablef("the lease has ended"))
		_, err := node.callMethod(method, parameters...)
		require.True(t, client.IsSyncing(err), "%s: %v", method, err)
	}
}

func TestEstimateFailsOnlyOnAConfirmedState(t *testing.T) {
	node := startNode(t)
	user := common.Address{7}
	estimateGas := func() error {
		return getError(node.callMethod("eth_estimateGas", jsonObject{"from": user, "to": common.Address{1}, "value": "0x1"}))
	}
	requireCode(t, codeRefused, "insufficient funds", estimateGas())
	node.waitForConfirmation.Store(func(context.Context, time.Time) error { return context.DeadlineExceeded })
	require.True(t, client.IsSyncing(estimateGas()))
	funding := node.executeBlock(node.signPayment(node.Accounts[0], user, 1, 1))
	node.waitForConfirmation.Store(func(context.Context, time.Time) error { node.certifyBlock(funding); return nil })
	require.NoError(t, estimateGas())
}

func TestReadSeesTheBlocksThatItsConfirmationAwaited(t *testing.T) {
	node := startNode(t)
	for _, method := range []string{"eth_getTransactionReceipt", "eth_getTransactionByHash"} {
		transaction := node.signTransfer(0)
		block := node.executeBlock(transaction)
		node.waitForConfirmation.Store(func(context.Context, time.Time) error { node.certifyBlock(block); return nil })
		result := mustSucceed(node.callMethod(method, transaction.Hash()))(t)
		require.Subset(t, result, map[string]any{"blockHash": block.Hash().Hex()}, method)
	}
}

func TestReadWaitsForAConfirmationOverALinkThatKeepsTheLease(t *testing.T) {
	const roundTripTime = 2 * time.Second
	node := startNode(t)
	var waitCount atomic.Int64
	node.waitForConfirmation.Store(func(context.Context, time.Time) error {
		if time.Duration(waitCount.Add(1))*leaseCheckInterval < 4*roundTripTime {
			return context.DeadlineExceeded
		}
		return nil
	})
	mustSucceed(node.callMethod("eth_blockNumber"))(t)
}

// By the follower's clock, the old block of its lagging upstream is later than every request.
func TestFollowerWithASlowClockAnswersOnlyAtAConfirmedHeight(t *testing.T) {
	node, now := startNodeWithClock(t, -time.Second/2)
	getHeight := func() protocol.Height { return 0 }
	monitor := readiness.NewMonitor(readiness.Config{GetFinalizedHeight: getHeight, GetExecutedHeight: getHeight, Now: func() time.Time { return now }})
	node.waitForConfirmation.Store(func(ctx context.Context, arrivalTime time.Time) error {
		ctx, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		return monitor.WaitForConfirmation(ctx, arrivalTime)
	})
	unfunded := node.signPayment(&executiontest.Account{Key: mustSucceed(crypto.GenerateKey())(t)}, common.Address{1}, 1, 1)

	monitor.RecordConfirmation(readiness.Confirmation{Height: 1, RequestedAt: now.Add(time.Millisecond), IsEpochOpenAt: func(protocol.Height) bool { return true }})
	for _, err := range []error{getError(node.callMethod("eth_blockNumber")), node.client.SendTransaction(t.Context(), unfunded)} {
		require.True(t, client.IsSyncing(err), "%v", err)
	}
	monitor.RecordCertified(1)
	mustSucceed(node.callMethod("eth_blockNumber"))(t)
	requireCode(t, codeRefused, "insufficient funds", node.client.SendTransaction(t.Context(), unfunded))
}
