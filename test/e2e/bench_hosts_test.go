package e2e

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
)

// roleStartDelay is about three times what the roles need to become ready on less than one core.
const roleStartDelay = 45 * time.Second

// reserveRoleAddresses returns the first addresses of count runs of consecutive free ports.
func reserveRoleAddresses(t *testing.T, count int) (roleAddresses []string) {
	t.Helper()
	for len(roleAddresses) < count {
		addresses, err := process.ReserveAddresses(hosts.PortCount)
		require.NoError(t, err)
		if netip.MustParseAddrPort(addresses[hosts.PortCount-1]).Port()-netip.MustParseAddrPort(addresses[0]).Port() == hosts.PortCount-1 {
			roleAddresses = append(roleAddresses, addresses[0])
		}
	}
	return roleAddresses
}

// roleRun is a run of smoke.toml with a process for each of 2 generators, 4 validators, 2 relays and the coordinator.
type roleRun struct {
	t                     *testing.T
	directory, reportPath string
	start                 time.Time
	hostArguments         []string
	commands              map[string]*exec.Cmd
}

func startRoleRun(t *testing.T, arguments ...string) *roleRun {
	t.Helper()
	runBenchmarkInParallel(t)
	directory := t.TempDir()
	run := &roleRun{t: t, directory: directory, reportPath: filepath.Join(directory, "report.json"), commands: make(map[string]*exec.Cmd)}
	hostsPath := filepath.Join(directory, "hosts.toml")
	require.NoError(t, configfile.WriteTOML(hostsPath, map[string]any{
		"coordinator": reserveRoleAddresses(t, 1)[0], "generators": reserveRoleAddresses(t, 2), "validators": reserveRoleAddresses(t, 4),
		"relays": reserveRoleAddresses(t, 2),
	}, 0o600))
	file, err := hosts.ReadFile(hostsPath)
	require.NoError(t, err)
	for _, role := range file.ListRoles() {
		runProgram(t, "pinbench", run.listArguments("prepare", role.Name)...)
	}
	for index := range file.Relays {
		run.startProcess("relay", "--hosts", hostsPath, "--index", strconv.Itoa(index))
	}
	run.start = time.Now().Add(roleStartDelay).Truncate(time.Second)
	run.hostArguments = append([]string{
		"--hosts", hostsPath, "--start", strconv.FormatInt(run.start.Unix(), 10), "--report", run.reportPath, "--set", "warm_up=0s",
	}, arguments...)
	for _, role := range file.ListRoles() {
		run.startRole(role.Name)
	}
	return run
}

func (r *roleRun) listArguments(verb, role string) []string {
	return []string{verb, smokeScenario, "--dir", filepath.Join(r.directory, role)}
}

func (r *roleRun) startRole(role string) *exec.Cmd {
	r.commands[role] = r.startProcess(slices.Concat(r.listArguments("host", role), r.hostArguments, []string{"--role", role})...)
	return r.commands[role]
}

func (r *roleRun) startProcess(arguments ...string) *exec.Cmd {
	command := newCommand("pinbench", arguments...)
	command.Stdout, command.Stderr = r.t.Output(), r.t.Output()
	require.NoError(r.t, command.Start())
	r.t.Cleanup(func() {
		_ = command.Process.Signal(os.Interrupt) // Both fail if the test has already waited for the role.
		_ = command.Wait()
	})
	return command
}

func (r *roleRun) killRole(role string, offset time.Duration) {
	time.Sleep(time.Until(r.start.Add(offset)))
	require.NoError(r.t, r.commands[role].Process.Kill())
	require.Error(r.t, r.commands[role].Wait())
}

func TestBenchmarkMergesSeparateRolesAndResumesAKilledHost(t *testing.T) {
	// The restarted and the paused validator may refuse their stock clients until they have caught up, so those retry.
	// A refusal by another validator abandons its transaction, which fails the test.
	run := startRoleRun(t, "--durable-dir", t.TempDir(), "--discard-dataset", "--set", "load.clients.retry_refused=true", "--set", `load.clients.retry_group="faulted"`,
		"--set", "groups={paused={from=2,count=1}, killed={from=3,count=1}, faulted={from=2,count=2}}",
		"--set", `fault=[{kind="manual",group="killed",at="2s",duration="8s"}, {kind="pause",group="paused",at="15s",duration="3s"}]`)
	run.killRole("validator-3", 3*time.Second)
	time.Sleep(time.Until(run.start.Add(9 * time.Second)))
	run.startRole("validator-3")
	for role, command := range run.commands {
		require.NoError(t, command.Wait(), role)
	}

	result := readReport(t, run.reportPath)
	requireSmokeReport(t, result)
	require.Len(t, result.Processes, len(run.commands)+result.ValidatorCount)
	require.NoDirExists(t, filepath.Join(run.directory, "validator-3", "history"))
	require.NoDirExists(t, filepath.Join(run.directory, "validator-3", "templates", "default"))
	require.Error(t, run.startRole("generator-0").Wait(), "the start time has passed")
}

func TestBenchmarkFailsButChecksARunThatLostAValidatorHost(t *testing.T) {
	run := startRoleRun(t, "--set", "duration=5s", "--set", "phase=[]", "--set", "drain=10s", "--set", `window=[{name="all"}]`)
	run.killRole("validator-3", 2*time.Second)
	require.Error(t, run.commands["coordinator"].Wait())

	result := readReport(t, run.reportPath)
	require.False(t, result.Passed)
	require.Contains(t, strings.Join(result.Failures, "\n"), "validator-3: ")
	require.True(t, result.Promises["no_loss"].Passed)
	require.Positive(t, result.Promises["no_loss"].CheckedCount)
}
