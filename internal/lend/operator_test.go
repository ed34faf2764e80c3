package lend_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

func TestEachRolePermitsOnlyItsOperations(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	c := f.thirdParty
	f.creditDeposits(coin)
	type operation func() (*types.Receipt, error)
	operationsByRole := map[lend.Role][]operation{
		lend.RoleAdmin: {
			func() (*types.Receipt, error) { return c.SetParameters(ctx, f.parameters.Risk) },
			func() (*types.Receipt, error) { return c.AddCustodianKey(ctx, f.parameters.Keys) },
			func() (*types.Receipt, error) { return c.SetKeyRetired(ctx, 0, false) },
			func() (*types.Receipt, error) {
				return c.MigrateDeposit(ctx, f.getPosition().Deposits[0].OutputId, migrationFee)
			},
			func() (*types.Receipt, error) {
				f.requireSuccess(f.operator.ApproveForcedPrice(ctx, f.parameters.Price))
				return c.ForcePrice(ctx, f.parameters.Price)
			},
			func() (*types.Receipt, error) { return c.SetFeeRateBounds(ctx, f.parameters.FeeRateBounds) },
			func() (*types.Receipt, error) { return c.SetPriceQuorum(ctx, 1) },
			func() (*types.Receipt, error) { return c.SetTimelock(ctx, 0) },
			func() (*types.Receipt, error) { return c.SetMaxPriceChange(ctx, 100) },
			func() (*types.Receipt, error) { return c.GrantRole(ctx, lend.RolePauser, f.borrower.Address()) },
		},
		lend.RoleGuardian: nil,
		lend.RolePriceFeed: {
			func() (*types.Receipt, error) { return c.SetPrice(ctx, f.parameters.Price) },
			func() (*types.Receipt, error) { return c.ApproveForcedPrice(ctx, f.parameters.Price) },
			func() (*types.Receipt, error) { return c.SetFeeRate(ctx, 7) },
		},
		lend.RoleTreasurer: {
			func() (*types.Receipt, error) { return c.WithdrawPool(ctx, c.Address(), common.Big1) },
			func() (*types.Receipt, error) { return c.FundPool(ctx, common.Big1) },
			func() (*types.Receipt, error) { return c.MintTokens(ctx, c.Address(), common.Big1) },
		},
		lend.RolePauser: {
			func() (*types.Receipt, error) { return c.Pause(ctx) },
			func() (*types.Receipt, error) { return c.Unpause(ctx) },
		},
		lend.RoleUpgrader: {func() (*types.Receipt, error) { return c.UpgradeContract(ctx) }},
	}
	for grantedRole := range operationsByRole {
		f.requireSuccess(f.operator.GrantRole(ctx, grantedRole, c.Address()))
		for requiredRole, operations := range operationsByRole {
			for _, send := range operations {
				if requiredRole == grantedRole {
					f.requireSuccess(send())
				} else {
					_, err := send()
					f.requireRevert("AccessControlUnauthorizedAccount")(nil, err)
					require.ErrorContains(t, err, "does not have the "+requiredRole.String()+" role")
				}
			}
		}
		f.requireSuccess(f.operator.RevokeRole(ctx, grantedRole, c.Address()))
	}
}

func TestPauseKeepsRepaymentsAndRechecksAvailable(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	id := f.creditDeposits(coin).getID(0)
	f.requireSuccess(f.borrowTokens(10))
	f.requireSuccess(f.operator.Pause(ctx))
	f.requireRevert("EnforcedPause")(f.claimDeposit(f.borrower, f.confirmPayment(coin).getOutpoint(0)))
	f.requireRevert("EnforcedPause")(f.borrowTokens(10))
	f.requireRevert("EnforcedPause")(f.borrower.RequestRelease(ctx, id, payeeScript))
	f.requireRevert("EnforcedPause")(f.borrower.ReinstateDeposit(ctx, id))
	f.requireRevert("EnforcedPause")(f.liquidateDeposit(id))
	f.requireSuccess(f.borrower.Repay(ctx, f.borrower.Address(), lend.NewAmount(10)))
	f.checkCollateral()
	f.requireSuccess(f.operator.Unpause(ctx))
	f.requireSuccess(f.borrowTokens(10))
}

func TestPauseDoesNotHoldTheDepositsOfAnAccountWithoutDebt(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	id, small := f.creditDeposits(coin).getID(0), f.confirmPayment(5000).getOutpoint(0)
	f.requireSuccess(f.borrowTokens(10))
	f.requireSuccess(f.operator.Pause(ctx))
	f.requireRevert("EnforcedPause")(f.borrower.ReleaseSmallOutput(ctx, 0, small, payeeScript))
	f.requireSuccess(f.borrower.Repay(ctx, f.borrower.Address(), lend.NewAmount(10)))
	f.requireSuccess(f.borrower.ReleaseSmallOutput(ctx, 0, small, payeeScript))
	f.requireSuccess(f.borrower.RequestRelease(ctx, id, payeeScript))
}

func TestLoansAreLimitedByThePool(t *testing.T) {
	f := newFixture(t)
	f.creditDeposits(coin)
	f.requireSuccess(f.operator.WithdrawPool(t.Context(), f.operator.Address(), f.parameters.PoolAmount))
	f.requireSuccess(f.operator.FundPool(t.Context(), lend.NewAmount(10)))
	f.requireRevert("InsufficientLiquidity")(f.borrowTokens(11))
	f.requireSuccess(f.borrowTokens(10))
}

func TestInvalidParametersAreRefusedByName(t *testing.T) {
	f := newFixture(t)
	for name, edit := range map[string]func(*contracts.RiskParameters){
		"loanToValueBps":          func(p *contracts.RiskParameters) { p.LoanToValueBps = 8001 },
		"liquidationThresholdBps": func(p *contracts.RiskParameters) { p.LiquidationBonusBps = 2501 },
		"maxPinAge":               func(p *contracts.RiskParameters) { p.MaxPinAge = 0 },
		"maxPriceAge":             func(p *contracts.RiskParameters) { p.MaxPriceAge = 0 },
		"minDepositValue":         func(p *contracts.RiskParameters) { p.MinDepositValue = 0 },
	} {
		parameters := f.parameters.Risk
		edit(&parameters)
		_, err := f.operator.SetParameters(t.Context(), parameters)
		require.ErrorContains(t, err, "InvalidParameter: "+name)
	}
	f.requireRevert("InvalidParameter")(f.operator.SetPrice(t.Context(), common.Big0))
}

func TestUpgradeKeepsTheLoanBookAndRefusesReinitialization(t *testing.T) {
	f := newFixture(t)
	deposit := f.creditDeposits(coin)
	f.requireSuccess(f.borrowTokens(10))
	expected := f.getPosition()
	upgraded := requireOneEvent(t, f.requireSuccess(f.operator.UpgradeContract(t.Context())), binding.UnpackUpgradedEvent)
	require.Equal(t, expected, f.getPosition())
	f.requireRevert("AlreadyCredited")(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
	script, err := binding.UnpackGetDepositScript(f.callLend(binding.PackGetDepositScript(f.borrower.Address(), 0)))
	require.NoError(t, err)
	require.Equal(t, deposit.TxOut[0].PkScript, script)

	input := binding.PackInitialize(f.thirdParty.Address(), f.deployment.Token, f.deployment.CustodianKeys[0], f.parameters.Risk)
	for _, contract := range []common.Address{f.deployment.Lend, upgraded.Implementation} {
		require.Equal(t, types.ReceiptStatusFailed, f.ExecuteCalls(2, &contract, input)[0].Status)
	}
}
