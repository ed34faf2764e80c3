package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

func TestStoppedExternalChainKeepsBlocksComingAndLogsSmall(t *testing.T) {
	runInParallel(t)
	// stallDuration exceeds the observer's peer timeout and three attestation slots.
	const stallDuration, maxLogBytesPerSecond = 35 * time.Second, 50
	devnet := startDevnet(t, t.TempDir())
	node := devnet.dialValidator(0)
	devnet.runCommand("sim", "set", "--paused")
	measureLog := func() float64 {
		info, err := os.Stat(filepath.Join(devnet.directory.ValidatorDirectory(0), "node.log"))
		require.NoError(t, err)
		return float64(info.Size())
	}
	initial := devnet.waitForLaggedPin(node)
	initialLogBytes, startTime := measureLog(), time.Now()
	for status := initial; time.Since(startTime) < stallDuration; {
		status = waitForStatus(t, node, func(next pinapi.NodeStatus) bool { return next.CertifiedHeight > status.CertifiedHeight })
		require.Equal(t, initial.Pin, status.Pin)
	}
	require.Less(t, measureLog()-initialLogBytes, maxLogBytesPerSecond*time.Since(startTime).Seconds())
}
