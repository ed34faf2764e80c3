package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newSmallScenario(machine Machine, rate float64) Scenario {
	return Scenario{
		Machines: []Machine{machine, machine, machine, machine}, TransactionScale: 64, Duration: 3 * time.Second,
		Streams: []Stream{{To: 3 * time.Second, Rate: rate, SenderCount: senderCount}},
	}
}

func runScenario(t *testing.T, scenario Scenario) Result {
	t.Helper()
	result, err := scenario.Run()
	require.NoError(t, err)
	return result
}

func TestSeedDeterminesScenario(t *testing.T) {
	runSeed := func() Result {
		scenario := DrawScenario(1)
		scenario.TransactionScale, scenario.Duration = 256, 7*time.Second
		return runScenario(t, scenario)
	}
	require.Equal(t, runSeed(), runSeed())
}

func TestScarcestResourceLimitsTheThroughput(t *testing.T) {
	measureRate := func(machine Machine) float64 {
		return float64(runScenario(t, newSmallScenario(machine, 12_000)).MeasureWindow(time.Second, 3*time.Second).ReceiptsPerSecond)
	}
	require.InEpsilon(t, GetBudgetRate(), measureRate(Machine{CoreCount: 16, Speed: 1}), 0.1, "the work budget")
	// Executing one transaction takes 264 µs at speed 1, and the leader sends its 728 bytes to three validators.
	require.Less(t, measureRate(Machine{CoreCount: 4, Speed: 0.5}), 4*0.5/264e-6, "CPU time")
	require.Less(t, measureRate(Machine{CoreCount: 16, Speed: 1, LinkMegabits: 80}), 80e6/8/3/728, "the leader's link")
}
