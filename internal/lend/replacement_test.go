package lend_test

import (
	"sync"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
)

// seizeCollateral borrows up to the limit, and has the only spendable deposit seized with a surplus.
func (f *fixture) seizeCollateral(id bitcoin.OutputID) {
	f.setPrice(50_000)
	f.requireSuccess(f.borrower.Borrow(f.t.Context(), f.getPosition().DebtLimit))
	f.setPrice(42_000)
	f.requireSuccess(f.liquidateDeposit(id))
}

// registerPayment returns the unmined payment of the payout of id with fee.
func (f *fixture) registerPayment(id bitcoin.OutputID, fee int64) payment {
	return payment{f.RegisterPayment(f.thirdParty, id, fee), f.Pin}
}

// creditSurplus returns two versions of the payment of a liquidation. The surplus of the first is credited.
func (f *fixture) creditSurplus() (first, second payment) {
	id := f.creditDeposits(coin).getID(0)
	f.seizeCollateral(id)
	first, second = f.registerPayment(id, 700), f.registerPayment(id, 350)
	f.MineBlocks(lend.MinConfirmations, first.MsgTx)
	requireOneEvent(f.t, f.requireSuccess(f.claimDeposit(f.thirdParty, first.getOutpoint(1))), binding.UnpackDepositCreditedEvent)
	return first, second
}

func (f *fixture) requireReplacement(keyVersion uint8, outpoint wire.OutPoint, replacedID bitcoin.OutputID) {
	f.t.Helper()
	receipt := f.requireSuccess(f.thirdParty.ClaimDeposit(f.t.Context(), f.borrower.Address(), keyVersion, outpoint))
	require.Empty(f.t, listEvents(receipt, binding.UnpackDepositCreditedEvent))
	require.EqualValues(f.t, replacedID, requireOneEvent(f.t, receipt, binding.UnpackDepositReplacedEvent).ReplacedOutputId)
	f.requireRevert("AlreadyCredited")(f.thirdParty.ClaimDeposit(f.t.Context(), f.borrower.Address(), keyVersion, outpoint))
}

func TestCreditFollowsThePinnedVersionOfAPayment(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	first, second := f.creditSurplus()
	f.requireRevert("OutputNotFound")(f.claimDeposit(f.borrower, second.getOutpoint(1)))
	f.reorganizeChain(first.parent, second.MsgTx)
	f.requireRevert("ScriptMismatch")(f.thirdParty.ClaimDeposit(ctx, f.thirdParty.Address(), 0, second.getOutpoint(1)))
	f.requireReplacement(0, second.getOutpoint(1), first.getID(1))
	require.Len(t, f.getPosition().Deposits, 1)
	require.EqualValues(t, 0.125*coin, f.getPosition().Collateral)

	f.seizeCollateral(second.getID(1))
	expected := f.requirePayout(lend.PayoutPending, second.getID(1))
	secondChild := f.registerPayment(second.getID(1), 350)
	f.MineBlocks(lend.MinConfirmations, secondChild.MsgTx)
	f.requireSuccess(f.claimDeposit(f.borrower, secondChild.getOutpoint(1)))

	f.reorganizeChain(first.parent, first.MsgTx)
	f.requireRevert("ClaimRequired")(f.borrower.ReinstateDeposit(ctx, first.getID(1)))
	f.requireRevert("ClaimRequired")(f.borrower.RequestRelease(ctx, first.getID(1), payeeScript))
	f.requireRevert("ClaimRequired")(f.operator.MigrateDeposit(ctx, first.getID(1), migrationFee))
	f.requireReplacement(0, first.getOutpoint(1), second.getID(1))
	copied := f.requirePayout(lend.PayoutPending, first.getID(1))
	require.Equal(t, []uint64{expected.PayeeValue, expected.SurplusValue}, []uint64{copied.PayeeValue, copied.SurplusValue})
	require.Zero(t, f.getPosition().Collateral)

	firstChild := f.registerPayment(first.getID(1), 350)
	f.MineBlocks(lend.MinConfirmations, firstChild.MsgTx)
	f.requireReplacement(0, firstChild.getOutpoint(1), secondChild.getID(1))
}

func TestOtherVersionOfAPaymentReplacesTheSuccessorOfAMigration(t *testing.T) {
	f := newFixture(t)
	first, second := f.creditSurplus()
	f.addKey()
	migration := f.migrateDeposit(first, 1)
	_, err := f.thirdParty.RegisterPayments(t.Context(), lend.GetPaymentVersion(migration.MsgTx))
	f.requireRevert("InvalidParameter")(nil, err)
	f.requireSuccess(f.operator.SetKeyRetired(t.Context(), 0, true))
	f.reorganizeChain(first.parent, second.MsgTx)
	f.requireReplacement(0, second.getOutpoint(1), migration.getID(0))
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), second.getID(1), payeeScript))
	f.reorganizeChain(first.parent, first.MsgTx, migration.MsgTx)
	f.requireReplacement(1, migration.getOutpoint(0), second.getID(1))
	f.requireState(lend.DepositReleased, migration.getOutpoint(0))
	require.EqualValues(t, 0.125*coin-migrationFee, f.requirePayout(lend.PayoutPending, migration.getID(0)).PayeeValue)
	require.Empty(t, f.getPosition().Deposits)
}

func TestReplacedVersionIsReconciledAsUnclaimed(t *testing.T) {
	f := newFixture(t)
	first, second := f.creditSurplus()
	f.reorganizeChain(first.parent, second.MsgTx)
	f.requireReplacement(0, second.getOutpoint(1), first.getID(1))
	f.reorganizeChain(first.parent, first.MsgTx)
	results, _ := f.reconcileBook()
	require.Equal(t, reconcile.Unclaimed, results[first.getOutpoint(1)])
}

func TestSuccessorReplacesOnlyOtherVersions(t *testing.T) {
	f := newFixture(t)
	first, second := f.creditSurplus()
	f.addKey()
	successorID := f.migrateDeposit(first, 1).getID(0)
	for id, isReplaced := range map[bitcoin.OutputID]bool{first.getID(1): false, successorID: false, second.getID(1): true} {
		credit, err := f.operator.GetCredit(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, contracts.GetCreditOutput{CreditedId: successorID, IsReplaced: isReplaced}, credit)
	}
}

func TestOnlyAReceiptProvesThatAViewIsMissing(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployVersion2)
	credit, err := f.operator.NewVerifiedReader().GetCredit(t.Context(), bitcoin.OutputID{1})
	require.NoError(t, err)
	require.Zero(t, credit)

	liar := member{Node: f.Node, mutex: new(sync.Mutex), refusal: &lend.RevertError{}}
	_, err = lend.NewClient(liar, f.deployment, f.Accounts[0].Key).NewVerifiedReader().GetCredit(t.Context(), bitcoin.OutputID{1})
	require.Error(t, err)
}

func TestClaimOfAMigratedVersionRestoresItsUnminedSuccessor(t *testing.T) {
	for name, isReleased := range map[string]bool{"credited replacement": false, "released replacement": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			first, second := f.creditSurplus()
			f.addKey()
			migration := f.migrateDeposit(first, 1)
			f.requireRevert("AlreadyCredited")(f.claimDeposit(f.thirdParty, first.getOutpoint(1)))
			f.reorganizeChain(first.parent, second.MsgTx)
			f.requireReplacement(0, second.getOutpoint(1), migration.getID(0))
			expectedState, expectedCollateral := lend.DepositCredited, uint64(0.125*coin-migrationFee)
			if isReleased {
				f.requireSuccess(f.borrower.RequestRelease(t.Context(), second.getID(1), payeeScript))
				expectedState, expectedCollateral = lend.DepositReleased, 0
			}
			f.reorganizeChain(first.parent, first.MsgTx)
			f.requireReplacement(0, first.getOutpoint(1), second.getID(1))
			f.requireState(expectedState, migration.getOutpoint(0))
			require.Equal(t, expectedCollateral, f.getPosition().Collateral)

			f.MineBlocks(lend.MinConfirmations, migration.MsgTx)
			f.requireRevert("AlreadyCredited")(f.thirdParty.ClaimDeposit(t.Context(), f.borrower.Address(), 1, migration.getOutpoint(0)))
			require.Equal(t, expectedCollateral, f.getPosition().Collateral)
		})
	}
}

func TestRegistrationLinksACreditOfVersion2(t *testing.T) {
	for name, isChildFirst := range map[string]bool{"parent first": false, "child first": true} {
		t.Run(name, func(t *testing.T) {
			f := newVersionFixture(t, lendtest.DeployVersion2)
			first, second := f.creditSurplus()
			f.addKey()
			migration := f.migrateDeposit(first, 1)
			f.MineBlocks(1, migration.MsgTx)
			f.seizeCollateral(migration.getID(0))
			firstChild := f.registerPayment(migration.getID(0), 350)
			f.MineBlocks(lend.MinConfirmations, firstChild.MsgTx)
			f.requireSuccess(f.thirdParty.ClaimDeposit(t.Context(), f.borrower.Address(), 1, firstChild.getOutpoint(1)))

			f.requireSuccess(f.operator.UpgradeContract(t.Context()))
			payments := []payment{second, first, firstChild, first}
			if isChildFirst {
				payments = []payment{firstChild, first, second, firstChild}
			}
			for _, signed := range payments {
				_, err := f.thirdParty.RegisterPayments(t.Context(), lend.GetPaymentVersion(signed.MsgTx))
				require.NoError(t, err)
			}
			f.reorganizeChain(first.parent, second.MsgTx)
			f.requireReplacement(0, second.getOutpoint(1), migration.getID(0))
			f.requireState(lend.DepositSeized, second.getOutpoint(1))
			secondChild := f.registerPayment(second.getID(1), 350)
			f.MineBlocks(lend.MinConfirmations, secondChild.MsgTx)
			f.requireReplacement(1, secondChild.getOutpoint(1), firstChild.getID(1))
		})
	}
}
