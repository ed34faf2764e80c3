package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeUnderNohupIgnoresHangupAndLogsWhyItStops(t *testing.T) {
	runInParallel(t)
	devnet := startDevnet(t, t.TempDir(), "--validators", "1")
	require.NoError(t, devnet.stop(syscall.SIGTERM))
	configPath := filepath.Join(devnet.directory.ValidatorDirectory(0), "node.toml")
	logFile, err := os.Create(configPath + ".log")
	require.NoError(t, err)
	defer logFile.Close()
	command := exec.CommandContext(t.Context(), "nohup", filepath.Join(binaryDirectory, "pinchain"), "node", "--config", configPath)
	command.Stderr = logFile
	require.NoError(t, command.Start())
	waitForLogMatch(t, configPath, regexp.MustCompile("validator started"))

	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
	log, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.Regexp(t, `msg="node stopped".* cause="terminated.*\n$`, string(log))
}
