package lend_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/custodian"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// Under contract version 2, registerPayment only builds a version. No custodian registers it after the upgrade.
// upgradeContract omits CheckUpgradable, as earlier programs and `lend upgrade --ignore-payout` do.

func newVersion2Fixture(t *testing.T) *fixture {
	t.Parallel()
	f := newVersionFixture(t, lendtest.DeployVersion2)
	f.parameters.Risk.MaxPinAge = 3600
	f.requireSuccess(f.operator.SetParameters(t.Context(), f.parameters.Risk))
	return f
}

func (f *fixture) upgradeContract() { f.requireSuccess(f.operator.UpgradeContract(f.t.Context())) }

func (f *fixture) creditOutput(version payment, vout int) {
	f.MineBlocks(lend.MinConfirmations, version.MsgTx)
	requireOneEvent(f.t, f.requireSuccess(f.claimDeposit(f.borrower, version.getOutpoint(vout))), binding.UnpackDepositCreditedEvent)
}

// claimWithoutSearch returns the receipt status of a claim as release 171c36d sends it.
func (f *fixture) claimWithoutSearch(outpoint wire.OutPoint) uint64 {
	return f.ExecuteCalls(2, &f.deployment.Lend, packClaim(f.borrower, outpoint))[0].Status
}

// seizeSmallShare returns the payment of a liquidation whose payee, a deposit address, is owed 2,100 satoshis.
func (f *fixture) seizeSmallShare() payment {
	id := f.creditDeposits(10_000).getID(0)
	f.requireSuccess(f.borrowTokens(1))
	f.parameters.Risk.LoanToValueBps, f.parameters.Risk.LiquidationThresholdBps, f.parameters.Risk.MinDepositValue = 1, 1, 1000
	f.requireSuccess(f.operator.SetParameters(f.t.Context(), f.parameters.Risk))
	f.requireSuccess(f.borrower.Liquidate(f.t.Context(), id, lend.NewAmount(1), f.scheme.BuildOutputScript(f.thirdParty.Address())))
	return f.registerPayment(id, 350)
}

func TestClaimFindsAnUnregisteredCreditThatIsEvicted(t *testing.T) {
	f := newVersion2Fixture(t)
	first, second := f.creditSurplus()
	f.creditDeposits(slices.Repeat([]int64{coin}, lend.MaxPositionDeposits-1)...)
	f.creditOutput(f.newPayment(coin), 0)
	f.requireState(lend.DepositEvicted, first.getOutpoint(1))
	f.upgradeContract()
	f.reorganizeChain(first.parent, second.MsgTx)
	_, err := f.thirdParty.RegisterPayments(t.Context(), lend.GetPaymentVersion(second.MsgTx))
	require.NoError(t, err)
	receipt := f.requireSuccess(f.claimDeposit(f.borrower, second.getOutpoint(1)))
	require.EqualValues(t, first.getID(1), requireOneEvent(t, receipt, binding.UnpackDepositReplacedEvent).ReplacedOutputId)
}

func TestSearchForVersionsSpansTransactions(t *testing.T) {
	f := newVersion2Fixture(t)
	id := f.creditDeposits(coin).getID(0)
	f.seizeCollateral(id)
	first, second := f.registerPayment(id, 1777), f.registerPayment(id, 1999)
	f.upgradeContract()
	f.creditOutput(first, 1)
	f.reorganizeChain(first.parent, second.MsgTx)
	require.Equal(t, types.ReceiptStatusFailed, f.claimWithoutSearch(second.getOutpoint(1)))
	require.Equal(t, types.ReceiptStatusSuccessful, f.claimWithoutSearch(f.confirmPayment(coin, coin).getOutpoint(1)), "an unrelated deposit")
	f.requireReplacement(0, second.getOutpoint(1), first.getID(1))
}

func TestDepositWithTheValueOfAnEarlierSurplusHasItsOwnCredit(t *testing.T) {
	f := newVersion2Fixture(t)
	version := f.seizeSmallShare()
	f.upgradeContract()
	f.MineBlocks(lend.MinConfirmations)
	f.reorganizeChain(version.parent)
	f.creditOutput(f.newPayment(coin, version.TxOut[1].Value), 1)
	f.creditOutput(version, 1)
}

func TestClaimFindsAnUnregisteredVersionWithOtherOutputs(t *testing.T) {
	for name, isPayeePaidFirst := range map[string]bool{"with the payee first": true, "without the payee first": false} {
		t.Run(name, func(t *testing.T) {
			f := newVersion2Fixture(t)
			first := f.seizeSmallShare()
			second := payment{lend.BuildPayment(first.TxIn[0].PreviousOutPoint, wire.NewTxOut(first.TxOut[1].Value-9, first.TxOut[1].PkScript)), f.Pin}
			if !isPayeePaidFirst {
				first, second = second, first
			}
			f.creditOutput(first, len(first.TxOut)-1)
			f.upgradeContract()
			f.reorganizeChain(first.parent, second.MsgTx)
			f.requireReplacement(0, second.getOutpoint(len(second.TxOut)-1), first.getID(len(first.TxOut)-1))
		})
	}
}

func TestThirdVersionReplacesOneOfTwoCreditsOfVersion2(t *testing.T) {
	for name, fees := range map[string][2]int64{"lower fee first": {350, 700}, "higher fee first": {700, 350}} {
		t.Run(name, func(t *testing.T) {
			f := newVersion2Fixture(t)
			id := f.creditDeposits(coin).getID(0)
			f.seizeCollateral(id)
			first, second, third := f.registerPayment(id, fees[0]), f.registerPayment(id, fees[1]), f.registerPayment(id, 500)
			f.creditOutput(first, 1)
			f.reorganizeChain(first.parent, second.MsgTx)
			f.requireSuccess(f.claimDeposit(f.borrower, second.getOutpoint(1)))
			f.upgradeContract()
			for _, version := range []payment{third, first, second, third} {
				f.reorganizeChain(first.parent, version.MsgTx)
				if receipt, err := f.claimDeposit(f.borrower, version.getOutpoint(1)); !lend.IsRevert(err, "AlreadyCredited") {
					require.Empty(t, listEvents(f.requireSuccess(receipt, err), binding.UnpackDepositCreditedEvent))
				}
				require.Len(t, f.getPosition().Deposits, 2)
				require.EqualValues(t, version.TxOut[1].Value, f.getPosition().Collateral)
			}
		})
	}
}

// After an upgrade, a third version would replace only the first credit, and leave the liquidator of the second unpaid.
func TestUpgradeWaitsForThePayoutOfTheLaterCreditOfVersion2(t *testing.T) {
	f := newVersion2Fixture(t)
	id := f.creditDeposits(coin).getID(0)
	f.seizeCollateral(id)
	first, second := f.registerPayment(id, 350), f.registerPayment(id, 700)
	f.creditOutput(first, 1)
	f.reorganizeChain(first.parent, second.MsgTx)
	f.requireSuccess(f.claimDeposit(f.borrower, second.getOutpoint(1)))
	f.seizeCollateral(second.getID(1))
	require.ErrorIs(t, f.operator.CheckUpgradable(t.Context()), lend.ErrUnsettled)
	f.MineBlocks(lend.SettlementDepth)
	require.ErrorContains(t, f.operator.CheckUpgradable(t.Context()), second.getOutpoint(1).String()+": it is pending")
}

// releaseManyDeposits orders more payouts to one deposit address than a transaction can compare, and returns the last deposits.
func (f *fixture) releaseManyDeposits() (deposits payment) {
	for range 7 {
		deposits = f.creditDeposits(slices.Repeat([]int64{coin}, lend.MaxPositionDeposits)...)
		var inputs [][]byte
		for vout := range lend.MaxPositionDeposits {
			inputs = append(inputs, binding.PackRequestRelease(deposits.getID(vout), f.scheme.BuildOutputScript(f.borrower.Address())))
		}
		f.ExecuteCalls(1, &f.deployment.Lend, inputs...)
	}
	return deposits
}

func TestSearchBeforeAReorgSkipsNoPayoutAfterIt(t *testing.T) {
	f := newVersion2Fixture(t)
	f.reorganizeChain(f.confirmPayment(coin).parent)
	id := f.releaseManyDeposits().getID(0)
	first, second := f.registerPayment(id, 350), f.registerPayment(id, 700)
	f.upgradeContract()
	f.MineBlocks(lend.MinConfirmations, first.MsgTx)
	f.ExecuteCalls(2, &f.deployment.Lend, binding.PackSearchPayments(first.getID(0)))
	f.reorganizeChain(first.parent, second.MsgTx)
	f.requireSuccess(f.claimDeposit(f.borrower, second.getOutpoint(0)))
	f.reorganizeChain(first.parent, first.MsgTx)
	f.requireReplacement(0, first.getOutpoint(0), second.getID(0))
}

func TestClaimFindsAReleaseToADepositAddressAmongManyEarlierPayouts(t *testing.T) {
	f := newVersion2Fixture(t)
	id := f.releaseManyDeposits().getID(lend.MaxPositionDeposits - 1)
	first, second := f.registerPayment(id, 777), f.registerPayment(id, 999)
	f.creditOutput(first, 0)
	f.upgradeContract()
	require.Equal(t, types.ReceiptStatusSuccessful, f.claimWithoutSearch(f.confirmPayment(coin).getOutpoint(0)), "the upgrade completes the index")
	f.reorganizeChain(first.parent, second.MsgTx)
	f.requireReplacement(0, second.getOutpoint(0), first.getID(0))
}

func TestPaymentOfACopiedPayoutReplacesAnUnregisteredCredit(t *testing.T) {
	f := newVersion2Fixture(t)
	f.parameters.Risk.MinDepositValue = 1000
	f.requireSuccess(f.operator.SetParameters(t.Context(), f.parameters.Risk))
	id, script := f.creditDeposits(3000).getID(0), f.scheme.BuildOutputScript(f.borrower.Address())
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), id, script))
	first, second, small := f.registerPayment(id, 777), f.registerPayment(id, 333), f.registerPayment(id, 2100)
	f.creditOutput(first, 0)
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), first.getID(0), script))
	firstChild := f.registerPayment(first.getID(0), 555)
	f.creditOutput(firstChild, 0)
	f.upgradeContract()

	f.reorganizeChain(first.parent, small.MsgTx)
	f.requireRevert("ClaimRequired")(f.borrower.ReleaseSmallOutput(t.Context(), 0, small.getOutpoint(0), payeeScript))
	f.reorganizeChain(first.parent, second.MsgTx)
	f.requireReplacement(0, second.getOutpoint(0), first.getID(0))
	secondChild := f.registerPayment(second.getID(0), 350)
	f.MineBlocks(lend.MinConfirmations, secondChild.MsgTx)
	f.requireReplacement(0, secondChild.getOutpoint(0), firstChild.getID(0))
}

// claimVersionWithFee returns the receipt of the claim of an unregistered version, after the credit of another one.
func (f *fixture) claimVersionWithFee(fee int64) *types.Receipt {
	id := f.creditDeposits(coin).getID(0)
	f.seizeCollateral(id)
	first, second := f.registerPayment(id, 350), f.registerPayment(id, fee)
	f.creditOutput(first, 1)
	f.upgradeContract()
	f.reorganizeChain(first.parent, second.MsgTx)
	for range 31 { // These calls need no gas estimates, which take most of the client's time.
		f.ExecuteCalls(2, &f.deployment.Lend, binding.PackSearchPayments(second.getID(1)))
	}
	return f.requireSuccess(f.claimDeposit(f.borrower, second.getOutpoint(1)))
}

func TestUnregisteredVersionWithTheDefaultMaxFeeIsCreditedOnce(t *testing.T) {
	requireOneEvent(t, newVersion2Fixture(t).claimVersionWithFee(custodian.DefaultFeePolicy().MaxFee), binding.UnpackDepositReplacedEvent)
}
