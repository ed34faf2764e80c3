package liquidator_test

import (
	"context"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func TestWorstPositionsAreLiquidatedFirstWithinTheBalance(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	// After a fall of 30%, the second position is the worst and needs two seizures, and the third is healthy.
	for index, debt := range []int64{30_000, 35_000, 20_000} {
		f.openLoan(index, debt, coin/2, coin/2)
	}
	f.setPrice(35_000)

	f.fundLiquidator(20_000)
	report, err := f.liquidator.RunRound(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"the balance of 3333.333333 DUSD is too low for 2 positions"}, report.Problems)
	f.requireDepositCounts(2, 1, 2)

	f.fundLiquidator(100_000)
	f.requireSuccess(f.operator.Pause(ctx))
	height := f.GetHeadPayload().Height
	_, err = f.liquidator.RunRound(ctx)
	require.True(t, lend.IsRevert(err, "EnforcedPause"))
	require.Equal(t, height, f.GetHeadPayload().Height, "a paused contract costs no gas")

	f.requireSuccess(f.operator.Unpause(ctx))
	f.AdvanceTime(30 * time.Minute) // The grace period.
	f.restartLiquidator(18_000)
	require.Zero(t, f.runHealthyRound(2, 1, 2))
	f.restartLiquidator(20)
	f.runHealthyRound(1, 0, 2)
	require.Zero(t, f.runHealthyRound(1, 0, 2))
}

// openFullLoans opens three loans of 32 deposits of 5 tokens each. At a price of 35,000, they need 32, 11 and no seizures.
func (f *fixture) openFullLoans() {
	for index, debt := range []int64{112, 95, 80} {
		f.openLoan(index, debt, slices.Repeat([]int64{10_000}, lend.MaxPositionDeposits)...)
	}
	f.fundLiquidator(1_000)
	f.setPrice(35_000)
}

func TestOneRoundSeizesExactlyTheNecessarySmallDeposits(t *testing.T) {
	f := newFixture(t)
	f.openFullLoans()
	require.Equal(t, 3, f.runHealthyRound(0, 21, 32), "an approval and two batches")
	require.Empty(t, f.operator.ListBatchRefusals(f.getLastReceipt()))
}

func (f *fixture) getLastReceipt() *types.Receipt {
	block, err := f.Chain.GetBlock(f.GetHeadPayload().Height)
	require.NoError(f.t, err)
	return block.Receipts[0]
}

func TestBatchThatRunsOutOfGasIsSplit(t *testing.T) {
	f := newFixture(t)
	f.openFullLoans()
	f.beforeTransaction = func(original *types.Transaction) *types.Transaction {
		return types.MustSignNewTx(f.Accounts[0].Key, f.Verifier().Signer(), &types.DynamicFeeTx{
			Nonce: original.Nonce(), GasFeeCap: original.GasFeeCap(), Gas: 2_000_000, To: original.To(), Data: original.Data(),
		})
	}
	require.Greater(t, f.runHealthyRound(0, 21, 32), 3)
}

func TestRefusedPositionIsReadAgainAndDoesNotBlockOthers(t *testing.T) {
	f := newFixture(t)
	f.addEmptyPositions(f.liquidator.ShortenSweep()) // The second round does not sweep the borrowers.
	f.openLoan(0, 35_000, coin)
	f.openLoan(1, 30_000, coin)
	f.fundLiquidator(100_000)
	f.setPrice(35_000)
	f.beforeTransaction = func(transaction *types.Transaction) *types.Transaction {
		f.beforeTransaction, f.omitsLogs = nil, true
		borrower := f.newBorrower(0)
		f.requireSuccess(borrower.Repay(t.Context(), borrower.Address(), lend.NewAmount(10_000)))
		return transaction
	}
	f.runHealthyRound(1, 0)
	require.Zero(t, f.runHealthyRound(1, 0))
}

func TestSeizureNeedsOnlyItsExactRepayment(t *testing.T) {
	for bonusBps, balance := range map[uint16]int64{0: 21_127, 500: 20_121} {
		f, ctx := newFixture(t), t.Context()
		risk, err := f.operator.GetParameters(ctx)
		require.NoError(t, err)
		risk.LiquidationBonusBps = bonusBps
		f.requireSuccess(f.operator.SetParameters(ctx, risk))
		f.openLoan(0, 35_000, 51_234_567, 48_765_433)
		f.fundLiquidator(balance)
		f.requireSuccess(f.operator.SetPrice(ctx, big.NewInt(41_234_560_000)))
		_, err = f.liquidator.RunRound(ctx)
		require.NoError(t, err)
		f.requireDepositCounts(1)
	}
}

func TestPositionThatStaysLiquidatableAfterARefusalIsAProblem(t *testing.T) {
	f := newFixture(t)
	f.openLoan(0, 35_000, coin)
	f.fundLiquidator(100_000)
	f.requireSuccess(nil, f.operator.ApproveBudget(t.Context(), lend.NewAmount(100_000)))
	f.setPrice(35_000)
	f.beforeTransaction = func(original *types.Transaction) *types.Transaction {
		return types.MustSignNewTx(f.Accounts[0].Key, f.Verifier().Signer(), &types.DynamicFeeTx{
			Nonce: original.Nonce(), GasFeeCap: original.GasFeeCap(), Gas: 100_000, To: original.To(), Data: original.Data(),
		})
	}
	report, err := f.liquidator.RunRound(t.Context())
	require.NoError(t, err)
	require.Len(t, report.Problems, 1)
	require.Contains(t, report.Problems[0], "1 positions stay liquidatable after a refused seizure")
}

func TestIdleLiquidatorReportsAFrozenNodeAStalePriceAndMissingGas(t *testing.T) {
	f := newFixture(t)
	f.runHealthyRound()
	f.liquidator.ExpireHead()
	report, err := f.liquidator.RunRound(t.Context())
	require.NoError(t, err)
	require.Contains(t, strings.Join(report.Problems, ""), "the node has had no block after")

	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	f.liquidator.Client = lend.NewClient(f.poolNode, f.operator.Deployment, key)
	f.AdvanceTime(2 * time.Hour)
	report, err = f.liquidator.RunRound(t.Context())
	require.ErrorIs(t, err, lend.ErrNoGas)
	require.Equal(t, []string{"the contract's price is stale"}, report.Problems)
}

func TestIdleLiquidatorReportsADisputedPrice(t *testing.T) {
	f := newFixture(t)
	f.runHealthyRound()
	_, err := f.operator.SetPrice(t.Context(), lend.NewAmount(10))
	require.True(t, lend.IsRevert(err, "PriceChangeTooLarge"), err)
	report, err := f.liquidator.RunRound(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"the contract's price is disputed, so liquidations are stopped"}, report.Problems)
}

// addEmptyPositions lists count further accounts, each with a deposit and no debt.
func (f *fixture) addEmptyPositions(count int) {
	var outputs []*wire.TxOut
	claims := make([]contracts.DepositClaim, count)
	for index := range claims {
		claims[index] = contracts.DepositClaim{Account: common.Address{1, byte(index)}, Vout: uint32(index)}
		outputs = append(outputs, wire.NewTxOut(10_000, f.scheme.BuildOutputScript(claims[index].Account)))
	}
	payment := f.External.NewPayment(f.Pin, outputs...)
	f.MineBlocks(lend.MinConfirmations, payment)
	for index := range claims {
		claims[index].Txid = bitcoin.ToDisplayOrder(payment.TxHash())
	}
	for batch := range slices.Chunk(claims, 64) {
		f.requireSuccess(f.operator.ClaimDeposits(f.t.Context(), batch))
	}
}

// The sweep needs two rounds for this book, and the borrowers are in its second part.
func TestNodeThatHidesTheCrashDelaysOnlyOneSweep(t *testing.T) {
	emptyPosition := contracts.PositionView{Debt: new(big.Int), DebtLimit: new(big.Int), BadDebt: new(big.Int)}
	for name, page := range map[string][]any{
		"true pages":    nil,
		"endless pages": {make([]common.Address, lend.PositionPageLength), slices.Repeat([]contracts.PositionView{emptyPosition}, lend.PositionPageLength)},
		"invalid pages": {make([]common.Address, lend.PositionPageLength+1), slices.Repeat([]contracts.PositionView{emptyPosition}, lend.PositionPageLength+1)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.openLoan(0, 30_000, coin)
			f.fundLiquidator(100_000)
			f.setPrice(35_000)
			lies := lendtest.Lies{ResultsByView: map[string][]any{"getPrice": {lend.NewAmount(50_000), uint64(0)}, "listPositions": page}}
			f.liquidator.Client = lend.NewClient(f.NewGroupWithLiar(lies, 1), f.operator.Deployment, f.Accounts[0].Key)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // It only ends a stuck test.
			defer cancel()
			for range 2 {
				_, err := f.liquidator.RunRound(ctx)
				require.NoError(t, err)
			}
			f.requireDepositCounts(0)
		})
	}
}

func TestNodeThatFailsEachRoundCannotSkipTheTurnOfTheOther(t *testing.T) {
	f := newFixture(t)
	f.openLoan(0, 30_000, coin)
	f.fundLiquidator(100_000)
	f.setPrice(35_000)
	lies := lendtest.Lies{ResultsByView: map[string][]any{"getPrice": {lend.NewAmount(50_000), uint64(0)}}, HidesGasBalance: true}
	f.liquidator.Client = lend.NewClient(f.NewGroupWithLiar(lies, 1), f.operator.Deployment, f.Accounts[0].Key)
	for range 2 {
		_, _ = f.liquidator.RunRound(t.Context()) // The liar's round fails with lend.ErrNoGas.
	}
	f.requireDepositCounts(0)
}

func TestFloodOfEventsCausesAReadOfTheWholeBook(t *testing.T) {
	f := newFixture(t)
	f.fundLiquidator(100_000)
	f.runHealthyRound()
	f.liquidator.ShortenEventTimeout()
	f.hasEndlessLogs = true
	f.openLoan(0, 30_000, coin)
	f.setPrice(35_000)
	f.runHealthyRound(0)
}

func TestLargeBookFollowsEventsAndSweepsForTheRest(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.addEmptyPositions(f.liquidator.ShortenSweep())
	f.fundLiquidator(1_000_000)
	f.openLoan(0, 10_000, coin)
	f.openLoan(1, 35_000, coin)
	f.openLoan(2, 35_000, coin)
	f.runHealthyRound(1, 1, 1)

	f.requireSuccess(f.newBorrower(0).Borrow(ctx, lend.NewAmount(24_000)))
	f.requireSuccess(f.newBorrower(1).Repay(ctx, f.Accounts[2].Address, lend.NewAmount(20_000)))
	f.creditDeposits(2, coin)
	f.openLoan(3, 35_000, coin)
	f.setPrice(35_000)
	require.Equal(t, 2, f.runHealthyRound(0, 1, 2, 0))
	require.Empty(t, f.operator.ListBatchRefusals(f.getLastReceipt()), "the events show the repayment and the credit")

	t.Log("only the sweep finds a loan whose events a node omits")
	f.setPrice(50_000)
	f.runHealthyRound(0, 1, 2, 0)
	f.omitsLogs = true
	f.requireSuccess(f.newBorrower(1).Borrow(ctx, lend.NewAmount(19_000)))
	f.setPrice(35_000)
	require.Zero(t, f.runHealthyRound(0, 1, 2, 0))
	f.omitsLogs = false
	f.runHealthyRound(0, 0, 2, 0)

	t.Log("pruned logs cause a read of the whole book")
	f.setPrice(50_000)
	f.requireSuccess(f.newBorrower(2).Borrow(ctx, lend.NewAmount(34_000)))
	f.setPrice(35_000)
	f.PruneHistory()
	f.runHealthyRound(0, 0, 0, 0)
}
