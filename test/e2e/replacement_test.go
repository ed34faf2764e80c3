package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

var followerSeed = [32]byte{1}

func allowFollower(config *node.Config) {
	config.Follower.AllowedKeys = []hexutil.Bytes{protocol.DeriveValidatorKeys(followerSeed).Validator().IdentityKey}
}

type runningFollower struct {
	*client.Client
	process    *process.Child
	configPath string
}

// startFollower follows validators 0 and 1, which must be configured with allowFollower.
func (n *syncNetwork) startFollower() (follower runningFollower) {
	upstream, err := node.LoadConfig(n.getPath(0, "node.toml"))
	require.NoError(n.t, err)
	addresses, err := process.ReserveAddresses(1)
	require.NoError(n.t, err)
	config, directory := node.DefaultConfig(), n.t.TempDir()
	config.GenesisFile, config.External, config.Validators.PeerAddresses = upstream.GenesisFile, upstream.External, upstream.Validators.PeerAddresses
	config.Follower.Upstream, config.RPC.ListenAddress = []string{"validator-0", "validator-1"}, addresses[0]
	_, err = node.WriteKeyFile(filepath.Join(directory, config.KeyFile), followerSeed)
	require.NoError(n.t, err)
	follower.configPath = filepath.Join(directory, "node.toml")
	require.NoError(n.t, configfile.WriteTOML(follower.configPath, config, 0o600))
	follower.process = startNodeProcess(n.t, follower.configPath)
	n.t.Cleanup(func() {
		if log, _ := os.ReadFile(follower.configPath + ".log"); n.t.Failed() {
			n.t.Logf("log of the follower:\n%s", log[max(0, len(log)-4000):])
		}
	})
	waitForLogMatch(n.t, follower.configPath, regexp.MustCompile("follower started"))
	follower.Client, err = client.Dial(n.t.Context(), "http://"+addresses[0], upstream.GenesisFile)
	require.NoError(n.t, err)
	n.t.Cleanup(follower.Close)
	return follower
}

func requireProvable(t *testing.T, prover *client.Client, expected *types.Receipt) {
	t.Helper()
	proof, err := prover.GetReceiptProof(t.Context(), expected.TxHash)
	require.NoError(t, err)
	receipt, err := prover.Verifier().VerifyReceipt(expected.TxHash, proof)
	require.NoError(t, err)
	require.Equal(t, expected.BlockHash, receipt.BlockHash)
}

// requireNoStaleAnswerAfterPause polls a resumed node for a receipt that became final during its pause.
func (n *syncNetwork) requireNoStaleAnswerAfterPause(child *process.Child, paused *client.Client) {
	child.Signal(syscall.SIGSTOP)
	n.waitForBlocks(0, 50)
	missed := n.sendTransfer(0)
	time.Sleep(readiness.MinLeaseDuration)
	child.Signal(syscall.SIGCONT)
	for deadline := time.Now().Add(waitTimeout); ; {
		_, err := paused.TransactionReceipt(n.t.Context(), missed.TxHash)
		if !client.IsRetryable(err) || time.Now().After(deadline) {
			require.NoError(n.t, err)
			return
		}
	}
}

// waitForColdFiles returns once the first payloads and receipts of a validator are in files.
func (n *syncNetwork) waitForColdFiles(index int) {
	require.Eventually(n.t, func() bool {
		paths, _ := filepath.Glob(n.getPath(index, "data", "*", "*", "000000", "000000000001-*.zip"))
		return len(paths) == 2
	}, waitTimeout, pollInterval)
}

func TestHistorySurvivesARollingReplacementOfAllDisks(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 4, 1000, func(config *node.Config) {
		allowFollower(config)
		config.Sync.ColdDirectory, config.Sync.ColdAfter.Duration = "data", 0 // So the files are lost with the disk.
	})
	old := n.sendTransfer(0)
	n.orphanPin()
	n.waitUntil(0, func(status pinapi.NodeStatus) bool {
		return status.CertifiedHeight > old.BlockNumber.Uint64()+receiptproof.MaxHeaders+missedBlockCount
	})
	for index := range n.Validators {
		n.waitForColdFiles(index)
	}
	for index := range n.Validators {
		n.configureSnapshotRoute(index)
		n.killValidator(index, "data", "derived")
		n.startValidator(index)
		status := n.waitUntil(index, func(status pinapi.NodeStatus) bool {
			return hasAllHistory(status) && status.AnchorPublisher.Balance > 0
		})
		require.NotZero(t, status.Sync.SnapshotHeight)
	}
	reorgs, err := n.Validators[0].Client.GetReorgs(t.Context(), 0, 1)
	require.NoError(t, err)
	for index, validator := range n.Validators {
		n.waitForColdFiles(index)
		n.waitUntil(index, isCurrent)
		requireProvable(t, validator.Client, old)
		require.FileExists(t, n.getPath(index, "data", "external", "bodies", common.Bytes2Hex(reorgs[0].OldPin.Hash[:])))
	}

	// A snapshot skips finalizations only on a chain that is too long to fetch meanwhile. A follower can only replay.
	for index := range 2 {
		n.killValidator(index, "data/consensus")
		n.startValidator(index)
		n.waitUntil(index, isCurrent)
	}
	replacedHeight := n.waitUntil(0, isCurrent).CertifiedHeight
	follower := n.startFollower()
	waitForStatus(t, follower.Client, func(status pinapi.NodeStatus) bool {
		return hasAllHistory(status) && status.SuperfinalHeight > replacedHeight // the recovered wallets pay for anchors
	})
	requireProvable(t, follower.Client, old)
	waitForLogMatch(t, follower.configPath, regexp.MustCompile("fetching payloads from a checkpoint certificate"))

	n.requireNoStaleAnswerAfterPause(follower.process, follower.Client)
	n.requireNoStaleAnswerAfterPause(n.Validators[3].Process, n.Validators[3].Client)

	// The blocks of a validator that lost only its payload log lack their transactions for a while.
	last := n.sendTransfer(2)
	n.killValidator(2, "data/payloads")
	n.startValidator(2)
	n.waitUntil(2, func(status pinapi.NodeStatus) bool {
		return hasAllHistory(status) && status.OrderedHeight >= status.ExecutedHeight
	})
	requireProvable(t, n.Validators[2].Client, old)
	requireProvable(t, n.Validators[2].Client, last)

	n.killValidator(0)
	runProgram(t, "pinchain", "replay", "--config", n.getPath(0, "node.toml"))
}
