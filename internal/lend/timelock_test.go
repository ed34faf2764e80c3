package lend_test

import (
	"bytes"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

const (
	timelockDelay   = time.Hour
	executionPeriod = 14 * 24 * time.Hour
)

type sendFunc = func() (*types.Receipt, error)

// newTimelockFixture has two key versions, and the third party is a guardian.
func newTimelockFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.requireSuccess(f.operator.AddCustodianKey(t.Context(), lendtest.DeriveKeys(1).Set))
	f.requireSuccess(f.operator.GrantRole(t.Context(), lend.RoleGuardian, f.thirdParty.Address()))
	f.requireSuccess(f.operator.SetTimelock(t.Context(), uint32(timelockDelay/time.Second)))
	return f
}

func (f *fixture) requireScheduled(receipt *types.Receipt, err error) (operationID common.Hash) {
	f.t.Helper()
	require.Len(f.t, f.requireSuccess(receipt, err).Logs, 1)
	return requireOneEvent(f.t, receipt, binding.UnpackOperationScheduledEvent).OperationId
}

func (f *fixture) requireExecuted(receipt *types.Receipt, err error) {
	f.t.Helper()
	require.Nil(f.t, f.operator.FindScheduledOperation(f.requireSuccess(receipt, err)))
}

func TestEveryGainOfPowerWaitsForTheTimelock(t *testing.T) {
	f, ctx := newTimelockFixture(t), t.Context()
	c := f.operator
	for name, send := range map[string]sendFunc{
		"addCustodianKey": func() (*types.Receipt, error) { return c.AddCustodianKey(ctx, lendtest.DeriveKeys(2).Set) },
		"grantRole":       func() (*types.Receipt, error) { return c.GrantRole(ctx, lend.RolePauser, f.borrower.Address()) },
		"mintTokens":      func() (*types.Receipt, error) { return c.MintTokens(ctx, c.Address(), common.Big1) },
		"withdrawPool":    func() (*types.Receipt, error) { return c.WithdrawPool(ctx, c.Address(), common.Big1) },
		"setParameters":   func() (*types.Receipt, error) { return c.SetParameters(ctx, f.parameters.Risk) },
		"replaceParameters": func() (*types.Receipt, error) {
			return c.UpdateParameters(ctx, func(*contracts.RiskParameters) error { return nil })
		},
		"setFeeRateBounds":  func() (*types.Receipt, error) { return c.SetFeeRateBounds(ctx, lend.FeeRateBounds{Min: 1, Max: 900}) },
		"setKeyRetired":     func() (*types.Receipt, error) { return c.SetKeyRetired(ctx, 0, false) },
		"setMaxPriceChange": func() (*types.Receipt, error) { return c.SetMaxPriceChange(ctx, 9000) },
		"setPriceQuorum":    func() (*types.Receipt, error) { return c.SetPriceQuorum(ctx, 1) },
		"setTimelock":       func() (*types.Receipt, error) { return c.SetTimelock(ctx, uint32(timelockDelay/time.Second)) },
		"upgradeToAndCall":  func() (*types.Receipt, error) { return c.UpgradeContract(ctx) },
	} {
		id := f.requireScheduled(send())
		operations, err := c.ListOperations(ctx)
		require.NoError(t, err)
		require.Len(t, operations, 1, name)
		require.Equal(t, []any{id, name}, []any{operations[0].GetID(), operations[0].GetFunctionName()})
		f.AdvanceTime(timelockDelay - time.Minute)
		f.requireRevert("OperationNotReady")(send())
		f.AdvanceTime(time.Minute)
		require.EqualValues(t, id, requireOneEvent(t, f.requireSuccess(send()), binding.UnpackOperationExecutedEvent).OperationId, name)
		f.requireSuccess(c.CancelOperation(ctx, f.requireScheduled(send()))) // An operation executes once.
	}
}

func TestReductionsOfPowerAndPricesAreImmediate(t *testing.T) {
	f, ctx := newTimelockFixture(t), t.Context()
	f.requireExecuted(f.operator.Pause(ctx))
	f.requireExecuted(f.operator.SetKeyRetired(ctx, 0, true))
	f.requireExecuted(f.feedPrice(49_000))
	f.requireExecuted(f.operator.SetFeeRate(ctx, 9))
	f.requireExecuted(f.operator.RevokeRole(ctx, lend.RoleUpgrader, f.operator.Address()))
}

func TestOperationNeedsItsSenderAndTheRoleAtBothTimes(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	secondAdmin := f.newClient(3)
	f.requireSuccess(f.operator.GrantRole(ctx, lend.RoleAdmin, secondAdmin.Address()))
	f.requireSuccess(f.operator.SetTimelock(ctx, 60))
	input := binding.PackScheduleOperation(binding.PackSetTimelock(0))
	require.Equal(t, types.ReceiptStatusFailed, f.ExecuteCalls(1, &f.deployment.Lend, input)[0].Status)

	f.requireScheduled(secondAdmin.SetTimelock(ctx, 0))
	f.AdvanceTime(time.Minute)
	f.requireScheduled(f.operator.SetTimelock(ctx, 0))
	f.requireScheduled(f.operator.RevokeRole(ctx, lend.RoleAdmin, secondAdmin.Address()))
	f.AdvanceTime(time.Minute)
	f.requireExecuted(f.operator.RevokeRole(ctx, lend.RoleAdmin, secondAdmin.Address()))
	f.requireRevert("AccessControlUnauthorizedAccount")(secondAdmin.SetTimelock(ctx, 0))
}

func TestGuardianCancelsAnyOperationExceptTheRevocationOfAGuardian(t *testing.T) {
	f, ctx := newTimelockFixture(t), t.Context()
	id := f.requireScheduled(f.operator.GrantRole(ctx, lend.RoleGuardian, f.borrower.Address()))
	f.requireRevert("AccessControlUnauthorizedAccount")(f.borrower.CancelOperation(ctx, id))
	f.requireSuccess(f.thirdParty.CancelOperation(ctx, id))
	f.requireRevert("OperationNotScheduled")(f.operator.CancelOperation(ctx, id))

	revocationID := f.requireScheduled(f.operator.RevokeRole(ctx, lend.RoleGuardian, f.thirdParty.Address()))
	f.requireRevert("OwnRevocation")(f.thirdParty.CancelOperation(ctx, revocationID))
	f.AdvanceTime(timelockDelay - time.Minute)
	f.requireRevert("OperationNotReady")(f.operator.RevokeRole(ctx, lend.RoleGuardian, f.thirdParty.Address()))
	f.AdvanceTime(time.Minute)
	f.requireExecuted(f.operator.RevokeRole(ctx, lend.RoleGuardian, f.thirdParty.Address()))
	id = f.requireScheduled(f.operator.GrantRole(ctx, lend.RoleGuardian, f.borrower.Address()))
	f.requireRevert("AccessControlUnauthorizedAccount")(f.thirdParty.CancelOperation(ctx, id))
}

func TestExpiredOperationMustWaitAgain(t *testing.T) {
	f, ctx := newTimelockFixture(t), t.Context()
	f.requireScheduled(f.operator.SetTimelock(ctx, 0))
	otherID := f.requireScheduled(f.operator.SetTimelock(ctx, 1))
	f.AdvanceTime(timelockDelay + executionPeriod)
	f.requireScheduled(f.operator.SetTimelock(ctx, 0))
	f.requireSuccess(f.borrower.CancelOperation(ctx, otherID))
}

func TestUpgradeDoesNotReuseTheCodeOfAnAbandonedOperation(t *testing.T) {
	f, ctx := newTimelockFixture(t), t.Context()
	expiredID := f.requireScheduled(f.operator.UpgradeContract(ctx))
	f.AdvanceTime(timelockDelay + executionPeriod)
	require.NotEqual(t, expiredID, f.requireScheduled(f.operator.UpgradeContract(ctx)))

	f.requireScheduled(f.operator.SetTimelock(ctx, 0))
	f.AdvanceTime(timelockDelay)
	f.requireExecuted(f.operator.SetTimelock(ctx, 0))
	upgrade := func() common.Address {
		return requireOneEvent(t, f.requireSuccess(f.operator.UpgradeContract(ctx)), binding.UnpackUpgradedEvent).Implementation
	}
	require.NotEqual(t, upgrade(), upgrade())
}

func TestFullListOfTheLargestOperationsCanBeRead(t *testing.T) {
	const maxOperationCount, maxInputBytes = 32, 2048
	f := newTimelockFixture(t)
	schedule := func(firstByte, length int) uint64 {
		input := append([]byte{byte(firstByte)}, bytes.Repeat([]byte{1}, length-1)...)
		return f.ExecuteCalls(0, &f.deployment.Lend, binding.PackScheduleOperation(input))[0].Status
	}
	require.Equal(t, types.ReceiptStatusFailed, schedule(0, maxInputBytes+1))
	for index := range maxOperationCount {
		require.Equal(t, types.ReceiptStatusSuccessful, schedule(index, maxInputBytes))
	}
	f.requireRevert("TooManyOperations")(f.operator.SetTimelock(t.Context(), 0))
	operations, err := f.operator.NewVerifiedReader().ListOperations(t.Context())
	require.NoError(t, err)
	require.Len(t, operations, maxOperationCount)
}

func TestProposalHasTheCallsThatItsSenderMustSend(t *testing.T) {
	f, ctx := newTimelockFixture(t), t.Context()
	sendProposal := func(operation func(*lend.Client) (*types.Receipt, error)) (last *types.Receipt, _ error) {
		proposer := f.newClient(3)
		proposer.Proposal = &lend.Proposal{Sender: f.operator.Address()}
		if receipt, err := operation(proposer); receipt != nil || err != nil {
			return receipt, err
		}
		for _, call := range proposer.Proposal.Calls {
			last = f.ExecuteCalls(0, call.To, call.Data)[0]
			require.Equal(t, types.ReceiptStatusSuccessful, last.Status)
		}
		return last, nil
	}
	fund := func(c *lend.Client) (*types.Receipt, error) { return c.FundPool(ctx, big.NewInt(7)) }
	mint := func(c *lend.Client) (*types.Receipt, error) {
		return c.MintTokens(ctx, f.operator.Address(), big.NewInt(7))
	}
	f.requireScheduled(sendProposal(mint))
	f.AdvanceTime(timelockDelay)
	f.requireExecuted(sendProposal(mint))
	requireOneEvent(t, f.requireSuccess(sendProposal(fund)), binding.UnpackPoolFundedEvent)

	upgrade := func(c *lend.Client) (*types.Receipt, error) { return c.UpgradeContract(ctx) }
	f.requireScheduled(sendProposal(upgrade))
	f.requireRevert("OperationNotReady")(sendProposal(upgrade))
	f.AdvanceTime(timelockDelay)
	requireOneEvent(t, f.requireSuccess(sendProposal(upgrade)), binding.UnpackUpgradedEvent)
}
