package liquidator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
)

// A reorg removes the deposit that covers a loan, and a claim evicts it from the full position. It then confirms again.
func TestEvictedDepositOfABadDebtIsReinstatedAndSeized(t *testing.T) {
	t.Run("it returns before the crash", func(t *testing.T) { checkEvictedDepositIsSeized(t, false) })
	t.Run("it returns after the other seizures", func(t *testing.T) { checkEvictedDepositIsSeized(t, true) })
}

func checkEvictedDepositIsSeized(t *testing.T, returnsLast bool) {
	f, ctx := newFixture(t), t.Context()
	borrower := f.newBorrower(0)
	f.creditDeposits(0, slices.Repeat([]int64{10_000}, lend.MaxPositionDeposits-1)...)
	fork := f.Pin
	payment := f.External.NewPayment(fork, wire.NewTxOut(coin, f.scheme.BuildOutputScript(borrower.Address())))
	outpoint := bitcointest.GetOutpoint(payment, 0)
	f.MineBlocks(lend.MinConfirmations, payment)
	f.requireSuccess(borrower.ClaimDeposit(ctx, borrower.Address(), 0, outpoint))
	f.requireSuccess(borrower.Borrow(ctx, lend.NewAmount(30_000)))
	f.MineBranch(fork, lend.MinConfirmations+1)
	f.creditDeposits(0, 10_000)
	f.PruneHistory() // The liquidator cannot read the event of the eviction.
	f.fundLiquidator(100_000)
	f.setPrice(35_000)
	if returnsLast {
		f.runHealthyRound(0)
		require.Zero(t, f.runHealthyRound(0), "transactions without a spendable deposit")
	}
	f.MineBlocks(lend.MinConfirmations, payment)
	getState := func() lend.DepositState {
		deposit, err := borrower.GetDeposit(ctx, outpoint)
		require.NoError(t, err)
		return lend.DepositState(deposit.State)
	}
	require.Equal(t, lend.DepositEvicted, getState())
	f.runHealthyRound()
	require.Equal(t, lend.DepositSeized, getState())
}

func TestSearchOfAnAddressWithManyOutputsContinuesInLaterRounds(t *testing.T) {
	const outputCount = 5
	f := newFixture(t)
	f.openLoan(0, 35_000, coin)
	f.fundLiquidator(100_000)
	script := f.scheme.BuildOutputScript(f.newBorrower(0).Address())
	outputs := append(slices.Repeat([]*wire.TxOut{wire.NewTxOut(330, script)}, 50), slices.Repeat([]*wire.TxOut{wire.NewTxOut(5000, script)}, outputCount-1)...)
	f.MineBlocks(1, f.External.NewPayment(f.Pin, outputs...))
	f.setPrice(30_000)
	f.liquidator.SetEvictionTime(time.Nanosecond)
	// The first round reads the page. The seized deposit is one of its outputs.
	for roundIndex := range int64(outputCount + 3) {
		f.runHealthyRound(0)
		require.Equal(t, min(roundIndex, outputCount), f.depositReadCount.Load())
	}
}
