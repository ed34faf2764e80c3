package meter_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"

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
	const byteCount, documentedWorkPerByte, floorGasPerByte = 16_000, 1, 40
	withoutCode := common.Address{0xee}
	work := measureCallWork(t, nil, withoutCode, bytes.Repeat([]byte{1}, byteCount)) - measureCallWork(t, nil, withoutCode, nil)
	require.Less(t, work, int64(byteCount*floorGasPerByte))
	knownbug.ExpectFailure(t, "work of the call data", func(t testing.TB) {
		require.LessOrEqual(t, work, int64(2*byteCount*documentedWorkPerByte), "work of the call data")
	})
}

// The test counts the hashes that the budget admits, so the speed of its own machine does not matter.
func TestBudgetOfOneSecondAdmitsOnlyTheHashesThatTheCoresCanCompute(t *testing.T) {
	t.Parallel()
	const (
		// permutationTime was measured on the machine for which the rates allow maxProcessorTime in each second.
		permutationTime  = 640 * time.Nanosecond
		maxProcessorTime = 2400 * time.Millisecond
		hashCount        = 1000
	)
	hashes := bytes.Repeat(program.New().Op(vm.PUSH0, vm.PUSH0, vm.KECCAK256, vm.POP).Bytes(), hashCount)
	work := measureCallWork(t, bytes.Repeat(hashes, 2), target, nil) - measureCallWork(t, hashes, target, nil)
	processorTime := time.Duration(1000*protocol.GetCurrentRules().WorkPerMillisecond.Total*hashCount/work) * permutationTime
	require.Less(t, processorTime, 2*maxProcessorTime)
	knownbug.ExpectFailure(t, "processor time", func(t testing.TB) { require.LessOrEqual(t, processorTime, maxProcessorTime, "processor time") })
}
