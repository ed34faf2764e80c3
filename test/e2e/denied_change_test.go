package e2e

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
)

// The absent validator keeps running in the discarded epoch, and a starting follower asks it for ends. The follower first has an
// empty disk, which contradicts no end. After its restart its blocks do, but it has no link, because it follows only that validator.
func TestFollowerIgnoresADiscardedChange(t *testing.T) {
	runInParallel(t)
	const absent = 3
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 4, 1000, allowFollower, setBlockInterval(50*time.Millisecond))}
	require.NoError(t, n.Simulator.Controller().Configure(t.Context(), powsim.Settings{MiningPaused: true})) // So the change has no anchor.
	n.sendTransfer(0)
	backupDirectory := n.createBackup(0)
	n.startValidator(0)
	require.NoError(t, n.signChange(netchange.Edits{}, 4, 0, 1, 2)(t.Context()))
	n.waitUntil(absent, func(status pinapi.NodeStatus) bool { return status.Epoch == 1 })
	n.restoreValidators(absent, backupDirectory, "--absent", "validator-3")
	for index := range absent {
		n.startValidator(index)
	}
	for index := range absent {
		n.sendTransfer(index)
	}

	follower := n.startFollower()
	warningPattern := regexp.MustCompile("ignoring a change")
	requireCurrentFollower := func() {
		receipt := n.sendTransfer(0)
		waitForStatus(t, follower.Client, func(status pinapi.NodeStatus) bool {
			return isCurrent(status) && status.Epoch == 0 && status.CertifiedHeight >= receipt.BlockNumber.Uint64()
		})
	}
	restartFollower := func(upstream ...string) {
		process.Stop(follower.process)
		config, err := node.LoadConfig(follower.configPath)
		require.NoError(t, err)
		config.Follower.Upstream = upstream
		require.NoError(t, configfile.WriteTOML(follower.configPath, config, 0o600))
		require.NoError(t, os.Truncate(follower.configPath+".log", 0))
		follower.process = startNodeProcess(t, follower.configPath)
	}
	waitForLogMatch(t, follower.configPath, warningPattern)
	requireCurrentFollower()

	restartFollower("validator-3") // It cannot become current before it has asked for the end.
	waitForLogMatch(t, follower.configPath, warningPattern)
	restartFollower("validator-0", "validator-1")
	requireCurrentFollower()
}
