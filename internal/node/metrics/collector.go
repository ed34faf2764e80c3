package metrics

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/singleflight"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/readiness"
)

// scrapeTimeout is below Prometheus's default of 10 s.
const scrapeTimeout = 5 * time.Second

// Node is the part of client.Client that a scrape reads.
type Node interface {
	GetStatus(ctx context.Context) (pinapi.NodeStatus, error)
	GetReorgs(ctx context.Context, firstIndex, count uint64) ([]pinapi.Reorg, error)
	GetExternalHealth(ctx context.Context) (pinapi.ExternalHealth, error)
	GetEquivocations(ctx context.Context) ([]pinapi.Equivocation, error)
}

// NewHandler returns the /metrics endpoint. It reads node only during a scrape.
func NewHandler(recorder *Recorder, node Node, version string) http.Handler {
	buildInfo := prometheus.NewGauge(prometheus.GaugeOpts{
		Namespace: namespace, Name: "build_info", Help: "Always 1. The label is the node's version.", ConstLabels: prometheus.Labels{"version": version},
	})
	buildInfo.Set(1)
	registry := prometheus.NewRegistry()
	registry.MustRegister(buildInfo, &statusCollector{node: node},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// Concurrent requests share one encoding, and a blocked write holds only its text. So no client can refuse or delay another.
	var scrapes singleflight.Group
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		text, err, _ := scrapes.Do("", func() (any, error) { return encodeMetrics(prometheus.Gatherers{registry, recorder.registry}) })
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
		_, _ = writer.Write(text.([]byte)) // A failed write has closed the connection.
	})
}

func encodeMetrics(gatherer prometheus.Gatherer) ([]byte, error) {
	families, err := gatherer.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}

type statusCollector struct {
	node Node

	mutex  sync.Mutex
	reorgs reorgSummary
}

// reorgSummary covers the first count records of the chain's reorg list, which only grows.
type reorgSummary struct {
	count, deepCount uint64
	lastDepth        uint32
}

// Describe sends nothing, because the set of metrics depends on the node's state.
func (*statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c *statusCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(readiness.MarkStatusRead(context.Background()), scrapeTimeout)
	defer cancel()
	status, err := c.node.GetStatus(ctx)
	readiness := 0
	if err == nil && !status.Syncing {
		readiness = 1
	}
	sendGauge(output, "ready", readiness, "1 if the node answers at the latest block, and 0 otherwise.")
	if err != nil {
		return
	}
	sendGauge(output, "finalized_height", status.OrderedHeight, "Height of the last payload that consensus delivered.")
	sendGauge(output, "executed_height", status.ExecutedHeight, "Height of the last executed block.")
	sendGauge(output, "external_tip_height", status.ObserverTip.Height, "Height of the validated and indexed external tip.")
	sendGauge(output, "external_header_height", status.ObserverHeaderHeight, "Height of the best external header.")
	sendGauge(output, "external_peers", status.ExternalPeerCount, "Connected external peers.")
	sendGauge(output, "validator_peers", status.ValidatorPeerCount, "Connected validators, without this one.")
	sendGauge(output, "validators", status.ValidatorCount, "Size of the validator set.")
	sendGauge(output, "quorum_validators", status.Quorum, "Validators that make a quorum.")
	sendGauge(output, "epoch", status.Epoch, "Epoch in which the node runs.")
	sendGauge(output, "rules_version", status.RulesVersion, "Rules version of that epoch.")
	sendGauge(output, "max_rules_version", status.MaxRulesVersion, "Highest rules version that this program implements.")
	sendGauge(output, "history_missing", min(len(status.Sync.History.Missing), 1), "1 if the node lacks history that it retains and that is not given up, and 0 otherwise.")
	fewArchivesCount := 0
	if status.Sync.HasFewArchives {
		fewArchivesCount = 1
	}
	sendGauge(output, "few_archives", fewArchivesCount, "1 if the node prunes, and too few of its peers keep the whole history.")
	collectTerm(output, status)
	publisher := status.AnchorPublisher
	sendCounter(output, "published_anchors_total", publisher.PublishedCount, "New anchors that this process published.")
	sendCounter(output, "replaced_anchors_total", publisher.ReplacedCount, "Replacements of anchors that this process published.")
	sendCounter(output, "unfunded_anchors_total", publisher.UnfundedCount, "Turns to publish that were skipped for lack of funds.")
	policyRefusalCount := 0
	if publisher.Rejection != nil && publisher.Rejection.IsRelayPolicy {
		policyRefusalCount = 1
	}
	sendGauge(output, "anchor_policy_refusal", policyRefusalCount, "1 while an external peer refuses the pending anchor for the size of its OP_RETURN.")
	if health, err := c.node.GetExternalHealth(ctx); err == nil {
		collectExternalHealth(output, health)
	}
	if evidence, err := c.node.GetEquivocations(ctx); err == nil {
		sendGauge(output, "equivocating_validators", len(evidence), "Validators that this node saw sign conflicting votes.")
	}
	// A syncing node reports old or zero values of the chain, which would look like counter resets.
	if !status.Syncing {
		c.collectChain(ctx, output, status)
	}
}

func (c *statusCollector) collectChain(ctx context.Context, output chan<- prometheus.Metric, status pinapi.NodeStatus) {
	sendGauge(output, "certified_height", status.CertifiedHeight, "Height of the latest block that clients can read.")
	sendGauge(output, "superfinal_height", status.SuperfinalHeight, "Highest superfinal block.")
	sendGauge(output, "anchored_height", status.AnchoredHeight, "Highest block with a deep anchor on the pinned chain.")
	sendGauge(output, "pin_height", status.Pin.Height, "External height of the latest block's pin.")
	sendGauge(output, "anchor_wallet_satoshis", status.AnchorPublisher.Balance, "Spendable funds of the anchor wallet.")
	sendGauge(output, "anchor_conflicts", status.AnchorConflictCount, "Recorded certified anchors that contradict this chain.")
	sendCounter(output, "reorgs_total", status.Pin.ReorgCount, "Branch switches of the pin since genesis.")
	if reorgs, isComplete := c.summarizeReorgs(ctx, status.Pin.ReorgCount); isComplete {
		sendCounter(output, "deep_reorgs_total", reorgs.deepCount, "Reorgs since genesis that reached the confirmation depth.")
		sendGauge(output, "last_reorg_depth", reorgs.lastDepth, "Pinned blocks that the last reorg removed.")
	}
}

// summarizeReorgs reads only the records that earlier scrapes have not.
func (c *statusCollector) summarizeReorgs(ctx context.Context, reorgCount uint64) (summary reorgSummary, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.reorgs.count < reorgCount {
		page, err := c.node.GetReorgs(ctx, c.reorgs.count, pinapi.MaxPageLength)
		if err != nil || len(page) == 0 {
			return c.reorgs, false
		}
		for _, reorg := range page {
			c.reorgs.count, c.reorgs.lastDepth = c.reorgs.count+1, reorg.Depth
			if reorg.Deep {
				c.reorgs.deepCount++
			}
		}
	}
	return c.reorgs, true
}

type integer interface {
	int | int64 | uint32 | uint64
}

func sendGauge[Value integer](output chan<- prometheus.Metric, name string, value Value, help string) {
	output <- prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.GaugeValue, float64(value))
}

func sendCounter(output chan<- prometheus.Metric, name string, value uint64, help string) {
	output <- prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.CounterValue, float64(value))
}

func describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(prometheus.BuildFQName(namespace, "", name), help, nil, nil)
}
