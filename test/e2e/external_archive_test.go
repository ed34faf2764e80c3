package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// The reply to a probe does not state external.archive, so both validators report the same until one prunes an external block.
func TestOnlyExternalArchiveIsNotRemovedSilently(t *testing.T) {
	runInParallel(t)
	const archiveIndex = 1
	configCount := 0
	n := startSyncNetwork(t, 2, 1000, func(config *node.Config) {
		config.Sync.RetainedBlocks, config.External.Archive = 1_000_000, configCount == archiveIndex
		configCount++
	})
	for index := range n.Validators {
		n.waitUntil(index, func(status pinapi.NodeStatus) bool { return isCurrent(status) && hasAllHistory(status) })
	}
	o := &operator{t: t, configPath: n.getPath(0, "node.toml")}
	change := o.proposeChange("--remove", protocol.FormatValidatorName(archiveIndex))
	var output []byte
	// The check also fails while the remaining validator is not ready.
	waitForText(t, "1 of 1", func() string {
		output, _ = newCommand("pinchain", o.listNetworkArguments([]string{"check", change.path})...).CombinedOutput()
		return string(output)
	})
	knownbug.ExpectFailure(t, `does not contain "--give-up pruned"`, func(t testing.TB) { require.Contains(t, string(output), "--give-up pruned") })
}
