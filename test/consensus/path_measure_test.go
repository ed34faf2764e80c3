package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
)

// newCluster returns 150 unequal machines in three regions with the mission load.
func newCluster(duration time.Duration, faults ...fault) scenario {
	return editScenario(newMission(duration, nil, faults...), func(c *scenario) { c.Machines = drawClusterMachines(validatorCount) })
}

// measureSeeds runs measured with -path-seeds seeds and -interval.
func measureSeeds(t *testing.T, measured scenario, report func(*testing.T, simulation.Result)) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	for seed := *firstSeed; seed < *firstSeed+*pathSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := runScenario(t, editScenario(measured, func(c *scenario) { c.Seed, c.BlockInterval = seed, *blockInterval }))
			report(t, result)
			checkProperties(t, seed, result)
		})
	}
}

func TestMeasureHealthyPath(t *testing.T) {
	measureSeeds(t, newCluster(6*second), func(t *testing.T, result simulation.Result) {
		leader := quorum.ValidatorIndex(result.Terms[len(result.Terms)-1].Leader)
		t.Logf("measured: leader %s from region a, %.2f busy cores, %s",
			simulation.GetRegionDelay(validatorCount, 0, leader), result.MedianCores, result.MeasureWindow(2*second, result.Duration))
	})
}

func TestMeasureCostlyOnset(t *testing.T) {
	const onset, duration = second, 11 * second
	liars := fault{From: onset, To: time.Minute, Count: faultyCount, LeaderCount: 2, PayloadLies: simulation.CostlyPayloads}
	measureSeeds(t, newCluster(duration, liars), func(t *testing.T, result simulation.Result) {
		t.Logf("measured: %s", result.MeasureWindow(onset, duration))
	})
}
