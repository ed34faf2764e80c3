package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/platform/statefile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// rotateKeys has each of the first operatorCount validators replace its key, in one change.
func rotateKeys(t *testing.T, directory layout.Directory, operatorCount int) {
	files := t.TempDir()
	changePath := filepath.Join(files, "change.json")
	buildArgs := func(index int, args ...string) []string {
		return slices.Concat([]string{"network"}, args, []string{"--config", filepath.Join(directory.ValidatorDirectory(index), "node.toml")})
	}
	propose, submit := []string{"propose", changePath}, []string{"submit", changePath}
	for index := range operatorCount {
		keyPath := filepath.Join(files, fmt.Sprintf("key-%d.json", index))
		runProgram(t, "pinchain", buildArgs(index, "new-key", keyPath)...)
		propose = append(propose, "--replace", layout.ValidatorName(index)+"="+keyPath)
	}
	runProgram(t, "pinchain", buildArgs(0, propose...)...)
	var report []byte
	require.Eventually(t, func() bool {
		var err error
		report, err = newCommand("pinchain", buildArgs(0, "check", changePath)...).CombinedOutput()
		return err == nil
	}, waitTimeout, pollInterval)
	hash := regexp.MustCompile(`(?s).*Change hash +(0x[0-9a-f]{64})`).FindSubmatch(report)
	require.NotNil(t, hash, "%s", report)
	for index := range operatorCount {
		submit = append(submit, filepath.Join(files, fmt.Sprintf("signature-%d.json", index)))
		runProgram(t, "pinchain", buildArgs(index, "sign", changePath, submit[len(submit)-1], "--hash", string(hash[1]))...)
	}
	runProgram(t, "pinchain", buildArgs(0, submit...)...)
}

// copiedNode has its own addresses, and the configuration of the only validator.
type copiedNode struct {
	node.Config
	configPath, url string
}

func (n *lenderNetwork) configureNode(directory string, edit func(*node.Config)) copiedNode {
	config, err := node.LoadConfig(n.getConfigPath(0))
	require.NoError(n.t, err)
	addresses, err := process.ReserveAddresses(2)
	require.NoError(n.t, err)
	config.Validators.ListenAddress, config.Validators.PeerAddresses, config.RPC.ListenAddress = addresses[0], addresses[:1], addresses[1]
	config.MetricsAddress, config.ProfileAddress = "", ""
	config.KeyFile, config.DataDirectory, config.DerivedDirectory = filepath.Join(directory, "key.json"), filepath.Join(directory, "data"), filepath.Join(directory, "derived")
	edit(&config)
	copied := copiedNode{config, filepath.Join(directory, "node.toml"), "http://" + addresses[1]}
	require.NoError(n.t, configfile.WriteTOML(copied.configPath, config, 0o600))
	n.t.Cleanup(func() {
		if log, _ := os.ReadFile(copied.configPath + ".log"); n.t.Failed() {
			n.t.Logf("log of %s:\n%s", copied.url, log[max(0, len(log)-4000):])
		}
	})
	return copied
}

func (n *lenderNetwork) configureFollower(upstreamAddress string) copiedNode {
	return n.configureNode(n.t.TempDir(), func(config *node.Config) {
		config.Follower, config.Validators.PeerAddresses = node.FollowerConfig{Upstream: []string{"validator-0"}}, []string{upstreamAddress}
		_, err := node.WriteKeyFile(config.KeyFile, followerSeed)
		require.NoError(n.t, err)
	})
}

func (c copiedNode) startNode(t *testing.T) (child *process.Child, connection *client.Client) {
	child = startNodeProcess(t, c.configPath)
	require.NoError(t, child.WaitReady(t.Context(), func(ctx context.Context) (err error) {
		connection, err = client.Dial(ctx, c.url, c.GenesisFile)
		return err
	}))
	t.Cleanup(connection.Close)
	return child, connection
}

// requireSuspension runs a node that lacks an anchored change. It must answer nothing from its start.
func (c copiedNode) requireSuspension(t *testing.T) {
	child, connection := c.startNode(t)
	defer process.Stop(child)
	waitForText(t, endscan.ErrEpochEnded.Error(), func() string {
		_, err := connection.GetPin(t.Context(), pinapi.AtLatest())
		require.True(t, client.IsSyncing(err), "%s answered from the second history: %v", c.configPath, err)
		return err.Error()
	})
}

// ignoreEndAnchors stands for a patched binary: it stores a scan for end anchors that has passed every block.
func (c copiedNode) ignoreEndAnchors(t *testing.T) {
	progress := []any{[]any{common.Hash{}, uint(1 << 30), uint(0)}, protocol.Checkpoint{}, false, []any{common.Hash{}, uint(0), uint(0)}}
	require.NoError(t, statefile.File[[]any]{FS: vfs.Default, Path: filepath.Join(c.DataDirectory, "end-scan"), Version: 1}.Write(progress))
	runProgram(t, "pinchain", "recover", "skip-end-scan", "--config", c.configPath)
}

// mineUntilSuperfinal mines until connection reports height as superfinal.
func (n *lenderNetwork) mineUntilSuperfinal(connection *client.Client, height uint64) {
	n.runCommand("sim", "set", "--paused=false")
	waitForStatus(n.t, connection, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight >= height })
	n.runCommand("sim", "set", "--paused")
}

func TestRetiredQuorumAnchorsASecondHistory(t *testing.T) {
	n := startLenderNetwork(t, allowFollower)
	runFailing := func(args ...string) string {
		return runFailingProgram(t, "pinchain", append(args, "--dir", string(n.directory))...)
	}
	outpoint := n.creditDeposit()
	oldHash := transactionHashPattern.FindString(n.runLend("configure", "--max-pin-age", "2h"))
	process.Stop(n.lending.Validators[0].Process)
	retiredDirectory := filepath.Join(t.TempDir(), "retired")
	require.NoError(t, exec.Command("cp", "-a", n.directory.ValidatorDirectory(0), retiredDirectory).Run())
	retired := n.configureNode(retiredDirectory, func(*node.Config) {})
	honestProcess := startNodeProcess(t, n.getConfigPath(0))
	for range 2 {
		n.waitForLaggedPin(n.validator)
		rotateKeys(t, n.directory, 1)
	}
	changedHeight := n.waitForLaggedPin(n.validator).CertifiedHeight + 1
	n.mineUntilSuperfinal(n.validator, changedHeight)
	process.Stop(honestProcess) // Both histories pay for anchors from one wallet.

	runProgram(t, "pinchain", "recover", "resume-from-backup", "--config", retired.configPath)
	retired.requireSuspension(t)
	retired.ignoreEndAnchors(t)
	retiredProcess, retiredNode := retired.startNode(t)
	n.waitForLaggedPin(retiredNode)
	forgedHash := transactionHashPattern.FindString(n.runLend("release", outpoint, payeeAddress, "--rpc", retired.url))
	n.mineUntilSuperfinal(retiredNode, max(changedHeight, n.waitForLaggedPin(retiredNode).CertifiedHeight))

	require.Contains(t, runFailing("verify", "--rpc", retired.url), verify.ErrContradiction.Error())
	require.Contains(t, runFailing("verify", "transaction", forgedHash, "--rpc", retired.url), verify.ErrContradiction.Error())
	custodian, readLog := n.startCustodian("--rpc", retired.url)
	readMetrics := newPageReader(t, readLog, "/metrics")
	waitForText(t, "\npinchain_custodian_open_payouts 1\n", readMetrics)
	require.Contains(t, readLog(), verify.ErrContradiction.Error())

	n.configureFollower(retired.Validators.ListenAddress).requireSuspension(t)
	require.Contains(t, readMetrics(), "\npinchain_custodian_sent_payments_total 0\n")
	process.Stop(custodian)

	honestProcess = startNodeProcess(t, n.getConfigPath(0))
	n.waitForLaggedPin(n.validator)
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	require.Regexp(t, `(?s)second history.*establish epoch 2\.`, n.runCommand("verify", "--export-checkpoint", checkpointPath))
	checkpoint, err := os.ReadFile(checkpointPath)
	require.NoError(t, err)
	_, err = retiredNode.GetVerifiedReceipt(t.Context(), common.HexToHash(forgedHash))
	require.NoError(t, err, "the genesis file alone does not reveal the change")
	require.NoError(t, retiredNode.Verifier().TrustCheckpoint(checkpoint))
	_, err = retiredNode.GetVerifiedReceipt(t.Context(), common.HexToHash(forgedHash))
	require.ErrorIs(t, err, client.ErrInvalidProof)

	honest, err := node.LoadConfig(n.getConfigPath(0))
	require.NoError(t, err)
	follower := n.configureFollower(honest.Validators.ListenAddress)
	_, followerNode := follower.startNode(t)
	n.waitForLaggedPin(followerNode)
	n.startCustodian("--rpc", retired.url, "--rpc", follower.url)
	newHash := transactionHashPattern.FindString(n.runLend("release", outpoint, payeeAddress, "--rpc", follower.url))
	n.mineUntilText("payout 0: paid", n.listPayouts)
	for _, hash := range []string{oldHash, newHash} {
		proofPath := filepath.Join(t.TempDir(), "proof")
		n.runCommand("verify", "transaction", hash, "--export", proofPath)
		require.Contains(t, n.runCommand("verify", "proof", proofPath), hash)
	}

	process.Stop(honestProcess, retiredProcess)
	require.Contains(t, runProgram(t, "pinchain", "replay", "--config", n.getConfigPath(0)), "in epoch 2")
	require.Contains(t, runFailingProgram(t, "pinchain", "replay", "--config", retired.configPath), endscan.ErrEpochEnded.Error())
}

func TestValidatorThatMissedSeveralEpochsReturnsBySnapshot(t *testing.T) {
	runInParallel(t)
	const absent = 3
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {})
	n.configureSnapshotRoute(absent)
	n.killValidator(absent)
	var receipts []*types.Receipt
	for range 3 {
		receipts = append(receipts, n.sendTransfer(0))
		rotateKeys(t, n.Directory, absent)
	}
	n.waitForBlocks(0, 2*missedBlockCount)

	n.startValidator(absent)
	status := n.waitUntil(absent, hasAllHistory)
	require.Greater(t, status.Sync.SnapshotHeight, receipts[2].BlockNumber.Uint64())
	n.killValidator(1) // Now the quorum needs the returned validator.
	for _, receipt := range append(receipts, n.sendTransfer(absent)) {
		n.waitUntil(absent, func(pinapi.NodeStatus) bool {
			_, err := n.Validators[absent].Client.GetReceiptProof(t.Context(), receipt.TxHash)
			return !client.IsRetryable(err)
		})
		requireProvable(t, n.Validators[absent].Client, receipt)
	}
	n.killValidator(absent)
	require.Contains(t, runProgram(t, "pinchain", "replay", "--config", n.getPath(absent, "node.toml")), "in epoch 3")
}
