package rpc

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestSuggestedFeesOutbidTheLoadThatFillsTheBudget(t *testing.T) {
	const hostileTip, intervalMilliseconds = 10 * idleTip, 100
	node, ctx := startNode(t), t.Context()
	signTransaction := func(senderIndex int, fields types.DynamicFeeTx) []byte {
		sender := node.Accounts[senderIndex]
		fields.Nonce, fields.GasFeeCap = sender.Nonce, big.NewInt(executiontest.GasFeeCap)
		sender.Nonce++
		return node.SignTransaction(sender, &fields)
	}
	executeBlocks := func(count int, hostileWork int64) {
		for range count {
			payload := node.NewPayload(node.GetHeadPayload(), nil,
				signTransaction(0, types.DynamicFeeTx{Gas: params.TxGas, To: &common.Address{0xaa}, GasTipCap: mustSucceed(node.client.SuggestGasTipCap(ctx))(t)}),
				signTransaction(1, types.DynamicFeeTx{Gas: params.TxGas, To: &common.Address{0xaa}, GasTipCap: big.NewInt(5 * params.GWei)}),
				signTransaction(2, types.DynamicFeeTx{Gas: uint64(hostileWork), Data: []byte{byte(vm.INVALID)}, GasTipCap: big.NewInt(hostileTip)}))
			payload.Timestamp = node.GetHeadPayload().Timestamp + intervalMilliseconds
			require.Empty(t, node.certifyBlock(node.executePayload(payload)).Skipped)
		}
	}
	requireSuggestion := func(expectedTip, expectedLowReward int64) {
		t.Helper()
		require.Equal(t, expectedTip, mustSucceed(node.client.SuggestGasTipCap(ctx))(t).Int64())
		require.Equal(t, 2*node.Chain.Head().Load().BaseFee().Int64()+expectedTip, mustSucceed(node.client.SuggestGasPrice(ctx))(t).Int64())
		history := mustSucceed(node.client.FeeHistory(ctx, 3, nil, []float64{20}))(t)
		requireEqualJSON(t, [][]int64{{expectedLowReward}, {expectedLowReward}, {expectedLowReward}}, history.Reward)
	}
	// A block is full only above the rate.
	fullBlockWork := intervalMilliseconds * protocol.GetCurrentRules().WorkPerMillisecond.Serial * 103 / 100

	executeBlocks(6, fullBlockWork/8)
	requireSuggestion(idleTip, hostileTip)
	require.EqualValues(t, params.GWei, node.Chain.Head().Load().BaseFee().Int64())

	executeBlocks(3, fullBlockWork)
	requireSuggestion(hostileTip+idleTip, hostileTip+idleTip)
	executeBlocks(12, fullBlockWork)
	requireSuggestion(hostileTip+idleTip, hostileTip+idleTip)
	require.InEpsilon(t, 1.1*params.GWei, node.Chain.Head().Load().BaseFee().Int64(), 0.01)
	past := mustSucceed(node.client.FeeHistory(ctx, 1, big.NewInt(2), []float64{20}))(t)
	requireEqualJSON(t, [][]int64{{hostileTip}}, past.Reward)

	executeBlocks(5, fullBlockWork/8)
	requireSuggestion(hostileTip+idleTip, hostileTip+idleTip)
	executeBlocks(10, fullBlockWork/8)
	requireSuggestion(idleTip, hostileTip)
}
