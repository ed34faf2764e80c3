package meter_test

import (
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

func listAllWorkloads(t testing.TB) []workload {
	return slices.Concat(listOpcodeWorkloads(), listPrecompileWorkloads(t), listTierWorkloads())
}

func measureBlocks(b *testing.B, h *executiontest.Harness, signTransactions func() [][]byte) {
	payloads := []*protocol.SealedPayload{h.GetHeadPayload()}
	for index := range b.N {
		payloads = append(payloads, h.NewPayload(payloads[index], nil, signTransactions()...).Seal())
	}
	executiontest.MeasureExecution(b, h.Chain, payloads[1:])
}

// BenchmarkWorkSurvey runs every opcode and precompile with its costliest operands. Its cpu-ns/work is
// measured time over metered work. One iteration is one block. Use -benchtime 5x.
func BenchmarkWorkSurvey(b *testing.B) {
	for _, w := range listAllWorkloads(b) {
		b.Run(w.name, func(b *testing.B) {
			h := newHarness(b, w, 1)
			measureBlocks(b, h, func() [][]byte { return signCalls(h, 1, target, params.MaxTxGas, w.input) })
		})
	}
	for name, test := range map[string]struct{ count, inputBytes int }{"Transaction/empty": {2000, 0}, "Transaction/120KB": {16, 120_000}} {
		for _, hints := range []string{"absent", "correct", "wrong"} {
			b.Run(name+"/"+hints+" hints", func(b *testing.B) { measureTransfers(b, test.count, drawBytes(test.inputBytes), hints) })
		}
	}
}

// measureTransfers gives each transaction of a block its own sender, which is the worst case of a batch of signatures.
func measureTransfers(b *testing.B, count int, input []byte, hints string) {
	senders := make([]*executiontest.Account, count)
	h := newHarness(b, workload{}, 1, func(genesis *protocol.Genesis) {
		for index := range senders {
			senders[index] = &executiontest.Account{Key: crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, index)))}
			genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: crypto.PubkeyToAddress(senders[index].Key.PublicKey), Balance: new(uint256.Int).Lsh(uint256.NewInt(1), 100)})
		}
	})
	h.Accounts = senders
	leaderCache, payloads := execution.NewTransactionCache(h.Network), []*protocol.SealedPayload{h.GetHeadPayload()}
	for index := range b.N {
		payload := h.NewPayload(payloads[index], nil, signCalls(h, count, common.Address{0xee}, params.TxGas+40*uint64(len(input)), input)...)
		if hints != "absent" {
			for _, transaction := range leaderCache.DecodeBatch(payload.Transactions, nil) {
				payload.SenderHints = append(payload.SenderHints, transaction.GetHint()[:]...)
			}
		}
		if hints == "wrong" { // The key of another sender fails only the final comparison.
			copy(payload.SenderHints[:2*common.HashLength], payload.SenderHints[protocol.SenderHintBytes:])
		}
		payloads = append(payloads, payload.Seal())
	}
	executiontest.MeasureExecution(b, h.Chain, payloads[1:])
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
