package rpc

import (
	"encoding/json"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/ethclient"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
)

func requireEqualJSON(t *testing.T, expected, actual any) {
	t.Helper()
	require.JSONEq(t, string(mustSucceed(json.Marshal(expected))(t)), string(mustSucceed(json.Marshal(actual))(t)))
}

func TestBindDeploysTransactsCallsAndFilters(t *testing.T) {
	for _, scheme := range []string{"http", "ws"} {
		t.Run(scheme, func(t *testing.T) {
			node, ctx := startNode(t), t.Context()
			backend := mustSucceed(ethclient.Dial(scheme + "://" + node.server.Address()))(t)
			defer backend.Close()
			options := bind.NewKeyedTransactor(node.Accounts[0].Key, mustSucceed(backend.ChainID(ctx))(t))
			address, deployment, err := bind.DeployContract(options, buildRegisterInitCode(), backend, nil)
			require.NoError(t, err)
			deployed := node.commitBlock()
			require.Equal(t, address, mustSucceed(bind.WaitDeployed(ctx, backend, deployment.Hash()))(t))

			register := bind.NewBoundContract(address, mustSucceed(abi.JSON(strings.NewReader(registerABI)))(t), backend, backend, backend)
			mustSucceed(register.Transact(options, "set", big.NewInt(6)))(t)
			mustSucceed(register.Transact(options, "set", big.NewInt(7)))(t)
			require.EqualValues(t, 1, mustSucceed(backend.NonceAt(ctx, options.From, nil))(t))
			require.EqualValues(t, 3, mustSucceed(backend.PendingNonceAt(ctx, options.From))(t))
			node.commitBlock()

			for callOptions, expected := range map[*bind.CallOpts]int64{
				{}: 7, {Pending: true}: 7, {BlockNumber: deployed.Number()}: 0, {BlockHash: deployed.Hash()}: 0,
			} {
				var results []any
				require.NoError(t, register.Call(callOptions, &results, "get"))
				require.Equal(t, expected, results[0].(*big.Int).Int64())
			}
			require.Equal(t, encodeWord(7).Bytes(), mustSucceed(backend.StorageAt(ctx, address, common.Hash{}, nil))(t))
			require.Equal(t, encodeWord(7).Hex(), mustSucceed(node.callMethod("eth_getStorageAt", address, "0x0"))(t))
			expectedBalance := mustSucceed(node.GetHeadState().GetBalance(options.From))(t)
			require.Equal(t, expectedBalance.Dec(), mustSucceed(backend.BalanceAt(ctx, options.From, nil))(t).String())

			logs, subscription, err := register.FilterLogs(nil, "Stored", []any{big.NewInt(7)})
			require.NoError(t, err)
			require.NoError(t, <-subscription.Err())
			require.Len(t, logs, 1)
			require.EqualValues(t, 1, (<-logs).Index)
		})
	}
}

func TestEthclientDecodesEveryTransactionType(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	register, feeCap := node.deployRegister(), big.NewInt(executiontest.GasFeeCap)
	node.certifyBlock(node.executePayload(node.NewPayload(node.GetHeadPayload(), node.External.MineEmptyBlocks(node.External.Genesis, 1))))
	// The reorg adds a system transaction.
	expected := node.certifyBlock(node.executePayload(node.NewPayload(node.GetHeadPayload(), node.External.MineEmptyBlocks(node.External.Genesis, 2),
		node.SignTransaction(node.Accounts[1], &types.LegacyTx{Gas: 1e5, GasPrice: feeCap, To: register, Data: encodeSet(1)}),
		node.SignTransaction(node.Accounts[2], &types.AccessListTx{Gas: 1e5, GasPrice: feeCap, To: register, Data: encodeSet(0)}),
		node.SignCall(node.Accounts[3], nil, buildRegisterInitCode()),
		node.SignTransaction(node.Accounts[4], &types.SetCodeTx{
			Gas: 1e5, GasFeeCap: uint256.MustFromBig(feeCap), To: *register, Data: encodeSet(2), AuthList: make([]types.SetCodeAuthorization, 1),
		}),
	)))
	require.EqualValues(t, 5, mustSucceed(node.client.TransactionCount(ctx, expected.Hash()))(t))
	for _, number := range []ethrpc.BlockNumber{ethrpc.BlockNumber(expected.Height()), ethrpc.LatestBlockNumber, ethrpc.SafeBlockNumber, ethrpc.FinalizedBlockNumber} {
		require.Equal(t, expected.Hash(), mustSucceed(node.client.BlockByNumber(ctx, big.NewInt(number.Int64())))(t).Hash())
	}
	require.Equal(t, mustSucceed(node.Chain.GetBlock(0))(t).Hash(), mustSucceed(node.client.BlockByNumber(ctx, common.Big0))(t).Hash())

	block := mustSucceed(node.client.BlockByHash(ctx, expected.Hash()))(t)
	receipts := mustSucceed(node.client.BlockReceipts(ctx, ethrpc.BlockNumberOrHashWithHash(expected.Hash(), true)))(t)
	for index, transaction := range expected.Transactions() {
		hash := transaction.Hash()
		require.Equal(t, hash, block.Transactions()[index].Hash())
		require.Equal(t, hash, mustSucceed(node.client.TransactionInBlock(ctx, expected.Hash(), uint(index)))(t).Hash())
		found, isPending, err := node.client.TransactionByHash(ctx, hash)
		require.NoError(t, err)
		require.False(t, isPending)
		require.Equal(t, expected.Senders[index], mustSucceed(node.client.TransactionSender(ctx, found, expected.Hash(), uint(index)))(t))

		expectedReceipt := *expected.Receipts[index]
		expectedReceipt.Logs = ensureArray(expectedReceipt.Logs)
		requireEqualJSON(t, expectedReceipt, receipts[index])
		requireEqualJSON(t, expectedReceipt, mustSucceed(node.client.TransactionReceipt(ctx, hash))(t))
		for position, log := range receipts[index].Logs {
			log.Index = uint((index+1)<<32 + position)
		}
		requireEqualJSON(t, receipts[index], mustSucceed(node.client.GetVerifiedReceipt(ctx, hash))(t))
	}
	require.ErrorIs(t, getError(node.client.TransactionInBlock(ctx, expected.Hash(), 5)), ethereum.NotFound)
}

func TestCallErrorsFollowGoEthereum(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	reverting := ethereum.CallMsg{To: node.deployRegister(), Data: encodeSet(0)}
	for _, err := range []error{getError(node.client.CallContract(ctx, reverting, nil)), getError(node.client.EstimateGas(ctx, reverting))} {
		requireCode(t, pinapi.CodeReverted, "execution reverted", err)
		data, _ := ethclient.RevertErrorData(err)
		require.Equal(t, registerRevertData, data)
	}
	// 8 MiB of memory cost more than execution.MaxCallGas.
	expensive := ethereum.CallMsg{Gas: 1e12, Data: program.New().Push(8 << 20).Op(vm.MLOAD).Bytes()}
	requireCode(t, codeRefused, "out of gas", getError(node.client.CallContract(ctx, expensive, nil)))
	requireCode(t, codeRefused, "gas required exceeds allowance", getError(node.client.EstimateGas(ctx, expensive)))
	unfunded := ethereum.CallMsg{From: common.Address{0xbb}, Value: common.Big1}
	requireCode(t, codeRefused, "insufficient funds", getError(node.client.CallContract(ctx, unfunded, nil)))
}

func TestPrunedStateIsRetryableOnlyAtTheLatestBlock(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	for range 2 * execution.RecentStateCount {
		node.executeBlock()
	}
	requireCode(t, pinapi.CodeSyncing, "syncing", getError(node.client.BalanceAt(ctx, common.Address{}, nil)))
	require.True(t, mustSucceed(node.client.GetStatus(ctx))(t).Syncing)
	node.commitBlock()
	requireCode(t, codeRefused, "historical state", getError(node.client.BalanceAt(ctx, common.Address{}, common.Big1)))
}

func TestSuggestedGasPricePassesEstimationWhileTheBaseFeeFalls(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	transfer := ethereum.CallMsg{From: node.Accounts[0].Address, To: &common.Address{0xaa}, GasPrice: mustSucceed(node.client.SuggestGasPrice(ctx))(t)}
	require.EqualValues(t, 21_000, mustSucceed(node.client.EstimateGas(ctx, transfer))(t))
}

func TestFeeMethods(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	var encodings [][]byte
	for index, tip := range []int64{30, 10, 40, 20} {
		encodings = append(encodings, node.SignTransaction(node.Accounts[index], &types.DynamicFeeTx{
			Gas: 21_000, GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &common.Address{0xaa},
		}))
	}
	block := node.certifyBlock(node.executePayload(node.NewPayload(node.GetHeadPayload(), nil, encodings...)))
	next := node.executeBlock()

	history := mustSucceed(node.client.FeeHistory(ctx, 2, nil, []float64{0, 50, 51, 100}))(t)
	require.EqualValues(t, 1, history.OldestBlock.Int64())
	requireEqualJSON(t, [][]int{{0, 0, 0, 0}, {10, 20, 30, 40}}, history.Reward)
	require.Equal(t, []*big.Int{block.BaseFee(), next.BaseFee()}, history.BaseFee[1:])
	usage := block.GetWorkReport()
	expectedRatio := node.Network.GetCapacity(0).ComputeCost(usage.Paid).Seconds() * 1000 / float64(usage.ElapsedMilliseconds)
	require.InDeltaSlice(t, []float64{0, expectedRatio}, history.GasUsedRatio, 1e-5) // The ratio counts whole microseconds.
	require.Len(t, mustSucceed(node.client.FeeHistory(ctx, 1<<40, nil, nil))(t).GasUsedRatio, 3)
	require.Equal(t, 2*block.BaseFee().Int64()+idleTip, mustSucceed(node.client.SuggestGasPrice(ctx))(t).Int64())
}

func TestLogFilterForms(t *testing.T) {
	node := startNode(t)
	first, second := node.deployRegister(), node.deployRegister()
	block := node.commitBlock(node.signCall(0, first, encodeSet(1)), node.signCall(0, second, encodeSet(2)))
	node.commitBlock(node.signCall(0, first, encodeSet(3)))
	for _, test := range []struct {
		filter         jsonObject
		expectedValues []int64
	}{
		{jsonObject{}, []int64{3}},
		{jsonObject{"blockHash": block.Hash(), "address": nil}, []int64{1, 2}},
		{jsonObject{"fromBlock": "earliest", "address": first}, []int64{1, 3}},
		{jsonObject{"fromBlock": "superfinal", "address": []any{first, second}}, []int64{1, 2, 3}},
		{jsonObject{"fromBlock": "0x0", "topics": []any{storedTopic, encodeWord(2)}}, []int64{2}},
		{jsonObject{"fromBlock": "0x0", "topics": []any{nil, []any{encodeWord(1), encodeWord(3)}}}, []int64{1, 3}},
		{jsonObject{"fromBlock": "0x0", "topics": []any{[]any{}, []any{encodeWord(1), nil}}}, []int64{1, 2, 3}},
		{jsonObject{"fromBlock": "0x0", "toBlock": "superfinal"}, nil},
	} {
		var logs []types.Log
		require.NoError(t, node.client.Client.Client().Call(&logs, "eth_getLogs", test.filter))
		require.NotNil(t, logs)
		var values []int64
		for _, log := range logs {
			values = append(values, log.Topics[1].Big().Int64())
		}
		require.Equal(t, test.expectedValues, values, "%v", test.filter)
	}
}

func TestBadParametersNameTheirCause(t *testing.T) {
	node := startNode(t)
	for _, test := range []struct {
		expectedMessage, method string
		parameters              []any
	}{
		{"fromBlock 1 is above toBlock 0", "eth_getLogs", []any{jsonObject{"toBlock": "0x0"}}},
		{"blockHash excludes", "eth_getLogs", []any{jsonObject{"toBlock": "0x0", "blockHash": common.Hash{}}}},
		{"topics is 5", "eth_getLogs", []any{jsonObject{"topics": make([]any, 5)}}},
		{"is 1001, and the limit is 1000", "eth_getLogs", []any{jsonObject{"address": make([]common.Address, maxFilterValues+1)}}},
		{"chainId is 1, expected 1337", "eth_call", []any{jsonObject{"chainId": "0x1"}}},
		{`both "data" and "input"`, "eth_estimateGas", []any{jsonObject{"data": "0x01", "input": "0x02"}}},
		{"invalid argument 0: json: cannot unmarshal hex string of odd length", "eth_call", []any{jsonObject{"data": "0x1"}}},
		{"65 hex digits", "eth_getStorageAt", []any{common.Address{}, strings.Repeat("1", 65)}},
		{"invalid hex", "eth_getStorageAt", []any{common.Address{}, "0xzz"}},
		{"percentiles must ascend", "eth_feeHistory", []any{1, "latest", []int{50, 10}}},
		{"without 0x prefix", "pin_getPin", []any{"newest"}},
		{"count is 1001", "pin_getBlockSummaries", []any{0, pinapi.MaxPageLength + 1}},
		{"count is 1001", "pin_getReorgs", []any{0, pinapi.MaxPageLength + 1}},
		{"queries is 10001", "pin_getConfirmations", []any{make([]common.Hash, pinapi.MaxQueries+1)}},
		{`needs the members "txid" and "vout"`, "pin_getOutputs", []any{[]any{jsonObject{"txid": common.Hash{}}}}},
		{`unknown field "index"`, "pin_getOutputs", []any{[]any{jsonObject{"txid": common.Hash{}, "index": 1}}}},
	} {
		requireCode(t, pinapi.CodeInvalidParams, test.expectedMessage, getError(node.callMethod(test.method, test.parameters...)))
	}
}

func TestLogRangeLimit(t *testing.T) {
	arguments := filterArguments{FromBlock: new(pinapi.AtHeight(0))}
	_, _, err := arguments.resolveRange(snapshot{latest: maxLogRangeBlocks - 1})
	require.NoError(t, err)
	_, _, err = arguments.resolveRange(snapshot{latest: maxLogRangeBlocks})
	requireCode(t, pinapi.CodeInvalidParams, "block range is 2000001", err)
}

func TestLogResultLimit(t *testing.T) {
	const logsPerTransaction = maxLogResults/3 + 1
	node := startNode(t)
	code, loop := program.New().Push(logsPerTransaction).Jumpdest()
	code.Push(0).Push(0).Op(vm.LOG0).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI)
	node.commitBlock(node.signCall(0, nil, code.Bytes()), node.signCall(0, nil, code.Bytes()), node.signCall(0, nil, code.Bytes()))
	requireCode(t, pinapi.CodeInvalidParams, "too many logs", getError(node.client.FilterLogs(t.Context(), ethereum.FilterQuery{})))
}

func FuzzParameters(f *testing.F) {
	for _, seed := range []string{`{"address":null,"topics":[null,["` + storedTopic.Hex() + `",null]]}`, `"0x1f"`, `5000`, `{"input":"0x00","gas":"0x1"}`, `{"vout":1}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var filter filterArguments
		if json.Unmarshal(input, &filter) == nil {
			built, _ := filter.buildFilter()
			require.LessOrEqual(t, len(built.Addresses), maxFilterValues)
			require.LessOrEqual(t, len(built.Topics), maxFilterTopics)
		}
		var call callArguments
		if json.Unmarshal(input, &call) == nil {
			_, _ = call.buildMessage(1)
		}
		_ = json.Unmarshal(input, new(storageKey))
		_ = json.Unmarshal(input, new(outpointArgument))
		timeout := parseReceiptTimeout((*json.RawMessage)(&input))
		require.True(t, timeout > 0 && timeout <= maxReceiptTimeout, "%v", timeout)
	})
}
