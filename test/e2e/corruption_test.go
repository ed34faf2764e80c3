package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// flipLogBit damages the first record of the newest write-ahead log in directory.
func flipLogBit(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(t, err)
	content[30] ^= 1
	require.NoError(t, os.WriteFile(paths[len(paths)-1], content, 0o600))
}

func TestCorruptionOutsideDerivedDataDoesNotDiscardIt(t *testing.T) {
	runInParallel(t)
	devnet := startDevnet(t, t.TempDir(), "--validators", "1")
	require.NoError(t, devnet.stop(syscall.SIGTERM))
	home := devnet.directory.ValidatorDirectory(0)
	sentinelPath := filepath.Join(home, "derived", "chain", "sentinel")
	require.NoError(t, os.WriteFile(sentinelPath, nil, 0o600))

	flipLogBit(t, filepath.Join(home, "data", "checkpoints"))
	require.NoError(t, startDevnet(t, string(devnet.directory)).stop(syscall.SIGTERM))

	flipLogBit(t, filepath.Join(home, "data", "payloads"))
	output := runFailingProgram(t, "pinchain", "node", "--config", filepath.Join(home, "node.toml"))
	require.Contains(t, output, filepath.Join("data", "payloads")+": corrupt local data")
	require.Contains(t, output, "the node cannot recompute this data")
	require.FileExists(t, sentinelPath)

	require.NoError(t, os.RemoveAll(filepath.Join(home, "data", "payloads")))
	require.Regexp(t, "below the executed block.*derived.*from one backup", runFailingProgram(t, "pinchain", "node", "--config", filepath.Join(home, "node.toml")))
}
