package report

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario/scenariotest"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// newInput returns a run with two windows of 10 s, each with 100 transactions that take 50 ms.
func newInput(t *testing.T, assignments ...string) *Input {
	in := &Input{Start: time.Unix(1_800_000_000, 0), Check: &check.Result{}}
	in.Scenario = scenariotest.ParseScenario(t, `
duration = "20s"
required_checks = []
window = [{ name = "w", every = "10s", max.p99_ms = 100 }]`, assignments...)
	for offset := time.Duration(0); offset < 20*time.Second; offset += 100 * time.Millisecond {
		in.Samples = append(in.Samples, load.Sample{
			Outcome: load.Succeeded, ScheduledAt: offset, SentAt: offset + 20*time.Millisecond, AnsweredAt: offset + 50*time.Millisecond,
		})
	}
	return in
}

func TestLatencyCountsFromTheScheduledTime(t *testing.T) {
	result := Build(newInput(t))
	require.True(t, result.Passed)
	require.EqualValues(t, 50, result.Windows[0].P99Ms)
	require.EqualValues(t, 20, result.Windows[0].SendLagP99Ms)
	require.EqualValues(t, 10, result.Windows[0].TransactionsPerSecond)
	require.Len(t, result.Timeline, 20)
}

func TestFailedTransactionsAreInfiniteInTheirOwnWindow(t *testing.T) {
	in := newInput(t)
	in.Samples[0].Outcome = load.Unsent
	in.Samples[100].IsRefused, in.Samples[101].Outcome = true, load.Unanswered
	result := Build(in)
	require.EqualValues(t, 50, result.Windows[0].P99Ms)
	require.Equal(t, infinity, result.Windows[0].MaxMs)
	require.Equal(t, []string{"window w-2: p99_ms is inf, expected at most 100"}, result.Failures)

	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	var decoded Report
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.EqualValues(t, math.MaxFloat64, decoded.Windows[1].P99Ms)
}

func TestReadsHaveTheirOwnFigures(t *testing.T) {
	in := newInput(t)
	for index := range 20 {
		in.Samples[index].Operation, in.Samples[index].AnsweredAt = load.Read, in.Samples[index].SentAt
	}
	for index := range 5 {
		in.Samples[index].Outcome = load.Unanswered
	}
	window := Build(in).Windows[0]
	require.Equal(t, []Figure{2, 1.5, 20, infinity}, []Figure{window.OfferedReadsPerSecond, window.ReadsPerSecond, window.ReadP50Ms, window.ReadP99Ms})
	require.Equal(t, []Figure{8, 50}, []Figure{window.TransactionsPerSecond, window.P99Ms})
}

func TestRegionsAndCohortsHaveTheirOwnFiguresAndBounds(t *testing.T) {
	in := newInput(t, "groups={a={to=1}, b={from=1, to=4}}", `regions=["a", "b"]`, "window.0.max={priority_p99_ms=100, max_region_p99_ms=100}")
	in.Samples[0].RegionIndex, in.Samples[0].Cohort, in.Samples[0].AnsweredAt = 1, load.Priority, 300*time.Millisecond
	result := Build(in)
	window := result.Windows[0]
	require.Equal(t, []Figure{50, 50, 300, 50}, []Figure{window.P99Ms, window.Regions["a"].P99Ms, window.Regions["b"].P99Ms, window.Cohorts["ordinary"].MaxMs})
	require.Equal(t, []string{
		"window w-1: max_region_p99_ms is 300, expected at most 100", "window w-1: priority_p99_ms is 300, expected at most 100",
		"window w-2: priority_p99_ms is bounded, but its cohort, stream or operation sent nothing",
	}, result.Failures)
}

func TestBlockGapIncludesStallsAtTheWindowBounds(t *testing.T) {
	in := newInput(t, "window.0.every=5s")
	in.Check.Blocks = []check.BlockMetrics{
		{SeenAt: in.Start.Add(time.Second), Gap: time.Second, QueryCount: 10},
		{SeenAt: in.Start.Add(3 * time.Second), Gap: 2 * time.Second, QueryCount: 30},
		{SeenAt: in.Start.Add(11 * time.Second), Gap: 8 * time.Second},
	}
	windows := Build(in).Windows
	require.EqualValues(t, 20, windows[0].MeanQueriesPerBlock)
	require.EqualValues(t, 8, windows[0].QueriesPerSecond)
	for index, expectedMs := range []Figure{8000, 8000, 8000, 9000} {
		require.Equal(t, expectedMs, windows[index].MaxBlockGapMs, "window %d", index)
	}
}

func TestViolatedAndUncheckedPromisesFailTheRun(t *testing.T) {
	in := newInput(t, `required_checks=["superfinal"]`)
	in.Samples[0].Operation = load.Invalid
	in.Check.Promises = map[string]check.Verdict{
		"no_loss": {CheckedCount: 5, ViolationCount: 1, Violations: []string{"lost"}}, "superfinal": {Passed: true}, "replay": {Passed: true},
	}
	result := Build(in)
	require.False(t, result.Passed)
	require.Equal(t, []string{
		"no_loss has 1 violations: lost", "superfinal is in required_checks, but was never checked", "1 invalid submissions got a receipt",
	}, result.Failures)
}

func TestUsageSkipsTheIntervalOfARestart(t *testing.T) {
	in := newInput(t)
	in.Processes = []Process{{IsValidator: true, Samples: []supervisor.Usage{
		{Time: in.Start, PID: 1, CPUSeconds: 100},
		{Time: in.Start.Add(time.Second), PID: 1, CPUSeconds: 103, MemoryBytes: 5 << 20},
		{Time: in.Start.Add(5 * time.Second), PID: 2, CPUSeconds: 1},
		{Time: in.Start.Add(6 * time.Second), PID: 2, CPUSeconds: 2},
	}}}
	window := Build(in).Windows[0]
	require.EqualValues(t, 2, window.MaxValidatorCores)
	require.EqualValues(t, 5, window.MaxValidatorMemoryMiB)
}

func TestUnknownBoundIsRefused(t *testing.T) {
	require.ErrorContains(t, CheckBoundNames(newInput(t, "window.0.min.p98_ms=1").Scenario), `unknown figure "p98_ms"`)
}

func TestSummaryOfTenWindowsIsShort(t *testing.T) {
	result := Build(newInput(t, "window.0.every=2s", "window.0.name=leaders-adjacent"))
	result.Failures = slices.Repeat([]string{strings.Repeat("x", 1000)}, 20)
	for index := range result.Windows {
		result.Windows[index].Figures = Figures{Latency: Latency{P50Ms: 10_000, P99Ms: 10_000, MaxMs: 10_000}, MaxBlockGapMs: 10_000, PinDelayP99Ms: 10_000, MaxValidatorMemoryMiB: 10_000}
	}
	var summary strings.Builder
	require.NoError(t, result.WriteSummary(&summary))
	require.Less(t, summary.Len(), 1800)
}
