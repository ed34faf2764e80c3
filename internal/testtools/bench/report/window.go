package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// Window has the figures of one scenario.Window. docs/benchmark.md defines them.
type Window struct {
	Name string `json:"name"`
	Figures
	Regions map[string]Latency `json:"regions,omitempty"`
	Cohorts map[string]Latency `json:"cohorts"`
}

// Figures are the values that a scenario can bound.
type Figures struct {
	FromSeconds Figure `json:"from_s"`
	ToSeconds   Figure `json:"to_s"`

	Latency
	MaxRegionP99Ms Figure `json:"max_region_p99_ms"`

	OfferedReadsPerSecond Figure `json:"offered_reads_per_s"`
	ReadsPerSecond        Figure `json:"reads_per_s"`
	ReadP50Ms             Figure `json:"read_p50_ms"`
	ReadP99Ms             Figure `json:"read_p99_ms"`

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

	LeaderChangeCount     Figure `json:"leader_change_count"`
	UnreadyCount          int    `json:"unready_count"`
	MaxValidatorCores     Figure `json:"max_validator_cores"`
	MaxValidatorMemoryMiB Figure `json:"max_validator_memory_mib"`
}

// interval is a half-open range of offsets.
type interval struct{ from, to time.Duration }

func (i interval) contains(offset time.Duration) bool { return offset >= i.from && offset < i.to }

func (i interval) computeRate(count uint64) Figure {
	return Figure(float64(count) / (i.to - i.from).Seconds())
}

func (in *Input) computeWindow(source scenario.Window) Window {
	span := interval{source.From.Duration, source.To.Duration}
	figures := Figures{FromSeconds: Figure(span.from.Seconds()), ToSeconds: Figure(span.to.Seconds())}
	figures.Latency = in.summarizeTransactions(span, func(*load.Sample) bool { return true })
	in.addReadFigures(span, &figures)
	in.addBlockFigures(span, &figures)
	in.addExternalFigures(span, &figures)
	for _, count := range selectValues(in.Check.LeaderChanges, in.Start, span, convertCount) {
		figures.LeaderChangeCount += count
	}
	figures.UnreadyCount = len(selectValues(in.Check.UnreadyPolls, in.Start, span, convertCount))
	for _, process := range in.Processes {
		if usage := in.summarizeUsage(process, span); process.IsValidator {
			figures.MaxValidatorCores = max(figures.MaxValidatorCores, usage.MeanCores)
			figures.MaxValidatorMemoryMiB = max(figures.MaxValidatorMemoryMiB, usage.PeakMemoryMiB)
		}
	}
	window := Window{Name: source.Name, Figures: figures}
	in.addBreakdowns(span, &window)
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

// listByName returns the figures of w under their JSON keys. Those of a cohort have its name as a prefix.
func (w Window) listByName() map[string]Figure {
	values := convertToMap(w.Figures)
	for cohort, figures := range w.Cohorts {
		for name, value := range convertToMap(figures) {
			values[cohort+"_"+name] = value
		}
	}
	return values
}

func convertToMap(figures any) (values map[string]Figure) {
	encoded, err := json.Marshal(figures)
	if err == nil {
		err = json.Unmarshal(encoded, &values)
	}
	if err != nil {
		panic(err) // Every field is a number, and no computation yields NaN.
	}
	return values
}

func listBoundNames(window scenario.Window) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(window.Min)), maps.Keys(window.Max))
	slices.Sort(names)
	return slices.Compact(names)
}

// CheckBoundNames returns an error if a window of s bounds an unknown figure.
func CheckBoundNames(s *scenario.Scenario) error {
	complete := Window{Cohorts: make(map[string]Latency)}
	for cohort := range load.CohortCount {
		complete.Cohorts[cohort.String()] = Latency{}
	}
	names := slices.Sorted(maps.Keys(complete.listByName()))
	for _, window := range s.Windows {
		for _, name := range listBoundNames(window) {
			if !slices.Contains(names, name) {
				return fmt.Errorf("window %q bounds the unknown figure %q, expected one of %v", window.Name, name, names)
			}
		}
	}
	return nil
}

// listMisses describes each figure of w that is outside the bounds of source.
func (w Window) listMisses(source scenario.Window) (misses []string) {
	values := w.listByName()
	for _, name := range listBoundNames(source) {
		value, isMeasured := values[name]
		if !isMeasured {
			misses = append(misses, fmt.Sprintf("window %s: %s is bounded, but its cohort sent nothing", w.Name, name))
		}
		if bound, exists := source.Min[name]; exists && value < Figure(bound) {
			misses = append(misses, fmt.Sprintf("window %s: %s is %s, expected at least %v", w.Name, name, value, bound))
		}
		if bound, exists := source.Max[name]; exists && value > Figure(bound) {
			misses = append(misses, fmt.Sprintf("window %s: %s is %s, expected at most %v", w.Name, name, value, bound))
		}
	}
	return misses
}
