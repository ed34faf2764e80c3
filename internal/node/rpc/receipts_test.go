package rpc

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"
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
		_, isExpected, err := node.server.findReceipt(node.server.takeSnapshot(), hash)
		require.ErrorIs(t, err, errNullResult)
		require.Equal(t, expected, isExpected)
	}
	request := `{"jsonrpc":"2.0","id":1,"method":"eth_getTransactionReceipt","params":["` + executable.Hash().Hex() + `"]}`
	replies := make(chan httpReply, 1)
	go func() { replies <- node.postRequest(http.Header{}, "["+strings.Repeat(request+",", 99)+request+"]") }()
	require.Equal(t, 100, strings.Count(receiveValue(t, replies).body, `"result":null`))
}
