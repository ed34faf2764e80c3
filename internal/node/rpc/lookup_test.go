package rpc

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

// startPruningNode returns a node that has pruned a block, and a function that adds blocks and prunes all but the last two.
func startPruningNode(t *testing.T) (_ *testNode, advanceChain func(blockCount int)) {
	var firstRetainedHeight watch.Value[uint64]
	node := startNode(t, func(config *Config) {
		config.GetSyncStatus = func() pinapi.SyncStatus { return pinapi.SyncStatus{FirstRetainedHeight: firstRetainedHeight.Load()} }
	})
	advanceChain = func(blockCount int) {
		for range blockCount {
			block := node.certifyBlock(node.executePayload(node.NewPayload(node.GetHeadPayload(), nil)))
			require.NoError(t, node.Chain.PruneBlocks(block.Height()-2))
			firstRetainedHeight.Store(uint64(block.Height() - 1))
		}
	}
	advanceChain(2)
	return node, advanceChain
}

var lookupMethods = []string{"eth_getTransactionReceipt", "eth_getTransactionByHash", "pin_getReceiptProof", "pin_getRecertifiedReceiptProof"}

func (n *testNode) requirePrunedLookups(hash common.Hash) {
	for _, method := range lookupMethods {
		requireCode(n.t, pinapi.CodeHistoryPruned, "pruned history", getError(n.callMethod(method, hash)))
	}
}

func TestPruningNodeHasNoProofOfAPooledTransaction(t *testing.T) {
	node, _ := startPruningNode(t)
	transaction := node.signTransfer(0)
	node.requirePrunedLookups(transaction.Hash())
	require.NoError(t, node.client.SendTransaction(t.Context(), transaction))
	require.Nil(t, mustSucceed(node.callMethod("pin_getReceiptProof", transaction.Hash()))(t))
	node.commitBlock()
	require.NotNil(t, mustSucceed(node.callMethod("pin_getReceiptProof", transaction.Hash()))(t))
}

func TestPruningNodeReportsAReplacedTransactionAsAbsentWhileItIsPolled(t *testing.T) {
	for _, isPolledFirst := range []bool{true, false} {
		node, advanceChain := startPruningNode(t)
		original := node.signPayment(node.Accounts[0], common.Address{1}, 1, 1)
		require.NoError(t, node.client.SendTransaction(t.Context(), original))
		if isPolledFirst {
			require.NotNil(t, mustSucceed(node.callMethod("eth_getTransactionByHash", original.Hash()))(t))
		}
		require.NoError(t, node.client.SendTransaction(t.Context(), node.signPayment(node.Accounts[0], common.Address{1}, 1, 2)))
		for range 3 {
			advanceChain(2)
			for _, method := range lookupMethods {
				require.Nil(t, mustSucceed(node.callMethod(method, original.Hash()))(t), method)
			}
		}
		// Another node's copy executes in a block that is pruned before the next poll.
		node.executePayload(node.NewPayload(node.GetHeadPayload(), nil, mustSucceed(original.MarshalBinary())(t)))
		advanceChain(2)
		node.requirePrunedLookups(original.Hash())
	}
}

func TestLookupOfAPooledTransactionRaisesAnOutdatedAbsenceHeight(t *testing.T) {
	node, advanceChain := startPruningNode(t)
	original := node.signPayment(node.Accounts[0], common.Address{1}, 1, 1)
	require.NoError(t, node.client.SendTransaction(t.Context(), original))
	// No client polls while the node prunes the blocks after the admission.
	for range 4 {
		advanceChain(1)
		mustSucceed(node.pool.GetPendingNonce(common.Address{1}))(t) // The mempool applies the block.
	}
	require.NotNil(t, mustSucceed(node.callMethod("eth_getTransactionByHash", original.Hash()))(t))
	require.NoError(t, node.client.SendTransaction(t.Context(), node.signPayment(node.Accounts[0], common.Address{1}, 1, 2)))
	for _, method := range lookupMethods {
		require.Nil(t, mustSucceed(node.callMethod(method, original.Hash()))(t), method)
	}
}
