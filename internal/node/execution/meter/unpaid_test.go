package meter_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// executeCalls executes a block of 100 ms with one call of target for each gas limit. Later blocks reuse the nonces of cut entries.
func executeCalls(h *executiontest.Harness, input []byte, gasLimits []uint64) *execution.Block {
	entries := make([][]byte, len(gasLimits))
	for index, gasLimit := range gasLimits {
		entries[index] = signCall(h, index, target, gasLimit, input)
	}
	block := h.ExecutePayload(newPayload(h, 100, entries...))
	for index := len(block.Receipts); index < len(entries); index++ {
		h.Accounts[index%len(h.Accounts)].Nonce--
	}
	return block
}

// BenchmarkFullBudget uses all the parallel work of 50 blocks. With unpaid runs, every tenth block instead has one costly transaction, and
// four that are cut. A validator falls behind if wall/chain-time exceeds 1. Use GOMAXPROCS=4 and -benchtime 1x.
func BenchmarkFullBudget(b *testing.B) {
	const blockCount = 50
	minParallelGas := protocol.GetCurrentRules().MinParallelGas
	parallelLimits := slices.Repeat([]uint64{2 * minParallelGas}, 16)
	unpaidLimits := slices.Repeat([]uint64{params.MaxTxGas}, 5)
	for _, w := range listAllWorkloads(b) {
		for name, firstLimits := range map[string][]uint64{"paid": parallelLimits, "unpaid": unpaidLimits} {
			b.Run(name+"/"+w.name, func(b *testing.B) {
				h := newHarness(b, w, 4)
				var total, longest time.Duration
				for index := range b.N * blockCount {
					gasLimits := parallelLimits
					if index%10 == 0 || index < 6 {
						gasLimits = firstLimits
					}
					duration := executeCalls(h, w.input, gasLimits).ExecutionTime
					total, longest = total+duration, max(longest, duration)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(10*total.Seconds()/float64(b.N*blockCount), "wall/chain-time")
				b.ReportMetric(1000*longest.Seconds(), "max-ms")
			})
		}
	}
}

// headerQuery passes its input to the external chain precompile, and then uses all its gas.
var headerQuery = workload{
	code: program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY).StaticCall(nil, system.Address, 0, 36, 0, 0).Op(vm.INVALID).Bytes(),
}

// signHeaderQuery requires that headerQuery is the first workload of h.
func signHeaderQuery(h *executiontest.Harness, senderIndex int, gasLimit uint64, height uint32) []byte {
	return signCall(h, senderIndex, getWorkloadAddress(0), gasLimit, contracts.NewIExternalChain().PackGetHeader(height))
}

// exhaustUnpaidRuns executes a block that the run of its cut entry outlasts by a second. It reopens h with 4 threads, and with onGetHeader for other queries.
func exhaustUnpaidRuns(t *testing.T, h *executiontest.Harness, onGetHeader func()) *protocol.SealedPayload {
	const paidHeight, cutHeight = 101, 102
	cutRunStarted := make(chan struct{})
	h.Config.ThreadCount = 4
	h.Config.Views = hookedViews{Views: h.Config.Views, onGetHeader: func(height bitcoin.Height) {
		switch height {
		case paidHeight:
			<-cutRunStarted
		case cutHeight:
			close(cutRunStarted)
			time.Sleep(time.Second)
		default:
			onGetHeader()
		}
	}}
	h.Reopen()
	const paidGasLimit = 900_000
	var entries [][]byte
	for range 1 + h.Network.GetCapacity(0).ComputeWork(protocol.DefaultBlockInterval).Serial/paidGasLimit {
		entries = append(entries, signHeaderQuery(h, 0, paidGasLimit, paidHeight))
	}
	payload := newPayload(h, 1, append(entries, signHeaderQuery(h, 1, params.MaxTxGas, cutHeight))...)
	require.Len(t, h.ExecutePayload(payload).Receipts, len(entries))
	h.Accounts[1].Nonce--
	time.Sleep(1200 * time.Millisecond)
	return payload
}

func TestUnpaidRunsDoNotSerializePaidWork(t *testing.T) {
	t.Parallel()
	var startedCount, timeoutCount atomic.Int64
	h, bothStarted := newSurveyHarness(t, protocol.CurrentRulesVersion, []workload{headerQuery}), make(chan struct{})
	exhaustUnpaidRuns(t, h, func() {
		if startedCount.Add(1) == 2 {
			close(bothStarted)
		}
		select {
		case <-bothStarted:
		case <-time.After(20 * time.Second):
			timeoutCount.Add(1)
		}
	})
	block := h.ExecuteBlock(nil, signCall(h, 2, common.Address{0xee}, params.TxGas, nil), signHeaderQuery(h, 3, 1_000_000, 0), signHeaderQuery(h, 4, 1_000_000, 0))
	require.Len(t, block.Receipts, 3)
	require.EqualValues(t, 2, startedCount.Load())
	require.Zero(t, timeoutCount.Load(), "the two parallel transactions did not overlap")
}

func TestLongPrecompileCallIsSerialWork(t *testing.T) {
	t.Parallel()
	code := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY).StaticCall(nil, getPrecompileAddress(t, "BLAKE2F"), 0, 213, 0, 0)
	rates := protocol.GetCurrentRules().Rates
	maxRoundCount := uint32(100 * rates.MaxParallelPrecompileCall / rates.PrecompilePercent[getPrecompileAddress(t, "BLAKE2F")]) // A round is 1 gas.
	var blockHashes []common.Hash
	for _, threadCount := range []int{1, 4} {
		h := newHarness(t, workload{code: code.Bytes()}, threadCount)
		var entries [][]byte
		for index := range 12 {
			input := binary.BigEndian.AppendUint32(nil, maxRoundCount+uint32(index%2))
			entries = append(entries, signCall(h, index, target, 1_000_000, append(input, bytes.Repeat([]byte{1}, 209)...)))
		}
		block := h.ExecuteBlock(nil, entries...)
		require.Empty(t, block.Skipped)
		for index, work := range block.Works {
			require.Equal(t, index%2 == 1, work.Parallel == 0, "transaction %d", index)
			require.Greater(t, work.Serial+work.Parallel, int64(250_000))
		}
		blockHashes = append(blockHashes, block.Hash())
	}
	require.Equal(t, blockHashes[0], blockHashes[1])
}
