// Package report computes the figures of a run, and decides whether it passed.
package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/fault"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const formatVersion = 1

// Measurement is what the hosts of a run contribute to the report, beside the record.
type Measurement struct {
	load.Result
	Processes         []Process
	FaultObservations []fault.Observation
	// Failures fail the run.
	Failures []string
}

// Merge adds other to m.
func (m *Measurement) Merge(other Measurement) {
	m.Samples = append(m.Samples, other.Samples...)
	m.Processes = append(m.Processes, other.Processes...)
	m.FaultObservations = append(m.FaultObservations, other.FaultObservations...)
	m.Failures = append(m.Failures, other.Failures...)
	if m.ErrorCounts == nil {
		m.ErrorCounts = make(map[string]int)
	}
	for message, count := range other.ErrorCounts {
		m.ErrorCounts[message] += count
	}
}

// Input is everything that is known about a finished run.
type Input struct {
	Scenario *scenario.Scenario
	// Start is the time at offset 0.
	Start              time.Time
	UnspentOutputCount int
	Measurement
	Check  *check.Result
	Faults []fault.Result
}

// Report is the content of a report file. docs/testing/report.md defines its fields.
type Report struct {
	FormatVersion      int       `json:"format_version"`
	Passed             bool      `json:"passed"`
	Failures           []string  `json:"failures"`
	Seed               uint64    `json:"seed"`
	StartTime          time.Time `json:"start_time"`
	ValidatorCount     int       `json:"validator_count"`
	UnspentOutputCount int       `json:"unspent_output_count"`
	AccountCount       int       `json:"account_count"`
	DepositCount       int       `json:"deposit_count"`

	Promises    map[string]check.Verdict `json:"promises"`
	Checks      map[string]check.Verdict `json:"checks"`
	Windows     []Window                 `json:"windows"`
	Faults      []fault.Result           `json:"faults"`
	Operations  map[string]*Outcomes     `json:"operations"`
	ErrorCounts map[string]int           `json:"error_counts"`
	Generators  []Generator              `json:"generators"`
	Processes   []Usage                  `json:"processes"`
	Timeline    []Second                 `json:"timeline"`
}

// Outcomes counts requests. The first four counts are disjoint.
type Outcomes struct {
	SucceededCount  int `json:"succeeded_count"`
	RevertedCount   int `json:"reverted_count"`
	UnansweredCount int `json:"unanswered_count"`
	UnsentCount     int `json:"unsent_count"`
	RefusedCount    int `json:"refused_count"`
	RejectedCount   int `json:"rejected_count"`
	AbandonedCount  int `json:"abandoned_count"`
	RetriedCount    int `json:"retried_count"`
	// FailedCount counts the requests with infinite latency.
	FailedCount int `json:"failed_count"`
}

func (o *Outcomes) addSample(sample *load.Sample) {
	switch sample.Outcome {
	case load.Succeeded:
		o.SucceededCount++
	case load.Reverted:
		o.RevertedCount++
	case load.Unanswered:
		o.UnansweredCount++
	case load.Unsent:
		o.UnsentCount++
	}
	if sample.IsRefused {
		o.RefusedCount++
	}
	if sample.IsRejected {
		o.RejectedCount++
	}
	if sample.IsAbandoned {
		o.AbandonedCount++
	}
	if computeLatency(sample) == infinity {
		o.FailedCount++
	}
	if sample.AttemptCount > 1 {
		o.RetriedCount++
	}
}

// Second describes the transactions that were scheduled in one second.
type Second struct {
	TransactionCount int    `json:"tx_count"`
	FailedCount      int    `json:"failed_count"`
	P50Ms            Figure `json:"p50_ms"`
	P99Ms            Figure `json:"p99_ms"`
}

// Build returns the report of a run.
func Build(in *Input) *Report {
	s := in.Scenario
	r := &Report{
		FormatVersion: formatVersion, Seed: s.Seed, StartTime: in.Start, ValidatorCount: s.ValidatorCount,
		UnspentOutputCount: in.UnspentOutputCount, AccountCount: s.Dataset.AccountCount, DepositCount: s.Dataset.DepositCount,
		Promises: in.Check.Promises, Checks: in.Check.Checks, Faults: in.Faults, ErrorCounts: in.ErrorCounts,
		Operations: in.countOutcomes(), Generators: in.summarizeGenerators(), Timeline: in.computeTimeline(),
		Failures: append([]string{}, in.Failures...),
	}
	r.addVerdictFailures(s.RequiredChecks)
	for _, result := range r.Faults {
		for _, failure := range result.Failures {
			r.addFailure("fault %s (%s): %s", result.Name, result.Kind, failure)
		}
	}
	if invalid := r.Operations[load.Invalid.String()]; invalid != nil && invalid.SucceededCount+invalid.RevertedCount > 0 {
		r.addFailure("%d invalid submissions got a receipt", invalid.SucceededCount+invalid.RevertedCount)
	}
	for _, source := range s.Windows {
		window := in.computeWindow(source)
		r.Windows, r.Failures = append(r.Windows, window), append(r.Failures, window.listMisses(source)...)
	}
	for _, process := range in.Processes {
		r.Processes = append(r.Processes, in.summarizeUsage(process, interval{-s.WarmUp.Duration, s.Duration.Duration}))
	}
	slices.SortFunc(r.Processes, func(a, b Usage) int { return strings.Compare(a.Name, b.Name) })
	r.Passed = len(r.Failures) == 0
	return r
}

func (r *Report) addFailure(format string, arguments ...any) {
	r.Failures = append(r.Failures, fmt.Sprintf(format, arguments...))
}

// mergeVerdicts returns the promises and the other checks.
func (r *Report) mergeVerdicts() map[string]check.Verdict {
	verdicts := maps.Collect(maps.All(r.Promises))
	maps.Copy(verdicts, r.Checks)
	return verdicts
}

func (r *Report) addVerdictFailures(requiredChecks []string) {
	verdicts := r.mergeVerdicts()
	for _, name := range slices.Sorted(maps.Keys(verdicts)) {
		if verdict := verdicts[name]; !verdict.Passed {
			r.addFailure("%s has %d violations: %s", name, verdict.ViolationCount, verdict.Violations[0])
		}
	}
	for _, name := range requiredChecks {
		if verdicts[name].CheckedCount == 0 {
			r.addFailure("%s is in required_checks, but was never checked", name)
		}
	}
}

func (in *Input) countOutcomes() map[string]*Outcomes {
	outcomes := make(map[string]*Outcomes)
	for index := range in.Samples {
		name := in.Samples[index].Operation.String()
		if outcomes[name] == nil {
			outcomes[name] = new(Outcomes)
		}
		outcomes[name].addSample(&in.Samples[index])
	}
	return outcomes
}

func (in *Input) computeTimeline() []Second {
	latencies := make([][]Figure, (in.Scenario.Duration.Duration+time.Second-1)/time.Second)
	for index := range in.Samples {
		if sample := &in.Samples[index]; sample.Operation.IsTransaction() && sample.ScheduledAt >= 0 {
			second := sample.ScheduledAt / time.Second
			latencies[second] = append(latencies[second], computeLatency(sample))
		}
	}
	timeline := make([]Second, len(latencies))
	for second, values := range latencies {
		timeline[second] = Second{TransactionCount: len(values), P50Ms: computePercentile(values, 50), P99Ms: computePercentile(values, 99)}
		for _, latency := range values {
			if latency == infinity {
				timeline[second].FailedCount++
			}
		}
	}
	return timeline
}
