package lend_test

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
)

const grantWei = params.Ether / 100

// newGrantFixture has a budget of three grants, of which two are allowed in a day.
func newGrantFixture(t *testing.T) *fixture {
	f := newFixture(t)
	terms := contracts.GasGrantTerms{GrantWei: big.NewInt(grantWei), MinCollateralValue: coin, MaxDailyCount: 2}
	f.requireSuccess(f.operator.ConfigureGasGrants(t.Context(), terms, big.NewInt(3*grantWei)))
	return f
}

func (f *fixture) confirmDepositOf(account common.Address, value int64) wire.OutPoint {
	transaction := f.External.NewPayment(f.Pin, wire.NewTxOut(value, f.scheme.BuildOutputScript(account)))
	f.MineBlocks(lend.MinConfirmations, transaction)
	return bitcointest.GetOutpoint(transaction, 0)
}

func (f *fixture) sponsorNewDeposit(account common.Address, value int64) (*types.Receipt, error) {
	return f.thirdParty.ClaimFirstDeposit(f.t.Context(), account, 0, f.confirmDepositOf(account, value))
}

func (f *fixture) requireNativeBalance(expectedWei int64, account common.Address) {
	f.t.Helper()
	balance, err := f.BalanceAt(f.t.Context(), account, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, big.NewInt(expectedWei).String(), balance.String())
}

func TestFirstDepositRegistersAnAccountAndPaysForItsFirstLoan(t *testing.T) {
	f := newGrantFixture(t)
	newcomer := lend.NewClient(f.Node, f.deployment, crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("newcomer"))))
	f.requireSuccess(f.sponsorNewDeposit(newcomer.Address(), coin))
	f.requireNativeBalance(grantWei, newcomer.Address())
	accounts, err := f.operator.ListAllRegisteredAccounts(t.Context())
	require.NoError(t, err)
	require.Equal(t, []common.Address{newcomer.Address()}, accounts)
	f.requireSuccess(newcomer.Borrow(t.Context(), lend.NewAmount(100)))
	f.requireRevert("GasAlreadyGranted")(f.sponsorNewDeposit(newcomer.Address(), coin))
}

func TestGasGrantNeedsSpendableCollateralOfTheAccount(t *testing.T) {
	f := newGrantFixture(t)
	stranger, owner := common.Address{0xa1}, f.borrower.Address()
	f.requireRevert("OutputNotFound")(f.thirdParty.ClaimFirstDeposit(t.Context(), stranger, 0, wire.OutPoint{}))
	f.requireRevert("CollateralTooSmallForGrant")(f.sponsorNewDeposit(stranger, coin-1))

	released, kept := f.confirmDepositOf(owner, coin), f.confirmDepositOf(owner, coin)
	f.requireRevert("ScriptMismatch")(f.thirdParty.ClaimFirstDeposit(t.Context(), stranger, 0, released))
	f.requireSuccess(f.claimDeposit(f.borrower, released))
	f.requireRevert("AlreadyCredited")(f.thirdParty.ClaimFirstDeposit(t.Context(), stranger, 0, released))
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(released), payeeScript))
	f.requireRevert("CollateralTooSmallForGrant")(f.thirdParty.ClaimFirstDeposit(t.Context(), owner, 0, released))
	f.requireNativeBalance(3*grantWei, f.deployment.Lend)

	// An earlier claim by anyone does not cost the account its grant.
	f.requireSuccess(f.claimDeposit(f.thirdParty, kept))
	f.requireSuccess(f.thirdParty.ClaimFirstDeposit(t.Context(), owner, 0, kept))
	f.requireNativeBalance(2*grantWei, f.deployment.Lend)
}

func TestGasGrantsStopAtTheDailyCountAndAtTheBudget(t *testing.T) {
	f := newGrantFixture(t)
	f.requireSuccess(f.sponsorNewDeposit(common.Address{0xa1}, coin))
	// The token has no receive function. Its refusal uses up a grant, instead of reverting at the sponsor's cost.
	receipt := f.requireSuccess(f.sponsorNewDeposit(f.deployment.Token, coin))
	require.Zero(t, requireOneEvent(t, receipt, binding.UnpackGasGrantedEvent).GrantWei.Sign())
	f.requireRevert("GasGrantsExhausted")(f.sponsorNewDeposit(common.Address{0xa2}, coin))
	for _, account := range []common.Address{{0xa2}, {0xa3}} {
		f.AdvanceTime(24 * time.Hour)
		f.requireSuccess(f.sponsorNewDeposit(account, coin))
	}
	f.requireNativeBalance(0, f.deployment.Lend)
	f.requireRevert("GasGrantsExhausted")(f.sponsorNewDeposit(common.Address{0xa4}, coin))
}

func TestOnlyRelaxedGasGrantsWaitForTheTimelockAndAreFundedOnce(t *testing.T) {
	f, ctx := newGrantFixture(t), t.Context()
	f.requireSuccess(f.operator.SetTimelock(ctx, uint32(timelockDelay/time.Second)))
	setDailyCount := func(count uint32) (*types.Receipt, error) {
		return f.operator.UpdateGasGrants(ctx, func(terms *contracts.GasGrantTerms) { terms.MaxDailyCount = count }, big.NewInt(grantWei))
	}
	f.requireExecuted(setDailyCount(2))
	f.requireExecuted(setDailyCount(1))
	f.executeAfterDelay(func() (*types.Receipt, error) { return setDailyCount(2) })
	f.requireNativeBalance(6*grantWei, f.deployment.Lend)
	f.executeAfterDelay(func() (*types.Receipt, error) { return f.operator.WithdrawGasBudget(ctx, big.NewInt(6*grantWei)) })
	f.requireNativeBalance(0, f.deployment.Lend)
}

func TestRegisteredAccountsSpanPages(t *testing.T) {
	f := newFixture(t)
	var expected []common.Address
	for index := range int64(lend.RegistrationPageLength + 1) {
		expected = append(expected, common.BigToAddress(big.NewInt(index+1)))
	}
	f.requireSuccess(f.thirdParty.RegisterAccounts(t.Context(), expected[:150]))
	for accounts := range slices.Chunk(expected[100:], 256) {
		f.requireSuccess(f.thirdParty.RegisterAccounts(t.Context(), accounts))
	}
	f.requireRevert("ZeroAccount")(f.thirdParty.RegisterAccounts(t.Context(), []common.Address{{}}))
	accounts, err := f.operator.ListAllRegisteredAccounts(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, accounts)
	accounts, err = f.operator.NewVerifiedReader().ListAllRegisteredAccounts(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, accounts)
}
