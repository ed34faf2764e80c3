package rpc

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestPruningNodeHoldsARequestForATransactionThatIsPendingElsewhere(t *testing.T) {
	t.Parallel()
	node, _ := startPruningNode(t)
	transaction, nextHeight := node.signTransfer(0), node.GetHeadPayload().Height+1
	// Only the report of pruned history needs a confirmation, so this records the end of the hold.
	var confirmationTime watch.Value[time.Time]
	node.waitForConfirmation.Store(func(context.Context, time.Time) error {
		confirmationTime.Store(cmp.Or(confirmationTime.Load(), time.Now()))
		return nil
	})
	startTime := time.Now()
	requireCode(t, pinapi.CodeHistoryPruned, "pruned history", getError(node.callMethod("eth_getTransactionReceipt", transaction.Hash())))
	require.GreaterOrEqual(t, confirmationTime.Load().Sub(startTime), maxReceiptHold)

	// On a host that is too busy for the hold, the confirmation awaits the block.
	node.waitForConfirmation.Store(func(ctx context.Context, _ time.Time) error {
		return node.server.certifiedWaiters.waitForHeight(ctx, nextHeight)
	})
	waitForReceipt := startCall(func() (*types.Receipt, error) { return node.client.TransactionReceipt(t.Context(), transaction.Hash()) })
	time.Sleep(50 * time.Millisecond)
	require.Equal(t, node.commitBlock(transaction).Hash(), mustSucceed(waitForReceipt())(t).BlockHash)
}

// A pruning node cannot tell a transaction that stays in another node's pool from one in a pruned block, and reports both as pruned.
// Stock clients then end their wait for the receipt.
func TestPruningNodeHasNoReceiptOfATransactionThatIsPendingElsewhere(t *testing.T) {
	t.Parallel()
	node, _ := startPruningNode(t)
	entry := startNode(t)
	transaction := entry.signTransfer(0)
	require.NoError(t, entry.client.SendTransaction(t.Context(), transaction))
	receipt, err := node.callMethod("eth_getTransactionReceipt", transaction.Hash())
	require.Nil(t, receipt)
	knownbug.ExpectFailure(t, "pruned history", func(t testing.TB) { require.NoError(t, err) })
	node.commitBlock(transaction)
	require.NotNil(t, mustSucceed(node.callMethod("eth_getTransactionReceipt", transaction.Hash()))(t))
}
