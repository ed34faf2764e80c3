// Package e2e tests the built programs as a user runs them: real processes, sockets and disks.
package e2e

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/testtools/corepool"
	"github.com/pinchain/pinchain/internal/testtools/programtest"
)

const (
	// waitTimeout only ends a stuck test. No test asserts speed.
	waitTimeout  = 5 * time.Minute
	pollInterval = 100 * time.Millisecond
	// coresPerNetwork is the CPU budget of a network without a load generator.
	coresPerNetwork = 3
	// coresPerBenchmark is that of a pinbench run, whose load follows a schedule.
	coresPerBenchmark = 10
)

// binaryDirectory holds the programs that TestMain builds.
var binaryDirectory string

func TestMain(m *testing.M) { programtest.RunWithPrograms(m, &binaryDirectory) }

func runInParallel(t *testing.T) { corepool.RunInParallel(t, coresPerNetwork, 0) }

func runBenchmarkInParallel(t *testing.T) { corepool.RunInParallel(t, coresPerBenchmark, time.Minute) }

func newCommand(program string, args ...string) *exec.Cmd {
	return exec.Command(filepath.Join(binaryDirectory, program), args...)
}

// runProgram returns the output of a program that must succeed.
func runProgram(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := newCommand(program, args...).CombinedOutput()
	require.NoError(t, err, "%s %v:\n%s", program, args, output)
	return string(output)
}

// runFailingProgram returns the output of a program that must exit with status 1.
func runFailingProgram(t *testing.T, program string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, filepath.Join(binaryDirectory, program), args...)
	output, _ := command.CombinedOutput()
	require.Equal(t, 1, command.ProcessState.ExitCode(), "%s %v:\n%s", program, args, output)
	return string(output)
}

// runningDevnet is a `pinchain devnet` process.
type runningDevnet struct {
	t         *testing.T
	directory layout.Directory
	command   *exec.Cmd
	// childPIDs lists the validators, then the custodian and the signers, if any, and the simulator nodes.
	childPIDs []int
	// startOutput is what the devnet printed until it was ready.
	startOutput string
}

var processRowPattern = regexp.MustCompile(`^(?:validator-\d+|custodian|signer-\d+|simulator-\d+) +\S+ +(\d+)$`)

func startDevnet(t *testing.T, directory string, args ...string) *runningDevnet {
	t.Helper()
	command := newCommand("pinchain", append([]string{"devnet", "--dir", directory, "--rpc", ""}, args...)...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	d := &runningDevnet{t: t, directory: layout.Directory(directory), command: command}
	t.Cleanup(func() { _ = d.stop(syscall.SIGTERM) })
	defer time.AfterFunc(waitTimeout, func() { _ = command.Process.Signal(syscall.SIGTERM) }).Stop()

	for lines := bufio.NewScanner(output); lines.Scan(); {
		d.startOutput += lines.Text() + "\n"
		if match := processRowPattern.FindStringSubmatch(lines.Text()); match != nil {
			pid, err := strconv.Atoi(match[1])
			require.NoError(t, err)
			d.childPIDs = append(d.childPIDs, pid)
		}
		if strings.HasPrefix(lines.Text(), "The devnet is ready") {
			go func() { _, _ = io.Copy(io.Discard, output) }()
			return d
		}
	}
	require.FailNow(t, "the devnet exited before it was ready")
	return nil
}

func (d *runningDevnet) stop(signal syscall.Signal) error {
	if err := d.command.Process.Signal(signal); err != nil {
		return err
	}
	return d.command.Wait()
}

// countLiveChildren does not count a process that has exited but is not reaped yet. A killed process has the state Z
// once its main thread has exited, but holds its locks and ports while it has other threads, which ps marks with l.
func (d *runningDevnet) countLiveChildren() (count int) {
	for _, pid := range d.childPIDs {
		state, err := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid)).Output()
		require.NotErrorIs(d.t, err, exec.ErrNotFound)
		if err == nil && (!bytes.ContainsRune(state, 'Z') || bytes.ContainsRune(state, 'l')) {
			count++
		}
	}
	return count
}

// runCommand runs a pinchain subcommand against d.
func (d *runningDevnet) runCommand(args ...string) string {
	d.t.Helper()
	return runProgram(d.t, "pinchain", append(args, "--dir", string(d.directory))...)
}

func (d *runningDevnet) dialValidator(index int) *client.Client {
	d.t.Helper()
	urls, err := d.directory.ReadRPCURLs()
	require.NoError(d.t, err)
	node, err := client.Dial(d.t.Context(), urls[index], d.directory.GenesisPath())
	require.NoError(d.t, err)
	d.t.Cleanup(node.Close)
	return node
}

// waitForStatus returns the first status of a current node that satisfies condition.
func waitForStatus(t *testing.T, node *client.Client, condition func(pinapi.NodeStatus) bool) pinapi.NodeStatus {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for {
		status, err := node.GetStatus(ctx)
		if err == nil && !status.Syncing && condition(status) {
			return status
		}
		time.Sleep(pollInterval)
		require.NoError(t, ctx.Err(), "last status %+v, last error %v", status, err)
	}
}
