package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof" // Registers with http.DefaultServeMux, which only the profiler uses.
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/process"
)

const (
	progressLogInterval = 10 * time.Second
	httpReadTimeout     = 10 * time.Second
)

// serviceTable holds the Run function of each service by name.
type serviceTable map[string]func(context.Context) error

func (v *validator) runServices(ctx context.Context) error {
	message, e := "validator started", v.getEpoch()
	if e.isFollower() {
		message = "follower started"
	}
	v.logger.Info(message, "version", Version, v.describeRole(e), "genesis", v.network.GenesisHash, "rpc", v.server.Address())
	if e.isFollower() && !v.config.isFollower() {
		v.logger.Warn("the validator key is not in the validator set: the node follows the validators that admit it, and votes once a network change adds it",
			"key_file", v.config.KeyFile, "genesis_file", v.config.GenesisFile, "epoch", e.network.Epoch())
	}
	services := serviceTable{
		"observer":  v.observer.Run,
		"end scan":  v.endAnchors.Run,
		"mempool":   v.path.Run,
		"rpc":       v.server.Run,
		"progress":  v.logProgress,
		"resources": v.monitorResources,
		"collector": v.paceCollector,
		"lookahead": v.executor.ControlLookahead,
		"views":     v.executor.RetainViews,
		"stores":    v.storeMonitor.Run,
		"cleanup":   v.newCleaner().Run,
		"stages":    v.measureStages,
		"metrics":   newHTTPService(v.config.MetricsAddress, &v.metricsPages),
		"profiler":  newHTTPService(v.config.ProfileAddress, http.DefaultServeMux),
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return services.run(ctx) })
	group.Go(func() error { return v.runEpochs(ctx, group) })
	return group.Wait()
}

// run returns once every service has. The first failure stops the others.
func (services serviceTable) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for name, run := range services {
		group.Go(func() error {
			if err := run(ctx); err != nil && !errors.Is(err, ctx.Err()) {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// runConsensus starts the engine once the observer has the header of the finalized pin, against
// which the next pin proof is verified.
func (v *validator) runConsensus(ctx context.Context, e *epoch) error {
	if err := e.pins.RestoreHeaders(ctx, v.payloads.GetPayload); err != nil {
		return fmt.Errorf("restore the headers of the finalized pin: %w", err)
	}
	if err := e.changes.WaitForDiscovery(ctx); err != nil {
		return err
	}
	return e.engine.Run(ctx)
}

func (v *validator) logProgress(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(progressLogInterval):
		}
		finalized, observed := v.payloads.Last().Load(), v.observer.GetStatus()
		v.logger.Info("progress", "state", v.readiness.GetState(), "finalized", finalized.Height, "executed", v.chain.Head().Load().Height(),
			"certified", v.getEpoch().checkpoints.Certified().Load().Height, "pin", finalized.Pin.Height,
			"external_tip", observed.Tip.Height, "external_headers", observed.HeaderHeight,
			"external_peers", observed.PeerCount, "validator_peers", len(v.getEpoch().mesh.ListConnectedPeers()))
	}
}

// newHTTPService returns a service that serves handler on address, or nothing if address is empty.
func newHTTPService(address string, handler http.Handler) func(context.Context) error {
	return func(ctx context.Context) error {
		if address == "" {
			return nil
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		server := &http.Server{Handler: handler, ReadHeaderTimeout: httpReadTimeout, IdleTimeout: httpReadTimeout}
		context.AfterFunc(ctx, func() { _ = server.Close() })
		if err := server.Serve(process.LimitMonitoringListener(listener)); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
}

func (v *validator) paceCollector(ctx context.Context) error {
	return process.PaceCollector(ctx, process.HeapBudget{CapacityBytes: jsonrpc.BudgetBytes, GetUsage: v.server.GetMemoryUsage})
}
