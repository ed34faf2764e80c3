package consensus

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/simulation"
	"github.com/pinchain/pinchain/internal/simulation/pathcheck"
)

// configureDesign selects the design of a run. The default is the node's.
var configureDesign = func(*scenario) {}

// printComparison prints one line: name, seed, violated properties, busiest validator's cores, and a window for each stream.
func printComparison(t *testing.T, name string, c scenario) {
	configureDesign(&c)
	result, err := c.Run()
	require.NoError(t, err)
	var violated, details string
	for _, property := range pathcheck.ListProperties() {
		if err := result.Check(property); err != nil {
			violated, details = violated+fmt.Sprint(int(property)), details+" | "+err.Error()
		}
	}
	line := fmt.Sprintf("RUN | %s | %d | %s | %.2f | all %s", name, c.Seed, violated, result.MaxCores, result.MeasureWindow(c.Duration/2, c.Duration))
	for _, stream := range c.Streams {
		if stream.Name == "users" || stream.Name == "highest tips" || stream.Name == "burst" {
			line += fmt.Sprintf(" | %s %s", stream.Name, result.MeasureWindow(0, c.Duration, stream.Name))
		}
	}
	fmt.Println(line + details)
}

func TestCompareCases(t *testing.T) {
	cases := listPathCases()
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		// Lanes need rules version 4, and the old pool has no acknowledgements.
		if cases[name].RulesVersion == 0 && !strings.Contains(name, "stale") {
			t.Run(name, func(t *testing.T) {
				c := cases[name].scenario
				c.Seed = *firstSeed
				printComparison(t, name, c)
			})
		}
	}
}

// TestCompareSeeds omits the seeds with 150 validators, each of which takes minutes.
func TestCompareSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*pathSeedCount; seed++ {
		if c := simulation.DrawScenario(seed); len(c.Machines) < validatorCount {
			printComparison(t, fmt.Sprint("random, pool lie ", slices.ContainsFunc(c.Faults, func(f fault) bool { return f.PoolLies != nil })), c)
		}
	}
}
