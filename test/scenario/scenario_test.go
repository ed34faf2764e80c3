// Package scenario runs the fault scenarios in scenarios/ with the built programs.
package scenario

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/testtools/bench/report"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/corepool"
	"github.com/pinchain/pinchain/internal/testtools/programtest"
)

const (
	// fullRate is the load of the fault scenarios. A smaller machine runs 4 validators at ratePerCore.
	fullRate           = 500
	fullScaleCoreCount = 32
	ratePerCore        = 15
	// coresPerValidator includes a share of the generator and the simulator at fullRate. See journal/measurements/test-time.md.
	coresPerValidator = 1.5
)

// minValidatorCounts has the scenarios that need more than 4 nodes.
var minValidatorCounts = map[string]int{"epochs": 6}

// minCoresPerValidator has the scenarios whose lies need more than coresPerValidator.
var minCoresPerValidator = map[string]float64{"failover": 3}

// binaryDirectory holds the built programs.
var binaryDirectory string

func TestMain(m *testing.M) { programtest.RunWithPrograms(m, &binaryDirectory) }

func selectRate() int {
	if coreCount := runtime.GOMAXPROCS(0); coreCount < fullScaleCoreCount {
		return coreCount * ratePerCore
	}
	return fullRate
}

// runScenario requires that the scenario passes, which includes the evidence of each fault.
func runScenario(t *testing.T, name string, validatorCount int, assignments ...string) {
	coreCount := int(float64(validatorCount) * max(coresPerValidator, minCoresPerValidator[name]))
	if selectRate() < fullRate {
		validatorCount, coreCount = cmp.Or(minValidatorCounts[name], 4), runtime.GOMAXPROCS(0)
	}
	path := "../../scenarios/" + name + ".toml"
	assignments = append(assignments, fmt.Sprintf("load.rate=%d", selectRate()))
	definition, err := scenario.ReadFile(path, scenario.Overrides{Assignments: assignments, ValidatorCount: validatorCount})
	require.NoError(t, err)
	corepool.RunInParallel(t, coreCount, definition.Duration.Duration)

	reportPath := filepath.Join(t.TempDir(), "report.json")
	arguments := []string{"run", path, "--validators", strconv.Itoa(validatorCount), "--report", reportPath}
	for _, assignment := range assignments {
		arguments = append(arguments, "--set", assignment)
	}
	output, err := exec.Command(filepath.Join(binaryDirectory, "pinbench"), arguments...).CombinedOutput()
	t.Logf("pinbench %v\n%s", arguments, output)
	var result report.Report
	require.NoError(t, configfile.ReadJSON(reportPath, &result))
	require.Empty(t, result.Failures, "error_counts: %#v\nseconds with failed transactions: %v", result.ErrorCounts, listFailedSeconds(&result))
	require.NoError(t, err)
	require.NotEmpty(t, result.Faults)
}

// listFailedSeconds describes the seconds in which failed transactions were scheduled.
func listFailedSeconds(result *report.Report) (descriptions []string) {
	for index, second := range result.Timeline {
		if second.FailedCount > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%ds: %d of %d;", index, second.FailedCount, second.TransactionCount))
		}
	}
	return descriptions
}

func TestScenarioSplitKeepsBlocksComingAndThePinRecovers(t *testing.T) {
	runScenario(t, "split", 10)
}

func TestScenarioReorgRemovesCreditsAndAnchorsVisibly(t *testing.T) {
	// Audits are few and large, so a lower rate has a higher variance than the bound allows for.
	if selectRate() < fullRate {
		runScenario(t, "reorg", 4, "window.1.min.mean_queries_per_block=1")
	} else {
		runScenario(t, "reorg", 4)
	}
}

// The index far exceeds its memory limit. The latency and the query rate depend on the machine.
func TestScenarioIndexLargerThanMemoryAnswersThroughExtremeBlocksAndAReorg(t *testing.T) {
	runScenario(t, "bitcoin-scale", 4, "dataset={unspent_outputs=1_000_000}", "node.cache.index_mib=1", "load.queries.per_transaction=21",
		"warm_up=1s", "duration=12s", `external.block_interval="1s"`, `regions=[]`, "link=[]", "groups={}",
		`required_checks=["agreement", "no_loss", "reorg_visible", "query_answers", "contract_outcomes", "convergence"]`,
		`fault=[{kind="gap", at="1s", duration="2s", blocks=12}, {kind="reorg", at="7s", depth=12, min={removed_transaction_count=20_000, reorg_event_count=1}}]`,
		`window=[{name="all", max={unanswered_count=0, unsent_count=0}}]`)
}

func TestScenarioChaosKeepsEveryPromise(t *testing.T) {
	runScenario(t, "chaos", 16)
}

func TestScenarioDiskFaultsDefectiveBranchesAndAFastPinStarveNoTransaction(t *testing.T) {
	runScenario(t, "faults", 4)
}

// The windows of this scenario bound latency, which no test asserts. Each region needs two validators for a failover.
func TestScenarioFailoverKeepsEveryPromise(t *testing.T) {
	runScenario(t, "failover", 4, `window=[{name="run", max={failed_count=0}}]`, "load.clients.retry_refused=true",
		"groups.west={to=75}", "groups.east={from=75, to=150}", `regions=["west", "east"]`)
}

// Each invalid proposal ends the liar's term, so it must lead again.
func TestScenarioLieContinuesUntilItHasItsEvidence(t *testing.T) {
	runScenario(t, "split", 4, "warm_up=1s", "duration=30s", `required_checks=["agreement", "no_loss"]`, `window=[{name="all", max={failed_count=0}}]`,
		`fault=[{kind="lie", at="1s", duration="2s", group="faulty", leaders=1, lies=["unknown_pin"], min={unknown_pin=3}}]`)
}

// The first lie needs three terms for its evidence, so the second is due before that.
func TestScenarioLieWaitsForTheEvidenceOfAnEarlierOne(t *testing.T) {
	const lie = `{kind="lie", at="%s", duration="2s", group="faulty", leaders=1, name="%s", lies=["%[2]s"], min={%[2]s=%d}}`
	runScenario(t, "split", 4, "warm_up=1s", "duration=36s", `required_checks=["agreement", "no_loss"]`, `window=[{name="all", max={failed_count=0}}]`,
		"fault=["+fmt.Sprintf(lie, "1s", "unknown_pin", 3)+","+fmt.Sprintf(lie, "5s", "backward_pin", 1)+"]")
}

func TestScenarioCatchUpByEachRouteFromEveryDiskState(t *testing.T) {
	// The latency, and the size of the gap at the restart, depend on the speed of the machine.
	assignments := []string{"fault.0.min.missed_block_count=500"}
	for index := 2; index <= 5; index++ {
		assignments = append(assignments, fmt.Sprintf("window.%d.max={}", index))
	}
	runScenario(t, "catchup", 7, assignments...)
}

func TestScenarioAbsenceEndsByEachRoute(t *testing.T) {
	const rejoin = `{kind="rejoin", disk="before_absence", route="%s", group="%[1]s", at="%s", duration="2s", min={missed_block_count=100, refused_query_count=1}}`
	runScenario(t, "absence", 4, "dataset={absence_blocks=100}", "load.queries.per_transaction=21", "warm_up=1s", "duration=30s", `window=[{name="all"}]`,
		"groups={replay={count=1}, snapshot={from=1, count=1}}", `external={block_interval="500ms", transactions_per_block=1000}`,
		"fault=["+fmt.Sprintf(rejoin, "replay", "1s")+","+fmt.Sprintf(rejoin, "snapshot", "18s")+"]")
}

// The validator misses a burst of external blocks under load. A memory limit needs a cgroup, so these runs have none.
func TestScenarioReplayOfALocalGapEndsWhileAnchorsAreOrphaned(t *testing.T) {
	t.Parallel()
	t.Run("reorg during the replay", func(t *testing.T) {
		runScenario(t, "catchup-one-machine", 4, "dataset={absence_blocks=100}", "load.queries.per_transaction=21", "warm_up=1s", "duration=45s",
			`window=[{name="all", max={unanswered_count=0, unsent_count=0}}]`, `external={block_interval="500ms", transactions_per_block=1000}`,
			"fault.0.duration=24s", "fault.0.min={missed_block_count=200, refused_query_count=1}", "fault.1.duration=10s", "fault.2.at=25s", "fault.2.depth=24", "fault.3.at=28s")
	})
	// With little memory, a replay that reads the index for every query never ends. These external blocks are
	// nearly empty, so the index outruns execution, and the replayed pins are behind it.
	t.Run("queries behind the index", func(t *testing.T) {
		runScenario(t, "catchup-one-machine", 4, "dataset={deposits=1000, claimable_deposits=500}", "load.queries.per_transaction=21", "warm_up=1s", "duration=14s",
			`required_checks=["agreement", "no_loss", "query_answers"]`, `window=[{name="all", max={unanswered_count=0, unsent_count=0}}]`,
			`external={block_interval="500ms", transactions_per_block=10}`,
			`fault=[{name="return", kind="rejoin", at="1s", duration="10s", group="returning", route="replay", min={cached_query_count=1}},`+
				` {name="gap", kind="gap", at="7s", duration="3s", blocks=120}]`)
	})
}

func TestScenarioReplayExecutesQueriesByAddress(t *testing.T) {
	runScenario(t, "catchup-one-machine", 4, "dataset={deposits=1000, claimable_deposits=500}", "load.queries.per_transaction=21", "warm_up=1s", "duration=14s",
		`required_checks=["agreement", "no_loss", "query_answers", "script_answers"]`, `window=[{name="all", max={unanswered_count=0, unsent_count=0}}]`,
		`external={block_interval="500ms", transactions_per_block=10}`,
		`fault=[{kind="rejoin", at="1s", duration="8s", group="returning", route="replay"}, {kind="gap", at="3s", duration="3s", blocks=120},`+
			` {kind="hostile_transactions", transactions="address_queries", at="1s", duration="12s", rate=12, wallets=4, tip_factor=1, min={executed_count=1}}]`)
}

func TestScenarioCustodyPaysOnceAndKeepsProofsThroughNewDisks(t *testing.T) {
	runScenario(t, "custody", 4)
}

// With 6 nodes the network has 4, 6 and 3 validators.
func TestScenarioEpochsReplaceEveryKeyUnderLoadAndFaults(t *testing.T) {
	runScenario(t, "epochs", 10, `window=[{name="running", to="115s", max={failed_count=0}}, {name="killed", from="115s", max={unanswered_count=0, unsent_count=0}},`+
		` {name="last-epoch", from="125s", min={superfinal_count=1}}]`)
}
