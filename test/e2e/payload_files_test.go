package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
)

// maxFastSyncTime is well below the sync time at which a node stops using payload files.
const maxFastSyncTime = 10 * time.Millisecond

// measureSyncTime returns the median time of a small write and its sync.
func measureSyncTime(t *testing.T) time.Duration {
	file, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	defer file.Close()
	durations := make([]time.Duration, 21)
	for index := range durations {
		startTime := time.Now()
		_, err := file.WriteString("record")
		require.NoError(t, errors.Join(err, file.Sync()))
		durations[index] = time.Since(startTime)
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}

func TestLargePayloadsSurviveAKillOfAllValidatorsAndADamagedFile(t *testing.T) {
	runInParallel(t)
	const damaged, maxBurstCount = 3, 20
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {}, setBlockInterval(50*time.Millisecond))
	var (
		receipts []*types.Receipt
		links    []string
		err      error
	)
	for burstCount := 0; len(links) == 0; burstCount++ {
		if burstCount == maxBurstCount {
			require.Greater(t, measureSyncTime(t), maxFastSyncTime, "no payload file appeared on a fast disk")
			t.Skip("the disk syncs too slowly for payload files")
		}
		receipts = append(receipts, n.sendBurst(damaged, 8, 40_000)...)
		links, err = filepath.Glob(n.getPath(damaged, "data", "payloads", "*.payloads"))
		require.NoError(t, err)
	}
	for index := range n.Validators {
		n.killValidator(index)
	}
	for index := range n.Validators {
		n.startValidator(index)
	}
	// The consensus store then no longer refers to the file.
	n.waitForBlocks(damaged, 100)
	n.killValidator(damaged)
	require.NoError(t, os.Truncate(slices.Min(links), 100))
	n.startValidator(damaged)

	for _, index := range []int{0, damaged} {
		for _, expected := range receipts {
			require.Eventually(t, func() bool {
				actual, err := n.Validators[index].Client.GetVerifiedReceipt(t.Context(), expected.TxHash)
				return err == nil && actual.BlockHash == expected.BlockHash
			}, waitTimeout, pollInterval)
		}
	}
	require.DirExists(t, n.getPath(damaged, "data", "payloads.damaged-1"))
	n.removeRepairMessages(damaged, 1)
}
