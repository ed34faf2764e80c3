package e2e

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bench/hosts"
	"github.com/pinchain/pinchain/internal/configfile"
	"github.com/pinchain/pinchain/internal/process"
)

// roleStartDelay is about ten times what the roles need to become ready on two cores.
const roleStartDelay = 30 * time.Second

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

func TestBenchmarkMergesSeparateRolesAndResumesAKilledHost(t *testing.T) {
	directory := t.TempDir()
	hostsPath, reportPath := filepath.Join(directory, "hosts.toml"), filepath.Join(directory, "report.json")
	require.NoError(t, configfile.WriteTOML(hostsPath, map[string]any{
		"coordinator": reserveRoleAddresses(t, 1)[0], "generators": reserveRoleAddresses(t, 2), "validators": reserveRoleAddresses(t, 4),
	}, 0o600))
	file, err := hosts.ReadFile(hostsPath)
	require.NoError(t, err)
	listArguments := func(verb, role string) []string {
		return []string{verb, smokeScenario, "--dir", filepath.Join(directory, role)}
	}
	for _, role := range file.ListRoles() {
		runProgram(t, "pinbench", listArguments("prepare", role.Name)...)
	}

	start := time.Now().Add(roleStartDelay).Truncate(time.Second)
	hostArguments := []string{
		"--hosts", hostsPath, "--start", strconv.FormatInt(start.Unix(), 10), "--report", reportPath, "--durable-dir", directory, "--discard-dataset",
		"--set", "warm_up=0s", "--set", "groups={paused={from=2,count=1}, killed={from=3,count=1}}",
		"--set", `fault=[{kind="manual",group="killed",at="2s",duration="8s"}, {kind="pause",group="paused",at="15s",duration="3s"}]`,
	}
	startRole := func(role string) *exec.Cmd {
		command := newCommand("pinbench", slices.Concat(listArguments("host", role), hostArguments, []string{"--role", role})...)
		command.Stdout, command.Stderr = t.Output(), t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() {
			_ = command.Process.Signal(os.Interrupt) // Both fail if the test has already waited for the role.
			_ = command.Wait()
		})
		return command
	}
	commands := make(map[string]*exec.Cmd)
	for _, role := range file.ListRoles() {
		commands[role.Name] = startRole(role.Name)
	}
	time.Sleep(time.Until(start.Add(3 * time.Second)))
	require.NoError(t, commands["validator-3"].Process.Kill())
	require.Error(t, commands["validator-3"].Wait())
	time.Sleep(time.Until(start.Add(9 * time.Second)))
	commands["validator-3"] = startRole("validator-3")
	for _, role := range file.ListRoles() {
		require.NoError(t, commands[role.Name].Wait(), role.Name)
	}

	result := readReport(t, reportPath)
	requireSmokeReport(t, result)
	require.Len(t, result.Processes, len(commands)+len(file.Validators))
	require.NoDirExists(t, filepath.Join(directory, "validator-3", "history"))
	require.NoDirExists(t, filepath.Join(directory, "validator-3", "templates", "default"))
	require.Error(t, startRole("generator-0").Wait(), "the start time has passed")
}
