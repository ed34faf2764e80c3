package liquidator_test

import (
	"log/slog"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/liquidator"
)

func TestWorstPositionsAreLiquidatedFirstWithinTheBalance(t *testing.T) {
	const coin = 100_000_000
	node, ctx := lendtest.NewNode(t), t.Context()
	requireSuccess := func(_ *types.Receipt, err error) { t.Helper(); require.NoError(t, err) }
	parameters := lend.NewParameters(lendtest.DeriveKeys(1).Set, bitcoin.Mainnet)
	deployment, err := lend.Deploy(ctx, node, node.Accounts[0].Key, parameters)
	require.NoError(t, err)
	operator := lend.NewClient(node, deployment, node.Accounts[0].Key)
	scheme, err := operator.GetDepositScheme()
	require.NoError(t, err)
	// After a fall of 30%, the second position is the worst and needs two seizures, and the third is healthy.
	for index, debt := range []int64{30_000, 35_000, 20_000} {
		borrower := lend.NewClient(node, deployment, node.Accounts[1+index].Key)
		output := wire.NewTxOut(coin/2, scheme.BuildOutputScript(borrower.Address()))
		payment := node.External.NewPayment(node.Pin, output, output)
		node.MineBlocks(lend.MinConfirmations, payment)
		for vout := range 2 {
			requireSuccess(borrower.ClaimDeposit(ctx, borrower.Address(), 0, bitcointest.GetOutpoint(payment, vout)))
		}
		requireSuccess(borrower.Borrow(ctx, lend.NewAmount(debt)))
	}
	requireSuccess(operator.SetPrice(ctx, lend.NewAmount(35_000)))
	runRound := func(minRepayment int64, expectedCounts ...int) ([]string, error) {
		t.Helper()
		// Each round has a new Liquidator, as after a restart.
		report, roundErr := (&liquidator.Liquidator{
			Client: operator, PayeeScript: lendtest.ListPayeeScripts()[0], MinRepayment: lend.NewAmount(minRepayment), Logger: slog.New(slog.DiscardHandler),
		}).RunRound(ctx)
		var depositCounts []int
		require.NoError(t, operator.VisitListedPositions(ctx, func(position lend.Position) { depositCounts = append(depositCounts, len(position.Deposits)) }))
		require.Equal(t, expectedCounts, depositCounts)
		return report.Problems, roundErr
	}

	requireSuccess(operator.MintTokens(ctx, operator.Address(), lend.NewAmount(20_000)))
	problems, err := runRound(20, 2, 1, 2)
	require.NoError(t, err)
	require.Equal(t, []string{"the balance of 20000 DUSD is too low for 1 positions"}, problems)

	requireSuccess(operator.MintTokens(ctx, operator.Address(), lend.NewAmount(100_000)))
	requireSuccess(operator.Pause(ctx))
	height := node.GetHeadPayload().Height
	_, err = runRound(20, 2, 1, 2)
	require.True(t, lend.IsRevert(err, "EnforcedPause"))
	require.Equal(t, height, node.GetHeadPayload().Height, "a paused contract costs no gas")

	requireSuccess(operator.Unpause(ctx))
	for _, round := range [][]int{{18_000, 2, 1, 2}, {20, 1, 0, 2}, {20, 1, 0, 2}} {
		problems, err = runRound(int64(round[0]), round[1:]...)
		require.NoError(t, err)
		require.Empty(t, problems)
	}
}
