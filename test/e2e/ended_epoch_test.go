package e2e

import (
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
)

// refusalDuration is how long a test watches a node that must not answer, once that node certifies blocks.
const refusalDuration = 10 * time.Second

// retireSoleValidator replaces the key of the only validator, and returns a stopped copy of it from before the change.
// The change is superfinal, and the true network is running.
func (n *lenderNetwork) retireSoleValidator() copiedNode {
	process.Stop(n.lending.Validators[0].Process)
	retiredDirectory := filepath.Join(n.t.TempDir(), "retired")
	require.NoError(n.t, exec.Command("cp", "-a", n.directory.ValidatorDirectory(0), retiredDirectory).Run())
	retired := n.configureNode(retiredDirectory, func(*node.Config) {})
	runProgram(n.t, "pinchain", "recover", "resume-from-backup", "--config", retired.configPath)
	startNodeProcess(n.t, n.getConfigPath(0))
	n.waitForLaggedPin(n.validator)
	rotateKeys(n.t, n.directory, 1)
	n.mineUntilSuperfinal(n.validator, n.waitForLaggedPin(n.validator).CertifiedHeight+1)
	return retired
}

// signTransfer returns the first transaction of an account that nothing else uses.
func (n *lenderNetwork) signTransfer() *types.Transaction {
	return types.MustSignNewTx(n.lending.Keys["3"], n.validator.Verifier().Signer(), &types.DynamicFeeTx{
		Gas: params.TxGas, GasFeeCap: big.NewInt(10 * params.GWei), To: &common.Address{1},
	})
}

func TestNodeInAnEndedEpochGivesNoReceiptWithoutItsExternalPeer(t *testing.T) {
	n := startLenderNetwork(t, func(*node.Config) {})
	retired := n.retireSoleValidator()
	unusedAddresses, err := process.ReserveAddresses(1)
	require.NoError(t, err)
	retired.External.Peers = unusedAddresses
	require.NoError(t, configfile.WriteTOML(retired.configPath, retired.Config, 0o600))
	_, retiredNode := retired.startNode(t)
	require.Eventually(t, func() bool {
		status, err := retiredNode.GetStatus(t.Context())
		return err == nil && status.CertifiedHeight > 0
	}, waitTimeout, pollInterval, "the node votes while it waits")

	transaction := n.signTransfer()
	for deadline := time.Now().Add(refusalDuration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if _, err := retiredNode.SendTransactionVerified(t.Context(), transaction); err == nil {
			_, err := n.validator.GetVerifiedReceipt(t.Context(), transaction.Hash())
			require.FailNow(t, "the ended epoch gave a verified receipt", "the true network answers: %v", err)
		} else {
			require.True(t, client.IsSyncing(err), "%v", err)
		}
	}
	waitForText(t, "0 of 1 external peers are connected", func() string {
		output := runFailingProgram(t, "pinchain", "status", "--config", retired.configPath)
		if !strings.Contains(output, "pinchain recover skip-end-scan") {
			return ""
		}
		return output
	})
	runProgram(t, "pinchain", "recover", "skip-end-scan", "--config", retired.configPath)
	waitForStatus(t, retiredNode, isCurrent)
}

func TestSnapshotFromRetiredKeysGivesNoAnswer(t *testing.T) {
	runInParallel(t)
	const joiner = 3
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {})
	n.configureSnapshotRoute(joiner)
	n.killValidator(joiner, "data", "derived")
	settings := powsim.DefaultSettings()
	settings.BlockInterval, settings.TransactionsPerBlock, settings.ForkRate = 200*time.Millisecond, 1, 0
	require.NoError(t, n.Simulator.Controller().Configure(t.Context(), settings))
	mineAndPin := func(blockCount int) {
		tip, err := n.Simulator.Controller().Mine(t.Context(), blockCount)
		require.NoError(t, err)
		n.waitUntil(0, func(status pinapi.NodeStatus) bool { return status.Pin.Height >= uint32(tip.Height) })
	}
	mineAndPin(1100) // Before a snapshot, a node downloads 1,024 external blocks.
	backups := t.TempDir()
	for index := range joiner {
		n.killValidator(index)
		require.NoError(t, exec.Command("cp", "-a", n.getPath(index), backups).Run())
		n.startValidator(index)
	}
	n.waitUntil(0, isCurrent)
	rotateKeys(t, n.Directory, joiner)
	receipt := n.sendTransfer(0)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight >= receipt.BlockNumber.Uint64() })

	// The retired keys continue from before the change, until the anchors of the true network are below the blocks of a snapshot.
	for index := range joiner {
		n.killValidator(index, ".")
	}
	for index := range joiner {
		require.NoError(t, os.Rename(filepath.Join(backups, filepath.Base(n.getPath(index))), n.getPath(index)))
		config, err := node.LoadConfig(n.getPath(index, "node.toml"))
		require.NoError(t, err)
		copiedNode{Config: config, configPath: n.getPath(index, "node.toml")}.ignoreEndAnchors(t)
		runProgram(t, "pinchain", append(n.listRecoverArguments(index, "resume-from-backup"), "--absent", protocol.FormatValidatorName(joiner))...)
		n.startValidator(index)
	}
	network, err := protocol.LoadNetwork(n.Directory.GenesisPath())
	require.NoError(t, err)
	mineAndPin(int(network.External.SpentWindow) + 40)
	n.waitForBlocks(0, missedBlockCount)

	n.startValidator(joiner)
	status := n.waitUntil(joiner, func(pinapi.NodeStatus) bool {
		_, err := n.Validators[joiner].Client.GetVerifiedReceipt(t.Context(), receipt.TxHash)
		require.True(t, client.IsSyncing(err), "the answer for a superfinal transaction is %v", err)
		return strings.Contains(err.Error(), endscan.ErrEpochEnded.Error())
	})
	require.Positive(t, status.Sync.SnapshotHeight)
}

func TestLendRefusesANewReceiptOfAnEndedEpoch(t *testing.T) {
	n := startLenderNetwork(t, func(*node.Config) {})
	oldHash := transactionHashPattern.FindString(n.runLend("configure", "--max-pin-age", "2h"))
	retired := n.retireSoleValidator()
	retired.ignoreEndAnchors(t)
	_, retiredNode := retired.startNode(t)
	waitForStatus(t, retiredNode, isCurrent)
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	n.runCommand("verify", "--export-checkpoint", checkpointPath)

	// This client has no store, and learns of the change from its other node.
	verifier := retiredNode.Verifier().CopyAtGenesis()
	nodes, err := client.NewMultiClient([]string{retired.url, n.lending.Validators[0].RPCURL}, verifier, 1)
	require.NoError(t, err)
	defer nodes.Close()
	require.ErrorIs(t, nodes.CallNode(t.Context(), client.Route{NodeIndexes: []int{0}}, func(_ int, connection *client.Client) error {
		_, err := connection.SendTransactionVerified(t.Context(), n.signTransfer())
		return err
	}), client.ErrInvalidProof)
	require.NoError(t, nodes.CallNode(t.Context(), client.Route{NodeIndexes: []int{1}}, func(_ int, connection *client.Client) error {
		_, err := connection.GetVerifiedReceipt(t.Context(), common.HexToHash(oldHash))
		return err
	}), "a receipt from before the change")

	n.runLend("price", "35000") // It stores the current epoch.
	for _, flags := range [][]string{nil, {"--epoch-dir", t.TempDir(), "--checkpoint", checkpointPath}} {
		waitForText(t, client.ErrInvalidProof.Error(), func() string {
			return n.runFailingLend(append([]string{"price", "36000", "--rpc", retired.url, "--timeout", "3s"}, flags...)...)
		})
	}
}
