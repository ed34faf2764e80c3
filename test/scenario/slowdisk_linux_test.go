package scenario

import "testing"

func TestScenarioSlowDisksAndRestartsInASplitOnlyAddLatency(t *testing.T) {
	runScenario(t, "slow-disks", 4)
}
