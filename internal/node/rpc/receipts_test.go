package rpc

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/watch"
)

func TestReceiptRequestWaitsForAPendingTransaction(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	transaction := node.signTransfer(0)
	require.NoError(t, node.client.SendTransaction(ctx, transaction))
	block := node.executeBlock()
	waitForReceipt := startCall(func() (*types.Receipt, error) { return node.client.TransactionReceipt(ctx, transaction.Hash()) })
	time.Sleep(minReceiptAge + 50*time.Millisecond)
	node.certifyBlock(block)
	require.Equal(t, block.Hash(), mustSucceed(waitForReceipt())(t).BlockHash)
}

func TestReceiptFollowsTheExpiryOfACachedNonce(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	transaction, startTime := node.signTransfer(0), time.Now()
	require.NoError(t, node.client.SendTransaction(ctx, transaction))
	node.commitBlock()
	mustSucceed(node.client.TransactionReceipt(ctx, transaction.Hash()))(t)
	require.GreaterOrEqual(t, time.Since(startTime), minReceiptAge)
}

func TestOnlyExecutableTransactionsAreHeldAndABatchOnlyOnce(t *testing.T) {
	t.Parallel()
	node := startNode(t)
	executable, _, afterGap := node.signTransfer(0), node.signTransfer(0), node.signTransfer(0)
	require.NoError(t, node.client.SendTransaction(t.Context(), executable))
	require.NoError(t, node.client.SendTransaction(t.Context(), afterGap))
	for hash, expected := range map[common.Hash]bool{executable.Hash(): true, afterGap.Hash(): false, {}: false} {
		receipt, isExpected, err := node.server.findReceipt(node.server.takeSnapshot(), nil, hash)
		require.NoError(t, err)
		require.Nil(t, receipt)
		require.Equal(t, expected, isExpected)
	}
	request := `{"jsonrpc":"2.0","id":1,"method":"eth_getTransactionReceipt","params":["` + executable.Hash().Hex() + `"]}`
	replies := make(chan httpReply, 1)
	go func() { replies <- node.postRequest(http.Header{}, "["+strings.Repeat(request+",", 99)+request+"]") }()
	require.Equal(t, 100, strings.Count(receiveValue(t, replies).body, `"result":null`))
}

func TestHeldReceiptNeedsNoConfirmation(t *testing.T) {
	node := startNode(t)
	transaction := node.signTransfer(0)
	block := node.executeBlock(transaction)
	var firstWaitTime watch.Value[time.Time]
	node.waitForConfirmation.Store(func(context.Context, time.Time) error {
		firstWaitTime.Store(cmp.Or(firstWaitTime.Load(), time.Now()))
		node.certifyBlock(block)
		return nil
	})
	startTime := time.Now()
	mustSucceed(node.client.TransactionReceipt(t.Context(), transaction.Hash()))(t)
	require.GreaterOrEqual(t, firstWaitTime.Load().Sub(startTime), maxReceiptHold, "only a null result needs one")
}

func TestSendInTheBatchOfEthersDoesNotWaitForTheBlockNumber(t *testing.T) {
	node := startNode(t)
	transaction := node.signTransfer(0)
	var wasEarly atomic.Bool
	node.waitForConfirmation.Store(func(context.Context, time.Time) error {
		if node.pool.GetPendingTransaction(transaction.Hash()) == nil {
			wasEarly.Store(true)
		}
		return nil
	})
	reply := node.postRequest(http.Header{}, fmt.Sprintf(`[{"jsonrpc":"2.0","id":1,"method":"eth_blockNumber"},
		{"jsonrpc":"2.0","id":2,"method":"eth_sendRawTransaction","params":["%#x"]}, {"jsonrpc":"2.0","id":3,"method":"eth_blockNumber"}]`,
		mustSucceed(transaction.MarshalBinary())(t)))
	require.JSONEq(t, fmt.Sprintf(`[{"jsonrpc":"2.0","id":1,"result":"0x1"}, {"jsonrpc":"2.0","id":2,"result":%q}, {"jsonrpc":"2.0","id":3,"result":"0x1"}]`,
		transaction.Hash().Hex()), reply.body)
	require.False(t, wasEarly.Load(), "a confirmation preceded the send")
}
