package lend_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
)

const year = 365 * 24 * time.Hour

func TestBorrowUpToTheLimitAndRepay(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	account := f.borrower.Address()
	f.requireRevert("DebtLimitExceeded")(f.borrowTokens(1))
	f.creditDeposits(coin/4, 3*coin/4)
	f.requireRevert("ZeroAmount")(f.borrowTokens(0))
	require.EqualValues(t, coin, requireOneEvent(t, f.requireSuccess(f.borrowTokens(35_000)), binding.UnpackBorrowedEvent).Collateral)
	_, err := f.borrower.Borrow(ctx, common.Big1)
	require.EqualError(t, err, "DebtLimitExceeded: a debt of 35000.000001 DUSD would exceed the loan-to-value limit of 35000 DUSD")
	f.requireRevert("DebtLimitExceeded")(f.borrower.Borrow(ctx, abi.MaxUint256))

	f.requireRevert("ERC20InsufficientBalance")(f.thirdParty.Repay(ctx, account, lend.NewAmount(5000)))
	f.requireSuccess(f.borrower.TransferTokens(ctx, f.thirdParty.Address(), lend.NewAmount(5000)))
	f.requireSuccess(f.thirdParty.Repay(ctx, account, lend.NewAmount(5000)))
	repaid := requireOneEvent(t, f.requireSuccess(f.borrower.Repay(ctx, account, abi.MaxUint256)), binding.UnpackRepaidEvent)
	requireAmount(t, "30000", repaid.Amount)
	f.requireBalance("0", f.borrower)
	f.requireRevert("NoDebt")(f.borrower.Repay(ctx, account, common.Big1))
}

func TestInterestAccruesAtTheRateOfEachPeriod(t *testing.T) {
	f := newFixture(t)
	setRate := func(bps uint16) {
		f.parameters.Risk.InterestRateBps = bps
		f.requireSuccess(f.operator.SetParameters(t.Context(), f.parameters.Risk))
	}
	setRate(500)
	f.AdvanceTime(year)
	f.setPrice(50_000)
	f.creditDeposits(coin)
	f.requireSuccess(f.borrowTokens(1000))
	requireAmount(t, "1000", f.getPosition().Debt)
	f.AdvanceTime(time.Second)
	requireAmount(t, "1000.000002", f.getPosition().Debt) // 1.585 base units, rounded up
	f.AdvanceTime(year - 2*time.Second)
	setRate(1000)
	requireAmount(t, "1050", f.getPosition().Debt)
	f.AdvanceTime(year)
	requireAmount(t, "1150", f.getPosition().Debt)

	f.requireSuccess(f.operator.MintTokens(t.Context(), f.borrower.Address(), lend.NewAmount(151)))
	f.requireSuccess(f.borrower.Repay(t.Context(), f.borrower.Address(), lend.AddInterestMargin(f.getPosition().Debt)))
	f.AdvanceTime(year)
	requireAmount(t, "0", f.getPosition().Debt)
}

func TestStalePinRefusesClaimsLoansAndReleases(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	credited, unclaimed := f.creditDeposits(coin, coin), f.confirmPayment(coin)
	f.AdvanceTime(29 * time.Second)
	f.requireSuccess(f.borrowTokens(10))

	// The estimate succeeds at an age of 30 s, and the transaction executes at 31 s.
	_, err := f.borrowTokens(10)
	f.requireRevert("StalePin")(nil, err)
	require.ErrorContains(t, err, "failed in block")
	require.ErrorContains(t, err, "StalePin: the pin last moved 31 s ago, and the limit is 30 s")
	f.requireRevert("StalePin")(f.claimDeposit(f.borrower, unclaimed.getOutpoint(0)))
	f.requireRevert("StalePin")(f.borrower.RequestRelease(ctx, credited.getID(0), payeeScript))
	f.requireSuccess(f.borrower.Repay(ctx, f.borrower.Address(), lend.NewAmount(10)))
	f.checkCollateral()

	f.MineBlocks(1)
	f.requireSuccess(f.borrowTokens(10))
}

func TestStalePriceRefusesOnlyOperationsThatNeedIt(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrowTokens(10))
	f.AdvanceTime(time.Hour)
	f.creditDeposits(coin)
	f.requireRevert("StalePrice")(f.borrowTokens(10))
	f.requireRevert("StalePrice")(f.liquidateDeposit(deposits.getID(0)))
	f.requireRevert("StalePrice")(f.borrower.RequestRelease(ctx, deposits.getID(0), payeeScript))
	f.requireSuccess(f.borrower.Repay(ctx, f.borrower.Address(), lend.NewAmount(10)))
	f.requireSuccess(f.borrower.RequestRelease(ctx, deposits.getID(0), payeeScript))
	f.setPrice(50_000)
	f.requireSuccess(f.borrowTokens(10))
}
