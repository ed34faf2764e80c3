package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
)

// newTermEnds exports every cause from the start, because increase() misses the first value of a series.
func newTermEnds(factory promauto.Factory) *prometheus.CounterVec {
	termEnds := factory.NewCounterVec(prometheus.CounterOpts{
		Namespace: namespace, Name: "term_ends_total", Help: "Leader changes that this process saw, by this validator's cause.",
	}, []string{"cause"})
	for _, cause := range consensus.ListCauses() {
		termEnds.WithLabelValues(string(cause))
	}
	return termEnds
}

// ObserveLeadership counts the end of the previous term, once for each new term.
func (r *Recorder) ObserveLeadership(leadership consensus.Leadership) {
	if r.term.Swap(leadership.Term) != leadership.Term && leadership.EndCause != "" {
		r.termEnds.WithLabelValues(string(leadership.EndCause)).Inc()
	}
}

func collectTerm(output chan<- prometheus.Metric, status pinapi.NodeStatus) {
	if status.Leader != nil && status.NextLeader != nil {
		sendGauge(output, "term", status.Term, "Number of the current term.")
		sendGauge(output, "leader_index", *status.Leader, "Validator index of the leader.")
		sendGauge(output, "next_leader_index", *status.NextLeader, "Validator index of the leader's successor.")
	}
}
