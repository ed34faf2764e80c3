package main

import (
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// newVersion2Fixture has a contract of version 2, and a spent window that covers lend.SettlementDepth.
func newVersion2Fixture(t *testing.T) *lendFixture {
	return newReleasedFixture(t, lendtest.NewNodeWithSpentWindow(t, 2*lend.SettlementDepth), lendtest.DeployVersion2)
}

func newReleasedFixture(t *testing.T, node *lendtest.Node, deploy lendtest.Deployer) *lendFixture {
	f := newLendFixtureAtNode(t, node)
	_, publicKey := btcec.PrivKeyFromBytes(crypto.FromECDSA(f.Accounts[3].Key))
	parameters := lend.DefaultParameters(publicKey)
	parameters.Risk.InterestRateBps, parameters.Risk.MaxPinAge = 0, 3600
	deployment, err := deploy(t.Context(), f, f.Accounts[0].Key, parameters)
	require.NoError(t, err)
	require.NoError(t, deployment.Save(f.directory.LendPath()))
	return f
}

func runAtVersions3And4(t *testing.T, test func(*testing.T, *lendFixture)) {
	t.Run("version 3", func(t *testing.T) { test(t, newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion3)) })
	t.Run("version 4", func(t *testing.T) { test(t, newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion4)) })
	t.Run("current version", func(t *testing.T) { test(t, newLendFixture(t)) })
}

// seizeDeposit returns the output of a liquidation with a surplus.
func (f *lendFixture) seizeDeposit() wire.OutPoint {
	seized := f.creditDeposit()
	for _, commandLine := range []string{"borrow 32000", "price 35000", "liquidate " + seized.String() + " " + lendPayeeAddress} {
		f.requireOutput(commandLine, "receipt verified")
	}
	return seized
}

func (f *lendFixture) requireUnsettled(expectedReason string) {
	f.t.Helper()
	_, err := f.runCommand("upgrade")
	require.ErrorIs(f.t, err, lend.ErrUnsettled)
	require.ErrorContains(f.t, err, expectedReason)
	f.requireOutput("status", "contract version: 2")
}

// After an earlier upgrade, a reorg to a payment with another fee would give a second credit.
func TestUpgradeWaitsUntilNoReorgCanExchangeAnUnregisteredPayment(t *testing.T) {
	f := newVersion2Fixture(t)
	payment := f.getPayment(f.seizeDeposit())
	f.requireUnsettled("it is pending")
	f.MineBlocks(lend.SettlementDepth-1, payment)
	f.requireUnsettled("143 of 144 confirmations")
	f.MineBlocks(1)
	f.requireUnsettled("its surplus is not claimed")
	f.requireOutput("claim "+payment.TxID()+":1", "DepositCredited")
	f.requireOutput("release "+payment.TxID()+":1 "+lendPayeeAddress, "DepositReleased")
	f.requireUnsettled("it is pending")
	f.MineBlocks(lend.SettlementDepth, f.getPayment(wire.OutPoint{Hash: payment.TxHash(), Index: 1}))
	f.requireOutput("upgrade", "Upgraded")
}

func TestOrphanedPayoutDelaysTheUpgradeOnlyUntilItsReorgIsDeep(t *testing.T) {
	f := newVersion2Fixture(t)
	fork := f.Pin
	f.seizeDeposit()
	f.MineBranch(fork, lend.SettlementDepth-1)
	f.requireUnsettled("the last reorg is 143 of 144 blocks deep")
	f.MineBlocks(1)
	f.requireOutput("upgrade", "Upgraded")
}

func TestUpgradeIgnoresOnlyTheNamedPayoutAndCanBeRepeated(t *testing.T) {
	f := newVersion2Fixture(t)
	seized := f.seizeDeposit()
	_, err := f.runCommand("upgrade --ignore-payout " + seized.Hash.String() + ":9")
	require.ErrorIs(t, err, lend.ErrUnsettled)
	const notice = "Stop the custodian of the earlier release"
	require.Contains(t, f.requireOutput("upgrade --ignore-payout "+seized.String(), "Upgraded"), notice)
	require.NotContains(t, f.requireOutput("upgrade", "Upgraded"), notice)
	f.requireOutput("reissue-payout "+seized.String(), "PayoutReissued")
}

func TestIgnoredPayoutStillWaitsUntilItsSpendIsDeep(t *testing.T) {
	f := newVersion2Fixture(t)
	seized := f.seizeDeposit()
	f.MineBlocks(lend.SettlementDepth-1, f.getPayment(seized))
	f.requireError("upgrade --ignore-payout "+seized.String(), "143 of 144 confirmations")
	f.MineBlocks(1)
	f.requireOutput("upgrade --ignore-payout "+seized.String(), "Upgraded")
}

func TestCommandsWarnOfAnOutdatedContract(t *testing.T) {
	const warning = "Warning: the contract is outdated: it has version 2"
	f := newVersion2Fixture(t)
	for _, commandLine := range []string{"status", "position", "mint 1"} {
		f.requireOutput(commandLine, warning)
	}
	_, err := f.runCommand("configure --timelock 1h")
	require.ErrorIs(t, err, lend.ErrContractOutdated)
	f.requireOutput("upgrade", "Upgraded")
	require.NotContains(t, f.requireOutput("status", "contract version: 5"), "Warning")
}
