package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

// waitForPrunedPayloads waits for several rounds of deletion, because the status counts a block as pruned before the first.
func (n *syncNetwork) waitForPrunedPayloads(index int) {
	const blockCount = 300
	n.waitUntil(index, func(status pinapi.NodeStatus) bool { return status.Sync.MissingBlockCount > blockCount })
}

func TestSoleValidatorStopsAndKeepsTheStoresThatItCannotRecompute(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 1, 1000, func(config *node.Config) { config.Sync.RetainedBlocks.Count = 512 }, setBlockInterval(10*time.Millisecond))
	n.waitForPrunedPayloads(0)
	receipt := n.sendTransfer(0) // Its payload makes the pruning durable.
	n.killValidator(0)
	requireExit := func(expectedCause string) {
		output := runFailingProgram(t, "pinchain", "node", "--config", n.getPath(0, "node.toml"))
		require.Contains(t, output, expectedCause)
		require.Contains(t, output, "the network has no other validator")
		require.NotContains(t, output, "aside")
	}
	for _, store := range []struct{ directory, expectedCause string }{
		{"data/consensus", "cannot recompute this data"}, {"derived/chain/blocks", "pruned or lost payloads 1 to"},
	} {
		paths, err := filepath.Glob(n.getPath(0, store.directory, "MANIFEST-*"))
		require.NoError(t, err)
		path := paths[len(paths)-1]
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		flipBit := func() {
			content[0] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		flipBit()
		requireExit(store.expectedCause)
		flipBit()
	}
	require.NoError(t, os.Rename(n.getPath(0, "derived"), n.getPath(0, "saved")))
	requireExit("pruned or lost payloads 1 to")
	require.NoError(t, os.RemoveAll(n.getPath(0, "derived")))
	require.NoError(t, os.Rename(n.getPath(0, "saved"), n.getPath(0, "derived")))
	n.startValidator(0)
	require.Greater(t, n.sendTransfer(0).BlockNumber.Uint64(), receipt.BlockNumber.Uint64())
}

func startSoleValidatorWithColdFiles(t *testing.T) *syncNetwork {
	n := startSyncNetwork(t, 1, 1000, func(config *node.Config) {
		config.Sync.ColdDirectory, config.Sync.ColdAfter.Duration = "data", 0
	}, setBlockInterval(10*time.Millisecond))
	n.waitForBlocks(0, 1500)
	n.waitForColdFiles(0)
	return n
}

func TestPruningSoleValidatorRecomputesItsChainFromColdFiles(t *testing.T) {
	runInParallel(t)
	n := startSoleValidatorWithColdFiles(t)
	height := n.sendTransfer(0).BlockNumber.Uint64()
	n.killValidator(0)
	config, err := node.LoadConfig(n.getPath(0, "node.toml"))
	require.NoError(t, err)
	config.Sync.RetainedBlocks.Count = height - 300
	require.NoError(t, configfile.WriteTOML(n.getPath(0, "node.toml"), config, 0o644))
	n.startValidator(0)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool { return status.Sync.MissingBlockCount > 0 })
	n.sendTransfer(0) // Its payload makes the pruning durable.
	n.killValidator(0, "derived")
	n.startValidator(0)
	n.waitUntil(0, isCurrent)
	require.Greater(t, n.sendTransfer(0).BlockNumber.Uint64(), height)
}

// requireSoleValidatorExit starts the validator without the named paths, and then restores them.
func (n *syncNetwork) requireSoleValidatorExit(expectedCause string, missingPaths ...string) {
	for _, path := range missingPaths {
		require.NoError(n.t, os.Rename(path, path+".saved"))
	}
	for range 2 { // The stores that the first start creates must not permit the second.
		output := runFailingProgram(n.t, "pinchain", "node", "--config", n.getPath(0, "node.toml"))
		require.Regexp(n.t, expectedCause+".*the network has no other validator", output)
	}
	for _, path := range missingPaths {
		require.NoError(n.t, os.RemoveAll(path))
		require.NoError(n.t, os.Rename(path+".saved", path))
	}
}

func TestSoleValidatorWithAnEmptyDiskStartsNoSecondHistory(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 1, 1000, func(*node.Config) {})
	receipt := n.sendTransfer(0)
	n.killValidator(0)
	names := []string{"data", "derived"}
	for _, name := range names {
		require.NoError(t, os.Rename(n.getPath(0, name), n.getPath(0, name+".saved")))
	}
	for range 2 { // The stores that the first start creates must not permit the second.
		n.startValidator(0)
		n.requireNoReceipt(0, 0)
		n.killValidator(0)
	}
	for _, name := range names {
		require.NoError(t, os.RemoveAll(n.getPath(0, name)))
		require.NoError(t, os.Rename(n.getPath(0, name+".saved"), n.getPath(0, name)))
	}
	n.requireSoleValidatorExit("lacks this validator's vote for block", n.getPath(0, "data", "consensus"))
	n.startValidator(0)
	n.waitUntil(0, isCurrent)
	requireProvable(t, n.Validators[0].Client, receipt)
}

func TestSoleValidatorWithOnlyItsKeyStartsNoSecondHistory(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 1, 1000, func(*node.Config) {})
	n.sendTransfer(0)
	n.killValidator(0, "data", "derived", "key.json.epochs", "key.json.continuity")
	n.startValidator(0)
	n.requireNoReceipt(0, 0)
	require.Contains(t, runFailingProgram(t, "pinchain", "status", "--rpc", n.Validators[0].RPCURL), "pinchain recover start-new-chain")
	require.Contains(t, runFailingProgram(t, "pinchain", n.listRecoverArguments(0, "start-new-chain")...), "stop the node first")

	n.killValidator(0)
	require.Contains(t, runFailingProgram(t, "pinchain", n.listRecoverArguments(0, "resume-from-backup")...), "data_directory has no block")
	runProgram(t, "pinchain", n.listRecoverArguments(0, "start-new-chain")...)
	n.startValidator(0)
	n.nonce = 0
	n.sendTransfer(0)
}

func TestSoleValidatorWithoutItsStateAndAColdFileExits(t *testing.T) {
	runInParallel(t)
	n := startSoleValidatorWithColdFiles(t)
	n.sendTransfer(0) // Its payload makes the move durable.
	n.killValidator(0)
	paths, err := filepath.Glob(n.getPath(0, "data", "*", "payloads", "000000", "000000000001-*.zip"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	const expectedCause = "lost payloads 1 to .*mount its disk"
	n.requireSoleValidatorExit(expectedCause, n.getPath(0, "derived"), paths[0])
	// Only a read detects the damage.
	require.NoError(t, os.WriteFile(paths[0], nil, 0o600))
	n.requireSoleValidatorExit(expectedCause, n.getPath(0, "derived"))
}
