package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/powsim"
)

var (
	externalAddressPattern = regexp.MustCompile(`\b(?:bcrt|tb)1\w+`)
	outpointPattern        = regexp.MustCompile(`[0-9a-f]{64}:\d+`)
)

// waitForLaggedPin waits until the pin is 3 blocks below the simulator's present tip, or higher.
func (d *runningDevnet) waitForLaggedPin(node *client.Client) pinapi.NodeStatus {
	d.t.Helper()
	controller, err := powsim.OpenController(d.directory.SimulatorDirectory())
	require.NoError(d.t, err)
	simulator, err := controller.GetStatus(d.t.Context())
	require.NoError(d.t, err)
	return waitForStatus(d.t, node, func(status pinapi.NodeStatus) bool { return status.Pin.Height+3 >= uint32(simulator.Tip.Height) })
}

// creditDeposit pays and claims one coin for account 0, and returns the output.
func (d *runningDevnet) creditDeposit() string {
	d.t.Helper()
	address := externalAddressPattern.FindString(d.runCommand("lend", "address"))
	outpoint := outpointPattern.FindString(d.runCommand("sim", "pay", address, "1"))
	d.runCommand("sim", "mine", "10")
	d.waitForLaggedPin(d.dialValidator(0))
	d.runCommand("lend", "claim", outpoint)
	return outpoint
}

func TestDemo(t *testing.T) {
	runInParallel(t)
	require.Contains(t, runProgram(t, "pinchain", "demo"), "Every step passed")
}

func TestDevnetLeavesNoProcessAndResumes(t *testing.T) {
	runInParallel(t)
	directory := t.TempDir()
	devnet := startDevnet(t, directory)
	outpoint := devnet.creditDeposit()
	require.Contains(t, runFailingProgram(t, "pinchain", "devnet", "--dir", directory), "in use by another process")

	for index, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		devnet.runCommand("lend", "borrow", "1000")
		require.Equal(t, 4+3, devnet.countLiveChildren())
		if err := devnet.stop(signal); signal == syscall.SIGKILL {
			require.Eventually(t, func() bool { return devnet.countLiveChildren() == 0 }, waitTimeout, pollInterval)
		} else {
			require.NoError(t, err)
			require.Zero(t, devnet.countLiveChildren())
		}
		devnet = startDevnet(t, directory)
		require.Contains(t, devnet.runCommand("lend", "balance"), fmt.Sprintf("%d DUSD", 1000*(index+1)))
		devnet.runCommand("sim", "mine")
		devnet.waitForLaggedPin(devnet.dialValidator(0))
	}
	require.Contains(t, runFailingProgram(t, "pinchain", "lend", "claim", outpoint, "--dir", directory), "already credited")
	require.Contains(t, runFailingProgram(t, "pinchain", "devnet", "--dir", directory, "--validators", "5"), "has 4")
}

func TestDevnetReportsABusyRPCPort(t *testing.T) {
	runInParallel(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	output := runFailingProgram(t, "pinchain", "devnet", "--dir", t.TempDir(), "--validators", "1", "--rpc", listener.Addr().String())
	require.Contains(t, output, "address already in use")
}

func TestReorgsOfExactDepthsThenRecomputationFromGenesis(t *testing.T) {
	runInParallel(t)
	directory := t.TempDir()
	devnet := startDevnet(t, directory)
	node := devnet.dialValidator(0)
	devnet.runCommand("sim", "set", "--paused", "--fork-rate", "0")
	for _, removedCount := range []int{3, 4, 8, 9, 10} {
		devnet.runCommand("sim", "mine", "12")
		devnet.waitForLaggedPin(node)
		devnet.runCommand("sim", "reorg", strconv.Itoa(removedCount))
		devnet.waitForLaggedPin(node)
	}
	reorgs, err := node.GetReorgs(t.Context(), 0, 10)
	require.NoError(t, err)
	var events []string
	for _, reorg := range reorgs {
		events = append(events, fmt.Sprintf("depth=%d deep=%t", reorg.Depth, reorg.Deep))
	}
	require.Equal(t, []string{"depth=1 deep=false", "depth=5 deep=false", "depth=6 deep=true", "depth=7 deep=true"}, events)

	// Kill every process at once, and make one validator execute again through the orphaned pins.
	before := devnet.waitForLaggedPin(node)
	for _, pid := range devnet.childPIDs {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	require.Error(t, devnet.command.Wait(), "the devnet fails once every validator has exited")
	require.NoError(t, os.RemoveAll(filepath.Join(devnet.directory.ValidatorDirectory(1), "derived")))
	recomputed := startDevnet(t, directory).dialValidator(1)
	finality, err := recomputed.GetFinality(t.Context(), pinapi.AtHeight(before.CertifiedHeight))
	require.NoError(t, err)
	require.Equal(t, before.CertifiedHash, finality.Hash)
}
