package lend_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// newVaultFixture has a vault of 100,000 tokens, whose shares belong to the operator, and a loan of 30,000 on one coin.
func newVaultFixture(t *testing.T) (*fixture, payment) {
	f, ctx := newFixture(t), t.Context()
	f.parameters.Risk.MaxPinAge = 3600
	f.requireSuccess(f.operator.SetParameters(ctx, f.parameters.Risk))
	f.requireSuccess(f.operator.WithdrawPool(ctx, common.Address{1}, new(big.Int).Sub(f.parameters.PoolAmount, lend.NewAmount(100_000))))
	f.requireSuccess(f.operator.OpenVault(ctx, f.operator.Address()))
	deposit := f.creditDeposits(coin)
	f.requireSuccess(f.borrowTokens(30_000))
	return f, deposit
}

func (f *fixture) redeemOneToken() (*types.Receipt, error) {
	return f.operator.RedeemShares(f.t.Context(), lend.NewAmount(1))
}

// requireShareValue compares the value of the shares of lender within one token.
func (f *fixture) requireShareValue(expectedTokenCount int64, lender *lend.Client) {
	f.t.Helper()
	state, err := lender.GetOpenVault(f.t.Context())
	require.NoError(f.t, err)
	_, amount, err := lender.GetShares(f.t.Context(), state.Vault, lender.Address())
	require.NoError(f.t, err)
	require.InDelta(f.t, lend.NewAmount(expectedTokenCount).Int64(), amount.Int64(), 1e6)
}

func TestRecoveryOfAWrittenOffDebtVestsOverAYear(t *testing.T) {
	for name, recoverDebt := range map[string]func(*fixture){
		"repayment": func(f *fixture) {
			f.requireSuccess(f.borrower.Repay(f.t.Context(), f.borrower.Address(), lend.NewAmount(30_000)))
		},
		"new loan": func(f *fixture) {
			f.creditDeposits(coin)
			f.requireSuccess(f.borrower.Borrow(f.t.Context(), common.Big1))
		},
		"seizure": func(f *fixture) {
			id := f.creditDeposits(coin).getID(0)
			f.setPrice(35_000)
			f.requireSuccess(f.liquidateDeposit(id))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, deposit := newVaultFixture(t)
			ctx, lateLender := t.Context(), f.newClient(3)
			f.MineBlocks(1, deposit.newSpend(0))
			f.requireSuccess(f.operator.WriteOffDebt(ctx, f.borrower.Address()))
			f.requireSuccess(f.operator.MintTokens(ctx, lateLender.Address(), lend.NewAmount(1_000_000)))
			f.requireSuccess(lateLender.SupplyTokens(ctx, lend.NewAmount(1_000_000)))
			recoverDebt(f)
			f.requireShareValue(1_000_000, lateLender)
			f.requireSuccess(lateLender.RedeemShares(ctx, nil))
			f.requireShareValue(70_000, f.operator)
			for _, expected := range []int64{85_000, 100_000, 100_000} {
				f.AdvanceTime(year / 2)
				f.requireShareValue(expected, f.operator)
			}
		})
	}
}

func TestNoLenderRedeemsAheadOfALoss(t *testing.T) {
	writeOff := func(f *fixture, _ payment) {
		f.requireSuccess(f.operator.WriteOffDebt(f.t.Context(), f.borrower.Address()))
	}
	liquidate := func(f *fixture, deposit payment) { f.requireSuccess(f.liquidateDeposit(deposit.getID(0))) }
	for name, test := range map[string]struct{ causeLoss, realizeLoss func(*fixture, payment) }{
		"crash":                {func(f *fixture, _ payment) { f.setPrice(21_000) }, liquidate},
		"fall below the bonus": {func(f *fixture, _ payment) { f.setPrice(31_000) }, liquidate},
		"reorg":                {func(f *fixture, deposit payment) { f.reorganizeChain(deposit.parent) }, writeOff},
		"theft": {func(f *fixture, deposit payment) {
			f.MineBlocks(1, deposit.newSpend(0))
			f.checkCollateral()
		}, writeOff},
		"loan after a rise": {func(f *fixture, _ payment) {
			f.setPrice(100_000)
			f.requireSuccess(f.borrowTokens(39_000))
			f.setPrice(60_000)
		}, liquidate},
		"rebound after a partial liquidation": {func(f *fixture, _ payment) {
			largeID := f.creditDeposits(19 * coin / 10).getID(0)
			f.requireSuccess(f.borrowTokens(69_000))
			f.setPrice(20_000)
			f.requireSuccess(f.liquidateDeposit(largeID))
			f.setPrice(50_000)
		}, liquidate},
		"fee of a migration": {func(f *fixture, deposit payment) {
			f.setPrice(31_500) // exactly covered
			f.requireSuccess(f.redeemOneToken())
			f.addKey()
			f.migrateDeposit(deposit, 0)
		}, func(f *fixture, _ payment) {
			f.requireSuccess(f.liquidateDeposit(f.getPosition().Deposits[0].OutputId))
		}},
		"theft of a deposit that had returned": {func(f *fixture, deposit payment) {
			f.reorganizeChain(deposit.parent)
			f.checkCollateral()
			f.MineBlocks(lend.MinConfirmations, deposit.MsgTx)
			f.requireSuccess(f.redeemOneToken())
			f.MineBlocks(1, deposit.newSpend(0))
			f.checkCollateral()
		}, writeOff},
		"interest": {func(f *fixture, _ payment) {
			f.parameters.Risk.InterestRateBps, f.parameters.Risk.MaxPriceAge, f.parameters.Risk.MaxPinAge = 6000, 1<<30, 1<<30
			f.requireSuccess(f.operator.SetParameters(f.t.Context(), f.parameters.Risk))
			f.requireSuccess(f.redeemOneToken())
			f.AdvanceTime(year)
		}, liquidate},
	} {
		t.Run(name, func(t *testing.T) {
			f, deposit := newVaultFixture(t)
			f.requireSuccess(f.redeemOneToken())
			test.causeLoss(f, deposit)
			f.requireRevert("DebtUncovered")(f.redeemOneToken())
			f.requireRevert("DebtUncovered")(f.operator.SupplyTokens(t.Context(), common.Big1))
			test.realizeLoss(f, deposit)
			f.requireSuccess(f.operator.SupplyTokens(t.Context(), common.Big1))
			f.requireSuccess(f.redeemOneToken())
		})
	}
}

// Everyone sees a theft pin_lag blocks before a contract can.
func TestLenderCannotRedeemAfterATheftThatThePinHasNotReached(t *testing.T) {
	f, deposit := newVaultFixture(t)
	abovePin := f.External.MineBlock(f.Pin, deposit.newSpend(0))
	f.requireSuccess(f.thirdParty.CheckCollateral(t.Context(), f.borrower.Address()))
	_, err := f.redeemOneToken()
	knownbug.ExpectFailure(t, "but got nil", func(t testing.TB) { require.Error(t, err) })

	f.MineBranch(abovePin, 1)
	f.requireSuccess(f.thirdParty.CheckCollateral(t.Context(), f.borrower.Address()))
	f.requireRevert("DebtUncovered")(f.redeemOneToken())
}

func TestNoLenderRedeemsAtADisputedPrice(t *testing.T) {
	f, _ := newVaultFixture(t)
	f.requireRevert("PriceChangeTooLarge")(f.feedPrice(20_000))
	f.requireRevert("DisputedPrice")(f.redeemOneToken())
}

func TestTinyUncoveredLoanStopsNoRedemption(t *testing.T) {
	f, _ := newVaultFixture(t)
	f.borrower = f.thirdParty
	f.creditDeposits(10_000)
	f.requireSuccess(f.borrower.Borrow(t.Context(), big.NewInt(3_500_000)))
	f.setPrice(33_000)
	require.Positive(t, f.getPosition().BadDebt.Sign())
	f.requireSuccess(f.redeemOneToken())
}

func TestRedemptionChecksALargeLoanBookInParts(t *testing.T) {
	f, _ := newVaultFixture(t)
	accounts := make([]common.Address, 900)
	for index := range accounts {
		accounts[index] = common.Address{1, byte(index), byte(index >> 8)}
	}
	f.requireSuccess(f.borrower.Repay(t.Context(), f.borrower.Address(), lend.NewAmount(30_000)))
	for start := 0; start < len(accounts); start += 150 {
		require.Equal(t, types.ReceiptStatusSuccessful, f.ExecuteCalls(0, &f.deployment.Lend, binding.PackAddAccounts(accounts[start:start+150]))[0].Status)
	}
	f.borrower = f.newClient(3)
	deposit := f.creditDeposits(coin)
	f.requireSuccess(f.borrowTokens(30_000))
	f.requireSuccess(f.redeemOneToken())
	f.setPrice(25_000)
	f.requireRevert("DebtUncovered")(f.redeemOneToken())
	f.requireSuccess(f.liquidateDeposit(deposit.getID(0)))
	f.requireSuccess(f.operator.SupplyTokens(t.Context(), common.Big1))
	f.requireSuccess(f.redeemOneToken())
}

func TestReversedLoanOrRepaymentLeavesNoTraceInTheInterestRate(t *testing.T) {
	f, _ := newVaultFixture(t)
	ctx := t.Context()
	f.creditDeposits(2 * coin)
	requireRate := func(expectedBps uint16) {
		t.Helper()
		state, err := f.operator.GetVault(ctx)
		require.NoError(t, err)
		require.Equal(t, expectedBps, state.InterestRateBps)
	}
	f.ExecuteCalls(0, &f.deployment.Lend, binding.PackSetVaultTerms(contracts.VaultTerms{DebtCeiling: common.Big0, MaxPremiumBps: 100}))
	requireRate(30)
	amount, update := lend.NewAmount(20_000), binding.PackUpdateInterestRate()
	f.requireSuccess(f.borrower.Repay(ctx, f.borrower.Address(), common.Big1))
	require.NoError(t, f.borrower.ApproveBudget(ctx, lend.NewAmount(40_000)))
	borrow, repay := binding.PackBorrow(amount), binding.PackRepay(f.borrower.Address(), amount)
	for _, inputs := range [][][]byte{{borrow, update, repay}, {repay, update, borrow}} {
		for _, receipt := range f.ExecuteCalls(1, &f.deployment.Lend, inputs...) {
			require.Equal(t, types.ReceiptStatusSuccessful, receipt.Status)
		}
		requireRate(30)
	}
}

func TestVaultOpensOnlyForTheNamedHolder(t *testing.T) {
	f, ctx := newTimelockFixture(t), t.Context()
	f.requireScheduled(f.operator.OpenVault(ctx, f.borrower.Address()))
	f.executeAfterDelay(func() (*types.Receipt, error) { return f.operator.OpenVault(ctx, f.thirdParty.Address()) })
	f.requireShareValue(1_000_000_000, f.thirdParty)
}

func TestVaultThatIsNotYetOpenIsResumedOnlyForItsHolder(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	proposer := f.newClient(3)
	proposer.Proposal = &lend.Proposal{Sender: f.operator.Address()}
	f.requireSuccess(proposer.OpenVault(ctx, f.borrower.Address()))
	f.ExecuteCalls(0, &f.deployment.Lend, proposer.Proposal.Calls[0].Data)
	_, err := f.operator.OpenVault(ctx, f.thirdParty.Address())
	require.ErrorContains(t, err, "whose shares go to "+f.borrower.Address().Hex())
	f.requireSuccess(f.operator.OpenVault(ctx, f.borrower.Address()))
}

func TestCheckBeforeTheVaultOpensHidesNoLoss(t *testing.T) {
	f := newFixture(t)
	f.creditDeposits(coin)
	f.requireSuccess(f.borrowTokens(30_000))
	f.setPrice(21_000)
	f.ExecuteCalls(2, &f.deployment.Lend, binding.PackCheckCoverage(common.Big256))
	f.requireSuccess(f.operator.OpenVault(t.Context(), f.operator.Address()))
	f.requireRevert("DebtUncovered")(f.redeemOneToken())
}
