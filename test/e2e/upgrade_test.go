package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/audit/replay"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// recordedDevnet is the content of an archive of testdata/record-devnet.sh. Its clock was set to January 2024, so it resumes on any later date.
type recordedDevnet struct {
	directory string
	// receipts were read from the released binary, some time before the kill.
	receipts []struct {
		Receipt *types.Receipt
		Proof   []byte
	}
	// acknowledgedHashes has the transactions whose receipts a client verified, up to the kill.
	acknowledgedHashes []string
	// superfinalProofPath is the released binary's proof for the first of them.
	superfinalProofPath string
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

	recorded := recordedDevnet{directory: filepath.Join(command.Dir, "devnet"), superfinalProofPath: filepath.Join(command.Dir, "superfinal.proof")}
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

// requireSuperfinalProofs checks the released binary's proof, and one that the upgraded devnet exports for the same transaction.
func (r recordedDevnet) requireSuperfinalProofs(devnet *runningDevnet) {
	newProofPath := filepath.Join(devnet.t.TempDir(), "superfinal.proof")
	devnet.runCommand("verify", "transaction", r.acknowledgedHashes[0], "--export", newProofPath)
	for _, path := range []string{r.superfinalProofPath, newProofPath} {
		require.Contains(devnet.t, devnet.runCommand("verify", "proof", path), r.acknowledgedHashes[0])
	}
}

// activateCurrentRules proposes the change with limitFlags, and returns once the rules apply.
func (d *runningDevnet) activateCurrentRules(limitFlags ...string) {
	var operators []*operator
	for index := range 4 {
		operators = append(operators, &operator{t: d.t, configPath: d.getConfigPath(index)})
		waitForStatus(d.t, d.dialValidator(index), func(status pinapi.NodeStatus) bool {
			return status.ScriptIndexHeight != nil && *status.ScriptIndexHeight > 0
		})
	}
	node := d.dialValidator(0)
	require.Less(d.t, waitForStatus(d.t, node, func(pinapi.NodeStatus) bool { return true }).RulesVersion, uint32(protocol.CurrentRulesVersion))
	change := operators[0].proposeChange(append(limitFlags, "--rules-version", fmt.Sprint(protocol.CurrentRulesVersion))...)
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

func TestKilledDevnetOfTheThirdReleaseResumesAndReplays(t *testing.T) {
	checkUpgrade(t, "testdata/devnet-dc017e0.tar.zst")
}

// The stored blocks have rules version 4.
func TestKilledDevnetOfTheFourthReleaseResumesAndReplays(t *testing.T) {
	runInParallel(t)
	recorded := extractDevnet(t, "testdata/devnet-e5b9a898.tar.zst")
	for index := range 4 { // This release marks its directories, so the extracted ones count as a backup.
		runProgram(t, "pinchain", "recover", "resume-from-backup", "--config", (&runningDevnet{directory: layout.Directory(recorded.directory)}).getConfigPath(index))
	}
	devnet := startDevnet(t, recorded.directory)
	devnet.runCommand("sim", "set", "--block-interval", "300ms", "--fork-rate", "0")
	devnet.activateCurrentRules()
	recorded.requireHistory(devnet, devnet.repayLoan())
}

// repayLoan returns the verified receipt of a small repayment.
func (d *runningDevnet) repayLoan() *types.Receipt {
	hash := common.HexToHash(transactionHashPattern.FindString(d.runCommand("lend", "repay", "1")))
	receipt, err := d.dialValidator(0).GetVerifiedReceipt(d.t.Context(), hash)
	require.NoError(d.t, err)
	return receipt
}

// upgradeContract waits for the depth of the paid payout. It reissues the other, which was unpaid at the kill and which
// only the custodian of the old release could have paid before the upgrade.
func (d *runningDevnet) upgradeContract() {
	d.runCommand("lend", "pause")
	unpaid := regexp.MustCompile(`(\w+:\d+): it is p(?:ending|ayable)`).FindStringSubmatch(runFailingProgram(d.t, "pinchain", "lend", "upgrade", "--dir", string(d.directory)))
	require.NotNil(d.t, unpaid)
	d.runCommand("sim", "mine", fmt.Sprint(lend.SettlementDepth))
	waitForText(d.t, "<nil>", func() string {
		output, err := newCommand("pinchain", "lend", "upgrade", "--ignore-payout", unpaid[1], "--dir", string(d.directory)).CombinedOutput()
		return fmt.Sprint(string(output), err)
	})
	require.Regexp(d.t, fmt.Sprintf(`contract version:? +%d\n`, lend.ContractVersion), d.runCommand("lend", "status"))
	d.runCommand("lend", "reissue-payout", unpaid[1])
	d.runCommand("lend", "unpause")
}

// migrateToQuorum moves the deposits of the three loans. The running custodian signs with the old key.
func (d *runningDevnet) migrateToQuorum() {
	args, keys := []string{"lend", "add-custodian-key"}, lendtest.DeriveKeys(0).Set
	for flag, quorum := range map[string]lend.Quorum{"--signer-key": keys.Signers, "--cold-key": keys.Cold} {
		for _, key := range quorum.Keys {
			args = append(args, flag, fmt.Sprintf("%x", key.SerializeCompressed()))
		}
	}
	d.runCommand(args...)
	require.Regexp(d.t, `migrations ordered: +3`, d.runCommand("lend", "migrate"))
	d.waitForReconciliation("held: 3, with 2.99998416 coin paid: 3, with 3 coin migrated: 3, with 3 coin The loan book agrees")
	require.Contains(d.t, d.runCommand("lend", "keys"), keys.String())
}

// waitForReconciliation ignores the payouts that became overdue during the upgrade.
func (d *runningDevnet) waitForReconciliation(expected string) {
	waitForText(d.t, expected, func() string {
		output, _ := newCommand("pinchain", "lend", "reconcile", "--dir", string(d.directory)).CombinedOutput()
		return strings.Join(strings.Fields(string(output)), " ")
	})
}

// requireScriptIndex checks the index that node has built from the old release's data: the payout of released is among the payee's outputs.
func requireScriptIndex(t *testing.T, node *client.Client, released pinapi.Outpoint) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		id := bitcoin.NewOutputID(wire.OutPoint{Hash: bitcoin.FromDisplayOrder(released.Txid), Index: released.Vout})
		answer, err := node.GetSpender(t.Context(), common.Hash(id), pinapi.AtLatest())
		require.NoError(collect, err)
		require.NotNil(collect, answer.Spender)
		page, err := node.ListOutputs(t.Context(), payeeAddress, nil, pinapi.MaxListedOutputs, pinapi.AtLatest())
		require.NoError(collect, err)
		require.True(collect, slices.ContainsFunc(page.Outputs, func(output pinapi.ListedOutput) bool { return output.Txid == answer.Spender.Txid }))
	}, waitTimeout, pollInterval)
}

// checkUpgrade follows the steps of CHANGELOG.md on the devnet in archivePath.
func checkUpgrade(t *testing.T, archivePath string) {
	runInParallel(t)
	recorded := extractDevnet(t, archivePath)
	devnet := startDevnet(t, recorded.directory, "--custodian")

	// A loan of the old contract is repaid, and a new deposit is credited.
	receipt := devnet.repayLoan()
	outpoint := outpointPattern.FindString(devnet.runCommand("sim", "pay", externalAddressPattern.FindString(devnet.runCommand("lend", "address")), "1"))
	devnet.runCommand("sim", "set", "--block-interval", "300ms", "--fork-rate", "0")
	devnet.runCommand("lend", "claim", outpoint, "--wait", "--timeout", waitTimeout.String())
	require.Greater(t, receipt.EffectiveGasPrice.Uint64(), protocol.GetCurrentRules().MinBaseFee)

	devnet.activateCurrentRules("--transaction-bytes", "1572864")
	devnet.upgradeContract()
	receipt = devnet.repayLoan()

	// The second payout was unpaid at the kill, and a new one follows the upgrade.
	devnet.runCommand("lend", "release", outpoint, payeeAddress, "--wait")
	devnet.waitForReconciliation("held: 3, with 3 coin paid: 3, with 3 coin The loan book agrees")
	devnet.migrateToQuorum()
	custodianLog, err := os.ReadFile(filepath.Join(devnet.directory.CustodianDirectory(), "custodian.log"))
	require.NoError(t, err)
	require.NotRegexp(t, "state file is unusable|a deposit is stolen", string(custodianLog))

	for _, index := range checkedValidatorIndexes {
		requireScriptIndex(t, devnet.dialValidator(index), parseOutpoint(t, outpoint))
	}
	recorded.requireHistory(devnet, receipt)
}

// Validator 3 was killed first, so it has to fetch blocks of the old rules.
var checkedValidatorIndexes = []int{0, 3}

// requireHistory checks the recorded receipts and proofs, stops devnet, and replays it from genesis up to the block of receipt.
func (r recordedDevnet) requireHistory(devnet *runningDevnet, receipt *types.Receipt) {
	t := devnet.t
	for _, index := range checkedValidatorIndexes {
		node := devnet.dialValidator(index)
		waitForStatus(t, node, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight >= receipt.BlockNumber.Uint64() })
		r.requireReceipts(t, node)
	}
	require.Contains(t, devnet.runCommand("verify"), "agrees with the external chain")
	r.requireSuperfinalProofs(devnet)

	require.NoError(t, devnet.stop(syscall.SIGTERM))
	for _, index := range checkedValidatorIndexes {
		reportPath := filepath.Join(t.TempDir(), "report.json")
		runProgram(t, "pinchain", "replay", "--config", devnet.getConfigPath(index), "--report", reportPath)
		var result replay.Result
		require.NoError(t, configfile.ReadJSON(reportPath, &result))
		require.GreaterOrEqual(t, uint64(min(result.StoredHeight, result.CertifiedHeight)), receipt.BlockNumber.Uint64())
		require.NotZero(t, result.ReorgCount)
	}
}
