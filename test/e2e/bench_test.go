package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/testtools/bench/report"
)

const smokeScenario = "../../scenarios/smoke.toml"

func readReport(t *testing.T, path string) (result report.Report) {
	t.Helper()
	require.NoError(t, configfile.ReadJSON(path, &result))
	return result
}

// requireSmokeReport checks that every operation of the smoke scenario took effect.
func requireSmokeReport(t *testing.T, result report.Report) {
	t.Helper()
	require.True(t, result.Passed)
	require.Len(t, result.Promises, 9)
	require.Positive(t, result.Promises["replay"].CheckedCount)
	require.Len(t, result.Windows, 2)
	for _, name := range []string{"check_collateral", "borrow", "repay", "claim", "transfer", "audit", "liquidate", "release", "plain", "set_price", "read"} {
		require.Positive(t, result.Operations[name].SucceededCount, name)
	}
	for _, name := range []string{"check_collateral", "repay", "transfer", "audit", "set_price"} {
		require.Zero(t, result.Operations[name].RevertedCount, name)
		require.Zero(t, result.Operations[name].UnansweredCount, name)
	}
	require.Positive(t, result.Operations["claim"].RevertedCount)
	require.Positive(t, result.Operations["invalid"].RefusedCount)
}

func TestBenchmarkRunsSmokeScenarioAndReusesItsDirectory(t *testing.T) {
	runBenchmarkInParallel(t)
	directory, reportPath := t.TempDir(), filepath.Join(t.TempDir(), "report.json")
	arguments := []string{"run", smokeScenario, "--dir", directory, "--report", reportPath}
	require.Contains(t, runProgram(t, "pinbench", arguments...), "PASSED")
	requireSmokeReport(t, readReport(t, reportPath))

	output := runFailingProgram(t, "pinbench", append(arguments, "--seed", "2", "--set", "duration=2s", "--set", "phase=[]",
		"--set", `window=[{name="short", max={p50_ms=0}}]`, "--set", `required_checks=["pin_recovery"]`)...)
	require.NotContains(t, output, "building the external history")
	require.Contains(t, output, "pin_recovery is in required_checks, but was never checked")
	require.Contains(t, output, "window short: p50_ms is")
	require.False(t, readReport(t, reportPath).Passed)

	require.Contains(t, runFailingProgram(t, "pinbench", append(arguments, "--validators", "5")...), "choose another --dir")
}
