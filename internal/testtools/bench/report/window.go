package report

import (
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// Window has the figures of one scenario.Window. docs/testing/report.md defines them.
type Window struct {
	Name string `json:"name"`
	Figures
	Regions    map[string]Latency `json:"regions,omitempty"`
	Cohorts    map[string]Latency `json:"cohorts"`
	Streams    map[string]Latency `json:"streams"`
	Operations map[string]Latency `json:"operations"`
}

// listPrefixedParts returns the breakdowns whose figures a bound names with a prefix.
func (w Window) listPrefixedParts() []map[string]Latency {
	return []map[string]Latency{w.Cohorts, w.Streams, w.Operations}
}

// Figures are the values that a scenario can bound.
type Figures struct {
	FromSeconds Figure `json:"from_s"`
	ToSeconds   Figure `json:"to_s"`

	Latency
	MaxRegionP99Ms Figure `json:"max_region_p99_ms"`

	PeakPerSecond      Figure `json:"peak_tx_per_s"`
	PeakPercent        Figure `json:"peak_percent"`
	OfferedPeakPercent Figure `json:"offered_peak_percent"`

	BlockCount          int    `json:"block_count"`
	QueriesPerSecond    Figure `json:"queries_per_s"`
	MeanQueriesPerBlock Figure `json:"mean_queries_per_block"`
	GasPerSecond        Figure `json:"gas_per_s"`
	MaxBlockGapMs       Figure `json:"max_block_gap_ms"`

	PinCount            int    `json:"pin_count"`
	PinDelayP50Ms       Figure `json:"pin_delay_p50_ms"`
	PinDelayP99Ms       Figure `json:"pin_delay_p99_ms"`
	PinRecoveryMaxMs    Figure `json:"pin_recovery_max_ms"`
	SuperfinalCount     int    `json:"superfinal_count"`
	SuperfinalP99Blocks Figure `json:"superfinal_p99_blocks"`

	LeaderChangeCount         Figure `json:"leader_change_count"`
	ReplacedHonestLeaderCount int    `json:"replaced_honest_leader_count"`
	UnreadyCount              int    `json:"unready_count"`
	MaxValidatorCores         Figure `json:"max_validator_cores"`
	MaxValidatorMemoryMiB     Figure `json:"max_validator_memory_mib"`
}

// interval is a half-open range of offsets.
type interval struct{ from, to time.Duration }

func getSpan(window scenario.Window) interval {
	return interval{window.From.Duration, window.To.Duration}
}

func (i interval) contains(offset time.Duration) bool { return offset >= i.from && offset < i.to }

func (i interval) computeRate(count uint64) Figure {
	return Figure(float64(count) / (i.to - i.from).Seconds())
}

func (in *Input) computeWindow(source scenario.Window) Window {
	span, samples := getSpan(source), in.selectSamples(source)
	figures := Figures{FromSeconds: Figure(span.from.Seconds()), ToSeconds: Figure(span.to.Seconds())}
	figures.Latency = samples.summarize()
	in.addPeakFigures(source, &figures)
	in.addBlockFigures(span, &figures)
	in.addExternalFigures(span, &figures)
	for _, count := range selectValues(in.Check.LeaderChanges, in.Start, span, convertCount) {
		figures.LeaderChangeCount += count
	}
	figures.ReplacedHonestLeaderCount = len(selectValues(in.Check.HonestLeaderReplacements, in.Start, span, convertCount))
	figures.UnreadyCount = len(selectValues(in.Check.UnreadyPolls, in.Start, span, convertCount))
	for _, process := range in.Processes {
		if usage := in.summarizeUsage(process, span); process.IsValidator {
			figures.MaxValidatorCores = max(figures.MaxValidatorCores, usage.MeanCores)
			figures.MaxValidatorMemoryMiB = max(figures.MaxValidatorMemoryMiB, usage.PeakMemoryMiB)
		}
	}
	window := Window{Name: source.Name, Figures: figures}
	samples.addBreakdowns(in.Scenario, &window)
	return window
}

// addBlockFigures counts the whole of each block gap that overlaps span.
func (in *Input) addBlockFigures(span interval, figures *Figures) {
	var queryCount, gasUsed uint64
	var lastSeenAt, maxGap time.Duration
	for _, block := range in.Check.Blocks {
		lastSeenAt = block.SeenAt.Sub(in.Start)
		if lastSeenAt >= span.from && lastSeenAt-block.Gap < span.to {
			maxGap = max(maxGap, block.Gap)
		}
		if span.contains(lastSeenAt) {
			figures.BlockCount++
			queryCount, gasUsed = queryCount+block.QueryCount, gasUsed+block.GasUsed
		}
	}
	figures.MaxBlockGapMs = convertToMilliseconds(max(maxGap, span.to-lastSeenAt))
	figures.QueriesPerSecond, figures.GasPerSecond = span.computeRate(queryCount), span.computeRate(gasUsed)
	figures.MeanQueriesPerBlock = Figure(queryCount) / Figure(max(1, figures.BlockCount))
}

func (in *Input) addExternalFigures(span interval, figures *Figures) {
	delays := selectValues(in.Check.PinDelays, in.Start, span, convertToMilliseconds)
	figures.PinCount, figures.PinDelayP50Ms, figures.PinDelayP99Ms = len(delays), computePercentile(delays, 50), computePercentile(delays, 99)
	figures.PinRecoveryMaxMs = computePercentile(selectValues(in.Check.PinRecoveries, in.Start, span, convertToMilliseconds), 100)
	distances := selectValues(in.Check.SuperfinalDistances, in.Start, span, convertCount)
	figures.SuperfinalCount, figures.SuperfinalP99Blocks = len(distances), computePercentile(distances, 99)
}

func selectValues[Value any](samples []check.Sample[Value], start time.Time, span interval, convert func(Value) Figure) (values []Figure) {
	for _, sample := range samples {
		if span.contains(sample.Time.Sub(start)) {
			values = append(values, convert(sample.Value))
		}
	}
	return values
}
