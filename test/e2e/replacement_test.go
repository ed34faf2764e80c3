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
	"github.com/pinchain/pinchain/internal/configfile"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/readiness"
	"github.com/pinchain/pinchain/internal/rpc/receiptproof"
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

func TestHistorySurvivesARollingReplacementOfAllDisks(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 4, 1000, allowFollower)
	old := n.sendTransfer(0)
	n.orphanPin()
	n.waitUntil(0, func(status pinapi.NodeStatus) bool {
		return status.CertifiedHeight > old.BlockNumber.Uint64()+receiptproof.MaxHeaders+missedBlockCount
	})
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
		n.waitUntil(index, isCurrent)
		requireProvable(t, validator.Client, old)
		require.FileExists(t, n.getPath(index, "data", "external", "bodies", common.Bytes2Hex(reorgs[0].OldPin.Hash[:])))
	}

	// No validator has the first finalizations now, and a follower can only replay.
	replacedHeight := n.waitUntil(0, isCurrent).CertifiedHeight
	follower := n.startFollower()
	waitForStatus(t, follower.Client, func(status pinapi.NodeStatus) bool {
		return hasAllHistory(status) && status.SuperfinalHeight > replacedHeight // the recovered wallets pay for anchors
	})
	requireProvable(t, follower.Client, old)

	n.requireNoStaleAnswerAfterPause(follower.process, follower.Client)
	n.requireNoStaleAnswerAfterPause(n.Validators[3].Process, n.Validators[3].Client)
}
