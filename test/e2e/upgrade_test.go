package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/audit/replay"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// recordedDevnet is the content of an archive of testdata/record-devnet.sh.
type recordedDevnet struct {
	directory string
	// receipts were read from the released binary, some time before the kill.
	receipts []struct {
		Receipt *types.Receipt
		Proof   []byte
	}
	// acknowledgedHashes has the transactions whose receipts a client verified, up to the kill.
	acknowledgedHashes []string
}

func extractDevnet(t *testing.T, archivePath string) recordedDevnet {
	archive, err := os.Open(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	decoder, err := zstd.NewReader(archive)
	require.NoError(t, err)
	defer decoder.Close()
	command := exec.Command("tar", "-xf", "-")
	command.Dir, command.Stdin, command.Stderr = t.TempDir(), decoder, t.Output()
	require.NoError(t, command.Run())

	recorded := recordedDevnet{directory: filepath.Join(command.Dir, "devnet")}
	receipts, err := os.ReadFile(filepath.Join(command.Dir, "receipts.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(receipts, &recorded.receipts))
	acknowledged, err := os.ReadFile(filepath.Join(command.Dir, "acknowledged.txt"))
	require.NoError(t, err)
	recorded.acknowledgedHashes = transactionHashPattern.FindAllString(string(acknowledged), -1)
	require.NotEmpty(t, recorded.receipts)
	require.Greater(t, len(recorded.acknowledgedHashes), len(recorded.receipts))
	return recorded
}

func (r recordedDevnet) requireReceipts(t *testing.T, node *client.Client) {
	for _, hash := range r.acknowledgedHashes {
		_, err := node.GetVerifiedReceipt(t.Context(), common.HexToHash(hash))
		require.NoError(t, err)
	}
	for _, expected := range r.receipts {
		served, err := node.TransactionReceipt(t.Context(), expected.Receipt.TxHash)
		require.NoError(t, err)
		require.Equal(t, expected.Receipt, served)
		fromOldProof, err := node.Verifier().VerifyReceipt(served.TxHash, expected.Proof)
		require.NoError(t, err)
		fromNewProof, err := node.GetVerifiedReceipt(t.Context(), served.TxHash)
		require.NoError(t, err)
		require.Equal(t, fromOldProof, fromNewProof)
	}
}

// activateCurrentRules follows "Rolling upgrade" in docs/operations.md, and returns once the rules apply.
func (d *runningDevnet) activateCurrentRules() {
	var operators []*operator
	for index := range 4 {
		operators = append(operators, &operator{t: d.t, configPath: d.getConfigPath(index)})
	}
	node := d.dialValidator(0)
	require.Less(d.t, waitForStatus(d.t, node, func(pinapi.NodeStatus) bool { return true }).RulesVersion, uint32(protocol.CurrentRulesVersion))
	change := operators[0].proposeChange("--rules-version", fmt.Sprint(protocol.CurrentRulesVersion))
	// If its recorded port is in use, the validator with the replaced key is unreachable for the probe.
	operators[0].waitForCheck(change, `Ready +[34] of 4`)
	change.addSignatures(operators[1:]...)
	operators[0].runNetworkCommand(change.listSubmitArguments()...)
	waitForStatus(d.t, node, func(status pinapi.NodeStatus) bool {
		return status.RulesVersion == uint32(protocol.CurrentRulesVersion)
	})
}

func TestKilledDevnetOfTheFirstReleaseResumesAndReplays(t *testing.T) {
	checkUpgrade(t, "testdata/devnet-0.1.0.tar.zst")
}

func TestKilledDevnetOfTheSecondReleaseResumesAndReplays(t *testing.T) {
	checkUpgrade(t, "testdata/devnet-171c36d.tar.zst")
}

// checkUpgrade follows the steps of CHANGELOG.md on the devnet in archivePath.
func checkUpgrade(t *testing.T, archivePath string) {
	runInParallel(t)
	recorded := extractDevnet(t, archivePath)
	devnet := startDevnet(t, recorded.directory, "--custodian")

	// A loan of the old contract is repaid, and a new deposit is credited.
	repayment := common.HexToHash(transactionHashPattern.FindString(devnet.runCommand("lend", "repay", "1")))
	outpoint := outpointPattern.FindString(devnet.runCommand("sim", "pay", externalAddressPattern.FindString(devnet.runCommand("lend", "address")), "1"))
	devnet.runCommand("sim", "set", "--block-interval", "300ms", "--fork-rate", "0")
	devnet.waitForDepositState(outpoint, "credited")
	receipt, err := devnet.dialValidator(0).GetVerifiedReceipt(t.Context(), repayment)
	require.NoError(t, err)
	require.Greater(t, receipt.EffectiveGasPrice.Uint64(), protocol.GetCurrentRules().MinBaseFee)

	devnet.activateCurrentRules()
	devnet.runCommand("lend", "upgrade")
	require.Regexp(t, `contract version:? +3\n`, devnet.runCommand("lend", "status"))
	repayment = common.HexToHash(transactionHashPattern.FindString(devnet.runCommand("lend", "repay", "1")))
	receipt, err = devnet.dialValidator(0).GetVerifiedReceipt(t.Context(), repayment)
	require.NoError(t, err)

	// The second payout was unpaid at the kill, and a new one follows the upgrade.
	devnet.runCommand("lend", "release", outpoint, payeeAddress, "--wait")
	waitForText(t, "held: 3, with 3 coin paid: 3, with 3 coin The loan book agrees", func() string { return strings.Join(strings.Fields(devnet.runCommand("lend", "reconcile")), " ") })

	// Validator 3 was killed first, so it has to fetch blocks of the old rules.
	validatorIndexes := []int{0, 3}
	for _, index := range validatorIndexes {
		node := devnet.dialValidator(index)
		waitForStatus(t, node, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight >= receipt.BlockNumber.Uint64() })
		recorded.requireReceipts(t, node)
	}
	require.Contains(t, devnet.runCommand("verify"), "agrees with the external chain")

	require.NoError(t, devnet.stop(syscall.SIGTERM))
	for _, index := range validatorIndexes {
		reportPath := filepath.Join(t.TempDir(), "report.json")
		runProgram(t, "pinchain", "replay", "--config", devnet.getConfigPath(index), "--report", reportPath)
		var result replay.Result
		require.NoError(t, configfile.ReadJSON(reportPath, &result))
		require.GreaterOrEqual(t, uint64(min(result.StoredHeight, result.CertifiedHeight)), receipt.BlockNumber.Uint64())
		require.NotZero(t, result.ReorgCount)
	}
}
