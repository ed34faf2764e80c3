package consensus

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/simulation"
	"github.com/pinchain/pinchain/internal/simulation/pathcheck"
)

const reportWindow = 4 * time.Second

// designs has each design of the transaction path by its name in the flag -design.
var designs = map[string]transactionpath.Constructor{"node": simulation.NewNodePath}

var (
	designName       = flag.String("design", "node", "design of the transaction path in the Path tests")
	pathSeedCount    = flag.Uint64("path-seeds", 4, "number of seeds of TestPathRandomLoad")
	propertyDigits   = flag.String("properties", "12345", "the properties that the Path tests require; they log violations of the others")
	transactionScale = flag.Int("scale", 0, "real transactions for each simulated one in the Path tests, or 0 for the scenario's own number")
)

func readThreadTime(t testing.TB) time.Duration {
	var now unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// runScenario logs the scenario, the figures of each window, the CPU time of the run and the command that replays it.
func runScenario(t testing.TB, scenario simulation.Scenario) simulation.Result {
	if scenario.NewPath == nil {
		require.Contains(t, designs, *designName)
		scenario.NewPath = designs[*designName]
	}
	if *transactionScale > 0 {
		scenario.TransactionScale = *transactionScale
	}
	if *isTracing {
		scenario.Trace = os.Stdout
	}
	t.Logf("seed %d: %s", scenario.Seed, scenario)
	t.Logf("replay: go test ./test/consensus -v -run '^%s$' -seed %d -path-seeds 1 -design %s -scale %d -properties %s",
		strings.ReplaceAll(t.Name(), "/", "$/^"), scenario.Seed, *designName, *transactionScale, *propertyDigits)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime := readThreadTime(t)
	result, err := scenario.Run()
	require.NoError(t, err)
	for start := time.Duration(0); start < scenario.Duration; start += reportWindow {
		t.Log(result.MeasureWindow(start, min(start+reportWindow, scenario.Duration)))
	}
	for _, term := range result.Terms {
		t.Logf("term %+v", term)
	}
	t.Logf("simulated busy cores: median %.1f, highest %.1f; the run took %.1f core-seconds", result.MedianCores, result.MaxCores, (readThreadTime(t) - startTime).Seconds())
	return result
}

func TestPathRandomLoad(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*pathSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkProperties(t, seed, runScenario(t, simulation.DrawScenario(seed)))
		})
	}
}

// Some random seeds violate a property (docs/known-issues.md), and which ones changes with every change of the path.
// So the few seeds of TestPathRandomLoad say little, and this test bounds the share among more.
func TestPathViolatesAPropertyInFewRandomSeeds(t *testing.T) {
	t.Parallel()
	// Seeds 20 and 40 have 150 validators, and each takes as long as all others.
	const lowestSeed, largeSeed, highestSeed, maxViolatingCount = 5, 20, 39, 4
	var violatingCount atomic.Int64
	t.Cleanup(func() {
		require.LessOrEqual(t, violatingCount.Load(), int64(maxViolatingCount), "seeds that violate a property")
	})
	for seed := uint64(lowestSeed); seed <= highestSeed; seed++ {
		if seed == largeSeed {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := runScenario(t, simulation.DrawScenario(seed))
			require.NoError(t, result.Check(pathcheck.TruthfulAnswers))
			if err := result.Check(pathcheck.ListProperties()...); err != nil {
				violatingCount.Add(1)
				t.Logf("seed %d violates %v", seed, err)
			}
		})
	}
}

func checkProperties(t testing.TB, seed uint64, result simulation.Result) {
	for _, property := range pathcheck.ListProperties() {
		if err := result.Check(property); err != nil && strings.Contains(*propertyDigits, fmt.Sprint(int(property))) {
			t.Errorf("seed %d violates %v", seed, err)
		} else if err != nil {
			t.Logf("seed %d violates %v", seed, err)
		}
	}
}
