package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pinchain/pinchain/internal/node/mempool"
)

// Pool is the part of the transaction path that a scrape reads.
type Pool interface {
	GetStatus() mempool.Status
	CountLateTransactions() uint64
}

type poolCollector struct{ pool Pool }

// Describe sends nothing, like that of statusCollector.
func (poolCollector) Describe(chan<- *prometheus.Desc) {}

func (c poolCollector) Collect(output chan<- prometheus.Metric) {
	status, refusing := c.pool.GetStatus(), 0
	if status.IsRefusing {
		refusing = 1
	}
	sendGauge(output, "pool_submissions", status.SubmissionCount, "Unexecuted transactions that this node has accepted from clients.")
	sendGauge(output, "pool_peer_transactions", status.PeerTransactionCount, "Unexecuted transactions that other validators have sent to this node as the leader.")
	sendGauge(output, "pool_refusing", refusing, "1 while full blocks make this node refuse some senders or tips, and 0 otherwise.")
	sendCounter(output, "late_transactions_total", c.pool.CountLateTransactions(), "Times that this node sent a transaction to witnesses.")
}

// RegisterPool adds the metrics of pool.
func (r *Recorder) RegisterPool(pool Pool) { r.registry.MustRegister(poolCollector{pool}) }
