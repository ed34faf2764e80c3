package report

import (
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// Latency describes the transactions and reads of a window, or those of one region, cohort, stream or operation in it.
type Latency struct {
	P50Ms                 Figure `json:"p50_ms"`
	P99Ms                 Figure `json:"p99_ms"`
	MaxMs                 Figure `json:"max_ms"`
	OfferedPerSecond      Figure `json:"offered_tx_per_s"`
	TransactionsPerSecond Figure `json:"tx_per_s"`
	Outcomes
	SendLagP99Ms Figure `json:"send_lag_p99_ms"`
	RecoveryMs   Figure `json:"recovery_ms"`

	OfferedReadsPerSecond Figure `json:"offered_reads_per_s"`
	ReadsPerSecond        Figure `json:"reads_per_s"`
	ReadP50Ms             Figure `json:"read_p50_ms"`
	ReadP99Ms             Figure `json:"read_p99_ms"`
}

// sampleSet holds the requests that were scheduled, and those that were answered, in one window.
type sampleSet struct{ scheduled, answered []*load.Sample }

func (s *sampleSet) addSample(sample *load.Sample, span interval) {
	if span.contains(sample.ScheduledAt) {
		s.scheduled = append(s.scheduled, sample)
	}
	if sample.IsAnswered() && span.contains(sample.AnsweredAt) {
		s.answered = append(s.answered, sample)
	}
}

func (s sampleSet) excludeSamples(isExcluded func(*load.Sample) bool) sampleSet {
	return sampleSet{slices.DeleteFunc(slices.Clone(s.scheduled), isExcluded), slices.DeleteFunc(slices.Clone(s.answered), isExcluded)}
}

// windowSamples holds the transactions and the reads of one window.
type windowSamples struct {
	source scenario.Window
	sampleSet
	reads sampleSet
}

func (in *Input) selectSamples(source scenario.Window) windowSamples {
	samples, span := windowSamples{source: source}, getSpan(source)
	for index := range in.Samples {
		if sample := &in.Samples[index]; sample.Operation.IsTransaction() {
			samples.addSample(sample, span)
		} else if sample.Operation == load.Read {
			samples.reads.addSample(sample, span)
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

	var readLatencies []Figure
	for _, sample := range w.reads.scheduled {
		readLatencies = append(readLatencies, computeLatency(sample))
	}
	figures.OfferedReadsPerSecond, figures.ReadsPerSecond = span.computeRate(uint64(len(readLatencies))), span.computeRate(uint64(len(w.reads.answered)))
	figures.ReadP50Ms, figures.ReadP99Ms = computePercentile(readLatencies, 50), computePercentile(readLatencies, 99)
	return figures
}

// breakdown divides requests into named parts. getIndex returns an index in names.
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
		figures[name] = windowSamples{w.source, w.excludeSamples(isOutside), w.reads.excludeSamples(isOutside)}.summarize()
	}
	return figures
}

// addBreakdowns omits the cohorts, streams and operations without a request.
func (w windowSamples) addBreakdowns(s *scenario.Scenario, window *Window) {
	window.Regions = w.summarizeParts(breakdown{s.Regions, func(sample *load.Sample) uint8 { return sample.RegionIndex }})
	for _, figures := range window.Regions {
		window.MaxRegionP99Ms = max(window.MaxRegionP99Ms, figures.P99Ms)
	}
	cohorts, streams, operations := listBreakdowns(s)
	window.Cohorts, window.Streams, window.Operations = w.summarizeParts(cohorts), w.summarizeParts(streams), w.summarizeParts(operations)
	for _, parts := range window.listPrefixedParts() {
		maps.DeleteFunc(parts, func(_ string, figures Latency) bool {
			return figures.OfferedPerSecond+figures.OfferedReadsPerSecond == 0
		})
	}
}

// computeLatency is infinite for a refused or unanswered request.
func computeLatency(sample *load.Sample) Figure {
	if sample.IsRefused || !sample.IsAnswered() {
		return infinity
	}
	return convertToMilliseconds(sample.AnsweredAt - sample.ScheduledAt)
}
