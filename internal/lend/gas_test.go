package lend_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// buildLoanBook credits depositCount outputs of one payment to each of accountCount new accounts.
func (f *fixture) buildLoanBook(accountCount, depositCount int) ([]common.Address, payment) {
	f.parameters.Risk.MaxPinAge = 3600
	f.requireSuccess(f.operator.SetParameters(f.t.Context(), f.parameters.Risk))
	accounts, deposits := make([]common.Address, accountCount), f.newPayment()
	for index := range accounts {
		accounts[index] = common.Address{1, byte(index)}
		for range depositCount {
			deposits.AddTxOut(wire.NewTxOut(10_000, f.scheme.BuildOutputScript(accounts[index])))
		}
	}
	f.MineBlocks(lend.MinConfirmations, deposits.MsgTx)
	txid := bitcoin.ToDisplayOrder(deposits.TxHash())
	for index, account := range accounts {
		var inputs [][]byte
		for offset := range depositCount {
			inputs = append(inputs, binding.PackClaimDeposit(account, 0, txid, uint32(index*depositCount+offset)))
		}
		for _, receipt := range f.ExecuteCalls(2, &f.deployment.Lend, inputs...) {
			require.Equal(f.t, types.ReceiptStatusSuccessful, receipt.Status)
		}
	}
	return accounts, deposits
}

func TestAuditQueriesEveryDepositWithinTheGasLimit(t *testing.T) {
	const depositCount = lend.MaxAuditAccounts * lend.MaxPositionDeposits
	f := newFixture(t)
	accounts, deposits := f.buildLoanBook(lend.MaxAuditAccounts, lend.MaxPositionDeposits)
	for range 2 { // a repeated audit queries every deposit again
		receipt := f.requireSuccess(f.operator.AuditPositions(t.Context(), accounts))
		require.EqualValues(t, depositCount, f.Chain.Head().Load().QueryCount)
		require.Less(t, receipt.GasUsed/depositCount, params.ColdSloadCostEIP2929*3/2, "one storage slot for each deposit")
	}
	f.reorganizeChain(deposits.parent)
	receipt := f.requireSuccess(f.operator.AuditPositions(t.Context(), accounts))
	require.Len(t, listEvents(receipt, binding.UnpackDepositImpairedEvent), depositCount)
}

// measureFrequentCalls returns the work of each kind of transaction of the mission's load, on positions of 5 deposits.
func measureFrequentCalls(t *testing.T, deploy lendtest.Deployer) map[string]int64 {
	f, workByCall := newVersionFixture(t, deploy), make(map[string]int64)
	accounts, _ := f.buildLoanBook(10, 5)
	seizedID := f.creditDeposits(slices.Repeat([]int64{coin / 5}, 5)...).getID(0)
	unclaimed := f.confirmPayment(10_000).getOutpoint(0)
	f.requireSuccess(f.borrowTokens(34_000))
	f.requireSuccess(f.borrower.Repay(t.Context(), f.borrower.Address(), common.Big1))
	f.ExecuteCalls(1, &f.deployment.Token, contracts.NewLoanToken().PackApprove(f.deployment.Lend, abi.MaxUint256))
	for _, call := range []struct {
		name        string
		senderIndex int
		input       []byte
	}{
		{"check", 1, binding.PackCheckCollateral(f.borrower.Address())},
		{"borrow", 1, binding.PackBorrow(lend.NewAmount(100))},
		{"repay", 1, binding.PackRepay(f.borrower.Address(), lend.NewAmount(100))},
		{"claim", 1, packClaim(f.borrower, unclaimed)},
		{"audit", 1, binding.PackAuditPositions(accounts)},
		{"price", 0, binding.PackSetPrice(lend.NewAmount(40_000))},
		{"liquidate", 1, binding.PackLiquidate(seizedID, abi.MaxUint256, payeeScript)},
	} {
		require.Equal(t, types.ReceiptStatusSuccessful, f.ExecuteCalls(call.senderIndex, &f.deployment.Lend, call.input)[0].Status, call.name)
		workByCall[call.name] = f.Chain.Head().Load().GetWorkReport().Paid.Total
	}
	return workByCall
}

func TestMixOfTheMissionCostsAtMostThreePercentMoreWorkThanInVersion4(t *testing.T) {
	earlier, current := measureFrequentCalls(t, lendtest.DeployVersion4), measureFrequentCalls(t, lend.Deploy)
	var earlierSum, currentSum int64
	for name, perMille := range map[string]int64{"check": 300, "borrow": 250, "repay": 200, "claim": 100, "audit": 40, "liquidate": 8, "price": 2} {
		t.Logf("%s: %d, and %d in version 4", name, current[name], earlier[name])
		require.Positive(t, current[name], name)
		earlierSum, currentSum = earlierSum+perMille*earlier[name], currentSum+perMille*current[name]
	}
	require.LessOrEqual(t, 100*currentSum, 103*earlierSum)
}

// BenchmarkAuditPositions reports exact gas. Its time includes the lookups of the naive test view.
func BenchmarkAuditPositions(b *testing.B) {
	const accountCount, depositCount = 100, 10
	f := newFixture(b)
	accounts, _ := f.buildLoanBook(accountCount, depositCount)
	input := binding.PackAuditPositions(accounts)
	for b.Loop() {
		f.callLend(input)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*accountCount*depositCount), "ns/deposit")
	b.ReportMetric(float64(f.ExecuteCalls(0, &f.deployment.Lend, input)[0].GasUsed)/(accountCount*depositCount), "gas/deposit")
}
