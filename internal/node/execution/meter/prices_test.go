package meter_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// measureCallWork returns the total work of one successful call of recipient, in a state where target has code.
func measureCallWork(t *testing.T, code []byte, recipient common.Address, input []byte) int64 {
	h := newHarness(t, workload{code: code}, 1)
	block := h.ExecuteBlock(nil, signCall(h, 0, recipient, 1_000_000, input))
	require.EqualValues(t, 1, block.Receipts[0].Status)
	return block.GetWorkReport().Paid.Total
}

func TestCallDataFloorIsNoWork(t *testing.T) {
	t.Parallel()
	const byteCount, documentedWorkPerByte = 16_000, 1
	code := program.New().Op(vm.PUSH0, vm.SLOAD, vm.PUSH0, vm.PUSH0, vm.KECCAK256, vm.ADD).Bytes()
	for _, recipient := range []common.Address{{0xee}, target} {
		work := measureCallWork(t, code, recipient, bytes.Repeat([]byte{1}, byteCount)) - measureCallWork(t, code, recipient, nil)
		require.EqualValues(t, byteCount*documentedWorkPerByte, work, "work of the call data for %s", recipient)
	}
}

func TestSenderPaysTheCallDataFloorAndTheEstimateCoversIt(t *testing.T) {
	t.Parallel()
	const byteCount, floorGasPerByte = 16_000, 40
	h, input := newHarness(t, workload{code: program.New().Op(vm.PUSH0, vm.SLOAD).Bytes()}, 1), bytes.Repeat([]byte{1}, byteCount)
	estimate, err := h.GetHeadState().EstimateGas(t.Context(), ethereum.CallMsg{From: h.Accounts[0].Address, To: &target, Data: input, Value: common.Big1})
	require.NoError(t, err)
	receipt := executePaidCall(t, h, &target, estimate, input)
	require.Equal(t, []uint64{types.ReceiptStatusSuccessful, params.TxGas + byteCount*floorGasPerByte}, []uint64{receipt.Status, receipt.GasUsed})
}

// requireAffordableOperations checks the processor time of one second's budget, if each addedWork admits operationCount operations.
// It counts operations, so the speed of the test's own machine does not matter.
func requireAffordableOperations(t testing.TB, operationCount, addedWork int64, operationTime time.Duration) {
	const maxProcessorTime = 2400 * time.Millisecond
	processorTime := time.Duration(1000*protocol.GetCurrentRules().WorkPerMillisecond.Total*operationCount/addedWork) * operationTime
	require.LessOrEqual(t, processorTime, maxProcessorTime, "processor time")
}

func TestBudgetOfOneSecondAdmitsOnlyTheHashesThatTheCoresCanCompute(t *testing.T) {
	t.Parallel()
	// permutationTime was measured on the slowest machine for which the default rates were chosen.
	const permutationTime, hashCount = 640 * time.Nanosecond, 1000
	for inputBytes, permutationCount := range map[int]int64{0: 1, 135: 1, 136: 2} {
		hashes := bytes.Repeat(program.New().Push(inputBytes).Op(vm.PUSH0, vm.KECCAK256, vm.POP).Bytes(), hashCount)
		work := measureCallWork(t, bytes.Repeat(hashes, 2), target, nil) - measureCallWork(t, hashes, target, nil)
		requireAffordableOperations(t, hashCount*permutationCount, work, permutationTime)
	}
}

func TestBudgetOfOneSecondAdmitsOnlyTheTxidLookupsThatTheCoresCanMake(t *testing.T) {
	t.Parallel()
	// lookupTime was measured for existing txids among 4 million outputs. A contract can repeat a batch without further call data.
	const lookupTime, txidCount = 690 * time.Nanosecond, 100
	input := contracts.NewIExternalChain().PackGetConfirmationsBatch(make([][32]byte, txidCount))
	measureBatchWork := func(batchCount int) int64 {
		code := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY)
		for range batchCount {
			code.StaticCall(nil, system.Address, 0, len(input), 0, 0)
		}
		return measureCallWork(t, code.Bytes(), target, input)
	}
	requireAffordableOperations(t, txidCount, measureBatchWork(2)-measureBatchWork(1), lookupTime)
}

func TestBudgetOfOneSecondAdmitsOnlyTheColdReadsThatTheCoresCanMake(t *testing.T) {
	t.Parallel()
	// The times are those of BenchmarkWorkSurvey/stored.
	for opcode, readTime := range map[vm.OpCode]time.Duration{vm.SLOAD: time.Microsecond, vm.EXTCODEHASH: 3 * time.Microsecond} {
		const readCount = 16
		measureReadWork := func(count int) int64 {
			code := program.New()
			for index := range count {
				code.Push(common.Address{0xee, byte(index)}).Op(opcode)
			}
			return measureCallWork(t, code.Bytes(), target, nil)
		}
		requireAffordableOperations(t, readCount, measureReadWork(2*readCount)-measureReadWork(readCount), readTime)
	}
}

func TestBudgetOfOneSecondAdmitsOnlyTheRandomOpcodesThatTheCoresCanRun(t *testing.T) {
	t.Parallel()
	// opcodeTime is that of BenchmarkWorkSurvey/random/stack/baseline.
	const opcodeTime, opcodeCount = 10 * time.Nanosecond, 1000
	opcodes := bytes.Repeat([]byte{byte(vm.PUSH0), byte(vm.POP)}, opcodeCount/2)
	work := measureCallWork(t, bytes.Repeat(opcodes, 2), target, nil) - measureCallWork(t, opcodes, target, nil)
	requireAffordableOperations(t, opcodeCount, work, opcodeTime*4/5)
	knownbug.ExpectFailure(t, "processor time", func(t testing.TB) { requireAffordableOperations(t, opcodeCount, work, opcodeTime) })
}
