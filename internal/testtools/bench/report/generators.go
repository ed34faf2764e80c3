package report

import (
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/load"
)

// maxTimelySendLag is the send lag above which a transaction counts as late.
const maxTimelySendLag = 50 * time.Millisecond

// Generator shows whether one generator kept to the schedule after the warm-up.
type Generator struct {
	ScheduledCount int `json:"scheduled_count"`
	// LateCount counts the transactions with a send lag above maxTimelySendLag.
	LateCount    int    `json:"late_count"`
	UnsentCount  int    `json:"unsent_count"`
	SendLagP99Ms Figure `json:"send_lag_p99_ms"`
	SendLagMaxMs Figure `json:"send_lag_max_ms"`
}

// isLate reports whether g can have changed a p99.
func (g Generator) isLate() bool { return 100*(g.LateCount+g.UnsentCount) > g.ScheduledCount }

func computeSendLag(sample *load.Sample) Figure {
	return convertToMilliseconds(sample.SentAt - sample.ScheduledAt)
}

// summarizeGenerators returns the generators by index.
func (in *Input) summarizeGenerators() (generators []Generator) {
	var sendLags [][]Figure
	for index := range in.Samples {
		sample := &in.Samples[index]
		if !sample.Operation.IsTransaction() || sample.ScheduledAt < 0 {
			continue
		}
		for len(generators) <= int(sample.GeneratorIndex) {
			generators, sendLags = append(generators, Generator{}), append(sendLags, nil)
		}
		generator, sendLag := &generators[sample.GeneratorIndex], computeSendLag(sample)
		generator.ScheduledCount++
		sendLags[sample.GeneratorIndex] = append(sendLags[sample.GeneratorIndex], sendLag)
		if sample.Outcome == load.Unsent {
			generator.UnsentCount++
		} else if sendLag > convertToMilliseconds(maxTimelySendLag) {
			generator.LateCount++
		}
	}
	for index, values := range sendLags {
		generators[index].SendLagP99Ms, generators[index].SendLagMaxMs = computePercentile(values, 99), computePercentile(values, 100)
	}
	return generators
}
