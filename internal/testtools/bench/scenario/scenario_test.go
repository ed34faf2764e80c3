package scenario_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/report"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario/scenariotest"
)

const phasedScenario = `
warm_up = "5s"
duration = "30s"
load.rate = 100

[[phase]]
at = "10s"
ramp = "4s"
load = { rate = 300, mix.audit = 0 }

[[phase]]
at = "20s"
load = { on = "1s", off = "2s" }
`

func listMainStages(s *scenario.Scenario) []scenario.Stage { return s.ListStages(s.ListStreams()[0]) }

func TestCommittedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		s, err := scenario.ReadFile(path, scenario.Overrides{})
		require.NoError(t, err)
		require.NoError(t, report.CheckBoundNames(s), path)
	}
}

func TestPhasesInheritTheLoadAndShapeTheRate(t *testing.T) {
	stages := listMainStages(scenariotest.ParseScenario(t, phasedScenario))
	require.Len(t, stages, 3)
	require.Equal(t, -5*time.Second, stages[0].From)
	require.Equal(t, 30*time.Second, stages[2].To)
	require.Positive(t, stages[0].Mix.Audit)
	require.Zero(t, stages[2].Mix.Audit)
	require.Equal(t, stages[0].Mix.Borrow, stages[2].Mix.Borrow)
	for second, expectedRate := range map[int]float64{0: 100, 10: 100, 12: 200, 19: 300, 20: 300, 21: 0, 22: 0, 23: 300} {
		require.Equal(t, expectedRate, stages[second/10].GetRate(time.Duration(second)*time.Second), "second %d", second)
	}
}

func TestAssignmentsOverrideTheFile(t *testing.T) {
	s := scenariotest.ParseScenario(t, "\ufeff"+phasedScenario,
		"duration=1m", " phase.0.load.rate = 1_000", "load.clients.failover=false", `transport="http"`, "node.cache.state_mib=64")
	require.Equal(t, time.Minute, s.Duration.Duration)
	require.Equal(t, 1000.0, listMainStages(s)[2].Rate)
	require.False(t, listMainStages(s)[2].Clients.Failover)
	require.Equal(t, "http", s.Transport)
	require.Equal(t, map[string]any{"cache": map[string]any{"state_mib": int64(64)}}, s.Node)
}

func TestBlockIntervalOfTheNodesBecomesThatOfTheGenesis(t *testing.T) {
	for assignment, expected := range map[string]time.Duration{
		"node.consensus.block_interval=1s": time.Second, "dataset.block_interval=40ms": 40 * time.Millisecond, "node.consensus.block_interval=100ms": 0,
	} {
		require.Equal(t, expected, scenariotest.ParseScenario(t, phasedScenario, assignment).Dataset.BlockInterval.Duration, assignment)
	}
}

func TestInvalidValuesAreNamed(t *testing.T) {
	path := scenariotest.WriteFile(t, phasedScenario)
	for assignment, expectedError := range map[string]string{
		"load.rate":                           "expected KEY=VALUE",
		"load.rat=1":                          `unknown key "load.rat"`,
		"load.rate=fast":                      "--set load.rate=fast",
		"load.rate=nan":                       "load.rate is NaN",
		"load.rate.mean=1":                    "is not a table",
		"load.mix.audit=nan":                  "load.mix has the weights",
		"load.burst_size=5":                   "load.burst_interval is 0s",
		"load.clients.entry_group=east":       `unknown group "east"`,
		"load.queries.single_share=0.5":       "single_share is 0.5, expected 0..0.1",
		"duration=30":                         "missing unit",
		"phase.2.at=1s":                       "expected an index in 0..1",
		"phase.1.at=12s":                      "phase 1: at is 12s, expected 14s..30s",
		"phase.0.load.speed=1":                `phase 0: unknown key "speed"`,
		"validators=1":                        "validators is 1",
		"groups.a={to=2,count=2}":             "groups.a: to or count",
		"groups.a={to=5}":                     "groups.a: to is 5, expected 1..4",
		`window=[{name="a",to="31s"}]`:        "window 0: to is 31s",
		`window=[{name="../a"}]`:              `name is "../a"`,
		`window=[{name="a"},{name="a"}]`:      `two windows have the name "a"`,
		"dataset.claimable_deposits=2000_000": "dataset.claimable_deposits is 2000000",
	} {
		_, err := scenario.ReadFile(path, scenario.Overrides{Assignments: []string{assignment}})
		require.ErrorContains(t, err, expectedError, assignment)
	}
	_, err := scenario.ReadFile(scenariotest.WriteFile(t, "seed = 1\r\nsed = 2\r\n"), scenario.Overrides{})
	require.ErrorContains(t, err, `:2: unknown key "sed"`)
}

func TestEveryDividesAWindow(t *testing.T) {
	windows := scenariotest.ParseScenario(t, phasedScenario, `window=[{name="part", from="5s", every="10s", max.p99_ms=7}]`).Windows
	require.Len(t, windows, 3)
	require.Equal(t, "part-3", windows[2].Name)
	require.Equal(t, 25*time.Second, windows[2].From.Duration)
	require.Equal(t, 30*time.Second, windows[2].To.Duration)
	require.Equal(t, 7.0, windows[2].Max["p99_ms"])
}

func TestScaledGroupsKeepPartitionsAndTheFaultBound(t *testing.T) {
	path := scenariotest.WriteFile(t, `
validators = 150
groups = { a.to = 64, b = { from = 64, to = 113 }, c = { from = 113, to = 150 }, faulty = { count = 49, shuffled = true } }`)
	for validatorCount := 4; validatorCount <= 150; validatorCount++ {
		s, err := scenario.ReadFile(path, scenario.Overrides{ValidatorCount: validatorCount})
		require.NoError(t, err)
		listMembers := func(name string) []int {
			members, err := s.ListMembers(name)
			require.NoError(t, err)
			return members
		}
		require.Len(t, listMembers(scenario.AllGroup), validatorCount)
		require.Equal(t, listMembers(scenario.AllGroup), slices.Concat(listMembers("a"), listMembers("b"), listMembers("c")))
		require.LessOrEqual(t, len(listMembers("faulty")), (validatorCount-1)/3)
	}
}

func FuzzAssignment(f *testing.F) {
	path := scenariotest.WriteFile(f, phasedScenario)
	f.Add("phase.0.load.rate=5")
	f.Add(`window=[{name="a",every="7s"}]`)
	f.Fuzz(func(_ *testing.T, assignment string) {
		_, _ = scenario.ReadFile(path, scenario.Overrides{Assignments: []string{assignment}})
	})
}
