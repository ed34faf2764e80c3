// Package service has what the unattended programs of Dolmen Lend share: /healthz, /metrics, and a loop of rounds.
package service

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/process"
)

const (
	httpTimeout = 10 * time.Second
	// maxRoundTime is the duration from which a running round is a problem, because the last report is then outdated.
	maxRoundTime = time.Minute
)

// Metric is a counter if its name ends with _total, and otherwise a gauge.
type Metric struct {
	Name  string
	Value float64
	Help  string
}

// Report is the state of a service. It is healthy without Problems.
type Report struct {
	Problems []string
	Metrics  []Metric
}

// FormatError returns the start of err as one line, because a remote party can choose that text.
func FormatError(err error) string {
	return strings.ReplaceAll(fmt.Sprintf("%.1000v", err), "\n", "; ")
}

// NewMonitoringPages serves the result of getReport at /healthz and /metrics. Each metric's name gets prefix.
func NewMonitoringPages(prefix string, getReport func() Report) *http.ServeMux {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		report := getReport()
		for _, metric := range slices.Concat(report.Metrics, []Metric{{"problems", float64(len(report.Problems)), "Problems that /healthz lists."}}) {
			kind := prometheus.GaugeValue
			if strings.HasSuffix(metric.Name, "_total") {
				kind = prometheus.CounterValue
			}
			output <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+metric.Name, metric.Help, nil, nil), kind, metric.Value)
		}
	}))
	pages := http.NewServeMux()
	pages.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	pages.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		if problems := getReport().Problems; len(problems) > 0 {
			http.Error(writer, strings.Join(problems, "\n"), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "healthy")
	})
	return pages
}

// Loop runs the rounds of a service.
type Loop struct {
	MetricPrefix string
	// Interval separates two rounds, and RoundTimeout bounds one.
	Interval, RoundTimeout time.Duration
	Logger                 *slog.Logger
	// RunRound does one round of work. An error becomes a problem of its report.
	RunRound func(context.Context) (Report, error)
}

// Run serves the report of the last round at listener, until ctx ends.
func (l Loop) Run(ctx context.Context, listener net.Listener) {
	var published atomic.Pointer[Report]
	published.Store(&Report{Problems: []string{"starting: no round has ended yet"}})
	pages := NewMonitoringPages(l.MetricPrefix, func() Report { return *published.Load() })
	server := &http.Server{Handler: pages, ReadTimeout: httpTimeout, WriteTimeout: httpTimeout}
	defer server.Close()
	go func() { _ = server.Serve(process.LimitMonitoringListener(listener)) }()
	l.Logger.Info("serving /healthz and /metrics", "url", "http://"+listener.Addr().String())
	for {
		roundContext, cancel := context.WithTimeout(ctx, l.RoundTimeout)
		previous := published.Load()
		overrun := time.AfterFunc(maxRoundTime, func() {
			problem := fmt.Sprintf("the current round has run for over %s", maxRoundTime)
			if published.CompareAndSwap(previous, &Report{append(slices.Clip(previous.Problems), problem), previous.Metrics}) {
				l.Logger.Warn("unhealthy", "problems", problem)
			}
		})
		report, err := l.RunRound(roundContext)
		overrun.Stop()
		cancel()
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			report.Problems = append(report.Problems, "the last round failed: "+FormatError(err))
		}
		if published.Store(&report); len(report.Problems) > 0 && !slices.Equal(previous.Problems, report.Problems) {
			l.Logger.Warn("unhealthy", "problems", strings.Join(report.Problems, "; "))
		}
		if !concurrency.Sleep(ctx, l.Interval) {
			return
		}
	}
}
