package rpc

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// listLookups returns the parameters of each method that answers null if block is unknown.
func listLookups(block *execution.Block) map[string][]any {
	number, transactionHash := hexutil.Uint64(block.Height()), block.Transactions()[0].Hash()
	return map[string][]any{
		"eth_getBlockByNumber":                    {number, true},
		"eth_getBlockByHash":                      {block.Hash(), false},
		"eth_getBlockReceipts":                    {number},
		"eth_getBlockTransactionCountByNumber":    {number},
		"eth_getBlockTransactionCountByHash":      {block.Hash()},
		"eth_getTransactionByBlockNumberAndIndex": {number, "0x0"},
		"eth_getTransactionByBlockHashAndIndex":   {block.Hash(), "0x0"},
		"eth_getTransactionReceipt":               {transactionHash},
		"pin_getReceiptProof":                     {transactionHash},
		"pin_getPin":                              {number},
		"pin_getFinality":                         {block.Hash()},
	}
}

// listBlockReads returns the parameters of each method that fails if block is unknown.
func listBlockReads(block *execution.Block) map[string][]any {
	number, sender := hexutil.Uint64(block.Height()), block.Senders[0]
	return map[string][]any{
		"eth_getBalance":          {sender, number},
		"eth_getCode":             {sender, block.Hash()},
		"eth_getStorageAt":        {sender, "0x0", number},
		"eth_getTransactionCount": {sender, number},
		"eth_call":                {jsonObject{}, number},
		"eth_estimateGas":         {jsonObject{}, number},
		"eth_feeHistory":          {1, number},
		"eth_getLogs":             {jsonObject{"blockHash": block.Hash()}},
		"pin_getOutputs":          {[]any{}, number},
		"pin_getConfirmations":    {[]any{}, number},
	}
}

func TestNothingAboveTheCertifiedHeightIsShown(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	transaction := node.signCall(1, node.deployRegister(), encodeSet(1))
	block := node.executeBlock(transaction)

	for method, parameters := range listLookups(block) {
		require.Nil(t, mustSucceed(node.callMethod(method, parameters...))(t), method)
	}
	for method, parameters := range listBlockReads(block) {
		requireCode(t, codeRefused, "header not found", getError(node.callMethod(method, parameters...)))
	}
	requireCode(t, pinapi.CodeInvalidParams, "beyond current head", getError(node.client.FilterLogs(ctx, ethereum.FilterQuery{ToBlock: block.Number()})))
	require.Equal(t, block.NumberU64()-1, mustSucceed(node.client.BlockNumber(ctx))(t))
	require.Zero(t, mustSucceed(node.client.NonceAt(ctx, block.Senders[0], nil))(t))
	require.Equal(t, make([]byte, 32), mustSucceed(node.client.PendingStorageAt(ctx, *transaction.To(), common.Hash{}))(t))
	require.Empty(t, mustSucceed(node.client.FilterLogs(ctx, ethereum.FilterQuery{}))(t))
	require.Empty(t, mustSucceed(node.client.GetBlockSummaries(ctx, block.NumberU64(), 1))(t))

	node.certifyBlock(block)
	for _, requests := range []map[string][]any{listLookups(block), listBlockReads(block)} {
		for method, parameters := range requests {
			require.NotNil(t, mustSucceed(node.callMethod(method, parameters...))(t), method)
		}
	}
}

func TestTransactionIsPendingFromSubmissionUntilItsCertificate(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	transaction := node.signTransfer(0)
	isPending := func() (bool, error) {
		_, isPending, err := node.client.TransactionByHash(ctx, transaction.Hash())
		return isPending, err
	}
	require.ErrorIs(t, getError(isPending()), ethereum.NotFound)
	require.NoError(t, node.client.SendTransaction(ctx, transaction))
	require.True(t, mustSucceed(isPending())(t))
	block := node.executeBlock()
	require.True(t, mustSucceed(isPending())(t))
	require.EqualValues(t, 1, mustSucceed(node.client.PendingNonceAt(ctx, block.Senders[0]))(t))
	node.certifyBlock(block)
	require.False(t, mustSucceed(isPending())(t))
}

func TestSyncingNodeAnswersOnlyAboutItself(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	block := node.commitBlock(node.signTransfer(0))
	node.finalized.Store(node.NewPayload(node.GetHeadPayload(), nil).Seal())
	node.currentError.Store(errkind.Unavailablef("cut off"))

	raw := hexutil.Bytes(node.SignCall(node.Accounts[0], nil, nil))
	for _, requests := range []map[string][]any{listLookups(block), listBlockReads(block), {
		"eth_blockNumber": nil, "eth_gasPrice": nil, "eth_maxPriorityFeePerGas": nil, "eth_getTransactionByHash": {common.Hash{}}, "eth_getTransactionReceipt": {common.Hash{}},
		"eth_sendRawTransaction": {raw}, "pin_sendRawTransactionWithProof": {raw},
		"pin_getReorgs": {0, 1}, "pin_getAnchors": {0, 1}, "pin_getAnchorConflicts": {0, 1}, "pin_getBlockSummaries": {0, 1},
		"pin_getHeaders": {0, 1},
	}} {
		for method, parameters := range requests {
			requireCode(t, pinapi.CodeSyncing, "syncing", getError(node.callMethod(method, parameters...)))
		}
	}
	requireCode(t, pinapi.CodeNotReady, "cut off", getError(node.callMethod("eth_sendRawTransactionSync", raw)))
	requireCode(t, pinapi.CodeSyncing, "cut off", getError(node.dial("ws").SubscribeNewHead(ctx, make(chan *types.Header))))

	pin := convertPin(block.Payload.Pin)
	require.Equal(t, pinapi.NodeStatus{
		GenesisHash: node.Network.GenesisHash, ChainID: 1337, ValidatorIndex: 1, ValidatorCount: 4, Quorum: 3, RulesVersion: protocol.CurrentRulesVersion, MaxRulesVersion: protocol.GetMaxRulesVersion(),
		Syncing: true, SyncingReason: "not available yet: cut off",
		CertifiedHeight: 2, CertifiedHash: block.Hash(), ExecutedHeight: 2, OrderedHeight: 3,
		Pin: pin, ObserverTip: pin.ExternalBlock, ObserverHeaderHeight: 9, ExternalPeerCount: 3, ScriptIndexHeight: new(uint32(0)), ClockMs: 1234,
		AnchorPublisher: pinapi.PublisherStatus{Balance: 77}, Sync: pinapi.SyncStatus{Stage: pinapi.StageWaiting},
	}, mustSucceed(node.client.GetStatus(ctx))(t))
	require.Equal(t, &ethereum.SyncProgress{CurrentBlock: 2, HighestBlock: 3}, mustSucceed(node.client.SyncProgress(ctx))(t))
	require.EqualValues(t, 1337, mustSucceed(node.client.NetworkID(ctx))(t).Int64())
	require.Contains(t, mustSucceed(node.callMethod("web3_clientVersion"))(t), "pinchain/v0.test/")

	node.currentError.Store(nil)
	require.Nil(t, mustSucceed(node.client.SyncProgress(ctx))(t))
}

func receiveValue[Value any](t *testing.T, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("no value arrived in %v", testTimeout)
	}
	return value
}

func TestSubscriptionsDeliverEveryCertifiedBlockInOrder(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	register, c := node.deployRegister(), node.dial("ws")
	headers, logs := make(chan *types.Header), make(chan types.Log)
	headSubscription := mustSucceed(c.SubscribeNewHead(ctx, headers))(t)
	mustSucceed(c.SubscribeFilterLogs(ctx, ethereum.FilterQuery{Topics: [][]common.Hash{nil, {encodeWord(2)}}}, logs))(t)

	var blocks []*execution.Block
	executeBlock := func() *execution.Block {
		blocks = append(blocks, node.executeBlock(node.signCall(0, register, encodeSet(1)), node.signCall(0, register, encodeSet(2))))
		return blocks[len(blocks)-1]
	}
	executeBlock()
	node.certifyBlock(executeBlock())
	node.currentError.Store(errkind.Unavailablef("cut off"))
	node.certifyBlock(executeBlock())
	executeBlock()
	node.currentError.Store(nil)
	node.certifyBlock(executeBlock())

	for _, block := range blocks {
		require.Equal(t, block.Hash(), receiveValue(t, headers).Hash())
		requireEqualJSON(t, block.Receipts[1].Logs[0], receiveValue(t, logs))
	}

	headSubscription.Unsubscribe()
	require.Eventually(t, func() bool { return node.server.subscriptions.GetUsage() == 1 }, testTimeout, pollInterval)
	c.Close()
	require.Eventually(t, func() bool { return node.server.subscriptions.GetUsage() == 0 }, testTimeout, pollInterval)
}
