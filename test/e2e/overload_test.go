package e2e

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/report"
)

// maxOverloadSendLagMs is the lag up to which 8 s of 6,000 tx/s still arrive at over twice the capacity of the gas limit.
const maxOverloadSendLagMs = 4000

// runOverload offers 6,000 tx/s, times the rate_scale in arguments, for 8 s, and requires an answer for every transaction.
// The scenario's windows, which bound speed, are replaced. The promises are checked as in any run.
func runOverload(t *testing.T, arguments ...string) report.Report {
	reportPath := filepath.Join(t.TempDir(), "report.json")
	command := newCommand("pinbench", append([]string{
		"run", "../../scenarios/overload.toml", "--report", reportPath, "--set", `node.consensus.block_interval="2s"`,
		"--set", "load.rate=50", "--set", `phase=[{at="1s", load={rate=6000}}, {at="9s", load={rate=50}}]`,
		"--set", "duration=20s", "--set", "drain=3m", "--set", `window=[{name="all"}]`,
	}, arguments...)...)
	command.Env = append(command.Environ(), "GOMAXPROCS=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	result := readReport(t, reportPath)
	window := result.Windows[0]
	t.Logf("%d transactions refused, send lag up to %.0f ms, errors: %v", window.RefusedCount, result.Generators[0].SendLagMaxMs, result.ErrorCounts)
	require.Equal(t, window.RefusedCount, window.FailedCount, "every transaction without a receipt was refused")
	require.Equal(t, window.AbandonedCount, window.UnansweredCount, "every transaction that was not abandoned has a receipt")
	return result
}

// runSmallOverload offers 750 tx/s to a network whose genesis has limit, an assignment of a dataset key.
func runSmallOverload(t *testing.T, limit string) report.Report {
	return runOverload(t, "--set", "rate_scale=0.125", "--set",
		"dataset={unspent_outputs=2500, accounts=6000, deposits=5000, max_position_deposits=1, claimable_deposits=500, "+limit+"}")
}

func hasOverloadError(result report.Report) bool {
	return strings.Contains(strings.Join(slices.Collect(maps.Keys(result.ErrorCounts)), "\n"), "transaction pool is overloaded")
}

func requireOverloadError(t *testing.T, result report.Report) {
	require.True(t, hasOverloadError(result), "no transaction was refused for the overload; errors: %v", result.ErrorCounts)
}

func TestOverloadIsRefusedExplicitlyAndEveryTransactionIsAnswered(t *testing.T) {
	t.Parallel()
	// The block gas limit admits about 3,500 transactions of this mix, so a block interval of 2 s caps the network
	// below a third of the scheduled rate. A generator that is late may offer less than that cap. If nothing
	// was refused then, the same overload must be refused at an eighth of both the rate and the gas limit.
	t.Run("gas limit", func(t *testing.T) {
		runBenchmarkInParallel(t)
		result := runOverload(t, "--set", "dataset={unspent_outputs=20000, accounts=35000, deposits=30000, max_position_deposits=1, claimable_deposits=3000}")
		if result.Generators[0].SendLagMaxMs > maxOverloadSendLagMs && !hasOverloadError(result) {
			result = runSmallOverload(t, "block_gas=150_000_000")
		}
		requireOverloadError(t, result)
	})
	// This work rate admits about 150 tx/s of the scheduled 750, which a generator exceeds on a fraction of a core.
	t.Run("work budget", func(t *testing.T) {
		runInParallel(t)
		requireOverloadError(t, runSmallOverload(t, "total_work_per_ms=4000"))
	})
}
