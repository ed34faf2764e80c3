package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
)

// TestMeasureCriticalPath prints the latency and the CPU time of 150 machines whose leader is honest.
func TestMeasureCriticalPath(t *testing.T) {
	const onset, steadyAt, duration = second, 5 * second, 12 * second
	for name, faults := range map[string][]fault{
		"healthy":          nil,
		"down":             {{Hangs: true}},
		"withhold":         {{Lie: simulation.Withhold}},
		"silent collector": {{Lie: simulation.SilentCollector}},
	} {
		for index := range faults {
			faults[index].From, faults[index].To, faults[index].Count = onset, time.Minute, faultyCount
			faults[index].SkippedLeaderCount, faults[index].LeaderCount = 20, faultyCount
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			measured := editScenario(newCluster(duration, faults...), func(c *scenario) { c.TransactionScale = 8 })
			measureSeeds(t, measured, func(t *testing.T, result simulation.Result) {
				leader := quorum.ValidatorIndex(result.Terms[len(result.Terms)-1].Leader)
				summary := fmt.Sprintf("leader %s from region a, %.2f busy cores", simulation.GetRegionDelay(validatorCount, 0, leader), result.MedianCores)
				t.Logf("measured %s: %s, onset p99 %d ms, %s", t.Name(), summary, result.MeasureWindow(onset, steadyAt).P99.Milliseconds(), result.MeasureWindow(steadyAt, duration))
			})
		})
	}
}
