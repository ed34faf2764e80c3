package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExtensionEndsBeforeAConflictOrTooManyFaults(t *testing.T) {
	const first = `{kind="lie", lies=["false_receipts"], at="1s", duration="2s", group="last"},`
	for later, expected := range map[string]time.Duration{
		`{kind="kill", at="8s", duration="2s", group="last"}`:                             7 * time.Second,
		`{kind="kill", at="8s", duration="2s", group="two"}`:                              7 * time.Second,
		`{kind="kill", at="8s", duration="2s", group="two", max_validators=1, leaders=1}`: 6 * time.Second,
		`{kind="kill", at="3.5s", duration="2s", group="last"}`:                           3 * time.Second,
		`{kind="kill", at="8s", duration="2s", group="two", max_validators=1}`:            0,
		`{kind="withhold", at="8s", duration="2s"}`:                                       0,
	} {
		schedule, err := parseSchedule(t, first+later)
		require.NoError(t, err)
		if expected == 0 {
			expected = schedule.scenario.Duration.Duration
		}
		require.Equal(t, expected, schedule.findLatestEnd(schedule.faults[0]), later)
	}
}

func TestLieOfLeadersMayPostponeLaterOnesButNoOtherFault(t *testing.T) {
	schedule, err := parseSchedule(t, `{name="invalid", kind="lie", lies=["unknown_pin", "backward_pin", "bad_shards"], at="1s", every="4s", duration="2s", group="last", leaders=1},`+
		`{kind="kill", at="18s", duration="2s", group="last"}`)
	require.NoError(t, err)
	var latestEnds []time.Duration
	for _, fault := range schedule.faults[:3] {
		latestEnds = append(latestEnds, schedule.findLatestEnd(fault))
	}
	require.Equal(t, []time.Duration{9 * time.Second, 13 * time.Second, 17 * time.Second}, latestEnds)
}
