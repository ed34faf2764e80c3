package e2e

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The scenario's windows, which bound speed, are replaced. The promises are checked as in any run.
//
// The overload does not depend on the machine: the block gas limit admits about 3,500 transactions
// of this mix, so a block interval of 2 s caps the network below a third of the offered rate.
func TestOverloadIsRefusedExplicitlyAndEveryTransactionIsAnswered(t *testing.T) {
	runBenchmarkInParallel(t)
	reportPath := filepath.Join(t.TempDir(), "report.json")
	command := newCommand("pinbench", "run", "../../scenarios/overload.toml", "--report", reportPath,
		"--set", "dataset={unspent_outputs=20000, accounts=35000, deposits=30000, max_position_deposits=1, claimable_deposits=3000}",
		"--set", `node.consensus.block_interval="2s"`,
		"--set", "load.rate=50", "--set", `phase=[{at="1s", load={rate=6000}}, {at="9s", load={rate=50}}]`,
		"--set", "duration=20s", "--set", "drain=3m", "--set", `window=[{name="all"}]`)
	command.Env = append(command.Environ(), "GOMAXPROCS=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	result := readReport(t, reportPath)
	t.Logf("%d transactions refused, errors: %v", result.Windows[0].RefusedCount, result.ErrorCounts)
	require.Equal(t, result.Windows[0].RefusedCount, result.Windows[0].FailedCount, "every transaction without a receipt was refused")
	require.Equal(t, result.Windows[0].AbandonedCount, result.Windows[0].UnansweredCount, "every transaction that was not abandoned has a receipt")
	messages := slices.Collect(maps.Keys(result.ErrorCounts))
	require.Contains(t, strings.Join(messages, "\n"), "transaction pool is overloaded")
}
