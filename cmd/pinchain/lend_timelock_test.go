package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

func (f *lendFixture) formatQuorumFlags() string {
	return fmt.Sprintf(" --signer-key %s,%s --signer-key %s --cold-key %s", f.formatPublicKey(0), f.formatPublicKey(1), f.formatPublicKey(2), f.formatPublicKey(4))
}

// formatNetworkFlags returns the flags of a new deployment outside a devnet.
func (f *lendFixture) formatNetworkFlags() string {
	return " --genesis " + prooftest.WriteGenesis(f.t, f.Network) + " --deployment " + filepath.Join(f.t.TempDir(), "lend.json")
}

func (f *lendFixture) requireError(commandLine, expected string) {
	f.t.Helper()
	_, err := f.runCommand(commandLine)
	require.ErrorContains(f.t, err, expected)
}

func TestDeployOutsideADevnetHasATimelockAndNoUpgraderByDefault(t *testing.T) {
	f := newLendFixture(t)
	flags := f.formatNetworkFlags()
	f.requireOutput("deploy --price 50000 --custodian-key "+f.formatPublicKey(3)+flags, "upgrader: []")
	f.requireOutput("status"+flags, "timelock: 9m36s")
	f.requireOutput("price 40000"+flags, "PriceUpdated")
	f.requireError("upgrade"+flags, "does not have the upgrader role")
	f.requireOutput("grant upgrader operator"+flags, "Nothing has changed yet")
}

func TestDeployGivesEachNamedRoleAway(t *testing.T) {
	f := newLendFixture(t)
	flags := f.formatNetworkFlags()
	f.requireOutput("deploy --admin 0 --guardian 1 --treasurer 1 --price-feed 1,operator --price-quorum 2 --fee-rate-bounds 7..9"+f.formatQuorumFlags()+flags, "contract:")
	require.Contains(t, f.requireOutput("status"+flags, "fee rate: 7 "), "fee-rate-bounds: 7..9 price-quorum: 2")
	f.requireError("revoke pauser operator"+flags, "does not have the admin role")
	f.requireError("mint 1"+flags, "does not have the treasurer role")
	f.requireOutput("mint 1 --account 1"+flags, "Nothing has changed yet")
	require.NotContains(t, f.requireOutput("price 40000"+flags, "PriceReported"), "PriceUpdated")
	f.requireOutput("price 40000 --account 1"+flags, "PriceUpdated")
	f.requireError("price 5 --force --account 0"+flags, "ForcedPriceNotApproved")
	f.requireOutput("price 5 --approve"+flags, "ForcedPriceApproved")
	f.requireOutput("price 5 --force --account 0"+flags, "PriceUpdated")
}

func TestRepeatedCommandExecutesItsScheduledOperation(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("configure --max-pin-age 2h --timelock 1h", "TimelockUpdated")
	oldAddress := f.requireOutput("address", "bcrt1q")
	commandLines := []string{"add-custodian-key" + f.formatQuorumFlags(), "configure --interest-rate 9% --max-price-change 20%", "upgrade"}
	for _, commandLine := range append(commandLines, "grant admin 1") {
		f.requireOutput(commandLine, "Repeat the command after")
		f.requireError(commandLine, "OperationNotReady")
	}
	match := regexp.MustCompile(`(\w{64}) \S+ \S+ \S+ grantRole role=admin`).FindStringSubmatch(f.requireOutput("operations", "upgradeToAndCall"))
	require.NotNil(t, match)
	f.requireOutput("cancel "+match[1], "OperationCanceled")
	require.Equal(t, oldAddress, f.requireOutput("address", "bcrt1q"))

	f.AdvanceTime(time.Hour)
	for _, commandLine := range commandLines {
		require.NotContains(t, f.requireOutput(commandLine, "OperationExecuted"), "OperationScheduled")
	}
	require.Equal(t, "OPERATION ID SENDER READY EXPIRES CALL", f.requireOutput("operations", ""))
	f.requireOutput("claim "+f.payDepositAddress(6), "DepositCredited")
	require.NotEqual(t, oldAddress, f.requireOutput("address", "bcrt1q"))
}

// sendBatchFile sends, as the operator, the calls that account 1 prints for commandLine.
func (f *lendFixture) sendBatchFile(commandLine string) {
	f.t.Helper()
	output, err := f.runAtNodes(commandLine+" --safe operator --account 1", f)
	require.NoError(f.t, err)
	var file struct {
		ChainID      string
		Transactions []struct {
			To   *common.Address
			Data hexutil.Bytes
		}
	}
	require.NoError(f.t, json.Unmarshal([]byte(output), &file))
	require.Equal(f.t, fmt.Sprint(f.Network.ChainID), file.ChainID)
	for _, call := range file.Transactions {
		require.Equal(f.t, types.ReceiptStatusSuccessful, f.ExecuteCalls(0, call.To, call.Data)[0].Status)
	}
}

func TestOperatorCommandsPrintBatchFilesForASafe(t *testing.T) {
	f := newLendFixture(t)
	f.creditDeposit()
	addKey := "add-custodian-key" + f.formatQuorumFlags()
	for _, commandLine := range []string{"mint 5", "fund 5", "withdraw 2", "price 45000", "fee-rate 8", "grant guardian 1", "upgrade", addKey} {
		f.sendBatchFile(commandLine)
	}
	f.requireOutput(addKey+" --safe operator --account 1", "the deployment record now lists it")
	for _, commandLine := range []string{"retire-custodian-key 0", "migrate", "pause", "configure --interest-rate 9% --timelock 1h"} {
		f.sendBatchFile(commandLine)
	}
	require.Regexp(t, "paused: true pool: 100003 DUSD price: 45000 .* fee rate: 8 .* interest-rate: 9% .* timelock: 1h", f.requireOutput("status", ""))
	f.requireOutput("balance operator", "2 DUSD")
	f.requireOutput("keys", "0 true 0 0 coin 1 ")
}
