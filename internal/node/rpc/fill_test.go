package rpc

import (
	"context"
	"maps"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
)

// fillTransaction returns the transaction in the result, after it has compared that with the encoding.
func (n *testNode) fillTransaction(objects ...jsonObject) (*types.Transaction, error) {
	arguments := jsonObject{"from": n.Accounts[0].Address}
	for _, object := range objects {
		maps.Copy(arguments, object)
	}
	var filled filledJSON
	if err := n.client.Client.Client().CallContext(n.t.Context(), &filled, "eth_fillTransaction", arguments); err != nil {
		return nil, err
	}
	require.Equal(n.t, mustSucceed(filled.Transaction.MarshalBinary())(n.t), []byte(filled.Raw))
	return filled.Transaction, nil
}

func TestFilledTransactionHasTheResultsOfTheSeparateMethodsAndExecutes(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	register, sender := node.deployRegister(), node.Accounts[0]
	require.NoError(t, node.client.SendTransaction(ctx, node.signTransfer(0)))
	filled := mustSucceed(node.fillTransaction(jsonObject{"to": register, "data": hexutil.Bytes(encodeSet(5))}))(t)

	require.EqualValues(t, 2, filled.Nonce(), "one executed and one pooled transaction")
	require.Equal(t, mustSucceed(node.client.EstimateGas(ctx, ethereum.CallMsg{From: sender.Address, To: register, Data: encodeSet(5)}))(t), filled.Gas())
	require.Equal(t, mustSucceed(node.client.SuggestGasPrice(ctx))(t), filled.GasFeeCap())
	require.Equal(t, mustSucceed(node.client.SuggestGasTipCap(ctx))(t), filled.GasTipCap())
	signed := mustSucceed(types.SignTx(filled, node.client.Verifier().Signer(), sender.Key))(t)
	require.Equal(t, types.ReceiptStatusSuccessful, node.commitBlock(signed).Receipts[1].Status)

	requireCode(t, 3, "execution reverted", getError(node.fillTransaction(jsonObject{"to": register, "data": hexutil.Bytes(encodeSet(0))})))
}

func TestFillKeepsStatedMembers(t *testing.T) {
	node := startNode(t)
	recipient, maxFee := node.Accounts[1].Address, (*hexutil.Big)(math.MaxBig256)
	stated := jsonObject{"to": recipient, "nonce": "0x9", "gas": "0x7530", "value": "0x4"}
	for _, test := range []struct {
		members                  jsonObject
		expectedType             uint8
		expectedTip, expectedCap *big.Int
	}{
		{jsonObject{"gasPrice": "0x5"}, types.LegacyTxType, big.NewInt(5), big.NewInt(5)},
		{jsonObject{"gasPrice": "0x5", "accessList": []any{}}, types.AccessListTxType, big.NewInt(5), big.NewInt(5)},
		{jsonObject{"maxFeePerGas": "0x5"}, types.DynamicFeeTxType, big.NewInt(5), big.NewInt(5)},
		{jsonObject{"maxFeePerGas": "0x5", "maxPriorityFeePerGas": "0x0"}, types.DynamicFeeTxType, new(big.Int), big.NewInt(5)},
		{jsonObject{"maxPriorityFeePerGas": maxFee, "authorizationList": []types.SetCodeAuthorization{{}}}, types.SetCodeTxType, math.MaxBig256, math.MaxBig256},
	} {
		filled := mustSucceed(node.fillTransaction(stated, test.members))(t)
		requireEqualJSON(t, []any{test.expectedType, test.expectedTip.String(), test.expectedCap.String(), 9, 30_000, 4, recipient},
			[]any{filled.Type(), filled.GasTipCap().String(), filled.GasFeeCap().String(), filled.Nonce(), filled.Gas(), filled.Value(), filled.To()})
	}
	require.Zero(t, mustSucceed(node.fillTransaction(jsonObject{"to": recipient, "authorizationList": []types.SetCodeAuthorization{{}}}))(t).Value().Sign())
}

func TestFillRefusesContradictoryMembers(t *testing.T) {
	node := startNode(t)
	for expectedMessage, members := range map[string]jsonObject{
		`no "from"`:                {"from": nil},
		"type is 3":                {"type": "0x3"},
		"type is 256":              {"type": "0x100"},
		"chainId is 1,":            {"chainId": "0x1"},
		`no "blobVersionedHashes"`: {"blobVersionedHashes": []any{}},
		`no "maxFeePerGas"`:        {"gasPrice": "0x1", "maxFeePerGas": "0x1"},
		`no "gasPrice"`:            {"gasPrice": "0x1", "type": "0x2"},
		`no "accessList"`:          {"type": "0x0", "accessList": []any{jsonObject{"address": node.Accounts[0].Address, "storageKeys": []any{}}}},
		`no "authorizationList"`:   {"type": "0x2", "authorizationList": []any{}},
		`needs "to"`:               {"authorizationList": []types.SetCodeAuthorization{{}}},
		"exceeds maxFeePerGas":     {"maxFeePerGas": "0x1", "maxPriorityFeePerGas": "0x2", "gas": "0x7530"},
	} {
		requireCode(t, pinapi.CodeInvalidParams, expectedMessage, getError(node.fillTransaction(members)))
	}
}

func TestFillNeedsAConfirmationOnlyForTheNonce(t *testing.T) {
	node := startNode(t)
	transfer := jsonObject{"to": node.Accounts[1].Address}
	node.waitForConfirmation.Store(func(context.Context, time.Time) error { return context.DeadlineExceeded })
	require.True(t, client.IsSyncing(getError(node.fillTransaction(transfer))))
	require.NoError(t, getError(node.fillTransaction(transfer, jsonObject{"nonce": "0x0"})))
}
