package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/protocol"
)

// The departing validator alone keeps the external blocks and serves the follower. Neither validator has pruned a block yet.
func TestOnlyExternalArchiveAndUpstreamIsNotRemovedSilently(t *testing.T) {
	runInParallel(t)
	const archiveIndex = 1
	configCount := 0
	n := startSyncNetwork(t, 2, 1000, func(config *node.Config) {
		config.Sync.RetainedBlocks.Count, config.External.Archive = 1_000_000, configCount == archiveIndex
		if configCount == archiveIndex {
			allowFollower(config)
		}
		configCount++
	})
	for index := range n.Validators {
		n.waitUntil(index, func(status pinapi.NodeStatus) bool { return isCurrent(status) && hasAllHistory(status) })
	}
	follower := n.startFollower()
	waitForStatus(t, follower.Client, isCurrent)
	o := &operator{t: t, configPath: n.getPath(0, "node.toml")}
	change := o.proposeChange("--remove", protocol.FormatValidatorName(archiveIndex))
	var output []byte
	// The check also fails while the remaining validator is not ready.
	waitForText(t, "1 of 1", func() string {
		output, _ = newCommand("pinchain", o.listNetworkArguments([]string{"check", change.path})...).CombinedOutput()
		return string(output)
	})
	require.Contains(t, string(output), "--give-up pruned")
	followerKey := protocol.DeriveValidatorKeys(followerSeed).Validator().IdentityKey
	require.Regexp(t, followerKey.String()+".*--give-up followers", string(output))
	runProgram(t, "pinchain", o.listNetworkArguments([]string{"check", change.path, "--give-up", "pruned,followers"})...)
}
