package liquidator_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// A reorg removes the deposit that covers a loan, and a claim evicts it from the full position. It then confirms again.
func TestEvictedDepositOfABadDebtIsReinstatedAndSeized(t *testing.T) {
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
	f.MineBlocks(lend.MinConfirmations, payment)
	getState := func() lend.DepositState {
		deposit, err := borrower.GetDeposit(ctx, outpoint)
		require.NoError(t, err)
		return lend.DepositState(deposit.State)
	}
	require.Equal(t, lend.DepositEvicted, getState())

	f.fundLiquidator(100_000)
	f.setPrice(35_000)
	f.runHealthyRound()
	state := getState()
	knownbug.ExpectFailure(t, "state of the deposit", func(t testing.TB) { require.Equal(t, lend.DepositSeized, state, "state of the deposit") })

	// The liquidator needs only this call.
	f.requireSuccess(f.operator.ReinstateDeposit(ctx, bitcoin.NewOutputID(outpoint)))
	f.runHealthyRound()
	require.Equal(t, lend.DepositSeized, getState())
}
