package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/bench/check"
	"github.com/pinchain/pinchain/internal/bench/load"
	"github.com/pinchain/pinchain/internal/bench/scenario"
)

// Window has the figures of one scenario.Window. docs/benchmark.md defines them.
type Window struct {
	Name string `json:"name"`
	Figures
}

// Figures are the values that a scenario can bound.
type Figures struct {
	FromSeconds Figure `json:"from_s"`
	ToSeconds   Figure `json:"to_s"`

	P50Ms                 Figure `json:"p50_ms"`
	P99Ms                 Figure `json:"p99_ms"`
	MaxMs                 Figure `json:"max_ms"`
	OfferedPerSecond      Figure `json:"offered_tx_per_s"`
	TransactionsPerSecond Figure `json:"tx_per_s"`
	Outcomes
	SendLagP99Ms Figure `json:"send_lag_p99_ms"`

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
	in.addRequestFigures(span, &figures)
	in.addBlockFigures(span, &figures)
	in.addExternalFigures(span, &figures)
	figures.UnreadyCount = len(selectValues(in.Check.UnreadyPolls, in.Start, span, convertCount))
	for _, process := range in.Processes {
		if usage := in.summarizeUsage(process, span); process.IsValidator {
			figures.MaxValidatorCores = max(figures.MaxValidatorCores, usage.MeanCores)
			figures.MaxValidatorMemoryMiB = max(figures.MaxValidatorMemoryMiB, usage.PeakMemoryMiB)
		}
	}
	return Window{source.Name, figures}
}

// computeLatency is infinite for a refused or unanswered request.
func computeLatency(sample *load.Sample) Figure {
	if sample.IsRefused || !sample.IsAnswered() {
		return infinity
	}
	return convertToMilliseconds(sample.AnsweredAt - sample.ScheduledAt)
}

func (in *Input) addRequestFigures(span interval, figures *Figures) {
	var latencies, readLatencies, sendLags []Figure
	var receiptCount, answeredReadCount uint64
	for index := range in.Samples {
		sample := &in.Samples[index]
		switch {
		case !sample.IsAnswered() || !span.contains(sample.AnsweredAt):
		case sample.Operation.IsTransaction():
			receiptCount++
		case sample.Operation == load.Read:
			answeredReadCount++
		}
		switch {
		case !span.contains(sample.ScheduledAt) || sample.Operation == load.Invalid:
		case sample.Operation == load.Read:
			readLatencies = append(readLatencies, computeLatency(sample))
		default:
			latencies = append(latencies, computeLatency(sample))
			sendLags = append(sendLags, convertToMilliseconds(sample.SentAt-sample.ScheduledAt))
			figures.addSample(sample)
		}
	}
	figures.P50Ms, figures.P99Ms, figures.MaxMs = computePercentile(latencies, 50), computePercentile(latencies, 99), computePercentile(latencies, 100)
	figures.OfferedPerSecond, figures.TransactionsPerSecond = span.computeRate(uint64(len(latencies))), span.computeRate(receiptCount)
	figures.SendLagP99Ms = computePercentile(sendLags, 99)
	figures.OfferedReadsPerSecond, figures.ReadsPerSecond = span.computeRate(uint64(len(readLatencies))), span.computeRate(answeredReadCount)
	figures.ReadP50Ms, figures.ReadP99Ms = computePercentile(readLatencies, 50), computePercentile(readLatencies, 99)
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

// listByName returns f under its JSON keys.
func (f Figures) listByName() (values map[string]Figure) {
	encoded, err := json.Marshal(f)
	if err == nil {
		err = json.Unmarshal(encoded, &values)
	}
	if err != nil {
		panic(err) // Every field is a number, and no computation yields NaN.
	}
	return values
}

// CheckBoundNames returns an error if a window of s bounds an unknown figure.
func CheckBoundNames(s *scenario.Scenario) error {
	names := slices.Sorted(maps.Keys(Figures{}.listByName()))
	for _, window := range s.Windows {
		for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(window.Min)), maps.Keys(window.Max)) {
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
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if bound, exists := source.Min[name]; exists && values[name] < Figure(bound) {
			misses = append(misses, fmt.Sprintf("window %s: %s is %s, expected at least %v", w.Name, name, values[name], bound))
		}
		if bound, exists := source.Max[name]; exists && values[name] > Figure(bound) {
			misses = append(misses, fmt.Sprintf("window %s: %s is %s, expected at most %v", w.Name, name, values[name], bound))
		}
	}
	return misses
}
