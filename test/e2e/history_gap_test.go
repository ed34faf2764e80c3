package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

func (n *syncNetwork) disablePruning(index int) {
	config, err := node.LoadConfig(n.getPath(index, "node.toml"))
	require.NoError(n.t, err)
	config.Sync.RetainedBlocks = 0
	require.NoError(n.t, configfile.WriteTOML(n.getPath(index, "node.toml"), config, 0o644))
}

func TestReceiptBelowAGapSurvivesTheReplacementOfItsFirstDisk(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 4, 1000, func(config *node.Config) { config.Sync.RetainedBlocks = 512 })
	hasCurrentStage := func(status pinapi.NodeStatus) bool { return status.Sync.Stage == pinapi.StageCurrent }
	old := n.sendTransfer(0)
	lastHeight := n.waitForBlocks(0, 10).CertifiedHeight
	n.killValidator(0)
	for index := 1; index < len(n.Validators); index++ {
		n.waitUntil(index, func(status pinapi.NodeStatus) bool {
			return status.Sync.MissingBlockCount > lastHeight+missedBlockCount
		})
	}
	for index := range 2 {
		n.killValidator(index)
		n.disablePruning(index)
		n.startValidator(index)
		require.Greater(t, n.waitUntil(index, hasCurrentStage).Sync.FirstRetainedHeight, lastHeight)
	}
	n.killValidator(0, "data", "derived")
	n.startValidator(0)
	for index := range 2 {
		n.waitUntil(index, hasCurrentStage)
		requireProvable(t, n.Validators[index].Client, old)
	}
}
