package meter_test

import (
	"context"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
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
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func newPayload(h *executiontest.Harness, elapsedMilliseconds protocol.Timestamp, transactions ...[]byte) *protocol.SealedPayload {
	payload := h.NewPayload(h.GetHeadPayload(), nil, transactions...)
	payload.Timestamp = h.GetHeadPayload().Timestamp + elapsedMilliseconds
	return payload.Seal()
}

func setBlockInterval(milliseconds protocol.Timestamp) func(*protocol.Genesis) {
	return func(genesis *protocol.Genesis) { genesis.Limits.BlockIntervalMilliseconds = uint64(milliseconds) }
}

func setRulesVersion3(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 3 }

func requireDeferredTail(t *testing.T, block *execution.Block, entryCount int) {
	require.Len(t, block.Skipped, entryCount-len(block.Receipts))
	for _, skipped := range block.Skipped {
		require.ErrorIs(t, skipped.Reason, execution.ErrBudgetExhausted)
		require.True(t, skipped.IsDeferred)
	}
}

func TestBudgetCutsABlockOfCurveMultiplications(t *testing.T) {
	t.Parallel()
	w := newBLSMultiplicationLoop(t)
	h := newHarness(t, w, 4)
	var transactions [][]byte
	for range 71 {
		transactions = append(transactions, signCall(h, 0, target, params.MaxTxGas, w.input))
	}
	block := h.ExecuteBlock(nil, transactions...)
	require.Len(t, block.Receipts, 1)
	require.Equal(t, params.MaxTxGas, block.GasUsed())
	require.Less(t, block.Works[0].Total, int64(params.MaxTxGas)*5/4)
	requireDeferredTail(t, block, len(transactions))

	// A leader that has not seen the cut leaves a nonce gap. The tail executes once it is proposed again.
	block = h.ExecuteBlock(nil, transactions[2], transactions[1])
	require.ErrorIs(t, block.Skipped[0].Reason, core.ErrNonceTooHigh)
	require.True(t, block.Skipped[0].IsDeferred)
	require.EqualValues(t, 1, block.Transactions()[0].Nonce())
}

func TestWorkAndBaseFeeFollowChainTimeAtAnyBlockInterval(t *testing.T) {
	t.Parallel()
	const gasLimit, durationMilliseconds = 900_000, 2000
	rules := protocol.GetCurrentRules()
	for _, interval := range []protocol.Timestamp{4, 125} {
		h := newHarness(t, newCounter(), 1, setBlockInterval(interval))
		pending := signCalls(h, 250, target, gasLimit, nil)
		var paid protocol.Work
		for range durationMilliseconds / interval {
			block := h.ExecutePayload(newPayload(h, interval, pending[:20]...))
			paid, pending = paid.Add(block.GetWorkReport().Paid), pending[len(block.Receipts):]
		}
		require.InDelta(t, durationMilliseconds*rules.WorkPerMillisecond.Serial, paid.Serial, gasLimit)
		require.InEpsilon(t, 1.1487*params.GWei, h.ExecuteBlock(nil).BaseFee().Int64(), 0.003) // 2^(2 s / 10 s)
	}
}

func TestUnusedDeclaredGasKeepsNobodyOut(t *testing.T) {
	t.Parallel()
	h := newHarness(t, workload{}, 4)
	const count = 1000 // 12 times what the block gas limit admits of declared gas
	block := h.ExecutePayload(newPayload(h, 100, signCalls(h, count, common.Address{0xee}, 15_000_000, nil)...))
	require.Equal(t, count*params.TxGas, block.GasUsed())
	require.True(t, block.GetWorkReport().Remaining.IsPositive())
}

func TestUnusedGasOfTransfersBetweenParallelCallsAddsNoSerialWork(t *testing.T) {
	t.Parallel()
	const shortGasLimit = 30_000
	measureSerialWork := func(recipient common.Address, transferGasLimit uint64) int64 {
		h := newHarness(t, newCounter(), 4)
		h.DelegateAccount(h.Accounts[2], common.Address{0xef}) // It then has code, which does nothing.
		var transactions [][]byte
		for slot := range byte(9) {
			transactions = append(transactions, signCall(h, 0, target, 1_000_000, []byte{4: slot}))
			for range 3 { // Each reads the balance that the previous one has written.
				transactions = append(transactions, h.SignTransaction(h.Accounts[1], &types.DynamicFeeTx{
					Nonce: h.Accounts[1].Nonce, Gas: transferGasLimit, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &recipient, Value: common.Big1,
				}))
				h.Accounts[1].Nonce++
			}
		}
		block := h.ExecuteBlock(nil, transactions...)
		require.Empty(t, block.Skipped)
		return block.GetWorkReport().Paid.Serial
	}
	plain, delegated := common.Address{0xee}, newHarness(t, workload{}, 1).Accounts[2].Address
	expected := measureSerialWork(plain, shortGasLimit)
	require.InEpsilon(t, expected, measureSerialWork(plain, params.MaxTxGas), 0.01)
	require.InEpsilon(t, expected, measureSerialWork(delegated, shortGasLimit), 0.01)
	actual := measureSerialWork(delegated, params.MaxTxGas)
	require.Less(t, actual, expected*31/10, "the block is worse than one without its three workers")
	knownbug.ExpectFailure(t, "serial work", func(t testing.TB) { require.InEpsilon(t, expected, actual, 0.01, "serial work beside calls of code") })
}

func TestBudgetBoundsLogBytes(t *testing.T) {
	t.Parallel()
	const logBytes, blockCount, interval = 100_000, 5, 100
	h := newHarness(t, workload{code: compileLoop(program.New().Push(logBytes).Op(vm.PUSH0, vm.LOG0), 9*logBytes)}, 4)
	pending, storedBytes := signCalls(h, 400, target, params.MaxTxGas, nil), 0
	for range blockCount {
		block := h.ExecutePayload(newPayload(h, interval, pending...))
		requireDeferredTail(t, block, len(pending))
		pending = pending[len(block.Receipts):]
		for _, receipt := range block.Receipts {
			storedBytes += logBytes * len(receipt.Logs)
		}
	}
	require.InDelta(t, blockCount*interval*protocol.GetCurrentRules().WorkPerMillisecond.Bytes, storedBytes, float64(params.MaxTxGas/params.LogDataGas))
}

func TestSkippedEntriesOfVersion3UseTheBudgetButDoNotRaiseTheBaseFee(t *testing.T) {
	t.Parallel()
	const interval = 10
	h := newHarness(t, workload{}, 4, setRulesVersion3)
	rules := h.Network.GetCapacity(0).Rules
	replayed := signCall(h, 0, target, params.TxGas, nil)
	h.ExecutePayload(newPayload(h, 1, replayed))
	block := h.ExecutePayload(newPayload(h, interval-1, slices.Repeat([][]byte{replayed}, 2000)...))
	examinedCount := slices.IndexFunc(block.Skipped, func(skipped execution.SkippedTransaction) bool { return skipped.IsDeferred })
	require.InEpsilon(t, interval*rules.WorkPerMillisecond.Total/rules.Rates.SkippedEntry.Total, examinedCount, 0.1)
	require.Zero(t, block.GetWorkReport().Paid)
	require.Equal(t, rules.MinBaseFee, h.ExecuteBlock(nil).BaseFee().Uint64())
}

// newCounter returns a contract that increments the slot in its input, and then consumes most of its gas at once.
// That counts as work, so it fills a budget quickly.
func newCounter() workload {
	code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.DUP1, vm.SLOAD).Push(1).Op(vm.ADD, vm.SWAP1, vm.SSTORE).StaticCall(nil, helper, 0, 0, 0, 0)
	return workload{code: code.Bytes(), helperCode: []byte{byte(vm.INVALID)}}
}

func TestConflictingTransactionsGetTheBudgetOfOneCore(t *testing.T) {
	t.Parallel()
	const entryCount = 96
	rules := protocol.GetCurrentRules()
	countIncluded := func(h *executiontest.Harness, gasLimit uint64, slotCount int) int {
		var transactions [][]byte
		for index := range entryCount {
			transactions = append(transactions, signCall(h, 0, target, gasLimit, []byte{4: byte(index % slotCount)}))
		}
		block := h.ExecuteBlock(nil, transactions...)
		h.Accounts[0].Nonce -= uint64(len(block.Skipped))
		h.ExecuteBlock(nil) // It repays the overdraft.
		return len(block.Receipts)
	}
	h := newHarness(t, newCounter(), 4)
	serialCount := h.Network.GetCapacity(0).MaxBudget.Serial / int64(rules.MinParallelGas)
	parallelCount := serialCount * int64(rules.ParallelWorkerCount)
	require.InDelta(t, serialCount, countIncluded(h, rules.MinParallelGas, 1), 2)
	require.InDelta(t, parallelCount, countIncluded(h, rules.MinParallelGas, entryCount), 4)

	// Short transactions run ahead from the block after one in which their class had no conflicts.
	for _, step := range []struct {
		slotCount     int
		expectedCount int64
	}{{entryCount, serialCount}, {entryCount, parallelCount}, {1, serialCount}, {entryCount, serialCount}} {
		require.InDelta(t, step.expectedCount, countIncluded(h, rules.MinParallelGas-1, step.slotCount), 4)
	}
}

func TestCutDoesNotDependOnThreadsOrRestarts(t *testing.T) {
	t.Parallel()
	parallel, serial := newHarness(t, newCounter(), 4), newHarness(t, newCounter(), 1)
	random, cutCount := rand.New(rand.NewPCG(1, 2)), 0
	var pending [][]byte
	for range 30 {
		slotCount := 1 + random.IntN(2)*255
		for len(pending) < 40 {
			gasLimit := []uint64{60_000, 500_000, 1_000_000, 4_000_000}[random.IntN(4)]
			pending = append(pending, signCall(parallel, random.IntN(4), target, gasLimit, []byte{4: byte(random.IntN(slotCount))}))
		}
		payload := newPayload(parallel, protocol.Timestamp(1+random.IntN(200)), pending...)
		expected := parallel.ExecutePayload(payload)
		serial.Reopen()
		actual := serial.ExecutePayload(payload)
		require.Equal(t, expected.Works, actual.Works)
		require.Equal(t, expected.Hash(), actual.Hash())
		pending, cutCount = pending[len(expected.Receipts):], cutCount+min(1, len(expected.Skipped))
	}
	require.Greater(t, cutCount, 20)
}

// hookedViews calls onGetHeader for each query of a header.
type hookedViews struct {
	execution.Views
	bitcoin.View
	onGetHeader func(bitcoin.Height)
}

func (v hookedViews) WaitView(ctx context.Context, pinHash chainhash.Hash) (view bitcoin.View, err error) {
	v.View, err = v.Views.WaitView(ctx, pinHash)
	return v, err
}

func (v hookedViews) GetHeader(height bitcoin.Height) (wire.BlockHeader, bool) {
	v.onGetHeader(height)
	return v.View.GetHeader(height)
}

// The second transaction is cheap in its turn, and never ends on the state before the block.
func TestBlockDoesNotWaitForARunOnStaleState(t *testing.T) {
	t.Parallel()
	const writerHeight, staleHeight = 101, 102
	code := program.New().Op(vm.PUSH0, vm.SLOAD, vm.ISZERO).Push(7).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST).Sstore(0, 1).
		Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY).StaticCall(nil, system.Address, 0, 36, 0, 0)
	h, binding := newHarness(t, workload{code: code.Bytes()}, 4), contracts.NewIExternalChain()
	staleRunStarted, blockEnded := make(chan struct{}), make(chan struct{})
	defer close(blockEnded)
	reportStart := sync.OnceFunc(func() { close(staleRunStarted) })
	h.Config.Views = hookedViews{Views: h.Config.Views, onGetHeader: func(height bitcoin.Height) {
		if height == staleHeight {
			reportStart()
			<-blockEnded
		}
		<-staleRunStarted
	}}
	h.Reopen()
	block := h.ExecuteBlock(nil,
		signCall(h, 0, target, 100_000, binding.PackGetHeader(writerHeight)), signCall(h, 1, target, params.MaxTxGas, binding.PackGetHeader(staleHeight)))
	require.Less(t, block.Receipts[1].GasUsed, uint64(24_000))
}

// The first transaction of each block exhausts its budget, while the workers could run the others.
func TestRunsOfCutEntriesAreRateLimited(t *testing.T) {
	t.Parallel()
	const paidHeight, cutHeight, runDuration = 101, 102, 100 * time.Millisecond
	code := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY).StaticCall(nil, system.Address, 0, 36, 0, 0).Op(vm.INVALID)
	h, binding := newHarness(t, workload{code: code.Bytes()}, 4, setBlockInterval(4)), contracts.NewIExternalChain()
	var cutRunCount atomic.Int64
	h.Config.Views = hookedViews{Views: h.Config.Views, onGetHeader: func(height bitcoin.Height) {
		if height == cutHeight {
			cutRunCount.Add(1)
		}
		time.Sleep(runDuration)
	}}
	h.Reopen()
	entries := make([][]byte, 5)
	for index := 1; index < len(entries); index++ {
		entries[index] = signCall(h, 1, target, params.MaxTxGas, binding.PackGetHeader(cutHeight))
	}
	startTime := time.Now()
	for range 24 {
		entries[0] = signCall(h, 0, target, 900_000, binding.PackGetHeader(paidHeight))
		h.ExecuteBlock(nil) // It repays the overdraft.
		block := h.ExecuteBlock(nil, entries...)
		require.Len(t, block.Receipts, 1)
	}
	require.Less(t, time.Duration(cutRunCount.Load())*runDuration, 4*time.Second+time.Since(startTime)/4)
}
