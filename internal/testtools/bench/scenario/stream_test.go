package scenario_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario/scenariotest"
)

const streamScenario = `
load = { rate = 100, clients.read_rate = 40, fees.cap_factor = 2 }

[[stream]]
name = "bots"
keys = 10
load = { mix.liquidate = 1, fees.policy = "outbid" }
phase = [{ at = "10s", load = { rate = 2000, burst_size = 5, burst_interval = "1s" } }]
`

func TestStreamInheritsFromItsOwnPhasesAndNotFromTheMainLoad(t *testing.T) {
	s := scenariotest.ParseScenario(t, streamScenario)
	stages := s.ListStages(s.ListStreams()[1])
	require.Len(t, stages, 2)
	require.Zero(t, stages[0].Rate)
	require.Equal(t, 2000.0, stages[1].Rate)
	require.Equal(t, scenario.Mix{Liquidate: 1}, stages[1].Mix)
	require.Equal(t, scenario.OutbidFees, stages[1].Fees.Policy)
	require.Zero(t, stages[1].Fees.CapFactor)
	require.Equal(t, scenario.SuggestedFees, listMainStages(s)[0].Fees.Policy)
}

func TestRateScaleAppliesOnceToEveryRateAndBurst(t *testing.T) {
	s := scenariotest.ParseScenario(t, streamScenario, "rate_scale=0.25")
	main, bots := listMainStages(s)[0], s.ListStages(s.ListStreams()[1])[1]
	require.Equal(t, []float64{25, 10, 500}, []float64{main.Rate, main.Clients.ReadRate, bots.Rate})
	require.Equal(t, []int{0, 2}, []int{main.BurstSize, bots.BurstSize})
}

func TestGroupNodeFollowsNodeOnlyForMembers(t *testing.T) {
	s := scenariotest.ParseScenario(t, "groups.a = { to = 1 }\nnode.name = 'every'\ngroup_node.a.name = 'member'")
	require.Equal(t, []map[string]any{{"name": "every"}, {"name": "member"}}, s.ListNodeOverrides(0))
	require.Equal(t, []map[string]any{{"name": "every"}}, s.ListNodeOverrides(1))
}

func TestValidatorInTwoGroupsGetsTheLowerCoreShare(t *testing.T) {
	s := scenariotest.ParseScenario(t, "groups = { a = { to = 2 }, b = { from = 1, to = 3 } }\ncore_shares = { a = 0.5, b = 0.25 }")
	require.Equal(t, []float64{0.5, 0.25, 0.25, 1}, []float64{s.GetCoreShare(0), s.GetCoreShare(1), s.GetCoreShare(2), s.GetCoreShare(3)})
}

func TestInvalidStreamsAreNamed(t *testing.T) {
	path := scenariotest.WriteFile(t, streamScenario)
	for assignment, expectedError := range map[string]string{
		"stream.0.key=1":                          `unknown key "stream.key"`,
		"stream.0.load.rat=1":                     `stream "bots": unknown key "rat"`,
		"stream.0.phase.0.load.fees.tip=1":        `stream "bots": phase 0: unknown key "fees.tip"`,
		"stream.0.name=main":                      `stream 0: name is "main"`,
		"stream.0.name=my bots":                   `stream 0: name is "my bots"`,
		"stream.0.keys=-1":                        `stream "bots": keys is -1`,
		"stream.0.load.mix={}":                    `stream "bots": load.mix has the weights`,
		"stream.0.load.mix.set_price=1":           "need the shared accounts",
		"stream.0.load.fees.policy=highest":       `load.fees.policy is "highest"`,
		"stream.0.load.fees.step_gwei=0":          "load.fees.step_gwei is 0",
		"load.clients.drop_refused=true":          "needs a stream with keys",
		"rate_scale=0":                            "rate_scale is 0",
		"core_shares.east=0.5":                    `core_shares: unknown group "east"`,
		"group_node.east.name='a'":                `group_node: unknown group "east"`,
		"core_shares.all=2":                       "core_shares.all is 2",
		`window=[{name="a",peak="b"}]`:            `window "a": peak is "b"`,
		`window=[{name="a",recovered_p99="-1s"}]`: "recovered_p99 is -1s",
		"stream.0.load.clients={drop_refused=true, retry_refused=true}": "expected at most one",
	} {
		_, err := scenario.ReadFile(path, scenario.Overrides{Assignments: []string{assignment}})
		require.ErrorContains(t, err, expectedError, assignment)
	}
}
