package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxPrintedFailures and maxPrintedFailureLength keep the summary short. The JSON report is complete.
const (
	maxPrintedFailures      = 3
	maxPrintedFailureLength = 130
)

// WriteSummary writes a table with one row for each window, and the verdict.
func (r *Report) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%d validators, %d unspent outputs, seed %d; times in ms\n", r.ValidatorCount, r.UnspentOutputCount, r.Seed)
	fmt.Fprintln(table, "window\tp50\tp99\tmax\ttx/s\tfailed\tquery/s\tq/block\tgap\tterms\tpin\tsuper\tlag\tcores\tMiB\t")
	for _, w := range r.Windows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%.2f\t%s\t\n",
			w.Name, w.P50Ms, w.P99Ms, w.MaxMs, w.TransactionsPerSecond, w.FailedCount, w.QueriesPerSecond, w.MeanQueriesPerBlock,
			w.MaxBlockGapMs, w.LeaderChangeCount, w.PinDelayP99Ms, w.SuperfinalP99Blocks, w.SendLagP99Ms, w.MaxValidatorCores, w.MaxValidatorMemoryMiB)
	}
	for _, w := range r.Windows {
		writeBreakdown(table, w.Name, w.Regions)
		writeBreakdown(table, w.Name, w.Cohorts)
		writeBreakdown(table, w.Name, w.Streams)
		if w.OfferedReadsPerSecond > 0 {
			fmt.Fprintf(table, "%s: %s of %s reads/s, p50 %.2f, p99 %.1f\n", w.Name, w.ReadsPerSecond, w.OfferedReadsPerSecond, w.ReadP50Ms, w.ReadP99Ms)
		}
	}
	for _, fault := range r.Faults {
		for _, rejoin := range fault.Rejoins {
			fmt.Fprintf(table, "%s: validator %d missed %d external and %d local blocks; vote %d, lead %d, index %d, answer %d\n", fault.Name,
				rejoin.Validator, rejoin.MissedExternalBlocks, rejoin.MissedLocalBlocks, rejoin.VoteMs, rejoin.LeadMs, rejoin.IndexMs, rejoin.AnswerMs)
		}
	}
	for index, generator := range r.Generators {
		if generator.isLate() {
			fmt.Fprintf(table, "generator %d was late: of %d transactions, %d waited over %s and %d were not sent\n",
				index, generator.ScheduledCount, generator.LateCount, maxTimelySendLag, generator.UnsentCount)
		}
	}
	verdicts := r.mergeVerdicts()
	unchecked := slices.DeleteFunc(slices.Sorted(maps.Keys(verdicts)), func(name string) bool { return verdicts[name].CheckedCount > 0 })
	if len(unchecked) > 0 {
		fmt.Fprintln(table, "not exercised:", strings.Join(unchecked, ", "))
	}
	for _, failure := range r.Failures[:min(len(r.Failures), maxPrintedFailures)] {
		fmt.Fprintf(table, "%.*s\n", maxPrintedFailureLength, failure)
	}
	if r.Passed {
		fmt.Fprintln(table, "PASSED")
	}
	return table.Flush()
}

func writeBreakdown(output io.Writer, windowName string, parts map[string]Latency) {
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		texts = append(texts, fmt.Sprintf("%s %s/%s", name, parts[name].P50Ms, parts[name].P99Ms))
	}
	if len(texts) > 1 {
		fmt.Fprintf(output, "%s, p50/p99: %s\n", windowName, strings.Join(texts, ", "))
	}
}
