package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
)

const botStream = `stream=[{name="bots", load.mix.liquidate=1}]`

func TestStreamsAndOperationsHaveTheirOwnFiguresAndBounds(t *testing.T) {
	in := newInput(t, botStream, "window.0.max={main_p99_ms=100, bots_p99_ms=100, set_price_p99_ms=100}")
	in.Samples[0].StreamIndex, in.Samples[0].IsRefused = 1, true
	in.Samples[1].Operation, in.Samples[1].AnsweredAt = load.SetPrice, 400*time.Millisecond
	in.Samples[100].StreamIndex, in.Samples[101].Operation = 1, load.SetPrice
	result := Build(in)
	require.Equal(t, []string{
		"window w-1: bots_p99_ms is inf, expected at most 100", "window w-1: main_p99_ms is 300, expected at most 100",
		"window w-1: set_price_p99_ms is 300, expected at most 100",
	}, result.Failures)
	require.Len(t, result.Windows[0].Operations, 2)
	require.Equal(t, 1, result.Windows[0].Streams["bots"].FailedCount)
}

func TestStreamNameThatHidesAFigureIsRefused(t *testing.T) {
	require.NoError(t, CheckBoundNames(newInput(t, botStream, "window.0.max.bots_recovery_ms=1").Scenario))
	for _, name := range []string{"priority", "claim", "read", "pin_delay"} {
		require.ErrorContains(t, CheckBoundNames(newInput(t, botStream, "stream.0.name="+name).Scenario), "choose another name", name)
	}
}

func TestOverloadIsJudgedAgainstTheMeasuredPeak(t *testing.T) {
	for _, test := range []struct {
		offeredRate, answeredRate int
		expectedFailures          []string
	}{
		{200, 90, []string{}},
		{200, 89, []string{"window overload: peak_percent is 89, expected at least 90"}},
		{190, 90, []string{"window overload: offered_peak_percent is 190, expected at least 200"}},
		{300, 200, []string{"window overload: offered_peak_percent is 150, expected at least 200"}},
	} {
		in := newInput(t, `window=[{name="ramp", to="10s"}, {name="overload", from="10s", peak="ramp", min={peak_percent=90, offered_peak_percent=200}}]`)
		in.Samples = nil
		// The best 5 s of the ramp average 100 a second.
		for second, rate := range []int{10, 40, 80, 140, 100, 90, 90, 50, 50, 50} {
			addSecond(in, second, rate, rate)
			addSecond(in, 10+second, test.offeredRate, test.answeredRate)
		}
		require.Equal(t, test.expectedFailures, Build(in).Failures)
	}
}

func addSecond(in *Input, second, offeredCount, answeredCount int) {
	offset := time.Duration(second) * time.Second
	for index := range offeredCount {
		sample := load.Sample{ScheduledAt: offset, SentAt: offset}
		if index < answeredCount {
			sample.Outcome, sample.AnsweredAt = load.Succeeded, offset
		}
		in.Samples = append(in.Samples, sample)
	}
}

func TestRecoveryEndsWithTheLastSlowInterval(t *testing.T) {
	in := newInput(t, "window.0.recovered_p99=200ms", "window.0.max={recovery_ms=3500}")
	require.Zero(t, Build(in).Windows[0].RecoveryMs)
	in.Samples[2].IsRefused = true
	in.Samples[31].AnsweredAt += 200 * time.Millisecond
	result := Build(in)
	require.EqualValues(t, 3500, result.Windows[0].RecoveryMs)
	require.True(t, result.Passed)

	in.Samples[36].IsRefused, in.Samples[199].IsRefused = true, true
	require.Equal(t, []string{
		"window w-1: recovery_ms is 4000, expected at most 3500", "window w-2: recovery_ms is inf, expected at most 3500",
	}, Build(in).Failures)
}

func TestReplacedHonestLeaderFailsOnlyItsWindow(t *testing.T) {
	in := newInput(t, "window.0.max={replaced_honest_leader_count=0}")
	in.Check.HonestLeaderReplacements = []check.Sample[int]{{Time: in.Start.Add(12 * time.Second), Value: 1}}
	require.Equal(t, []string{"window w-2: replaced_honest_leader_count is 1, expected at most 0"}, Build(in).Failures)
}

func TestSummaryNamesTheGeneratorThatWasLate(t *testing.T) {
	in := newInput(t)
	for index := range 10 {
		in.Samples[index].GeneratorIndex = 1
	}
	in.Samples[0].SentAt, in.Samples[1].Outcome = 80*time.Millisecond, load.Unsent
	result := Build(in)
	require.Equal(t, []Generator{
		{ScheduledCount: 190, SendLagP99Ms: 20, SendLagMaxMs: 20}, {ScheduledCount: 10, LateCount: 1, UnsentCount: 1, SendLagP99Ms: 80, SendLagMaxMs: 80},
	}, result.Generators)
	var summary strings.Builder
	require.NoError(t, result.WriteSummary(&summary))
	require.Contains(t, summary.String(), "generator 1 was late: of 10 transactions, 1 waited over 50ms and 1 were not sent")
	require.NotContains(t, summary.String(), "generator 0")
}
