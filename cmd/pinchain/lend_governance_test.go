package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// formatSeparateKeyFlags returns the keys and roles of a deployment that no single key controls.
func (f *lendFixture) formatSeparateKeyFlags() string {
	return f.formatQuorumFlags() + fmt.Sprintf(" --cold-key %s --admin operator,0 --guardian 1 --price-feed %s,%s,%s",
		f.formatPublicKey(5), f.Accounts[6].Address, f.Accounts[7].Address, f.Accounts[8].Address)
}

func TestPublicNetworkRefusesEachWayForOneKeyToTakeTheFunds(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("deploy --custodian-key "+f.formatPublicKey(3)+f.formatNetworkFlags(), "Warning: a public network refuses this")
	f.setExternalNetwork(bitcoin.Mainnet)
	flags := f.formatNetworkFlags()
	deploy := "deploy" + f.formatSeparateKeyFlags() + flags
	for commandLine, expected := range map[string]string{
		deploy + " --price-quorum 1":                         "one feed sets the price",
		deploy + " --price-quorum 3":                         "one feed can stop the price",
		deploy + " --timelock 1h":                            "at least 6h0m0s",
		deploy + " --signer-threshold 1":                     "one key can spend every deposit",
		deploy + " --cold-threshold 1":                       "one key can spend every deposit",
		deploy + " --price-feed 0":                           "both admin and price-feed",
		deploy + " --guardian 0":                             "both admin and guardian",
		deploy + " --admin 0":                                "is given twice",
		strings.Replace(deploy, "operator,0", "operator", 1): "--admin has one account",
		strings.Replace(deploy, "--guardian", "--pauser", 1): "there is no --guardian",
	} {
		f.requireError(commandLine, expected)
	}
	require.NotContains(t, f.requireOutput(deploy+" --upgrader operator --mint 1=250", "contract:"), "Warning")
	f.requireOutput("status"+flags, "price-quorum: 2")
	f.requireOutput("balance 1"+flags, "250 DUSD")
	for _, commandLine := range []string{"configure --timelock 0", "configure --price-quorum 1", "grant admin 1", "grant price-feed 0", "add-custodian-key " + f.formatPublicKey(9)} {
		f.requireError(commandLine+flags, "refused on mainnet")
	}
	f.requireError("upgrade", "refused on mainnet") // The fixture's own deployment has neither a timelock nor a quorum.
	f.requireOutput("upgrade"+flags, "OperationScheduled")
}

func TestUpgradeOfVersion4TakesTheTokenFromItsOwner(t *testing.T) {
	f := newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion4)
	f.requireOutput("grant upgrader 1", "RoleGranted")
	f.requireError("upgrade --account 1", "transfer-token-ownership")
	f.requireError("transfer-token-ownership --account 1", "does not own the token")
	f.sendBatchFile("upgrade")
	f.requireOutput("mint 1", "TokensMinted")
	f.requireError("transfer-token-ownership", "no account owns it any more")
	f.requireOutput("revoke treasurer operator", "RoleRevoked")
	f.requireError("mint 1", "does not have the treasurer role")
}

func TestOperationsShowTheHolderOfAScheduledVault(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("configure --timelock 1h", "TimelockUpdated")
	f.requireOutput("open-vault 1", "OperationScheduled")
	f.requireOutput("operations", "initialHolder="+f.Accounts[2].Address.Hex())
}

func TestPendingChangesOfVaultTermsSetOnlyWhatTheyName(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("open-vault operator", "VaultOpened")
	f.requireOutput("configure --timelock 1h", "TimelockUpdated")
	commandLines := []string{"configure --debt-ceiling 5000", "configure --max-premium 40%", "configure --target-utilization 80%"}
	for _, commandLine := range commandLines {
		f.requireOutput(commandLine, "OperationScheduled")
	}
	f.AdvanceTime(time.Hour)
	for _, commandLine := range commandLines {
		f.requireOutput(commandLine, "OperationExecuted")
	}
	f.requireOutput("vault", "debt-ceiling: 5000 DUSD target-utilization: 80% max-premium: 40%")
}

func TestChangeOfGasGrantsKeepsTheLimitsThatItDoesNotName(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("configure-gas-grants 0.01 --daily-count 7", "minCollateralValue=0.001 coin maxDailyCount=7")
	f.requireOutput("configure-gas-grants 0.01 --min-collateral 0.5", "minCollateralValue=0.5 coin maxDailyCount=7")
	f.requireOutput("configure-gas-grants 0.02 --fund 1", "minCollateralValue=0.5 coin maxDailyCount=7")
}

func TestRepeatedAdditionOfAKeyAddsNoVersion(t *testing.T) {
	f := newLendFixture(t)
	commandLine := "add-custodian-key" + f.formatQuorumFlags()
	f.requireOutput(commandLine, "keyVersion=1")
	require.Equal(t, "The contract already has the key as version 1.", f.requireOutput(commandLine, ""))
}
