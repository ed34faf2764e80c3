package pathcheck

import (
	"fmt"
	"slices"
	"time"
)

// Window has the figures of a part of a run.
type Window struct {
	interval
	// P50 and P99 run from the submission to the receipt. A transaction without a receipt counts as infinite.
	P50, P99 time.Duration
	// FailedCount is the number of transactions that were submitted in the window and got no receipt. RefusedCount is a part of it.
	FailedCount, RefusedCount int
	// ReceiptsPerSecond counts the receipts that arrived in the window.
	ReceiptsPerSecond int
	// TermEndCount excludes handovers. ReplacedHonestCount is the part that NoHonestLeaderReplaced forbids.
	TermEndCount, ReplacedHonestCount int
	// MaxBlockGap is the longest time between two finalizations that overlaps the window.
	MaxBlockGap time.Duration
	// BaseFee is that of the last block of the window.
	BaseFee int64
}

// MeasureWindow covers the time from start to end. If streams are given, it counts only their transactions.
func (r *Record) MeasureWindow(start, end time.Duration, streams ...string) Window {
	w := Window{interval: interval{start, end}}
	var latencies []time.Duration
	receiptCount := 0
	for _, s := range r.Submissions {
		if len(streams) > 0 && !slices.Contains(streams, s.Stream) {
			continue
		}
		latency := never
		if s.Outcome == Receipt {
			latency = s.AnsweredAt - s.SubmittedAt
		}
		if s.Outcome == Receipt && w.contains(s.AnsweredAt) {
			receiptCount += s.Weight
		}
		if w.contains(s.SubmittedAt) {
			latencies = append(latencies, slices.Repeat([]time.Duration{latency}, s.Weight)...)
		}
		if s.Outcome == Refused && w.contains(s.SubmittedAt) {
			w.RefusedCount += s.Weight
		}
	}
	slices.Sort(latencies)
	if count := len(latencies); count > 0 {
		receivedCount, _ := slices.BinarySearch(latencies, never)
		w.P50, w.P99, w.FailedCount = latencies[count/2], latencies[count*99/100], count-receivedCount
	}
	w.ReceiptsPerSecond = int(float64(receiptCount) / (end - start).Seconds())
	w.addTerms(r.Terms)
	w.addBlocks(r.Blocks)
	return w
}

func (w *Window) addTerms(terms []Term) {
	for _, term := range terms {
		if w.contains(term.EndedAt) && term.EndCause != "" && !term.IsHandover {
			w.TermEndCount++
		}
		if w.contains(term.EndedAt) && term.isHonestLeaderReplaced() {
			w.ReplacedHonestCount++
		}
	}
}

func (w *Window) addBlocks(blocks []Block) {
	var previousAt time.Duration
	for _, block := range blocks {
		if block.FinalizedAt >= w.start && previousAt < w.end {
			w.MaxBlockGap = max(w.MaxBlockGap, block.FinalizedAt-previousAt)
		}
		if block.FinalizedAt < w.end {
			w.BaseFee = block.BaseFee
		}
		previousAt = block.FinalizedAt
	}
	w.MaxBlockGap = max(w.MaxBlockGap, w.end-previousAt)
}

func (w Window) String() string {
	formatLatency := func(latency time.Duration) string {
		if latency == never {
			return "infinite"
		}
		return fmt.Sprintf("%d ms", latency.Milliseconds())
	}
	return fmt.Sprintf("%s: p50 %s, p99 %s, %d receipts/s, %d failed (%d refused), %d terms ended (%d honest leaders replaced), longest block gap %d ms, base fee %.2f gwei",
		w.interval, formatLatency(w.P50), formatLatency(w.P99), w.ReceiptsPerSecond, w.FailedCount, w.RefusedCount,
		w.TermEndCount, w.ReplacedHonestCount, w.MaxBlockGap.Milliseconds(), float64(w.BaseFee)/1e9)
}
