package execution_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestCallFailuresAreClassified(t *testing.T) {
	h := newHarness(t)
	state := h.GetHeadState()
	_, err := state.Call(t.Context(), ethereum.CallMsg{To: &queryReverter, Data: binding.PackGetHeader(1)})
	require.ErrorAs(t, err, new(*execution.RevertError))
	require.EqualError(t, err, "execution reverted: height is above the pin")
	_, err = state.EstimateGas(t.Context(), ethereum.CallMsg{To: &queryReverter})
	require.ErrorAs(t, err, new(*execution.RevertError))

	for message, call := range map[string]ethereum.CallMsg{
		"out of gas":           {To: &infiniteLoop, Gas: 100_000},
		"intrinsic gas":        {To: &counter, Gas: 21_000, Data: []byte{1}},
		"insufficient funds":   {To: &counter, GasPrice: big.NewInt(executiontest.GasFeeCap)},
		"less than block base": {From: h.Accounts[0].Address, To: &counter, GasFeeCap: big.NewInt(1)},
		"value is -1":          {To: &counter, Value: big.NewInt(-1)},
		"both gasPrice":        {To: &counter, GasPrice: big.NewInt(1), GasTipCap: big.NewInt(1)},
		"blob transaction":     {To: &counter, BlobHashes: []common.Hash{{1}}},
	} {
		_, err := state.Call(t.Context(), call)
		require.ErrorAs(t, err, new(*execution.CallError))
		require.ErrorContains(t, err, message)
		_, err = state.EstimateGas(t.Context(), call)
		require.ErrorAs(t, err, new(*execution.CallError), message)
	}

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = state.Call(ctx, ethereum.CallMsg{To: &infiniteLoop})
	require.ErrorIs(t, err, context.Canceled)
}

func TestCallsAddNoProgramToTheCacheOfExecution(t *testing.T) {
	h := newHarness(t)
	expected := h.Chain.CountProgramBytes()
	_, err := h.GetHeadState().Call(t.Context(), ethereum.CallMsg{To: &counter})
	require.NoError(t, err)
	require.Equal(t, expected, h.Chain.CountProgramBytes())

	h.ExecuteBlock(h.External.Genesis, h.SignCall(h.Accounts[0], &counter, nil))
	require.Greater(t, h.Chain.CountProgramBytes(), expected)
}

func TestEstimatedGasIsSufficientAndTight(t *testing.T) {
	h := newHarness(t)
	extendChain(h, 3)
	for index, call := range []ethereum.CallMsg{
		{To: &common.Address{0xee}},
		{To: &common.Address{0xee}, Data: common.MaxHash[:]},
		{To: &counter},
		{To: &queryLogger, Data: binding.PackGetOutputByIdBatch(make([][32]byte, 20))},
	} {
		sender := h.Accounts[index+1]
		call.From, call.GasFeeCap = sender.Address, big.NewInt(executiontest.GasFeeCap)
		gasLimit, err := h.GetHeadState().EstimateGas(t.Context(), call)
		require.NoError(t, err)
		receipt := h.ExecuteBlock(nil, h.SignTransaction(sender, &types.DynamicFeeTx{Gas: gasLimit, GasFeeCap: call.GasFeeCap, To: call.To, Data: call.Data})).Receipts[0]
		require.Equal(t, types.ReceiptStatusSuccessful, receipt.Status)
		require.InEpsilon(t, receipt.GasUsed, gasLimit, 0.02)
	}
}

func TestEstimateGasFindsLimitFarAboveConsumption(t *testing.T) {
	// The constructor reverts unless more than 1,000,000 gas remains.
	constructor := program.New().Push(1_000_000).Op(vm.GAS, vm.GT).Push(12).Op(vm.JUMPI, vm.PUSH0, vm.PUSH0, vm.REVERT, vm.JUMPDEST)
	gasLimit, err := newHarness(t).GetHeadState().EstimateGas(t.Context(), ethereum.CallMsg{Data: constructor.Bytes()})
	require.NoError(t, err)
	require.Greater(t, gasLimit, uint64(1_053_000))
	require.Less(t, gasLimit, uint64(1_075_000))
}

// checkCounter returns an error unless the state at height is pruned or has the counter at height.
func checkCounter(chain *execution.Chain, height protocol.Height) error {
	var value common.Hash
	state, err := chain.GetState(height)
	if err == nil {
		value, err = state.GetStorage(counter, common.Hash{})
	}
	switch {
	case errors.Is(err, execution.ErrStatePruned) && chain.Head().Load().Height()-height >= execution.RecentStateCount:
		return nil
	case err == nil && value.Big().Uint64() != uint64(height):
		return fmt.Errorf("counter is %s at height %d", value, height)
	}
	return err
}

func TestGetSenderEqualsTheSeparateReads(t *testing.T) {
	h := newHarness(t)
	h.ExecuteBlock(nil, h.SignCall(h.Accounts[0], &counter, nil))
	for range 2 { // The second state is read from the disk.
		state := h.GetHeadState()
		for _, address := range []common.Address{h.Accounts[0].Address, h.Accounts[1].Address, counter, {0xee}} {
			nonce, nonceErr := state.GetNonce(address)
			balance, balanceErr := state.GetBalance(address)
			code, codeErr := state.GetCode(address)
			sender, err := state.GetSender(address)
			require.NoError(t, errors.Join(nonceErr, balanceErr, codeErr, err))
			require.Equal(t, execution.SenderState{Nonce: nonce, Balance: *balance, IsDelegated: len(code) > 0}, sender)
		}
		h.Reopen()
	}
}

func TestConcurrentReadsAreCorrectOrPruned(t *testing.T) {
	t.Parallel()
	const blockCount = execution.RecentStateCount + 72
	h := newHarness(t)
	genesisState := h.GetHeadState()
	var readers errgroup.Group
	for _, depth := range []protocol.Height{0, execution.RecentStateCount} {
		readers.Go(func() (err error) {
			for head := protocol.Height(0); head < blockCount && err == nil; head = h.Chain.Head().Load().Height() {
				err = checkCounter(h.Chain, head-min(head, depth))
				runtime.Gosched()
			}
			return err
		})
	}
	extendChain(h, blockCount)
	require.NoError(t, readers.Wait())

	_, err := genesisState.GetBalance(h.Accounts[0].Address)
	require.ErrorIs(t, err, execution.ErrStatePruned)
	_, err = genesisState.GetSender(h.Accounts[0].Address)
	require.ErrorIs(t, err, execution.ErrStatePruned)
	_, err = h.Chain.GetState(0)
	require.ErrorIs(t, err, execution.ErrStatePruned)
}
