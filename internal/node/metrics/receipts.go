package metrics

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pinchain/pinchain/internal/protocol"
)

// receiptStageNames ends with one stage for each of stageNames, and the reply.
var receiptStageNames = [...]string{"entry", "forwarding", "waiting", "dispersal", "votes", "execution", "checkpoint", "reply"}

type receiptStageCounters [len(receiptStageNames)]prometheus.Counter

func newReceiptStages(factory promauto.Factory) []receiptStageCounters {
	family := factory.NewCounterVec(prometheus.CounterOpts{
		Namespace: namespace, Name: "receipt_stage_seconds_total", Help: "Time that receipts spent in each stage, by the bucket of their whole latency.",
	}, []string{"bucket", "stage"})
	bounds := append(slices.Clone(durationBuckets), math.Inf(1))
	buckets := make([]receiptStageCounters, len(bounds))
	for bucket, bound := range bounds {
		for index, name := range receiptStageNames {
			buckets[bucket][index] = family.WithLabelValues(strconv.FormatFloat(bound, 'g', -1, 64), name)
		}
	}
	return buckets
}

// Receipt describes a synchronous submission at the time of its reply.
type Receipt struct {
	// Height is that of the transaction's block, or 0 if it is unknown.
	Height protocol.Height
	// Latency, SinceAdmission and SinceForwarding run until the reply.
	Latency, SinceAdmission, SinceForwarding time.Duration
}

// ObserveFailedSubmission records a synchronous submission that got no receipt.
func (r *Recorder) ObserveFailedSubmission() { r.failedSubmissions.Inc() }

// ObserveReceipt records the latency of receipt, and its stages if its block was timed. A stage that
// had ended before the request arrived takes no time, so the stages add up to the latency.
func (r *Recorder) ObserveReceipt(receipt Receipt) {
	r.receiptLatency.Observe(receipt.Latency.Seconds())
	r.mutex.Lock()
	block, now := r.blocks[receipt.Height%maxTimedBlocks], r.readClock()
	r.mutex.Unlock()
	if receipt.Height == 0 || block.height != receipt.Height {
		return
	}
	// remainders holds the time from the end of each stage until the reply.
	remainders := [len(receiptStageNames)]time.Duration{receipt.SinceAdmission, receipt.SinceForwarding, now.Sub(block.proposalTime)}
	for completed := range block.stage + 1 {
		remainders[3+completed] = now.Sub(block.stageTimes[completed])
	}
	bucket, _ := slices.BinarySearch(durationBuckets, receipt.Latency.Seconds())
	previous := receipt.Latency
	for index, counter := range r.receiptStages[bucket] {
		remainder := max(min(remainders[index], previous), 0)
		counter.Add((previous - remainder).Seconds())
		previous = remainder
	}
}
