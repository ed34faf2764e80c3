package lend_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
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
