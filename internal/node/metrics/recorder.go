// Package metrics exports a node's Prometheus metrics.
//
// Heights, peers, reorgs and the anchor wallet are read from the node's status at each scrape. Only
// durations and totals, which no state retains, are recorded as they happen.
package metrics

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	namespace = "pinchain"
	// maxTimedBlocks bounds the blocks between verification and certification that are timed. A node
	// that is further behind is catching up.
	maxTimedBlocks = 256
)

// stage is a step that a block has completed on this node.
type stage int

const (
	stageVerified stage = iota
	stageFinalized
	stageExecuted
	stageCertified
	stageCount
)

var stageNames = [stageCount]string{"verified", "finalized", "executed", "certified"}

// durationBuckets, in seconds, is densest below the latency target of one second.
var durationBuckets = []float64{
	0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1, 1.25, 1.5, 2, 3, 5, 10, 30,
}

// timedBlock is unused while height is 0.
type timedBlock struct {
	height       protocol.Height
	stage        stage
	proposalTime time.Time
	// stageTimes is set up to stage.
	stageTimes [stageCount]time.Time
}

// Recorder accumulates the durations and totals of one node. It is safe for concurrent use.
type Recorder struct {
	readClock func() time.Time
	logger    *slog.Logger
	startTime time.Time
	registry  *prometheus.Registry

	receiptLatency                                                        prometheus.Histogram
	stageDurations                                                        [stageCount]prometheus.Histogram
	failedSubmissions, transactions, skipped, batchVerified, queries, gas prometheus.Counter
	executionSeconds, workSeconds, fullBlocks                             prometheus.Counter
	// receiptStages is indexed by the bucket of the whole latency.
	receiptStages []receiptStageCounters
	termEnds      *prometheus.CounterVec
	term          atomic.Uint64

	mutex sync.Mutex
	// blocks is indexed by height modulo its length.
	blocks [maxTimedBlocks]timedBlock
}

// NewRecorder returns a Recorder. readClock is the clock of the node's block timestamps.
// logger receives the stage times of each block at the debug level.
func NewRecorder(readClock func() time.Time, logger *slog.Logger) *Recorder {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Namespace: namespace, Name: name, Help: help})
	}
	newHistogram := func(name, help string, labels prometheus.Labels) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Namespace: namespace, Name: name, Help: help, ConstLabels: labels, Buckets: durationBuckets})
	}
	r := &Recorder{
		readClock: readClock, logger: logger, startTime: readClock(), registry: registry,
		receiptLatency:    newHistogram("receipt_latency_seconds", "Time from a synchronous submission at this node to its receipt.", nil),
		failedSubmissions: newCounter("failed_submissions_total", "Synchronous submissions that were refused, canceled or timed out."),
		transactions:      newCounter("executed_transactions_total", "Transactions in the blocks that this process executed."),
		skipped:           newCounter("skipped_transactions_total", "Payload entries that execution skipped, such as duplicates and those behind a nonce gap."),
		batchVerified:     newCounter("batch_verified_signatures_total", "Signatures of executed blocks that the leader's hints let this process verify in batches."),
		queries:           newCounter("executed_queries_total", "External queries in the blocks that this process executed."),
		gas:               newCounter("executed_gas_total", "Gas used by the blocks that this process executed."),
		executionSeconds:  newCounter("execution_seconds_total", "Time that this process took to execute its blocks."),
		workSeconds:       newCounter("executed_work_seconds_total", "Time in which the paid work of those blocks accrues at the network's rates."),
		fullBlocks:        newCounter("full_blocks_total", "Full blocks that this process executed."),
		receiptStages:     newReceiptStages(factory),
		termEnds:          newTermEnds(factory),
	}
	for index, name := range stageNames {
		r.stageDurations[index] = newHistogram("block_stage_seconds",
			"Time that a block takes to reach a stage from the previous one. The first starts at the proposal's timestamp.", prometheus.Labels{"stage": name})
	}
	return r
}

// ObserveVerified starts timing a proposal. It replaces an unfinalized proposal of the same height.
func (r *Recorder) ObserveVerified(proposal protocol.PayloadHeader) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	block, now := &r.blocks[proposal.Height%maxTimedBlocks], r.readClock()
	if block.height == proposal.Height && block.stage > stageVerified {
		return
	}
	*block = timedBlock{height: proposal.Height, stage: stageVerified, proposalTime: time.UnixMilli(int64(proposal.Timestamp))}
	block.stageTimes[stageVerified] = now
	// The timestamp is from the leader's clock, which may be ahead.
	r.stageDurations[stageVerified].Observe(max(now.Sub(block.proposalTime), 0).Seconds())
}

// ObserveExecuted records a finalized block that execution has committed. capacity is that of its epoch.
func (r *Recorder) ObserveExecuted(capacity *protocol.Capacity, block *execution.Block) {
	usage := block.GetUsage()
	r.executionSeconds.Add(block.ExecutionTime.Seconds())
	r.workSeconds.Add(capacity.ComputeCost(usage.Paid).Seconds())
	if capacity.IsFull(usage) {
		r.fullBlocks.Inc()
	}
	r.transactions.Add(float64(len(block.Receipts)))
	r.skipped.Add(float64(len(block.Skipped)))
	r.batchVerified.Add(float64(block.BatchVerifiedCount))
	r.queries.Add(float64(block.QueryCount))
	r.gas.Add(float64(block.GasUsed()))
	r.advanceBlocks(block.Height(), stageExecuted)
}

// FollowBlocks times finalization and certification until ctx ends.
func (r *Recorder) FollowBlocks(ctx context.Context, finalized *watch.Value[*protocol.SealedPayload], certified *watch.Value[protocol.CertifiedCheckpoint]) {
	for {
		payload, finalizedChanged := finalized.Watch()
		checkpoint, certifiedChanged := certified.Watch()
		r.advanceBlocks(payload.Height, stageFinalized)
		r.advanceBlocks(checkpoint.Height, stageCertified)
		select {
		case <-ctx.Done():
			return
		case <-finalizedChanged:
		case <-certifiedChanged:
		}
	}
}

// advanceBlocks moves every block up to height through the stages up to target.
func (r *Recorder) advanceBlocks(height protocol.Height, target stage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.readClock()
	for index := range r.blocks {
		for block := &r.blocks[index]; block.height != 0 && block.height <= height && block.stage < target; {
			block.stage++
			r.stageDurations[block.stage].Observe(now.Sub(block.stageTimes[block.stage-1]).Seconds())
			block.stageTimes[block.stage] = now
			if block.stage == stageCertified {
				r.logStageTimes(block)
			}
		}
	}
}

// logStageTimes logs the milliseconds from the proposal of block to each of its stages.
func (r *Recorder) logStageTimes(block *timedBlock) {
	attributes := []any{"height", uint64(block.height), "proposed_unix_ms", block.proposalTime.UnixMilli()}
	for index, name := range stageNames {
		attributes = append(attributes, name+"_ms", block.stageTimes[index].Sub(block.proposalTime).Milliseconds())
	}
	r.logger.Debug("block stages", attributes...)
}

// Histogram holds the observations since the start of the process.
type Histogram struct {
	Count uint64 `json:"count"`
	// CumulativeCounts has the observations up to each of Latencies.BucketSeconds.
	CumulativeCounts []uint64 `json:"cumulativeCounts"`
}

// Latencies is a copy of a Recorder's histograms.
type Latencies struct {
	// StartMs is the Unix time at which the counts were 0.
	StartMs       int64                `json:"startMs"`
	BucketSeconds []float64            `json:"bucketSeconds"`
	Receipt       Histogram            `json:"receipt"`
	Stages        map[string]Histogram `json:"stages"`
}

// ReadLatencies returns the present histograms.
func (r *Recorder) ReadLatencies() Latencies {
	latencies := Latencies{
		StartMs: r.startTime.UnixMilli(), BucketSeconds: durationBuckets, Receipt: readHistogram(r.receiptLatency), Stages: make(map[string]Histogram),
	}
	for index, name := range stageNames {
		latencies.Stages[name] = readHistogram(r.stageDurations[index])
	}
	return latencies
}

func readHistogram(source prometheus.Histogram) Histogram {
	var metric dto.Metric
	_ = source.Write(&metric) // A histogram's Write does not fail.
	histogram := Histogram{Count: metric.Histogram.GetSampleCount()}
	for _, bucket := range metric.Histogram.Bucket {
		histogram.CumulativeCounts = append(histogram.CumulativeCounts, bucket.GetCumulativeCount())
	}
	return histogram
}
