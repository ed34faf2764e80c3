package report

import (
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
)

// Latency describes the transactions of a window, or those of one region or cohort in it.
type Latency struct {
	P50Ms                 Figure `json:"p50_ms"`
	P99Ms                 Figure `json:"p99_ms"`
	MaxMs                 Figure `json:"max_ms"`
	OfferedPerSecond      Figure `json:"offered_tx_per_s"`
	TransactionsPerSecond Figure `json:"tx_per_s"`
	Outcomes
	SendLagP99Ms Figure `json:"send_lag_p99_ms"`
}

func (in *Input) summarizeTransactions(span interval, isSelected func(*load.Sample) bool) (figures Latency) {
	var latencies, sendLags []Figure
	var receiptCount uint64
	for index := range in.Samples {
		sample := &in.Samples[index]
		if !sample.Operation.IsTransaction() || !isSelected(sample) {
			continue
		}
		if sample.IsAnswered() && span.contains(sample.AnsweredAt) {
			receiptCount++
		}
		if span.contains(sample.ScheduledAt) {
			latencies = append(latencies, computeLatency(sample))
			sendLags = append(sendLags, convertToMilliseconds(sample.SentAt-sample.ScheduledAt))
			figures.addSample(sample)
		}
	}
	figures.P50Ms, figures.P99Ms, figures.MaxMs = computePercentile(latencies, 50), computePercentile(latencies, 99), computePercentile(latencies, 100)
	figures.OfferedPerSecond, figures.TransactionsPerSecond = span.computeRate(uint64(len(latencies))), span.computeRate(receiptCount)
	figures.SendLagP99Ms = computePercentile(sendLags, 99)
	return figures
}

// addBreakdowns omits the cohorts without a transaction.
func (in *Input) addBreakdowns(span interval, window *Window) {
	window.Regions, window.Cohorts = make(map[string]Latency), make(map[string]Latency)
	for index, name := range in.Scenario.Regions {
		window.Regions[name] = in.summarizeTransactions(span, func(sample *load.Sample) bool { return int(sample.RegionIndex) == index })
		window.MaxRegionP99Ms = max(window.MaxRegionP99Ms, window.Regions[name].P99Ms)
	}
	for cohort := range load.CohortCount {
		if figures := in.summarizeTransactions(span, func(sample *load.Sample) bool { return sample.Cohort == cohort }); figures.OfferedPerSecond > 0 {
			window.Cohorts[cohort.String()] = figures
		}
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
