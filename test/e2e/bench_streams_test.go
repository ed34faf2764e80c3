package e2e

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario/scenariotest"
)

const streamScenario = `
warm_up = "1s"
duration = "8s"
drain = "2m"
required_checks = ["agreement", "no_loss", "query_answers", "contract_outcomes"]
dataset = { unspent_outputs = 2_000, accounts = 500, deposits = 1_000, claimable_deposits = 200, liquidatable_share = 0.3 }
external = { block_interval = "400ms", transactions_per_block = 20 }
groups = { gateway = { count = 1 }, slow = { from = 3, count = 1 } }
load = { rate = 20, mix.set_price = 0, clients.retry_refused = true }

[[stream]]
name = "oracle"
load = { rate = 2, mix.set_price = 1, operations.price_factor = 0.6, fees.policy = "fixed", clients = { entry_group = "gateway", retry_refused = true } }

[[stream]]
name = "bots"
keys = 4
load = { mix.liquidate = 1, operations.liquidators = 4, fees.policy = "outbid", clients.retry_refused = true }
phase = [{ at = "2s", load = { burst_size = 5, burst_interval = "2s" } }]

[[window]]
name = "run"
max = { unanswered_count = 0, unsent_count = 0 }
`

// The loan model checks the outcome of every transaction, and so the winner of each race.
func TestBenchmarkReportsEachStreamBesideASlowValidator(t *testing.T) {
	runBenchmarkInParallel(t)
	reportPath := filepath.Join(t.TempDir(), "report.json")
	arguments := []string{"run", scenariotest.WriteFile(t, streamScenario), "--report", reportPath}
	if runtime.GOOS == "linux" {
		arguments = append(arguments, "--set", "core_shares.slow=0.5", "--set", `fault=[{kind="slow_cpu", group="slow", at="1s", duration="6s", speed=0.5}]`)
	}
	runProgram(t, "pinbench", arguments...)

	result := readReport(t, reportPath)
	window, bots := result.Windows[0], result.Windows[0].Streams["bots"]
	require.Equal(t, 3*5*4, bots.SucceededCount+bots.RevertedCount)
	require.Positive(t, bots.SucceededCount)
	require.GreaterOrEqual(t, bots.RevertedCount, 3*5*3, "each race has at most one winner")
	require.Positive(t, window.Streams["oracle"].SucceededCount)
	require.Equal(t, window.Streams["oracle"], window.Operations["set_price"])
	require.Equal(t, window.SucceededCount, window.Streams["main"].SucceededCount+window.Streams["oracle"].SucceededCount+bots.SucceededCount)
	require.Equal(t, window.SucceededCount+window.RevertedCount, result.Generators[0].ScheduledCount)
	if runtime.GOOS == "linux" {
		require.Positive(t, result.Faults[0].Evidence["suspended_ms"])
		require.Equal(t, "validator-3", result.Processes[4].Name)
		require.Equal(t, (runtime.NumCPU()+1)/2, result.Processes[4].AllowedCoreCount)
	}
}
