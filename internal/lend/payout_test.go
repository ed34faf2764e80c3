package lend_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// liquidateDeposit mints 100,000 tokens for the third party, which then liquidates.
func (f *fixture) liquidateDeposit(id bitcoin.OutputID) (*types.Receipt, error) {
	budget := lend.NewAmount(100_000)
	f.requireSuccess(f.operator.MintTokens(f.t.Context(), f.thirdParty.Address(), budget))
	return f.thirdParty.Liquidate(f.t.Context(), id, budget, payeeScript)
}

func (f *fixture) requirePayout(expected lend.PayoutStatus, id bitcoin.OutputID) contracts.PayoutView {
	f.t.Helper()
	payout, err := f.operator.GetPayout(f.t.Context(), id)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, lend.PayoutStatus(payout.Status))
	require.Equal(f.t, payeeScript, payout.PayeeScript)
	return payout
}

func TestReleaseKeepsTheDebtWithinTheLimit(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrowTokens(35_000))
	f.requireRevert("NotDepositOwner")(f.thirdParty.RequestRelease(ctx, deposits.getID(0), payeeScript))
	f.requireRevert("UnknownDeposit")(f.borrower.RequestRelease(ctx, bitcoin.OutputID{}, payeeScript))
	f.requireRevert("InvalidPayeeScript")(f.borrower.RequestRelease(ctx, deposits.getID(0), nil))
	f.requireRevert("InvalidPayeeScript")(f.borrower.RequestRelease(ctx, deposits.getID(0), make([]byte, 35)))
	f.requireRevert("UnknownPayout")(f.borrower.GetPayout(ctx, deposits.getID(0)))

	receipt := f.requireSuccess(f.borrower.RequestRelease(ctx, deposits.getID(0), payeeScript))
	payout := f.requirePayout(lend.PayoutPending, deposits.getID(0))
	require.Equal(t, receipt.BlockNumber.Uint64(), payout.LocalHeight)
	require.Equal(t, deposits.getOutpoint(0), lend.GetOutpoint(payout.Deposit))
	require.EqualValues(t, coin, payout.PayeeValue)
	require.Empty(t, payout.SurplusScript)
	f.requireRevert("DebtLimitExceeded")(f.borrower.RequestRelease(ctx, deposits.getID(1), payeeScript))
}

// listScriptMutations returns script, and copies with one more byte, one less, or one byte changed.
func listScriptMutations(script []byte) [][]byte {
	mutations := [][]byte{script, append(slices.Clone(script), txscript.OP_NOP), script[:len(script)-1]}
	for index := range script {
		mutations = append(mutations, slices.Clone(script))
		mutations[len(mutations)-1][index]++
	}
	return mutations
}

func TestReleaseAcceptsExactlyTheStandardScripts(t *testing.T) {
	f := newFixture(t)
	id := f.creditDeposits(coin).getID(0)
	for _, template := range lendtest.ListPayeeScripts() {
		for _, script := range listScriptMutations(template) {
			call := ethereum.CallMsg{From: f.borrower.Address(), To: &f.deployment.Lend, Data: binding.PackRequestRelease(id, script)}
			_, err := f.CallContract(t.Context(), call, nil)
			require.Equal(t, txscript.GetScriptClass(script) != txscript.NonStandardTy, err == nil, "script %x: %v", script, err)
		}
	}
}

func TestLiquidatorCannotBlockTheSurplusWithANonStandardScript(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	id, budget := f.creditDeposits(coin).getID(0), lend.NewAmount(32_000)
	f.requireSuccess(f.borrowTokens(32_000))
	f.setPrice(35_000)
	f.requireSuccess(f.operator.MintTokens(ctx, f.thirdParty.Address(), budget))
	f.requireRevert("InvalidPayeeScript")(f.thirdParty.Liquidate(ctx, id, budget, make([]byte, len(payeeScript))))
	f.requireSuccess(f.thirdParty.Liquidate(ctx, id, budget, payeeScript))
	require.Positive(t, f.requirePayout(lend.PayoutPending, id).SurplusValue)
}

func TestPaidReleaseThatBecomesUnspentNeverCountsAgain(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposit := f.creditDeposits(coin)
	id := deposit.getID(0)
	f.requireSuccess(f.borrower.RequestRelease(ctx, id, payeeScript))
	f.AnchorHead()
	f.requirePayout(lend.PayoutPayable, id)
	fork := f.Pin
	f.MineBlocks(1, deposit.newSpend(0))
	f.requirePayout(lend.PayoutPaid, id)

	f.reorganizeChain(fork)
	f.requirePayout(lend.PayoutPayable, id)
	f.requireState(lend.DepositReleased, deposit.getOutpoint(0))
	require.Zero(t, f.getPosition().Collateral)
	f.requireRevert("AlreadyCredited")(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
	f.requireRevert("UnexpectedDepositState")(f.borrower.ReinstateDeposit(ctx, id))
	f.requireRevert("UnexpectedDepositState")(f.borrower.RequestRelease(ctx, id, make([]byte, 22)))

	f.MineBlocks(lendtest.SpentWindow+1, deposit.newSpend(0))
	payouts, err := f.operator.ListPayouts(ctx, 0)
	require.NoError(t, err)
	require.Equal(t, []contracts.PayoutView{f.requirePayout(lend.PayoutPaid, id)}, payouts)
	payouts, err = f.operator.ListPayouts(ctx, 2)
	require.NoError(t, err)
	require.Empty(t, payouts)
}

func TestPayoutIsUnpayableUntilItsOutputReturns(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposit := f.creditDeposits(coin)
	id := deposit.getID(0)
	f.requireSuccess(f.borrower.RequestRelease(ctx, id, payeeScript))
	f.AnchorHead()
	f.reorganizeChain(deposit.parent)
	f.requirePayout(lend.PayoutUnpayable, id)
	f.requireRevert("OutputNotObservable")(f.thirdParty.RefreshPayout(ctx, id))

	f.MineBlocks(1, deposit.MsgTx)
	f.requirePayout(lend.PayoutPayable, id)
	f.requireSuccess(f.thirdParty.RefreshPayout(ctx, id))
	f.MineBlocks(lendtest.SpentWindow+1, deposit.newSpend(0))
	f.requirePayout(lend.PayoutPaid, id)
}

func TestLiquidationPaysTheBonusAndReturnsTheSurplus(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	id := deposit.getID(0)
	f.requireSuccess(f.borrowTokens(32_000))
	f.setPrice(40_000) // exactly at the threshold
	f.requireRevert("PositionHealthy")(f.thirdParty.Liquidate(t.Context(), id, lend.NewAmount(32_000), payeeScript))
	f.setPrice(35_000)
	f.requireRevert("RepaymentAboveMaximum")(f.thirdParty.Liquidate(t.Context(), id, lend.NewAmount(31_999), payeeScript))
	require.True(t, f.getPosition().Liquidatable)

	requireAmount(t, "0", requireOneEvent(t, f.requireSuccess(f.liquidateDeposit(id)), binding.UnpackDepositSeizedEvent).Debt)
	f.requireBalance("68000", f.thirdParty)
	f.requireState(lend.DepositSeized, deposit.getOutpoint(0))
	f.requireRevert("UnexpectedDepositState")(f.liquidateDeposit(id))
	f.requireRevert("UnexpectedDepositState")(f.borrower.RequestRelease(t.Context(), id, payeeScript))
	payout := f.requirePayout(lend.PayoutPending, id)
	require.EqualValues(t, 96_000_000, payout.PayeeValue) // 32,000 * 1.05 / 35,000 coins

	spend := deposit.newSpend(0, wire.NewTxOut(int64(payout.SurplusValue), payout.SurplusScript))
	f.MineBlocks(6, spend)
	f.requireSuccess(f.claimDeposit(f.borrower, bitcointest.GetOutpoint(spend, 0)))
	require.EqualValues(t, 4_000_000, f.getPosition().Collateral)
}

func TestLiquidationStopsOnceThePositionIsHealthy(t *testing.T) {
	f := newFixture(t)
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrowTokens(70_000))
	f.setPrice(42_000)
	f.requireSuccess(f.liquidateDeposit(deposits.getID(0)))
	requireAmount(t, "30000", f.getPosition().Debt)
	require.Zero(t, f.requirePayout(lend.PayoutPending, deposits.getID(0)).SurplusValue)
	f.requireRevert("PositionHealthy")(f.liquidateDeposit(deposits.getID(1)))
}

func TestUncoveredDebtStaysOnTheAccount(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	f.requireSuccess(f.borrowTokens(35_000))
	f.setPrice(21_000)
	receipt := f.requireSuccess(f.liquidateDeposit(deposit.getID(0)))
	requireAmount(t, "15000", requireOneEvent(t, receipt, binding.UnpackBadDebtDetectedEvent).Amount)

	later := f.creditDeposits(coin / 2)
	requireAmount(t, "4500", f.getPosition().BadDebt)
	f.requireRevert("DebtLimitExceeded")(f.borrower.RequestRelease(t.Context(), later.getID(0), payeeScript))
}

func TestRemovingADepositKeepsTheStatesOfTheOthers(t *testing.T) {
	f := newFixture(t)
	deposits := f.creditDeposits(coin, coin, coin)
	f.MineBlocks(1, deposits.newSpend(2))
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), deposits.getID(0), payeeScript))
	added := f.creditDeposits(coin)
	f.requireState(lend.DepositCredited, deposits.getOutpoint(1))
	f.requireState(lend.DepositImpaired, deposits.getOutpoint(2))
	f.requireState(lend.DepositCredited, added.getOutpoint(0))
	require.Len(t, f.checkCollateral().Logs, 1, "no state change")
}
