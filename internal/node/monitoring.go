package node

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/dashboard"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/metrics"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/protocol"
)

// wireMonitoring routes the dashboard, the metrics and the health checks. They read the chain
// through the RPC server, so its limits and its visibility rule apply to them.
func (v *validator) wireMonitoring() error {
	connection := client.NewClient(v.server.DialInProcess(), nil)
	v.openedStores = append(v.openedStores, clientCloser{connection})
	v.pages.Handle("GET /", dashboard.NewHandler(dashboard.Config{
		Network: v.network, Version: Version,
		LendPath: filepath.Join(filepath.Dir(v.config.GenesisFile), protocol.LendFileName),
		Client:   connection, Headers: v.observer.Headers(), ReadLatencies: v.metrics.ReadLatencies,
		FetchPeerTips:      func(ctx context.Context) []*headertree.Node { return v.getEpoch().tips.FetchTips(ctx) },
		ListConnectedPeers: currentEpoch{getEpoch: v.getEpoch}.ListConnectedPeers,
	}))
	metricsPages := &v.pages
	if v.config.MetricsAddress != "" {
		metricsPages = &v.metricsPages
	}
	metricsPages.Handle("GET /metrics", metrics.NewHandler(v.metrics, connection, Version))
	for _, pages := range []*http.ServeMux{&v.pages, &v.metricsPages} {
		pages.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "running") })
		pages.HandleFunc("GET /readyz", v.serveReadiness)
	}
	return nil
}

func (v *validator) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := v.readiness.CheckCurrent(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

func (v *validator) measureStages(ctx context.Context) error {
	v.metrics.FollowBlocks(ctx, v.payloads.Last(), v.getEpoch().checkpoints.Certified())
	return nil
}

func (v *validator) monitorResources(ctx context.Context) error {
	directoryByKey := map[string]string{"data_directory": v.config.DataDirectory, "derived_directory": v.config.DerivedDirectory}
	if v.config.Sync.ColdDirectory != "" {
		directoryByKey["cold_directory"] = v.config.Sync.ColdDirectory
	}
	return v.metrics.NewResourceMonitor(metrics.Resources{
		DirectoryByKey: directoryByKey,
		GetDiskUsage:   vfs.Default.GetDiskUsage, GetRPCMemory: v.server.GetMemoryUsage, Logger: v.logger,
	}).Run(ctx)
}

// measuredExecutor records the time at which each proposal was built or verified.
type measuredExecutor struct {
	ordering.Executor
	recorder *metrics.Recorder
}

func (e measuredExecutor) Speculate(payload *protocol.SealedPayload) {
	e.recorder.ObserveVerified(payload.PayloadHeader)
	e.Executor.Speculate(payload)
}

type clientCloser struct{ connection *client.Client }

func (c clientCloser) Close() error {
	c.connection.Close()
	return nil
}

func (v *validator) observeSubmission(receivedAt time.Time, submission *mempool.Submission, err error) {
	if err != nil {
		v.metrics.ObserveFailedSubmission()
		return
	}
	admittedAt, forwardedAt := submission.Times()
	receipt := metrics.Receipt{Latency: time.Since(receivedAt), SinceAdmission: time.Since(admittedAt), SinceForwarding: time.Since(forwardedAt)}
	if location := submission.Location(); location != nil {
		receipt.Height = location.Height
	}
	v.metrics.ObserveReceipt(receipt)
}
