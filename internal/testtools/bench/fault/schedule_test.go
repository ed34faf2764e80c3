package fault

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// parseSchedule has 7 validators.
func parseSchedule(t *testing.T, faults string) (*Schedule, error) {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	text := "validators = 7\ngroups = {two = {count = 2}, last = {from = 6, to = 7}}\nfault = [" + faults + "]"
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	s, err := scenario.ReadFile(path, scenario.Overrides{})
	require.NoError(t, err)
	return BuildSchedule(s)
}

func TestShippedScenariosAreDeterministicAndStayWithinF(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		name := rapid.SampledFrom([]string{"chaos", "split", "reorg", "failover"}).Draw(t, "name")
		s, err := scenario.ReadFile("../../../../scenarios/"+name+".toml", scenario.Overrides{
			ValidatorCount: rapid.SampledFrom([]int{4, 5, 6, 7, 10, 16, 150}).Draw(t, "validatorCount"),
			Assignments:    []string{fmt.Sprintf("seed=%d", rapid.Uint32().Draw(t, "seed"))},
		})
		require.NoError(t, err)
		schedule, err := BuildSchedule(s)
		require.NoError(t, err)
		again, err := BuildSchedule(s)
		require.NoError(t, err)
		require.Equal(t, schedule.EvaluateFaults(nil), again.EvaluateFaults(nil))
		for _, fault := range schedule.faults {
			if fault.Name != "all-killed" {
				require.LessOrEqual(t, s.ValidatorCount-len(schedule.listUnaffected(fault.At.Duration)), (s.ValidatorCount-1)/3)
			}
		}
	})
}

func TestEveryShippedScenarioHasAValidSchedule(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		s, err := scenario.ReadFile(path, scenario.Overrides{})
		require.NoError(t, err)
		_, err = BuildSchedule(s)
		require.NoError(t, err, path)
	}
}

func TestRandomFaultsOverlapAndUseEveryChoice(t *testing.T) {
	schedule, err := parseSchedule(t, `{kind="random", group="all", duration="60s", mean_gap="1s", min_duration="4s", max_duration="8s",`+
		` recovery="2s", choices=[{kind="kill"}, {kind="pause"}, {kind="cut"}]}`)
	require.NoError(t, err)
	faults := schedule.faults
	require.ElementsMatch(t, []string{"kill", "pause", "cut"}, []string{faults[0].Kind, faults[1].Kind, faults[2].Kind})
	require.Less(t, faults[1].At.Duration, faults[0].getEnd())
}

func TestInvalidFaultIsRefusedWithItsCause(t *testing.T) {
	const kill = `kind="kill", duration="5s", group="two"`
	const slowDisk = `kind="slow_disk", duration="5s", group="two", sync_delay="80ms"`
	const random = `kind="random", group="all", duration="9s", mean_gap="1s", min_duration="2s", max_duration="3s", recovery="1s"`
	for faults, expected := range map[string]string{
		`{kind="kil"}`:                                             `fault 0: kind is "kil"`,
		`{kind="kill", duration="5s"}`:                             "group is missing",
		`{kind="kill", group="two"}`:                               "duration is 0s",
		`{` + kill + `, at="58s"}`:                                 "duration is 5s, expected 2s..2s",
		`{` + kill + `, depth=3}`:                                  `unknown key "depth"`,
		`{` + kill + `, min={deaths=1}}`:                           `unknown evidence "deaths"`,
		`{` + kill + `}, {` + kill + `, at="4s"}`:                  `"kill-0" and "kill-1" both act on validator-0`,
		`{` + kill + `, leaders=-1}`:                               "leaders is -1",
		`{kind="cut", duration="5s", group="two", leaders=1}`:      "cannot select leaders",
		`{kind="slow_disk", duration="5s", group="two"}`:           "sync_delay is 0s",
		`{` + slowDisk + `}, {` + slowDisk + `, at="4s"}`:          "both act on the disk of validator-0",
		`{kind="lie", duration="5s", group="two", terms=-1}`:       "terms is -1",
		`{kind="kill_custodian", duration="5s"}`:                   "custodian is false",
		`{kind="pause", duration="5s", group="followers"}`:         "followers is 0",
		`{kind="hostile_clients", duration="5s"}`:                  `requests is ""`,
		`{kind="hostile_transactions", duration="5s"}`:             "rate or overload",
		`{kind="reorg", depth=3, group="two"}`:                     "not to a group",
		`{kind="reorg", depth=3, anchors="replace"}`:               `anchors is "replace"`,
		`{kind="cut", duration="5s", group="all"}`:                 "no validator outside group",
		`{kind="split", duration="5s", groups=["all", "two"]}`:     `validator 0 is in the groups "all" and "two"`,
		`{kind="external_settings", duration="5s", set={forks=1}}`: `set: unknown key "forks"`,
		`{` + random + `, choices=[{kind="clock_skew"}]}`:          "choice 0: the absolute value of offset is 0s",
	} {
		_, err := parseSchedule(t, faults)
		require.ErrorContains(t, err, expected, faults)
	}
}

func TestFaultHappensOnlyWithEvidenceFromEveryHost(t *testing.T) {
	schedule, err := parseSchedule(t, `{name="a", kind="kill", duration="5s", group="two"}`)
	require.NoError(t, err)
	observation := Observation{Name: "a", Evidence: Evidence{unreachableCount: 1, recoveredCount: 1}}
	partial := schedule.EvaluateFaults([]Observation{observation})[0]
	require.Equal(t, []int{0, 1}, partial.Validators)
	require.False(t, partial.Happened)
	require.Contains(t, partial.Failures, "unreachable_count is 1, expected at least 2")
	require.True(t, schedule.EvaluateFaults([]Observation{observation, observation})[0].Happened)
	require.False(t, schedule.EvaluateFaults([]Observation{observation, observation, {Name: "a", Errors: []string{"crashed"}}})[0].Happened)
}

func TestFaultFailsIfHostsSelectDifferentLeaders(t *testing.T) {
	schedule, err := parseSchedule(t, `{name="a", kind="kill", duration="5s", group="last", leaders=2}`)
	require.NoError(t, err)
	result := schedule.EvaluateFaults([]Observation{{Name: "a", Validators: []int{1}}, {Name: "a", Validators: []int{2}}})[0]
	require.Subset(t, result.Failures, []string{"the hosts selected different leaders", "leader_count is 0, expected at least 1"})
}

func TestFaultsOfTheFirstReleaseStillReachTheLeader(t *testing.T) {
	const kill = `{kind="kill", duration="5s", group="two", in_leader_order=true}`
	schedule, err := parseSchedule(t, kill)
	require.NoError(t, err)
	require.Equal(t, 2, schedule.faults[0].LeaderCount)

	schedule, err = parseSchedule(t, kill+`, {kind="lie", duration="5s", group="last", lies=["censorship"]}`)
	require.NoError(t, err, "an overlap was allowed")
	require.NotNil(t, schedule.faults[1].handover)
}

func TestLieWithEveryRequiresEachLieInItsOwnFault(t *testing.T) {
	const keys = `kind="lie", name="a", at="2s", duration="3s", group="two", leaders=2, lies=["censorship", "frozen_pin"]`
	schedule, err := parseSchedule(t, `{`+keys+`, every="5s"}`)
	require.NoError(t, err)
	results := schedule.EvaluateFaults(nil)
	require.Len(t, results, 2)
	require.Equal(t, []any{"a.frozen_pin", int64(7000)}, []any{results[1].Name, results[1].AtMs})
	require.Contains(t, results[1].Failures, "frozen_pin is 0, expected at least 1")
	require.NotContains(t, results[1].Failures, "censorship is 0, expected at least 1")
	require.True(t, schedule.NeedsControlledValidators())

	_, err = parseSchedule(t, `{`+keys+`, every="3s"}`)
	require.Error(t, err, "the faults overlap")
}

func TestFailoverScenarioTellsEveryLie(t *testing.T) {
	s, err := scenario.ReadFile("../../../../scenarios/failover.toml", scenario.Overrides{ValidatorCount: 16})
	require.NoError(t, err)
	schedule, err := BuildSchedule(s)
	require.NoError(t, err)
	for _, name := range liar.ListLies() {
		require.True(t, slices.ContainsFunc(schedule.faults, func(fault *Fault) bool { return fault.Min[name] > 0 }), name)
	}
}

func TestNetworkChangesDetermineTheValidatorsOfEachEpoch(t *testing.T) {
	const first, second = `{kind="network_change", duration="5s", `, `{kind="network_change", at="9s", duration="5s", `
	schedule, err := parseSchedule(t, second+`add="two"}, `+first+`add="last", remove="two"}`)
	require.NoError(t, err)
	require.Equal(t, 6, schedule.CountGenesisValidators())
	require.Equal(t, []int{2, 3, 4, 5, 6}, schedule.listUnaffected(10*time.Second))
	require.Equal(t, []int{2, 3, 4, 5, 6, 0, 1}, schedule.listUnaffected(15*time.Second))

	for _, faults := range []string{
		first + `kill=true}`,
		first + `add="two"}`,
		first + `remove="all"}`,
		first + `remove="two", replace_keys="two"}`,
		first + `remove="last"}, ` + second + `remove="last"}`,
		first + `add="last"}, ` + second + `add="last"}`,
		first + `remove="last"}, {kind="cut", duration="5s", group="two"}`,
	} {
		_, err := parseSchedule(t, faults)
		require.Error(t, err, faults)
	}
}

func TestHostProxiesOnlyTheAffectedLinksThatItsValidatorDials(t *testing.T) {
	schedule, err := parseSchedule(t, `{kind="cut", duration="5s", group="two", peers="last", direction="outbound"}`)
	require.NoError(t, err)
	require.Equal(t, map[edge]bool{{0, 6}: true, {1, 6}: true}, schedule.faults[0].action.(linkAction).getRule().edges)
	topology, err := devnet.ReserveTopology(7, nil)
	require.NoError(t, err)
	validator := &supervisor.Validator{Index: 6, Config: topology.ConfigureValidator(6)}
	direct := validator.Config.Validators.PeerAddresses
	injector, err := NewInjector(Config{Schedule: schedule, Validators: []*supervisor.Validator{validator}})
	require.NoError(t, err)
	defer injector.Close()
	for index, address := range validator.Config.Validators.PeerAddresses {
		require.Equal(t, index >= 2, address == direct[index])
	}
	require.ElementsMatch(t, []edge{{0, 6}, {6, 0}, {1, 6}, {6, 1}}, slices.Collect(maps.Keys(injector.directions)))
}

func TestLinkFaultExcusesOnlyTheValidatorsThatItCutsOff(t *testing.T) {
	for keys, expected := range map[string][]int{
		`kind="cut", direction="inbound"`:            {0, 1},
		`kind="cut", peers="last"`:                   {6},
		`kind="lossy_link", delay="50ms", loss=0.01`: nil,
		`kind="lossy_link", delay="5s"`:              {0, 1},
		`kind="slow_feed", bytes_per_s=100_000_000`:  nil,
		`kind="slow_feed", bytes_per_s=10_000`:       {0, 1},
	} {
		schedule, err := parseSchedule(t, `{duration="5s", group="two", `+keys+`}`)
		require.NoError(t, err)
		var excused []int
		if rule := schedule.faults[0].action.(linkAction).getRule(); rule.effect != record.EffectNone {
			excused = rule.faultyValidators
		}
		require.Equal(t, expected, excused, keys)
	}
}
