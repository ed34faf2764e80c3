package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// A pruning node cannot tell a transaction in another node's pool from one in a pruned block, and reports both as pruned.
// Stock clients then end their wait for the receipt.
func TestPruningNodeHasNoReceiptOfATransactionThatIsPendingElsewhere(t *testing.T) {
	node, _ := startPruningNode(t)
	entry := startNode(t)
	transaction := entry.signTransfer(0)
	require.NoError(t, entry.client.SendTransaction(t.Context(), transaction))
	receipt, err := node.callMethod("eth_getTransactionReceipt", transaction.Hash())
	knownbug.ExpectFailure(t, "pruned history", func(t testing.TB) {
		require.NoError(t, err)
		require.Nil(t, receipt)
	})
	node.commitBlock(transaction)
	require.NotNil(t, mustSucceed(node.callMethod("eth_getTransactionReceipt", transaction.Hash()))(t))
}
