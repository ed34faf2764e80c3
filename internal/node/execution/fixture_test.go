package execution_test

import (
	"context"
	"encoding/json"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

var (
	binding = contracts.NewIExternalChain()

	// queryLogger forwards its input to the precompile, then logs and returns the output.
	queryLogger = common.Address{1}
	// queryReverter forwards its input to the precompile, then reverts with the output.
	queryReverter = common.Address{2}
	// topicLogger emits one log whose topics are the two words of its input.
	topicLogger = common.Address{3}
	// counter increments slot 0, and stores the hash of the block's grandparent in slot 1.
	counter = common.Address{4}
	// infiniteLoop runs out of gas.
	infiniteLoop = common.Address{5}
)

func addContracts(genesis *protocol.Genesis) {
	forwardQuery := func() *program.Program {
		return program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY).
			Op(vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0).Push(system.Address).Op(vm.GAS, vm.STATICCALL).
			Op(vm.RETURNDATASIZE, vm.PUSH0, vm.PUSH0, vm.RETURNDATACOPY, vm.RETURNDATASIZE, vm.PUSH0)
	}
	genesis.Accounts = append(genesis.Accounts, []protocol.Account{
		{Address: queryLogger, Code: forwardQuery().Op(vm.DUP2, vm.DUP2, vm.LOG0, vm.RETURN).Bytes()},
		{Address: queryReverter, Code: forwardQuery().Op(vm.REVERT).Bytes()},
		{Address: topicLogger, Code: program.New().Push(32).Op(vm.CALLDATALOAD, vm.PUSH0, vm.CALLDATALOAD, vm.PUSH0, vm.PUSH0, vm.LOG2).Bytes()},
		{Address: counter, Code: program.New().Push(1).Op(vm.PUSH0, vm.SLOAD, vm.ADD, vm.PUSH0, vm.SSTORE).
			Push(2).Op(vm.NUMBER, vm.SUB, vm.BLOCKHASH).Push(1).Op(vm.SSTORE).Bytes()},
		{Address: infiniteLoop, Code: program.New().Op(vm.JUMPDEST, vm.PUSH0, vm.JUMP).Bytes()},
	}...)
}

func newHarness(t *testing.T) *executiontest.Harness {
	return executiontest.NewHarness(t, addContracts)
}

// newReplica returns a second node of the test network that reads the external chain through views.
func newReplica(t *testing.T, views execution.Views) *executiontest.Harness {
	replica := newHarness(t)
	replica.Config.Views = views
	replica.Reopen()
	return replica
}

// viewsFunc implements execution.Views.
type viewsFunc func(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error)

func (f viewsFunc) WaitView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	return f(ctx, pinHash)
}

func (f viewsFunc) GetHistoricalView(_ context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	return f(context.Background(), pinHash)
}

// absentView answers every query by id with ABSENT, or fails it with err.
type absentView struct {
	bitcoin.View
	err error
}

func (v absentView) GetOutputsByID([]bitcoin.OutputID, []bitcoin.Output) error { return v.err }

func newAbsentViews(chain *bitcointest.Chain, lookupErr error) execution.Views {
	return viewsFunc(func(_ context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
		view, err := chain.GetView(pinHash)
		return absentView{view, lookupErr}, err
	})
}

func packCoinbaseQuery(block *bitcointest.Block) []byte {
	return binding.PackGetOutputById(bitcoin.NewOutputID(bitcointest.GetOutpoint(block.Transactions[0], 0)))
}

// newTransfer returns a valid first transaction of a funded account, after applying edit.
func newTransfer(edit func(*types.DynamicFeeTx)) *types.DynamicFeeTx {
	transfer := &types.DynamicFeeTx{Gas: 21_000, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &common.Address{0xee}, Value: big.NewInt(1)}
	edit(transfer)
	return transfer
}

// callPrecompile returns the decoded answer of the precompile after the block at height.
func callPrecompile[T any](t *testing.T, chain *execution.Chain, height protocol.Height, input []byte, unpack func([]byte) (T, error)) T {
	t.Helper()
	state, err := chain.GetState(height)
	require.NoError(t, err)
	output, err := state.Call(t.Context(), ethereum.CallMsg{To: &system.Address, Data: input})
	require.NoError(t, err)
	answer, err := unpack(output)
	require.NoError(t, err)
	return answer
}

func encodeJSON(t require.TestingT, values ...any) string {
	encoding, err := json.Marshal(values)
	require.NoError(t, err)
	return string(encoding)
}

// requireEqualBlocks compares everything that is stored for a block.
func requireEqualBlocks(t require.TestingT, expected, actual *execution.Block) {
	encodeBlock := func(block *execution.Block) string {
		return encodeJSON(t, protocol.MustEncodeRLP([]any{block.Block, block.Senders, block.Payload, block.QueryCount}), block.Receipts)
	}
	require.Equal(t, encodeBlock(expected), encodeBlock(actual))
}
