package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/audit/replay"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// killValidator kills a validator, waits for its exit, and returns the path of its configuration.
func (d *runningDevnet) killValidator(index int) string {
	d.t.Helper()
	liveCount := d.countLiveChildren()
	require.NoError(d.t, syscall.Kill(d.childPIDs[index], syscall.SIGKILL))
	require.Eventually(d.t, func() bool { return d.countLiveChildren() < liveCount }, waitTimeout, pollInterval)
	return d.getConfigPath(index)
}

func (d *runningDevnet) getConfigPath(index int) string {
	return filepath.Join(d.directory.ValidatorDirectory(index), "node.toml")
}

func TestReplayOfAKilledValidatorThroughOrphanedPinsAndPrunedBodies(t *testing.T) {
	runInParallel(t)
	devnet := startDevnet(t, t.TempDir())
	txid, _, _ := strings.Cut(devnet.creditDeposit(), ":")
	devnet.runCommand("sim", "reorg", "10")
	devnet.waitForLaggedPin(devnet.dialValidator(0))
	expected := devnet.waitForLaggedPin(devnet.dialValidator(3))

	reportPath := filepath.Join(t.TempDir(), "report.json")
	buildArguments := func(extra ...string) []string {
		return append([]string{"replay", "--config", devnet.getConfigPath(3), "--report", reportPath}, extra...)
	}
	require.Contains(t, runFailingProgram(t, "pinchain", buildArguments()...), "replay needs a stopped node")
	require.Contains(t, runFailingProgram(t, "pinchain", buildArguments("--from", "5", "--to", "4")...), "expected --to of at least 5")
	devnet.killValidator(3)
	network, err := protocol.LoadNetwork(devnet.directory.GenesisPath())
	require.NoError(t, err)
	pruned := network.External.Pin()
	require.NoError(t, os.Remove(filepath.Join(devnet.directory.ValidatorDirectory(3), "data", "external", "bodies", pruned.Hash.String())))

	output := runProgram(t, "pinchain", buildArguments("--to", strconv.FormatUint(expected.CertifiedHeight, 10), "--trace-queries")...)
	require.Regexp(t, `"txid":"0x`+txid+`".*"status":"UNSPENT","value":100000000`, output)
	var result replay.Result
	require.NoError(t, configfile.ReadJSON(reportPath, &result))
	require.Equal(t, expected.CertifiedHash, result.BlockHash)
	require.NotZero(t, result.ReorgCount)

	require.NoError(t, os.Remove(reportPath))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "pinchain"), buildArguments("--trace-queries")...)
	command.Stdout = writer
	require.EqualError(t, command.Run(), "exit status 1", "replay with a closed standard output")
	require.FileExists(t, reportPath)

	require.NoError(t, devnet.stop(syscall.SIGTERM))
	require.Contains(t, runFailingProgram(t, "pinchain", buildArguments("--fetch-timeout", "1s")...), "does not hold external block "+pruned.String())
	require.Contains(t, runProgram(t, "pinchain", "replay", "--config", devnet.getConfigPath(0)), "certificates match through height")
}
