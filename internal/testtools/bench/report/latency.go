package report

import (
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// Latency describes the transactions of a window, or those of one region, cohort, stream or operation in it.
type Latency struct {
	P50Ms                 Figure `json:"p50_ms"`
	P99Ms                 Figure `json:"p99_ms"`
	MaxMs                 Figure `json:"max_ms"`
	OfferedPerSecond      Figure `json:"offered_tx_per_s"`
	TransactionsPerSecond Figure `json:"tx_per_s"`
	Outcomes
	SendLagP99Ms Figure `json:"send_lag_p99_ms"`
	RecoveryMs   Figure `json:"recovery_ms"`
}

// windowSamples holds the transactions that were scheduled, and those that were answered, in one window.
type windowSamples struct {
	source              scenario.Window
	scheduled, answered []*load.Sample
}

func (in *Input) selectTransactions(source scenario.Window) windowSamples {
	samples, span := windowSamples{source: source}, getSpan(source)
	for index := range in.Samples {
		sample := &in.Samples[index]
		if sample.Operation.IsTransaction() && span.contains(sample.ScheduledAt) {
			samples.scheduled = append(samples.scheduled, sample)
		}
		if sample.Operation.IsTransaction() && sample.IsAnswered() && span.contains(sample.AnsweredAt) {
			samples.answered = append(samples.answered, sample)
		}
	}
	return samples
}

func (w windowSamples) summarize() (figures Latency) {
	var latencies, sendLags []Figure
	for _, sample := range w.scheduled {
		latencies, sendLags = append(latencies, computeLatency(sample)), append(sendLags, computeSendLag(sample))
		figures.addSample(sample)
	}
	span := getSpan(w.source)
	figures.P50Ms, figures.P99Ms, figures.MaxMs = computePercentile(latencies, 50), computePercentile(latencies, 99), computePercentile(latencies, 100)
	figures.OfferedPerSecond, figures.TransactionsPerSecond = span.computeRate(uint64(len(w.scheduled))), span.computeRate(uint64(len(w.answered)))
	figures.SendLagP99Ms, figures.RecoveryMs = computePercentile(sendLags, 99), computeRecovery(w.source, w.scheduled)
	return figures
}

// breakdown divides transactions into named parts. getIndex returns an index in names.
type breakdown struct {
	names    []string
	getIndex func(*load.Sample) uint8
}

// listBreakdowns returns the divisions whose parts a bound can name by a prefix.
func listBreakdowns(s *scenario.Scenario) (cohorts, streams, operations breakdown) {
	cohorts.getIndex = func(sample *load.Sample) uint8 { return uint8(sample.Cohort) }
	for cohort := range load.CohortCount {
		cohorts.names = append(cohorts.names, cohort.String())
	}
	streams.getIndex = func(sample *load.Sample) uint8 { return sample.StreamIndex }
	for _, stream := range s.ListStreams() {
		streams.names = append(streams.names, stream.Name)
	}
	operations.getIndex = func(sample *load.Sample) uint8 { return uint8(sample.Operation) }
	for operation := load.Operation(0); operation.IsTransaction(); operation++ {
		operations.names = append(operations.names, operation.String())
	}
	return cohorts, streams, operations
}

// summarizeParts returns the figures of each part of division.
func (w windowSamples) summarizeParts(division breakdown) map[string]Latency {
	figures := make(map[string]Latency)
	for index, name := range division.names {
		isOutside := func(sample *load.Sample) bool { return int(division.getIndex(sample)) != index }
		figures[name] = windowSamples{
			w.source, slices.DeleteFunc(slices.Clone(w.scheduled), isOutside), slices.DeleteFunc(slices.Clone(w.answered), isOutside),
		}.summarize()
	}
	return figures
}

// addBreakdowns omits the cohorts, streams and operations without a transaction.
func (w windowSamples) addBreakdowns(s *scenario.Scenario, window *Window) {
	window.Regions = w.summarizeParts(breakdown{s.Regions, func(sample *load.Sample) uint8 { return sample.RegionIndex }})
	for _, figures := range window.Regions {
		window.MaxRegionP99Ms = max(window.MaxRegionP99Ms, figures.P99Ms)
	}
	cohorts, streams, operations := listBreakdowns(s)
	window.Cohorts, window.Streams, window.Operations = w.summarizeParts(cohorts), w.summarizeParts(streams), w.summarizeParts(operations)
	for _, parts := range window.listPrefixedParts() {
		maps.DeleteFunc(parts, func(_ string, figures Latency) bool { return figures.OfferedPerSecond == 0 })
	}
}

// computeLatency is infinite for a refused or unanswered request.
func computeLatency(sample *load.Sample) Figure {
	if sample.IsRefused || !sample.IsAnswered() {
		return infinity
	}
	return convertToMilliseconds(sample.AnsweredAt - sample.ScheduledAt)
}

func (in *Input) addReadFigures(span interval, figures *Figures) {
	var latencies []Figure
	var answeredCount uint64
	for index := range in.Samples {
		sample := &in.Samples[index]
		if sample.Operation != load.Read {
			continue
		}
		if sample.IsAnswered() && span.contains(sample.AnsweredAt) {
			answeredCount++
		}
		if span.contains(sample.ScheduledAt) {
			latencies = append(latencies, computeLatency(sample))
		}
	}
	figures.OfferedReadsPerSecond, figures.ReadsPerSecond = span.computeRate(uint64(len(latencies))), span.computeRate(answeredCount)
	figures.ReadP50Ms, figures.ReadP99Ms = computePercentile(latencies, 50), computePercentile(latencies, 99)
}
