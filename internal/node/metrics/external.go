package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pinchain/pinchain/client/pinapi"
)

var peerProblemsDescription = prometheus.NewDesc(prometheus.BuildFQName(namespace, "", "external_peer_problems"),
	"External peers that have a problem of this kind.", []string{"kind"}, nil)

func collectExternalHealth(output chan<- prometheus.Metric, health pinapi.ExternalHealth) {
	sendGauge(output, "external_block_interval_seconds", health.BlockIntervalMs/1000, "Mean block interval of the external network.")
	sendGauge(output, "external_tip_age_seconds", health.TipAgeMs/1000, "Time since the external tip last changed.")
	peerCounts := make(map[pinapi.PeerProblemKind]float64)
	for _, problem := range health.PeerProblems {
		peerCounts[problem.Kind]++
	}
	for _, kind := range []pinapi.PeerProblemKind{
		pinapi.PeerUnreachable, pinapi.PeerSyncing, pinapi.PeerPruned, pinapi.PeerMissingBlock, pinapi.PeerRolledBack, pinapi.PeerNoRelay,
	} {
		output <- prometheus.MustNewConstMetric(peerProblemsDescription, prometheus.GaugeValue, peerCounts[kind], string(kind))
	}
}
