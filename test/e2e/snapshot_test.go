package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/audit/replay"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/statesync"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
)

// missedBlockCount exceeds the distance between two snapshots.
const missedBlockCount = 200

var transferKey = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("snapshot test")))

// syncNetwork is a devnet with a short block interval, whose validators a test stops and starts.
type syncNetwork struct {
	*devnet.Network
	t     *testing.T
	nonce uint64
}

// setBlockInterval returns an edit for startSyncNetwork.
func setBlockInterval(interval time.Duration) func(*protocol.Genesis) {
	return func(genesis *protocol.Genesis) {
		genesis.Limits.BlockIntervalMilliseconds = uint64(interval.Milliseconds())
	}
}

func startSyncNetwork(t *testing.T, validatorCount, outputCount int, editConfig func(*node.Config), genesisEdits ...func(*protocol.Genesis)) *syncNetwork {
	directory := layout.Directory(t.TempDir())
	var blockInterval time.Duration
	require.NoError(t, devnet.Create(t.Context(), directory, devnet.CreateConfig{
		ValidatorCount: validatorCount, History: powsim.HistoryConfig{UnspentOutputCount: outputCount},
		EditGenesis: func(genesis *protocol.Genesis, _ *powsim.History) error {
			genesis.Accounts = []protocol.Account{{Address: crypto.PubkeyToAddress(transferKey.PublicKey), Balance: uint256.NewInt(params.Ether)}}
			setBlockInterval(20 * time.Millisecond)(genesis)
			for _, edit := range genesisEdits {
				edit(genesis)
			}
			blockInterval = time.Duration(genesis.Limits.BlockIntervalMilliseconds) * time.Millisecond
			if genesis.InitialRulesVersion < protocol.MinWindowRulesVersion {
				genesis.Limits.BlockIntervalMilliseconds = 0
			}
			return nil
		},
	}))
	simulator := powsim.DefaultSettings()
	simulator.BlockInterval, simulator.TransactionsPerBlock, simulator.ForkRate = 500*time.Millisecond, 50, 0
	network, err := devnet.Start(t.Context(), directory, devnet.StartConfig{
		Executable: filepath.Join(binaryDirectory, "pinchain"), Simulator: simulator,
		EditValidator: func(_ int, config *node.Config, _ *process.Spec) {
			config.Consensus.BlockInterval.Duration = blockInterval
			editConfig(config)
		},
	})
	require.NoError(t, err)
	n := &syncNetwork{Network: network, t: t}
	t.Cleanup(func() {
		network.Stop()
		for index := range validatorCount {
			if log := n.readLog(index); t.Failed() {
				t.Logf("log of validator %d:\n%s", index, log[max(0, len(log)-4000):])
			} else {
				require.NotContains(t, log, "level=ERROR")
			}
		}
	})
	return n
}

func (n *syncNetwork) getPath(index int, names ...string) string {
	return filepath.Join(n.Directory.ValidatorDirectory(index), filepath.Join(names...))
}

func (n *syncNetwork) readLog(index int) string {
	content, err := os.ReadFile(n.getPath(index, "node.log"))
	require.NoError(n.t, err)
	return string(content)
}

// killValidator kills a validator, and deletes the named directories of it.
func (n *syncNetwork) killValidator(index int, deletedNames ...string) {
	n.Validators[index].Process.Kill()
	for _, name := range deletedNames {
		require.NoError(n.t, os.RemoveAll(n.getPath(index, name)))
	}
}

// configureSnapshotRoute takes effect at the next start. At this size replay would be faster.
func (n *syncNetwork) configureSnapshotRoute(index int) {
	config, err := node.LoadConfig(n.getPath(index, "node.toml"))
	require.NoError(n.t, err)
	config.Sync.Route = statesync.RouteSnapshot
	require.NoError(n.t, configfile.WriteTOML(n.getPath(index, "node.toml"), config, 0o644))
}

func (n *syncNetwork) startValidator(index int, lies ...string) {
	spec, configPath := devnet.NewValidatorSpec(filepath.Join(binaryDirectory, "pinchain"), n.Directory, index)
	if len(lies) > 0 {
		spec.Command = liar.BuildCommand(filepath.Join(binaryDirectory, "pinbench"), configPath, lies)
	}
	var err error
	n.Validators[index].Process, err = process.Start(spec)
	require.NoError(n.t, err)
}

// waitUntil returns the first status of a validator, current or not, that satisfies condition.
func (n *syncNetwork) waitUntil(index int, condition func(pinapi.NodeStatus) bool) (status pinapi.NodeStatus) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(n.t, n.Validators[index].Process.WaitReady(ctx, func(ctx context.Context) (err error) {
		if status, err = n.Validators[index].Client.GetStatus(ctx); err == nil && !condition(status) {
			return fmt.Errorf("the status is %+v", status)
		}
		return err
	}))
	return status
}

func (n *syncNetwork) waitForBlocks(index int, blockCount uint64) pinapi.NodeStatus {
	n.t.Helper()
	height := n.waitUntil(index, isCurrent).CertifiedHeight + blockCount
	return n.waitUntil(index, func(status pinapi.NodeStatus) bool { return status.CertifiedHeight >= height })
}

func (n *syncNetwork) sendTransfer(index int) (receipt *types.Receipt) {
	entry := n.Validators[index].Client
	transaction := types.MustSignNewTx(transferKey, entry.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce: n.nonce, Gas: params.TxGas, GasFeeCap: uint256.NewInt(10 * params.GWei).ToBig(), To: &common.Address{1},
	})
	n.nonce++
	var err error
	n.waitUntil(index, func(pinapi.NodeStatus) bool {
		receipt, err = entry.SendTransactionVerified(n.t.Context(), transaction)
		return !client.IsRetryable(err)
	})
	require.NoError(n.t, err)
	return receipt
}

// orphanPin returns once a deep reorg is recorded.
func (n *syncNetwork) orphanPin() {
	simulator := n.Simulator.Controller()
	tip, err := simulator.Mine(n.t.Context(), 12)
	require.NoError(n.t, err)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool { return status.Pin.Height+3 >= uint32(tip.Height) })
	_, err = simulator.Reorg(n.t.Context(), powsim.ReorgRequest{Depth: 10})
	require.NoError(n.t, err)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool { return status.Pin.ReorgCount > 0 })
}

func isCurrent(status pinapi.NodeStatus) bool { return !status.Syncing }

func hasAllHistory(status pinapi.NodeStatus) bool {
	return !status.Syncing && status.Sync.MissingBlockCount == 0 && status.Sync.MissingBranchCount == 0
}

func TestEmptyValidatorResumesASnapshotAndReplaysFromGenesis(t *testing.T) {
	runInParallel(t)
	const joiner = 3
	n := startSyncNetwork(t, 4, 250_000, func(config *node.Config) { config.Sync.ServeMiBPerSecond = 1 })
	n.configureSnapshotRoute(joiner)
	n.killValidator(joiner, "data", "derived")
	skipped := n.sendTransfer(0)
	n.orphanPin()
	n.waitForBlocks(0, missedBlockCount)
	require.NotContains(t, n.readLog(0), "snapshot manifest", "a healthy network builds no snapshot")

	n.startValidator(joiner)
	isDownloading := func(status pinapi.NodeStatus) bool { return status.Sync.Stage == pinapi.StageSnapshotDownload }
	n.waitUntil(joiner, func(status pinapi.NodeStatus) bool { return isDownloading(status) && status.Sync.Done > 0 })
	n.killValidator(joiner)
	chunkPaths, err := filepath.Glob(n.getPath(joiner, "derived", "snapshot", "*", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(chunkPaths[0], 1))
	logOffset := len(n.readLog(joiner))
	n.startValidator(joiner)
	require.True(t, n.waitUntil(joiner, isDownloading).Syncing)

	// A validator with an empty disk needs the replies of all three others before it can vote.
	n.waitUntil(joiner, func(pinapi.NodeStatus) bool {
		return strings.Contains(n.readLog(joiner)[logOffset:], "consensus recovery finished")
	})
	n.killValidator(1) // now the quorum needs the joiner
	n.sendTransfer(0)
	status := n.waitUntil(joiner, func(status pinapi.NodeStatus) bool {
		receipt, err := n.Validators[joiner].Client.TransactionReceipt(t.Context(), skipped.TxHash)
		require.True(t, client.IsRetryable(err) || err == nil && receipt.BlockHash == skipped.BlockHash, "error %v", err)
		return err == nil && hasAllHistory(status) && status.AnchorPublisher.Balance > 0
	})
	require.Greater(t, status.Sync.SnapshotHeight, skipped.BlockNumber.Uint64())
	require.Contains(t, n.readLog(joiner), "resumed=true")
	reorgs, err := n.Validators[joiner].Client.GetReorgs(t.Context(), 0, 1)
	require.NoError(t, err)
	require.FileExists(t, n.getPath(joiner, "data", "external", "bodies", common.Bytes2Hex(reorgs[0].OldPin.Hash[:])))

	last := n.sendTransfer(joiner)
	n.killValidator(joiner)
	reportPath := filepath.Join(t.TempDir(), "report.json")
	runProgram(t, "pinchain", "replay", "--config", n.getPath(joiner, "node.toml"), "--to", last.BlockNumber.String(), "--report", reportPath)
	var result replay.Result
	require.NoError(t, configfile.ReadJSON(reportPath, &result))
	require.Equal(t, last.BlockHash, result.BlockHash)
}

func TestValidatorsReturnAtOnceDespiteCorruptAndSlowPeers(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 7, 100_000, func(*node.Config) {})
	n.configureSnapshotRoute(5)
	n.configureSnapshotRoute(6)
	lies := map[int]string{1: "corrupt_replies", 2: "slow_replies"}
	for index, lie := range lies {
		n.killValidator(index)
		n.startValidator(index, lie)
		n.waitUntil(index, isCurrent)
	}
	n.killValidator(5, "derived/index")
	n.killValidator(6, "data", "derived")
	n.waitForBlocks(0, missedBlockCount)
	n.startValidator(5)
	n.startValidator(6)
	for _, index := range []int{5, 6} {
		require.NotZero(t, n.waitUntil(index, hasAllHistory).Sync.SnapshotHeight)
		n.sendTransfer(index)
	}
	for index, lie := range lies {
		counts, err := liar.ReadEvidence(n.getPath(index, "node.toml"))
		require.NoError(t, err)
		require.NotZero(t, counts[lie])
	}
}

func TestValidatorSelectsASnapshotWhenItsPeersHavePruned(t *testing.T) {
	runInParallel(t)
	const joiner, retainedBlocks = 3, 512
	n := startSyncNetwork(t, 4, 1000, func(config *node.Config) {
		allowFollower(config)
		config.Sync.RetainedBlocks.Count = retainedBlocks
	})
	n.killValidator(joiner)
	pruned := n.sendTransfer(0)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool {
		return status.Sync.MissingBlockCount > pruned.BlockNumber.Uint64()+missedBlockCount
	})
	follower := n.startFollower()
	n.startValidator(joiner)
	require.NotZero(t, n.waitUntil(joiner, isCurrent).Sync.SnapshotHeight)
	n.sendTransfer(joiner)
	for _, index := range []int{0, joiner} {
		var err error
		n.waitUntil(index, func(pinapi.NodeStatus) bool {
			_, err = n.Validators[index].Client.TransactionReceipt(t.Context(), pruned.TxHash)
			return !client.IsRetryable(err)
		})
		require.NotErrorIs(t, err, ethereum.NotFound)
		require.True(t, client.IsPruned(err), "error %v", err)
	}
	waitForLogMatch(t, follower.configPath, regexp.MustCompile(`cannot catch up.*sync.retained_blocks = 0`))
	status, err := follower.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, pinapi.StageHistoryPruned, status.Sync.Stage)

	n.waitUntil(0, func(status pinapi.NodeStatus) bool { return isCurrent(status) && status.AnchorCount > 0 })
	anchors, err := n.Validators[0].Client.GetAnchors(t.Context(), 0, 1)
	require.NoError(t, err)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool {
		return min(status.Sync.FirstRetainedHeight, status.SuperfinalHeight) > anchors[0].LocalHeight+missedBlockCount
	})
	n.killValidator(0) // A running node also serves pruned headers from its cache.
	n.startValidator(0)
	n.waitUntil(0, isCurrent)
	require.Contains(t, runFailingProgram(t, "pinchain", "verify", "--dir", string(n.Directory)), "--header-rpc")
	n.killValidator(0)
	require.Contains(t, runFailingProgram(t, "pinchain", "replay", "--config", n.getPath(0, "node.toml")), "skipped by a snapshot or pruned")
}
