package e2e

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
)

func TestValidatorRepairsThreeDamagedStoresInOneStart(t *testing.T) {
	runInParallel(t)
	const damaged = 3
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {})
	receipt := n.sendTransfer(damaged)
	n.killValidator(damaged)
	flipLogBit(t, n.getPath(damaged, "data", "payloads"))
	for _, store := range []string{"data/checkpoints", "derived/chain/blocks"} {
		markerPaths, err := filepath.Glob(n.getPath(damaged, store, "marker.manifest.*"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(markerPaths[0]))
	}
	n.startValidator(damaged)
	n.waitUntil(damaged, hasAllHistory)
	requireProvable(t, n.Validators[damaged].Client, receipt)

	require.DirExists(t, n.getPath(damaged, "data", "payloads.damaged-1"))
	require.DirExists(t, n.getPath(damaged, "data", "checkpoints.damaged-1"))
	require.Eventually(t, func() bool {
		_, err := os.Stat(n.getPath(damaged, "derived", "chain.damaged-1"))
		return errors.Is(err, fs.ErrNotExist)
	}, waitTimeout, pollInterval)

	n.removeRepairMessages(damaged, 3)
}

// removeRepairMessages stops a validator and removes the errors of expectedCount repairs from its log. The network's cleanup rejects any other.
func (n *syncNetwork) removeRepairMessages(index, expectedCount int) {
	const repairMessage = `level=ERROR msg="discarding corrupt data`
	n.killValidator(index)
	log := n.readLog(index)
	require.Equal(n.t, expectedCount, strings.Count(log, repairMessage))
	require.NoError(n.t, os.WriteFile(n.getPath(index, "node.log"), []byte(strings.ReplaceAll(log, repairMessage, "")), 0o600))
}
