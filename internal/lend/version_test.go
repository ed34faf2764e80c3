package lend_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func (f *fixture) listAccounts() (accounts []common.Address, isComplete bool) {
	book := lend.NewBook(nil)
	require.NoError(f.t, book.VisitPositions(f.t.Context(), f.operator.Reader, func(p lend.Position) { accounts = append(accounts, p.Account) }))
	return accounts, book.IsComplete()
}

func (f *fixture) requireAccounts(expected ...common.Address) {
	f.t.Helper()
	accounts, isComplete := f.listAccounts()
	require.True(f.t, isComplete)
	require.Equal(f.t, expected, accounts)
}

func TestUpgradeOfTheReleasedContractKeepsAndListsItsLoanBook(t *testing.T) {
	f, ctx := newVersionFixture(t, lendtest.DeployReleased), t.Context()
	accounts, _ := f.buildLoanBook(130, 1)
	accounts = append(accounts, f.borrower.Address())
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrowTokens(10))
	f.requireSuccess(f.borrower.RequestRelease(ctx, deposits.getID(0), payeeScript))
	expectedPosition, expectedPayout := f.getPosition(), f.requirePayout(lend.PayoutPending, deposits.getID(0))
	f.requireAccounts(accounts...)
	_, err := f.operator.MigrateDeposit(ctx, deposits.getID(1), migrationFee)
	require.ErrorIs(t, err, lend.ErrUpgradeRequired)

	f.requireSuccess(f.operator.UpgradeContract(ctx))
	f.PruneHistory()
	f.requireAccounts(accounts...)
	require.Equal(t, expectedPosition, f.getPosition())
	require.Equal(t, expectedPayout, f.requirePayout(lend.PayoutPending, deposits.getID(0)))
	f.requireRevert("PriceChangeTooLarge")(f.feedPrice(5))
	f.addKey()
	f.requireSuccess(f.operator.MigrateDeposit(ctx, deposits.getID(1), migrationFee))
}

func TestInterruptedUpgradeHidesNoAccountAndCanBeRepeated(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployReleased)
	f.creditDeposits(coin)
	other := &fixture{Node: f.Node, t: t}
	var err error
	other.deployment, err = lend.Deploy(t.Context(), f.Node, f.Accounts[0].Key, f.parameters)
	require.NoError(t, err)
	implementation := requireOneEvent(t, f.requireSuccess(other.newClient(0).UpgradeContract(t.Context())), binding.UnpackUpgradedEvent).Implementation
	require.Equal(t, types.ReceiptStatusSuccessful, f.ExecuteCalls(0, &f.deployment.Lend, binding.PackUpgradeToAndCall(implementation, nil))[0].Status)
	initializer := binding.PackInitialize(f.thirdParty.Address(), f.deployment.Token, f.deployment.CustodianKeys[0], f.parameters.Risk)
	for _, receipt := range f.ExecuteCalls(2, &f.deployment.Lend, initializer, binding.PackCompleteUpgrade(), binding.PackAddAccounts(nil)) {
		require.Equal(t, types.ReceiptStatusFailed, receipt.Status)
	}
	require.ErrorIs(t, f.operator.CheckCurrentVersion(t.Context()), lend.ErrUpgradeRequired)
	f.requireAccounts(f.borrower.Address())

	f.PruneHistory()
	_, err = f.operator.UpgradeContract(t.Context())
	require.ErrorIs(t, err, lend.ErrAccountsPruned)
	f.requireSuccess(f.operator.UpgradeContract(t.Context(), f.borrower.Address()))
	f.requireAccounts(f.borrower.Address())
}

func TestReturningBorrowerIsListedOnce(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), f.creditDeposits(coin).getID(0), payeeScript))
	f.creditDeposits(coin, coin)
	f.requireAccounts(f.borrower.Address())
}

func TestDefaultPinAgeFollowsTheBlockInterval(t *testing.T) {
	for network, expectedSeconds := range map[bitcoin.Network]uint32{bitcoin.Regtest: 30, bitcoin.Retarget: 30, bitcoin.Mainnet: 9000} {
		require.Equal(t, expectedSeconds, lend.NewParameters(lend.KeySet{}, network).Risk.MaxPinAge, network)
	}
}
