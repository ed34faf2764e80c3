package lend_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

func TestBatchOfClaimsSkipsRefusedItemsAndItsEstimateCoversTheOthers(t *testing.T) {
	const depositCount = 20
	f := newFixture(t)
	deposits := f.confirmPayment(append([]int64{1}, slices.Repeat([]int64{coin}, depositCount)...)...)
	var claims []contracts.DepositClaim
	for vout := range uint32(1 + depositCount) {
		claims = append(claims, contracts.DepositClaim{Account: f.borrower.Address(), Txid: bitcoin.ToDisplayOrder(deposits.TxHash()), Vout: vout})
	}
	receipt := f.requireSuccess(f.thirdParty.ClaimDeposits(t.Context(), claims))
	refusals := f.thirdParty.ListBatchRefusals(receipt)
	require.Len(t, refusals, 1)
	require.Equal(t, "DepositTooSmall", refusals[0].Name)
	require.EqualValues(t, depositCount*coin, f.getPosition().Collateral)
}

func TestBatchOfLiquidationsStopsSeizingAHealthyPosition(t *testing.T) {
	f, ctx, budget := newFixture(t), t.Context(), lend.NewAmount(200_000)
	deposits := f.creditDeposits(coin, coin, coin)
	f.requireSuccess(f.borrowTokens(105_000))
	f.setPrice(40_000)
	f.requireSuccess(f.operator.MintTokens(ctx, f.thirdParty.Address(), budget))
	var seizures []contracts.Seizure
	for vout := range 3 {
		seizures = append(seizures, contracts.Seizure{OutputId: deposits.getID(vout), MaxRepayment: math.MaxBig256})
	}
	require.NoError(t, f.thirdParty.ApproveBudget(ctx, budget))
	receipts, err := f.thirdParty.LiquidateBatches(ctx, [][]contracts.Seizure{seizures}, payeeScript)
	require.NoError(t, err)
	receipt := receipts[0]
	seized := listEvents(receipt, binding.UnpackDepositSeizedEvent)
	require.Len(t, seized, 2)
	require.Equal(t, f.thirdParty.Address(), seized[0].Liquidator)
	require.Equal(t, "PositionHealthy", f.thirdParty.ListBatchRefusals(receipt)[2].Name)
	f.requireBalance("123809.523808", f.thirdParty)
}
