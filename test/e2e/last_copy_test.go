package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol"
)

// replaceExternalPeers moves the addresses of the simulator to new nodes, which fetch only the best chain from the old ones.
func (n *syncNetwork) replaceExternalPeers() {
	addresses, settings := n.Simulator.PeerAddresses(), powsim.DefaultSettings()
	settings.BlockInterval, settings.TransactionsPerBlock, settings.ForkRate = 500*time.Millisecond, 50, 0
	hiddenAddresses, err := process.ReserveAddresses(len(addresses))
	require.NoError(n.t, err)
	n.Simulator.Stop()
	replacement, err := powsim.StartCluster(n.t.Context(), powsim.ClusterConfig{
		Executable: filepath.Join(binaryDirectory, "pinchain"), Directory: n.Directory.SimulatorDirectory(), HistoryDirectory: n.Directory.HistoryDirectory(),
		Settings: settings, NodeCount: 2 * len(addresses), PeerAddresses: slices.Concat(hiddenAddresses, addresses),
	})
	require.NoError(n.t, err)
	n.Simulator = replacement
}

func TestStoppedValidatorWithTheOnlyCopyOfABranchIsNotRemovedSilently(t *testing.T) {
	runInParallel(t)
	const holder = 3
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {})
	n.orphanPin()
	n.waitUntil(holder, func(status pinapi.NodeStatus) bool { return status.Pin.ReorgCount > 0 && hasAllHistory(status) })
	reorgs, err := n.Validators[holder].Client.GetReorgs(t.Context(), 0, 1)
	require.NoError(t, err)
	// A validator that starts before the reorg needs the removed body to execute. So each one executes the reorg, and stores that state as it stops.
	for index := range holder {
		n.waitUntil(index, func(status pinapi.NodeStatus) bool { return status.Pin.ReorgCount > 0 })
	}
	for _, validator := range n.Validators {
		validator.Process.Signal(syscall.SIGTERM)
		<-validator.Process.Exited()
	}
	n.replaceExternalPeers()
	for index := range holder {
		require.NoError(t, os.Remove(n.getPath(index, "data", "external", "bodies", common.Bytes2Hex(reorgs[0].OldPin.Hash[:]))))
		n.startValidator(index)
	}
	for index := range holder {
		n.waitUntil(index, func(status pinapi.NodeStatus) bool {
			return isCurrent(status) && status.Sync.History.Missing == "branches:1"
		})
	}

	o := &operator{t: t, configPath: n.getPath(0, "node.toml")}
	change := o.proposeChange("--remove", protocol.FormatValidatorName(holder))
	require.Contains(t, o.runFailingNetworkCommand("check", change.path), "lacks branches:1")
	for index := range holder {
		n.giveUpMissingHistory(index)
	}
	signaturePath := filepath.Join(t.TempDir(), "signature.json")
	require.Regexp(t, `validator-3 \(unreachable\).*--give-up branches:1`, o.runFailingNetworkCommand("sign", change.path, signaturePath, "--hash", change.hash))
	require.NoFileExists(t, signaturePath)
	o.runNetworkCommand("sign", change.path, signaturePath, "--hash", change.hash, "--give-up", "branches:1")

	n.startValidator(holder)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool { return hasAllHistory(status) && status.Sync.History.GivenUp == "" })
	n.killValidator(holder)
	o.waitForCheck(change, "Ready +3 of 3")
	n.killValidator(0)
	runProgram(t, "pinchain", "replay", "--config", o.configPath)
}

func TestDamagedColdRecordThatNoClientReadsIsRepairedWhileACopyExists(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 2, 1000, func(config *node.Config) {
		config.Sync.ColdDirectory, config.Sync.ColdAfter.Duration = "data", 0
	}, setBlockInterval(5*time.Millisecond))
	n.waitForBlocks(0, 1500)
	n.waitForColdFiles(0)
	n.sendTransfer(0) // Its payload makes the move durable.
	n.killValidator(0)
	paths, err := filepath.Glob(n.getPath(0, "data", "*", "payloads", "000000", "000000000001-*.zip"))
	require.NoError(t, err)
	intact, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	damaged := slices.Clone(intact)
	damaged[bytes.Index(damaged, []byte("500.zst"))+40] ^= 1
	require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))

	n.startValidator(0)
	n.waitUntil(0, func(pinapi.NodeStatus) bool {
		content, err := os.ReadFile(paths[0])
		return err == nil && bytes.Equal(content, intact)
	})
	n.killValidator(1, "data", "derived")
	n.killValidator(0)
	runProgram(t, "pinchain", "replay", "--config", n.getPath(0, "node.toml"))
}

func TestReplayNeedsNoArchiveAfterAReorgFarBelowTheGenesisPin(t *testing.T) {
	runInParallel(t)
	const forkHeight = 5
	n := startSyncNetwork(t, 1, 1000, func(*node.Config) {}, func(genesis *protocol.Genesis) {
		genesis.External.SpentWindow = 10
		require.Greater(t, int(genesis.External.Pin().Height), forkHeight+100, "the fork is below the spent window and the unflushed blocks")
	})
	n.sendTransfer(0)
	simulator, settings := n.Simulator.Controller(), powsim.DefaultSettings()
	settings.MiningPaused, settings.TransactionsPerBlock, settings.ForkRate = true, 1, 0
	require.NoError(t, simulator.Configure(t.Context(), settings))
	tip, err := simulator.Mine(t.Context(), 5)
	require.NoError(t, err)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool { return status.Pin.Height+3 >= uint32(tip.Height) })
	_, err = simulator.Reorg(t.Context(), powsim.ReorgRequest{Depth: int(tip.Height) - forkHeight, ReplacementLength: int(tip.Height)})
	require.NoError(t, err)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool { return status.Pin.ReorgCount > 0 && hasAllHistory(status) })
	n.killValidator(0)
	// Every simulator node has the blocks below the genesis pin, which a real one forgets once they are orphaned.
	process.Stop(n.Simulator.Children()...)
	runProgram(t, "pinchain", "replay", "--config", n.getPath(0, "node.toml"), "--fetch-timeout", "5s")
}

// Before rules version 3, the state has the hashes of only the last 8,191 blocks and the anchored ones.
func TestPrunedValidatorsProveAReceiptOfAnEarlierRulesVersionAgain(t *testing.T) {
	if os.Getenv("PINCHAIN_LONG_TESTS") == "" {
		t.Skip("it waits for over 8,191 blocks: set PINCHAIN_LONG_TESTS=1")
	}
	runInParallel(t)
	retainedBlocks := []uint64{0, 512, 512, 512}
	n := startSyncNetwork(t, 4, 1000, func(config *node.Config) {
		config.Sync.RetainedBlocks.Count, config.Consensus.BlockInterval.Duration = retainedBlocks[0], 2*time.Millisecond
		retainedBlocks = retainedBlocks[1:]
	}, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 2 })
	old := n.sendTransfer(0)
	for range params.HistoryServeWindow/512 + 4 {
		n.waitForBlocks(0, 512)
	}
	for index := range n.Validators {
		n.killValidator(index) // This empties the caches of pruned blocks.
	}
	n.killValidator(0, "data/checkpoints")
	for index := range n.Validators {
		n.startValidator(index)
	}
	n.waitUntilProvable(0, old)
	n.waitUntil(0, hasAllHistory)
}
