package signer

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	metricPrefix = "pinchain_signer_"
	// maxSyncAge is the time without a successful round after which that is a problem.
	maxSyncAge = time.Minute
	// limitProblemTime is the time for which a refusal by the ledger is a problem. The custodian asks again within seconds.
	limitProblemTime = 5 * time.Minute
	// warningInterval is the least time between two logs of the problems.
	warningInterval = time.Minute
)

// status is what the signer last saw.
type status struct {
	externalHeight bitcoin.Height
	// tipTime is the last change of externalHeight, syncTime the last successful round, and limitTime the last refusal by the ledger.
	tipTime, syncTime, limitTime, warningTime time.Time
	maxTipAge                                 time.Duration
	// Each error is the last result of its kind, except that limitErr stays.
	syncErr, limitErr, keyStoreErr error

	superfinalHeight, dailyOutflow uint64
	signatureCount, refusalCount   int
}

func (s *Service) publishStatus() {
	superfinal, _ := s.tracker.GetSuperfinalAnchor()
	s.status.superfinalHeight, s.status.dailyOutflow = uint64(superfinal.Height), s.ledger.SumCharges(time.Now())
	s.publishedStatus.Store(new(s.status))
}

// formatError returns the start of err as one line, because a node can choose that text.
func formatError(err error) string {
	return strings.ReplaceAll(fmt.Sprintf("%.1000v", err), "\n", "; ")
}

func (s *status) listProblems(now time.Time) (problems []string) {
	if age := now.Sub(s.syncTime).Truncate(time.Second); age > maxSyncAge {
		problems = append(problems, fmt.Sprintf("cannot follow the anchors: no round has succeeded for %s: %s", age, formatError(s.syncErr)))
	}
	if age := now.Sub(s.tipTime).Truncate(time.Second); age > s.maxTipAge {
		problems = append(problems, fmt.Sprintf("stale external tip: its age is %s, and the limit is %s", age, s.maxTipAge))
	}
	if now.Sub(s.limitTime) < limitProblemTime {
		problems = append(problems, "refused by the daily limit: "+formatError(s.limitErr))
	}
	if s.keyStoreErr != nil {
		problems = append(problems, "cannot use the key store: "+formatError(s.keyStoreErr))
	}
	return problems
}

func (s *Service) logProblems() {
	if problems := s.status.listProblems(time.Now()); len(problems) > 0 && time.Since(s.status.warningTime) >= warningInterval {
		s.status.warningTime = time.Now()
		s.Logger.Warn("unhealthy", "problems", strings.Join(problems, "; "))
	}
}

func (s *Service) serveHealth(writer http.ResponseWriter, _ *http.Request) {
	if problems := s.publishedStatus.Load().listProblems(time.Now()); len(problems) > 0 {
		http.Error(writer, strings.Join(problems, "\n"), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "healthy")
}

func (s *Service) collectMetrics(output chan<- prometheus.Metric) {
	published := s.publishedStatus.Load()
	convertBool := map[bool]float64{true: 1}
	for _, metric := range []struct {
		name  string
		value float64
		help  string
	}{
		{"problems", float64(len(published.listProblems(time.Now()))), "Problems that /healthz lists."},
		{"sync_age_seconds", time.Since(published.syncTime).Seconds(), "Time since the last round that reached the external peers and a node."},
		{"external_tip_height", float64(published.externalHeight), "Height of the last scanned external block."},
		{"external_tip_age_seconds", time.Since(published.tipTime).Seconds(), "Time since that height changed."},
		{"max_external_tip_age_seconds", published.maxTipAge.Seconds(), "Age above which the external tip is stale on this network."},
		{"superfinal_height", float64(published.superfinalHeight), "Highest local block that is superfinal by the signer's own scan."},
		{"daily_outflow_satoshis", float64(published.dailyOutflow), "Value that the payments of the last 24 hours take out of custody."},
		{"daily_limit_satoshis", float64(s.DailyLimit), "The limit of that value."},
		{"limit_refusing", convertBool[time.Since(published.limitTime) < limitProblemTime], "1 if the limit has refused a payment in the last 5 minutes."},
		{"key_store_failing", convertBool[published.keyStoreErr != nil], "1 if the last request to the key store failed."},
		{"signatures_total", float64(published.signatureCount), "Requests that this process answered with a signature."},
		{"refusals_total", float64(published.refusalCount), "Requests that this process refused."},
	} {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(metric.name, "_total") {
			kind = prometheus.CounterValue
		}
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+metric.name, metric.help, nil, nil), kind, metric.value)
	}
}
