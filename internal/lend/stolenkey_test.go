package lend_test

import (
	"context"
	"crypto/ecdsa"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// Each test of this file steals one key, does the most harm that its row of docs/lend/governance.md permits,
// follows the response there, and requires that the thief has no power left.

// The accounts of the manual's roles. The first admin is also the upgrader and the treasurer, and the guardian the pauser.
const (
	deployerIndex    = 0
	adminIndex       = 4
	secondAdminIndex = 5
	guardianIndex    = 6
	firstFeedIndex   = 7

	gracePeriod = time.Hour
)

// rolesFixture has a loan of 30,000 tokens on one coin, and the third party holds 100,000 tokens.
type rolesFixture struct {
	*fixture
	admin, secondAdmin, guardian *lend.Client
	feeds                        []*lend.Client
	depositID                    bitcoin.OutputID
}

func newRolesFixture(t *testing.T) *rolesFixture { return newVersionRolesFixture(t, lend.Deploy) }

func newVersionRolesFixture(t *testing.T, deploy lendtest.Deployer) *rolesFixture {
	node := lendtest.NewNode(t)
	listAddresses := func(indexes ...int) (addresses []common.Address) {
		for _, index := range indexes {
			addresses = append(addresses, node.Accounts[index].Address)
		}
		return addresses
	}
	f := &rolesFixture{fixture: newFixtureAtNode(t, node, func(ctx context.Context, _ lend.Node, key *ecdsa.PrivateKey, p lend.Parameters) (lend.Deployment, error) {
		p.Keys, p.PriceQuorum, p.TimelockSeconds = lendtest.DeriveKeys(9).Set, 2, uint32(timelockDelay/time.Second)
		p.Risk.MaxPinAge, p.Risk.MaxPriceAge = uint32(5*gracePeriod/time.Second), uint32(10*timelockDelay/time.Second)
		p.Allocations = []lend.Allocation{{Account: node.Accounts[2].Address, Amount: lend.NewAmount(100_000)}}
		p.HoldersByRole = map[lend.Role][]common.Address{
			lend.RoleAdmin: listAddresses(adminIndex, secondAdminIndex), lend.RoleUpgrader: listAddresses(adminIndex), lend.RoleTreasurer: listAddresses(adminIndex),
			lend.RoleGuardian: listAddresses(guardianIndex), lend.RolePauser: listAddresses(guardianIndex),
			lend.RolePriceFeed: listAddresses(firstFeedIndex, firstFeedIndex+1, firstFeedIndex+2),
		}
		require.NoError(t, p.CheckSeparationOfKeys(node.Accounts[deployerIndex].Address, bitcoin.Regtest))
		return deploy(ctx, node, key, p)
	})}
	f.admin, f.secondAdmin, f.guardian = f.newClient(adminIndex), f.newClient(secondAdminIndex), f.newClient(guardianIndex)
	f.feeds = []*lend.Client{f.newClient(firstFeedIndex), f.newClient(firstFeedIndex + 1), f.newClient(firstFeedIndex + 2)}
	f.depositID = f.creditDeposits(coin).getID(0)
	f.requireSuccess(f.borrowTokens(30_000))
	f.reportPrice(50_000, f.feeds...)
	return f
}

func (f *rolesFixture) reportPrice(tokenCount int64, feeds ...*lend.Client) {
	f.t.Helper()
	for _, feed := range feeds {
		f.requireSuccess(feed.SetPrice(f.t.Context(), lend.NewAmount(tokenCount)))
	}
}

// revokeFeed needs two accounts, and no delay.
func (f *rolesFixture) revokeFeed(feed *lend.Client) {
	f.t.Helper()
	f.requireScheduled(f.admin.RevokeRole(f.t.Context(), lend.RolePriceFeed, feed.Address()))
	f.requireExecuted(f.guardian.RevokeRole(f.t.Context(), lend.RolePriceFeed, feed.Address()))
}

func (f *rolesFixture) seizeDeposit() (*types.Receipt, error) {
	return f.thirdParty.Liquidate(f.t.Context(), f.depositID, lend.NewAmount(100_000), payeeScript)
}

// executeAfterDelay schedules the operation of send, and executes it.
func (f *fixture) executeAfterDelay(send sendFunc) {
	f.t.Helper()
	f.requireScheduled(send())
	f.AdvanceTime(timelockDelay)
	f.requireExecuted(send())
}

func (f *fixture) requireFeeRate(expected uint16) {
	f.t.Helper()
	feeRate, _, err := f.operator.GetFeeRate(f.t.Context())
	require.NoError(f.t, err)
	require.Equal(f.t, expected, feeRate)
}

// requireNoPower also requires that the thief has left no operation, and that a loan succeeds.
func (f *rolesFixture) requireNoPower(thiefIndex int) {
	f.t.Helper()
	thief, token := f.Accounts[thiefIndex].Address, contracts.NewLoanToken()
	operations, err := f.operator.ListOperations(f.t.Context())
	require.NoError(f.t, err)
	require.Empty(f.t, operations)
	f.AdvanceTime(timelockDelay)
	receipts := f.ExecuteCalls(thiefIndex, &f.deployment.Token, token.PackMint(thief, common.Big1), token.PackTransferOwnership(thief))
	receipts = append(receipts, f.ExecuteCalls(thiefIndex, &f.deployment.Lend,
		binding.PackMintTokens(thief, common.Big1), binding.PackWithdrawPool(thief, common.Big1), binding.PackWithdrawGasBudget(thief, common.Big0),
		binding.PackScheduleOperation(binding.PackSetTimelock(0)), binding.PackPause(), binding.PackSetPrice(f.parameters.Price),
		binding.PackSetFeeRate(9), binding.PackApproveForcedPrice(common.Big1), binding.PackForcePrice(common.Big1), binding.PackAddAccounts(nil),
		binding.PackRevokeRole(lend.RolePriceFeed, f.feeds[0].Address()),
	)...)
	for index, receipt := range receipts {
		require.Equal(f.t, types.ReceiptStatusFailed, receipt.Status, "call %d", index)
	}
	f.requireBalance("0", f.newClient(thiefIndex))
	f.requireSuccess(f.borrowTokens(1))
}

func TestDeployerKeepsNoPower(t *testing.T) {
	newRolesFixture(t).requireNoPower(deployerIndex)
}

func TestStolenAdminTreasurerAndUpgraderChangesNothingAndIsRemovedAtOnce(t *testing.T) {
	f, ctx := newRolesFixture(t), t.Context()
	thief := f.admin
	f.requireScheduled(thief.MintTokens(ctx, thief.Address(), lend.NewAmount(5_000_000)))
	f.requireScheduled(thief.WithdrawPool(ctx, thief.Address(), lend.NewAmount(5_000_000)))
	f.requireScheduled(thief.UpgradeContract(ctx))
	f.requireScheduled(thief.OpenVault(ctx, thief.Address()))
	f.requireScheduled(thief.SetTimelock(ctx, 0))
	f.requireScheduled(thief.RevokeRole(ctx, lend.RoleAdmin, f.secondAdmin.Address()))
	f.requireScheduled(thief.RevokeRole(ctx, lend.RoleGuardian, f.guardian.Address()))
	f.requireRevert("ForcedPriceNotApproved")(thief.ForcePrice(ctx, common.Big1))
	f.requireScheduled(thief.RevokeRole(ctx, lend.RolePriceFeed, f.feeds[2].Address()))
	f.requireScheduled(thief.RevokeRole(ctx, lend.RolePriceFeed, f.feeds[1].Address()))
	for delay := range uint32(23) { // These fill the list.
		f.requireScheduled(thief.SetTimelock(ctx, 1+delay))
	}
	f.requireRevert("TooManyOperations")(f.secondAdmin.SetTimelock(ctx, 1))

	revocationID := f.requireScheduled(f.secondAdmin.RevokeRole(ctx, lend.RoleAdmin, thief.Address()))
	f.requireRevert("OwnRevocation")(thief.CancelOperation(ctx, revocationID))
	f.requireRevert("AccessControlUnauthorizedAccount")(f.feeds[0].RevokeRole(ctx, lend.RoleAdmin, thief.Address()))
	f.requireExecuted(f.guardian.RevokeRole(ctx, lend.RoleAdmin, thief.Address()))
	for _, role := range []lend.Role{lend.RoleTreasurer, lend.RoleUpgrader} {
		f.requireExecuted(f.secondAdmin.RevokeRole(ctx, role, thief.Address()))
	}
	f.requireNoPower(adminIndex)
}

func TestStolenTreasurerTakesNothingFromTheBudgetOfTheGasGrants(t *testing.T) {
	const budgetWei = 100 * grantWei
	f, ctx := newRolesFixture(t), t.Context()
	thief := f.admin
	f.requireExecuted(thief.ConfigureGasGrants(ctx, contracts.GasGrantTerms{GrantWei: big.NewInt(grantWei), MinCollateralValue: coin, MaxDailyCount: 2}, big.NewInt(budgetWei)))
	f.requireScheduled(thief.WithdrawGasBudget(ctx, big.NewInt(budgetWei)))
	for _, relaxLimit := range []func(*contracts.GasGrantTerms){
		func(terms *contracts.GasGrantTerms) { terms.GrantWei = big.NewInt(budgetWei) },
		func(terms *contracts.GasGrantTerms) { terms.MaxDailyCount++ },
		func(terms *contracts.GasGrantTerms) { terms.MinCollateralValue-- },
	} {
		f.requireScheduled(thief.UpdateGasGrants(ctx, relaxLimit, nil))
	}
	f.requireScheduled(thief.ConfigureGasGrants(ctx, contracts.GasGrantTerms{GrantWei: big.NewInt(budgetWei), MinCollateralValue: coin, MaxDailyCount: 1}, nil))
	f.requireSuccess(f.sponsorNewDeposit(common.Address{0xa1}, coin))

	f.requireExecuted(f.secondAdmin.RevokeRole(ctx, lend.RoleTreasurer, thief.Address()))
	f.AdvanceTime(timelockDelay)
	f.requireRevert("AccessControlUnauthorizedAccount")(thief.WithdrawGasBudget(ctx, common.Big1))
	f.requireNativeBalance(budgetWei-grantWei, f.deployment.Lend)
}

func TestStolenAdminThatRemovesTheGuardianWaitsASecondDelay(t *testing.T) {
	f, ctx := newRolesFixture(t), t.Context()
	grant := func() (*types.Receipt, error) {
		return f.admin.GrantRole(ctx, lend.RoleUpgrader, f.thirdParty.Address())
	}
	f.requireScheduled(grant())
	f.executeAfterDelay(func() (*types.Receipt, error) {
		return f.admin.RevokeRole(ctx, lend.RoleGuardian, f.guardian.Address())
	})
	f.AdvanceTime(timelockDelay - time.Minute)
	f.requireRevert("OperationNotReady")(grant())
	f.AdvanceTime(time.Minute)
	f.requireExecuted(grant())
}

func TestStolenAdminCannotRevokeARunningFeedWhileAnotherIsDown(t *testing.T) {
	f, ctx := newRolesFixture(t), t.Context()
	f.requireSuccess(f.guardian.CancelOperation(ctx, f.requireScheduled(f.admin.RevokeRole(ctx, lend.RolePriceFeed, f.feeds[0].Address()))))
	f.AdvanceTime(11 * timelockDelay) // Only now do the reports show that the third feed is down.
	f.reportPrice(50_000, f.feeds[:2]...)
	f.requireScheduled(f.admin.RevokeRole(ctx, lend.RolePriceFeed, f.feeds[0].Address()))
	f.requireExecuted(f.admin.RevokeRole(ctx, lend.RolePriceFeed, f.feeds[2].Address()))
}

func TestStolenUpgraderCannotLengthenTheListOfAccounts(t *testing.T) {
	f := newRolesFixture(t)
	f.ExecuteCalls(adminIndex, &f.deployment.Lend, binding.PackAddAccounts([]common.Address{{1}, {2}}))
	f.requireAccounts(f.borrower.Address())
}

func TestStolenGuardianAndPauserIsRemovedAtOnceAndItsPauseEnds(t *testing.T) {
	f, ctx := newRolesFixture(t), t.Context()
	thief := f.guardian
	f.requireSuccess(thief.Pause(ctx))
	topUp := f.confirmPayment(coin).getOutpoint(0)
	f.requireRevert("EnforcedPause")(f.claimDeposit(f.borrower, topUp))
	f.reportPrice(35_000, f.feeds...)
	f.requireSuccess(thief.Unpause(ctx))
	f.requireRevert("LiquidationGracePeriod")(f.seizeDeposit())
	f.requireSuccess(thief.Pause(ctx))
	f.requireRevert("AccessControlUnauthorizedAccount")(thief.RevokeRole(ctx, lend.RoleAdmin, f.admin.Address()))

	f.requireExecuted(f.admin.RevokeRole(ctx, lend.RolePauser, thief.Address()))
	f.requireScheduled(f.admin.RevokeRole(ctx, lend.RoleGuardian, thief.Address()))
	f.requireExecuted(f.secondAdmin.RevokeRole(ctx, lend.RoleGuardian, thief.Address()))
	f.AdvanceTime(gracePeriod - time.Minute)
	f.requireRevert("LiquidationGracePeriod")(f.seizeDeposit())
	f.requireSuccess(f.claimDeposit(f.borrower, topUp))
	f.AdvanceTime(time.Minute)
	f.requireRevert("PositionHealthy")(f.seizeDeposit())
	f.requireNoPower(guardianIndex)
}

func TestStolenFeedMovesNeitherThePriceNorTheFeeRate(t *testing.T) {
	f, ctx := newRolesFixture(t), t.Context()
	thief := f.feeds[2]
	f.requireSuccess(thief.SetFeeRate(ctx, 200))
	f.requireFeeRate(5)
	f.requireSuccess(f.feeds[0].SetFeeRate(ctx, 8))
	f.requireFeeRate(8)
	f.requireSuccess(f.feeds[1].SetFeeRate(ctx, 12))
	f.requireFeeRate(12)
	f.requireSuccess(thief.SetPrice(ctx, common.Big1))
	f.requireSuccess(thief.ApproveForcedPrice(ctx, common.Big1))
	f.requireRevert("PositionHealthy")(f.seizeDeposit())

	f.revokeFeed(thief)
	f.requireFeeRate(8)
	f.requireRevert("ForcedPriceNotApproved")(f.admin.ForcePrice(ctx, common.Big1))
	f.requireNoPower(firstFeedIndex + 2)
}

func TestStolenFeedCannotHoldThePriceBesideOneOtherFeed(t *testing.T) {
	f := newRolesFixture(t)
	f.revokeFeed(f.feeds[2])
	f.reportPrice(30_000, f.feeds[0])
	f.reportPrice(50_000, f.feeds[1])
	f.requireRevert("DisputedPrice")(f.borrowTokens(5000))
	f.reportPrice(49_000, f.feeds[0])
	f.requireSuccess(f.borrowTokens(1))

	f.revokeFeed(f.feeds[1])
	f.requireRevert("DisputedPrice")(f.borrowTokens(1))
}

func TestStolenFeedCannotUseTheLastReportOfADeadFeed(t *testing.T) {
	for name, prices := range map[string][]int64{"it holds the price": {26_000, 50_000}, "it restores the price": {26_000, 26_000, 50_000}, "after a rise": {58_000, 58_000, 50_000}} {
		t.Run(name, func(t *testing.T) {
			f := newRolesFixture(t)
			honest, thief, dead := f.feeds[0], f.feeds[1], f.feeds[2]
			if prices[1] != prices[0] { // A report that a quorum has outvoted stops counting at once.
				f.AdvanceTime(2 * time.Minute)
			}
			f.reportPrice(prices[0], honest)
			for _, price := range prices[1:] {
				f.reportPrice(price, thief)
			}
			f.requireRevert("DisputedPrice")(f.borrowTokens(1))
			f.requireRevert("DisputedPrice")(f.seizeDeposit())

			// With a third feed that runs, the same reports are those of a thief and two honest feeds.
			f.reportPrice(50_000, dead)
			f.reportPrice(prices[0], honest)
			f.requireSuccess(f.borrowTokens(1))
		})
	}
}

// The reports equal those of a thief that contradicts two honest feeds.
func TestStolenFeedCannotHoldThePriceRightAfterTheLastReportOfADeadFeed(t *testing.T) {
	f := newRolesFixture(t)
	f.reportPrice(26_000, f.feeds[0])
	f.reportPrice(50_000, f.feeds[1])
	_, err := f.borrowTokens(1)
	knownbug.ExpectFailure(t, "but got nil", func(t testing.TB) { require.Error(t, err) })
}

func TestLastReportOfADeadFeedDisputesNoLaterPrice(t *testing.T) {
	f := newRolesFixture(t)
	f.AdvanceTime(2 * time.Minute)
	f.reportPrice(35_000, f.feeds[:2]...)
	f.AdvanceTime(5 * time.Minute)
	f.reportPrice(34_900, f.feeds[0])
	f.requireSuccess(f.seizeDeposit())
}

func TestSoleFeedsPriceAndFeeRateEndWithItsRole(t *testing.T) {
	for name, isRenounced := range map[string]bool{"revoked": false, "renounced": true} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newFixture(t), t.Context()
			id, thief := f.creditDeposits(coin).getID(0), f.newClient(3)
			f.requireSuccess(f.borrowTokens(30_000))
			f.requireSuccess(f.operator.GrantRole(ctx, lend.RolePriceFeed, thief.Address()))
			f.requireSuccess(thief.SetPrice(ctx, lend.NewAmount(25_000)))
			f.requireSuccess(thief.SetFeeRate(ctx, 200))
			if isRenounced {
				f.ExecuteCalls(3, &f.deployment.Lend, binding.PackRenounceRole(lend.RolePriceFeed, thief.Address()))
			} else {
				f.requireSuccess(f.operator.RevokeRole(ctx, lend.RolePriceFeed, thief.Address()))
			}
			f.requireFeeRate(5)
			f.requireRevert("DisputedPrice")(f.liquidateDeposit(id))
			f.requireSuccess(f.feedPrice(50_000))
			f.requireRevert("PositionHealthy")(f.liquidateDeposit(id))
		})
	}
}

func TestAdminThatIsTheSoleFeedCannotForceAPriceUnderATimelock(t *testing.T) {
	f := newTimelockFixture(t)
	f.requireRevert("ForcedPriceNotApproved")(f.operator.ForcePrice(t.Context(), common.Big1))
}

func TestRefusedCrashStopsLoansUntilThePriceIsForced(t *testing.T) {
	f, ctx := newRolesFixture(t), t.Context()
	crashPrice := lend.NewAmount(20_000)
	f.requireSuccess(f.feeds[0].SetPrice(ctx, crashPrice))
	f.requireSuccess(f.borrowTokens(1)) // One of three feeds stops nothing.
	f.requireRevert("PriceChangeTooLarge")(f.feeds[1].SetPrice(ctx, crashPrice))
	f.requireRevert("PriceChangeTooLarge")(f.feeds[2].SetPrice(ctx, f.parameters.Price))
	second := f.creditDeposits(coin)
	f.requireRevert("DisputedPrice")(f.borrowTokens(1))
	f.requireRevert("DisputedPrice")(f.borrower.RequestRelease(ctx, second.getID(0), payeeScript))
	require.True(t, lend.IsRevert(f.operator.CheckLiquidationsResumed(ctx), "DisputedPrice"))
	f.requireSuccess(f.borrower.Repay(ctx, f.borrower.Address(), lend.NewAmount(10_000)))

	f.requireSuccess(f.feeds[0].ApproveForcedPrice(ctx, crashPrice))
	f.requireSuccess(f.admin.ForcePrice(ctx, crashPrice))
	f.requireRevert("DebtLimitExceeded")(f.borrowTokens(8000))
	f.requireSuccess(f.borrowTokens(7000))
}

func TestRemainingDepositOfATheftsVictimIsMigratedDuringAPause(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposits := f.creditDeposits(coin, coin)
	f.requireSuccess(f.borrowTokens(45_000))
	f.MineBlocks(1, deposits.newSpend(0))
	f.requireSuccess(f.operator.Pause(ctx))
	f.addKey()
	f.MineBlocks(1, f.migrateDeposit(deposits, 1).MsgTx)
	require.EqualValues(t, coin-migrationFee, f.getPosition().Collateral)
}

func TestMigrationPaysAtLeastTheLowestFeeRate(t *testing.T) {
	f, ctx := newRolesFixture(t), t.Context()
	minFee := f.scheme.Keys.ComputeMigrationFee(1)
	f.executeAfterDelay(func() (*types.Receipt, error) { return f.admin.AddCustodianKey(ctx, lendtest.DeriveKeys(1).Set) })
	f.requireRevert("MigrationFeeTooLow")(f.admin.MigrateDeposit(ctx, f.depositID, minFee-1))
	f.requireSuccess(f.admin.MigrateDeposit(ctx, f.depositID, minFee))
}

func TestAdminAloneChargesAMigrationAtMostTwiceTheFeedsFeeRate(t *testing.T) {
	f, ctx := newRolesFixture(t), t.Context()
	otherID := f.creditDeposits(coin).getID(0)
	f.executeAfterDelay(func() (*types.Receipt, error) { return f.admin.AddCustodianKey(ctx, lendtest.DeriveKeys(1).Set) })
	f.executeAfterDelay(func() (*types.Receipt, error) { return f.admin.GrantRole(ctx, lend.RolePauser, f.admin.Address()) })
	migrate := func(id bitcoin.OutputID, feeRate uint64) (*types.Receipt, error) {
		return f.admin.MigrateDeposit(ctx, id, f.scheme.Keys.ComputeMigrationFee(feeRate))
	}
	f.requireRevert("InvalidMigrationFee")(migrate(f.depositID, 11))
	f.requireSuccess(f.admin.Pause(ctx))
	f.requireRevert("InvalidMigrationFee")(migrate(f.depositID, 11))
	f.requireSuccess(migrate(f.depositID, 10))
	f.requireSuccess(f.admin.Unpause(ctx))
	f.requireSuccess(f.guardian.Pause(ctx))
	f.requireSuccess(migrate(otherID, 200))
}

func TestOwnerReleasesAnUnclaimedOutputDespiteARetiredKeyOrAPause(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deposits := f.confirmPayment(coin, coin)
	release := func(vout int) (*types.Receipt, error) {
		return f.borrower.ReleaseSmallOutput(ctx, 0, deposits.getOutpoint(vout), payeeScript)
	}
	f.requireRevert("UnknownDeposit")(release(0))
	f.requireSuccess(f.operator.Pause(ctx))
	f.requireSuccess(release(0))
	f.requireSuccess(f.operator.Unpause(ctx))
	f.addKey()
	f.requireSuccess(f.operator.SetKeyRetired(ctx, 0, true))
	f.requireSuccess(release(1))
}

func TestLongerTimelockAppliesToScheduledOperations(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	mint := func() (*types.Receipt, error) { return f.operator.MintTokens(ctx, f.operator.Address(), common.Big1) }
	f.ExecuteCalls(0, &f.deployment.Lend, binding.PackScheduleOperation(binding.PackMintTokens(f.operator.Address(), common.Big1)))
	f.requireSuccess(f.operator.SetTimelock(ctx, uint32(timelockDelay/time.Second)))
	f.requireRevert("OperationNotReady")(mint())
	f.AdvanceTime(timelockDelay)
	f.requireExecuted(mint())
}

func TestRevocationNeedsAHolderAndLeavesAnAdmin(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireRevert("RoleNotHeld")(f.operator.RevokeRole(ctx, lend.RolePauser, f.borrower.Address()))
	f.requireRevert("LastAdmin")(f.operator.RevokeRole(ctx, lend.RoleAdmin, f.operator.Address()))
	require.Equal(t, types.ReceiptStatusFailed, f.ExecuteCalls(0, &f.deployment.Lend, binding.PackRenounceRole(lend.RoleAdmin, f.operator.Address()))[0].Status)
	f.requireSuccess(f.operator.GrantRole(ctx, lend.RoleAdmin, f.borrower.Address()))
	f.requireSuccess(f.operator.RevokeRole(ctx, lend.RoleAdmin, f.operator.Address()))
	f.requireRevert("LastAdmin")(f.borrower.RevokeRole(ctx, lend.RoleAdmin, f.borrower.Address()))
}

func TestUpgradeOfVersion4KeepsLoansAVaultAndPayoutsAndClosesItsHoles(t *testing.T) {
	f, ctx := newVersionRolesFixture(t, lendtest.DeployVersion4), t.Context()
	f.executeAfterDelay(func() (*types.Receipt, error) { return f.admin.OpenVault(ctx, f.thirdParty.Address()) })
	released := f.creditDeposits(coin).getID(0)
	f.requireSuccess(f.borrower.RequestRelease(ctx, released, payeeScript))
	f.requireSuccess(f.feeds[2].SetFeeRate(ctx, 200))
	f.requireSuccess(f.guardian.Pause(ctx))
	readState := func() (outputs [][]byte) {
		for _, input := range [][]byte{
			binding.PackGetPosition(f.borrower.Address()), binding.PackListPayouts(common.Big0, common.Big32), binding.PackListPayments(common.Big0, common.Big32),
			binding.PackGetParameters(), binding.PackGetVault(), binding.PackGetDepositScript(f.borrower.Address(), 0), binding.PackGetPriceQuorum(),
			binding.PackGetTimelock(), binding.PackPaused(),
		} {
			outputs = append(outputs, f.callLend(input))
		}
		return outputs
	}
	expected := readState()

	require.ErrorContains(t, f.admin.CheckTokenOwner(ctx), f.operator.Address().Hex()+" owns the token")
	f.requireSuccess(f.operator.TransferTokenOwnership(ctx))
	require.NoError(t, f.admin.CheckTokenOwner(ctx))
	grant := func() (*types.Receipt, error) { return f.admin.GrantRole(ctx, lend.RolePauser, f.borrower.Address()) }
	grantID := f.requireScheduled(grant())
	f.executeAfterDelay(func() (*types.Receipt, error) { return f.admin.UpgradeContract(ctx) })
	require.Equal(t, expected, readState())
	f.requireFeeRate(5)
	f.requireRevert("OperationNotReady")(grant())
	f.requireSuccess(f.guardian.CancelOperation(ctx, grantID))
	f.requireSuccess(f.secondAdmin.Unpause(ctx))
	f.requireNoPower(deployerIndex)

	f.MineBlocks(1, f.getPayment(released))
	f.requirePayout(lend.PayoutPaid, released)
	f.requireSuccess(f.thirdParty.RedeemShares(ctx, big.NewInt(1)))
	f.reportPrice(30_000, f.feeds...)
	f.requireRevert("DebtUncovered")(f.thirdParty.RedeemShares(ctx, big.NewInt(1)))
	f.executeAfterDelay(func() (*types.Receipt, error) { return f.admin.MintTokens(ctx, f.admin.Address(), common.Big1) })
}
