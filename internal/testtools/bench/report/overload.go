package report

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const (
	// peakDuration is long enough that the receipts of a few late blocks do not pass for throughput.
	peakDuration = 5 * time.Second
	// recoveryResolution is the length of the intervals whose p99 decides the recovery time.
	recoveryResolution = 500 * time.Millisecond
)

// computePeakRate returns the highest rate of receipts in any peakDuration of span that begins on a whole
// second of it, or the mean of span if that is higher.
func (in *Input) computePeakRate(span interval) Figure {
	var times []time.Duration
	for index := range in.Samples {
		if sample := &in.Samples[index]; sample.Operation.IsTransaction() && sample.IsAnswered() && span.contains(sample.AnsweredAt) {
			times = append(times, sample.AnsweredAt)
		}
	}
	slices.Sort(times)
	peak := span.computeRate(uint64(len(times)))
	for from := span.from; from+peakDuration <= span.to; from += time.Second {
		part := interval{from, from + peakDuration}
		firstIndex, _ := slices.BinarySearch(times, part.from)
		endIndex, _ := slices.BinarySearch(times, part.to)
		peak = max(peak, part.computeRate(uint64(endIndex-firstIndex)))
	}
	return peak
}

// addPeakFigures also searches source itself, because the load of source.Peak may have stayed below the capacity.
func (in *Input) addPeakFigures(source scenario.Window, figures *Figures) {
	for _, window := range in.Scenario.Windows {
		if window.Name == source.Name || window.Name == source.Peak {
			figures.PeakPerSecond = max(figures.PeakPerSecond, in.computePeakRate(getSpan(window)))
		}
	}
	if figures.PeakPerSecond > 0 {
		figures.PeakPercent = 100 * figures.TransactionsPerSecond / figures.PeakPerSecond
		figures.OfferedPeakPercent = 100 * figures.OfferedPerSecond / figures.PeakPerSecond
	}
}

// computeRecovery returns the time from the start of source to the end of the last interval whose p99 exceeds
// source.RecoveredP99. It is infinite if no later interval has a transaction. samples are those scheduled in source.
func computeRecovery(source scenario.Window, samples []*load.Sample) Figure {
	span := getSpan(source)
	latencies := make([][]Figure, (span.to-span.from)/recoveryResolution+1)
	for _, sample := range samples {
		index := (sample.ScheduledAt - span.from) / recoveryResolution
		latencies[index] = append(latencies[index], computeLatency(sample))
	}
	hasRecovered := false
	for index, values := range slices.Backward(latencies) {
		switch {
		case computePercentile(values, 99) <= convertToMilliseconds(source.RecoveredP99.Duration):
			hasRecovered = hasRecovered || len(values) > 0
		case hasRecovered:
			return convertToMilliseconds(time.Duration(index+1) * recoveryResolution)
		default:
			return infinity
		}
	}
	return 0
}
