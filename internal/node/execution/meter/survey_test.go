package meter_test

import (
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

func listAllWorkloads(t testing.TB) []workload {
	return slices.Concat(listOpcodeWorkloads(), listPrecompileWorkloads(t), listTierWorkloads())
}

// setSurveyInterval lets a block accrue more budget than any block of the survey uses, so that none is cut.
var setSurveyInterval = setBlockInterval(executiontest.BlockInterval)

// hintQuality describes the sender hints of a payload.
type hintQuality string

const (
	absentHints  hintQuality = "absent"
	correctHints hintQuality = "correct"
	wrongHints   hintQuality = "wrong"
)

func measureBlocks(b *testing.B, h *executiontest.Harness, hints hintQuality, signTransactions func() [][]byte) {
	leaderCache, payloads := execution.NewTransactionCache(h.Network), []*protocol.SealedPayload{h.GetHeadPayload()}
	for index := range b.N {
		payload := h.NewPayload(payloads[index], nil, signTransactions()...)
		if hints != absentHints {
			for _, transaction := range leaderCache.DecodeBatch(payload.Transactions, nil) {
				payload.SenderHints = append(payload.SenderHints, transaction.GetHint()[:]...)
			}
		}
		if hints == wrongHints { // The key of another sender fails only the final comparison.
			copy(payload.SenderHints[:2*common.HashLength], payload.SenderHints[protocol.SenderHintBytes:])
		}
		payloads = append(payloads, payload.Seal())
	}
	executiontest.MeasureExecution(b, h.Chain, payloads[1:])
}

// limiter calls target with a fixed amount of gas.
var limiter = common.Address{0xa0}

// newLimitedHarness returns a chain in which a call of limiter runs as much of w as succeeds in one transaction, to a factor of two.
// If the work exceeded the gas limit, the unused gas would count as work too, and would make w look cheap.
func newLimitedHarness(b *testing.B, w workload) *executiontest.Harness {
	for gas := params.MaxTxGas * 15 / 16; gas > loopReserveGas; gas /= 2 {
		code := program.New().Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY, vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0).Push(target).Push(gas).Op(vm.CALL)
		h := newHarness(b, w, 1, setSurveyInterval, func(genesis *protocol.Genesis) {
			genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: limiter, Code: code.Bytes()})
		})
		if h.ExecuteBlock(nil, signCall(h, 0, limiter, params.MaxTxGas, w.input)).Receipts[0].Status == types.ReceiptStatusSuccessful {
			return h
		}
		h.CloseChain()
	}
	require.FailNow(b, "the workload fails with every amount of gas")
	return nil
}

// BenchmarkWorkSurvey runs every opcode and precompile with its costliest operands. Its cpu-ns/work is
// measured time over metered work. One iteration is one block. Use -benchtime 5x.
func BenchmarkWorkSurvey(b *testing.B) {
	process.AdviseHugeHeap() // as a node does
	for _, w := range listAllWorkloads(b) {
		b.Run(w.name, func(b *testing.B) {
			h := newLimitedHarness(b, w)
			measureBlocks(b, h, absentHints, func() [][]byte { return signCalls(h, 1, limiter, params.MaxTxGas, w.input) })
		})
	}
	for name, test := range map[string]struct{ count, inputBytes int }{"Transaction/empty": {2000, 0}, "Transaction/120KB": {16, 120_000}} {
		for _, hints := range []hintQuality{absentHints, correctHints, wrongHints} {
			b.Run(fmt.Sprintf("%s/%s hints", name, hints), func(b *testing.B) {
				h, input := newHarnessWithSenders(b, 1), drawBytes(test.inputBytes)
				measureBlocks(b, h, hints, func() [][]byte {
					return signCalls(h, test.count, common.Address{0xee}, params.TxGas+40*uint64(len(input)), input)
				})
			})
		}
	}
	b.Run("stored", measureStoredState)
}

// senderCount gives each transaction of a block its own sender, which is the worst case of a batch of signatures.
const senderCount = 2048

// newHarnessWithSenders returns a chain whose Accounts are senderCount funded accounts.
func newHarnessWithSenders(b *testing.B, threadCount int, edits ...func(*protocol.Genesis)) *executiontest.Harness {
	senders := make([]*executiontest.Account, senderCount)
	h := newHarness(b, workload{}, threadCount, append(edits, setSurveyInterval, func(genesis *protocol.Genesis) {
		for index := range senders {
			senders[index] = &executiontest.Account{Key: crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, index)))}
			genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: crypto.PubkeyToAddress(senders[index].Key.PublicKey), Balance: new(uint256.Int).Lsh(uint256.NewInt(1), 100)})
		}
	})...)
	h.Accounts = senders
	return h
}

// BenchmarkCostliestBlock times, on 4 threads, blocks that use a full budget and then overdraw it by one transaction of the
// highest gas limit. The other transactions are just too short to run ahead of their turn, or just long enough. Use -benchtime 1x.
func BenchmarkCostliestBlock(b *testing.B) {
	rules := protocol.GetCurrentRules()
	for _, w := range listAllWorkloads(b) {
		for schedule, gasLimit := range map[string]uint64{"serial": rules.MinParallelGas - 1, "parallel": rules.MinParallelGas} {
			b.Run(w.name+"/"+schedule, func(b *testing.B) {
				probe := newHarness(b, w, 4)
				fittingCount := len(probe.ExecuteBlock(nil, signCalls(probe, 1100, target, gasLimit, w.input)...).Receipts) - 1
				var longest time.Duration
				for range b.N {
					h := newHarness(b, w, 4)
					transactions := signCalls(h, fittingCount, target, gasLimit, w.input)
					// Its value makes the last transaction depend on the earlier ones of its sender.
					transactions = append(transactions, h.SignTransaction(h.Accounts[0], &types.LegacyTx{
						Nonce: h.Accounts[0].Nonce, Gas: params.MaxTxGas, GasPrice: big.NewInt(executiontest.GasFeeCap), To: &target, Value: common.Big1, Data: w.input,
					}))
					start := time.Now()
					require.Empty(b, h.ExecuteBlock(nil, transactions...).Skipped)
					longest = max(longest, time.Since(start))
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(1000*longest.Seconds(), "max-ms")
			})
		}
	}
}
