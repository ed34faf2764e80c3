package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	_ "net/http/pprof" // Registers with http.DefaultServeMux, which only the profiler uses.
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	progressLogInterval = 10 * time.Second
	httpReadTimeout     = 10 * time.Second
)

// runServices returns once every service has. The first failure stops the others.
func (v *validator) runServices(ctx context.Context) error {
	message, role := "validator started", slog.Any("index", v.self)
	if v.config.isFollower() {
		message, role = "follower started", slog.Any("upstream", v.config.Follower.Upstream)
	}
	v.logger.Info(message, "version", Version, role,
		"genesis", v.network.GenesisHash, "rpc", v.server.Address())
	services := map[string]func(context.Context) error{
		"p2p":        v.mesh.Run,
		"clock":      v.clock.Run,
		"observer":   v.observer.Run,
		"mempool":    v.pool.Run,
		"consensus":  v.runConsensus,
		"execution":  v.syncer.Run,
		"checkpoint": v.checkpoints.Run,
		"rpc":        v.server.Run,
		"progress":   v.logProgress,
		"resources":  v.monitorResources,
		"views":      v.retainViews,
		"stages":     v.measureStages,
		"metrics":    newHTTPService(v.config.MetricsAddress, &v.metricsPages),
		"profiler":   newHTTPService(v.config.ProfileAddress, http.DefaultServeMux),
		"hook":       v.runHookService,
	}
	if !v.config.isFollower() {
		services["pin"], services["anchor"], services["collectors"] = v.pins.Run, v.anchors.Run, v.collectors.Run
	}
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

// runConsensus starts the engine once the observer has the headers of the genesis pin and of the
// finalized pin, against which the next pin proof is verified.
func (v *validator) runConsensus(ctx context.Context) error {
	expected := v.network.External.Pin()
	if v.observer.Headers().Get(expected.Hash) == nil {
		v.logger.Info("consensus starts once an external peer delivers the genesis pin", "pin", expected.String())
	}
	header, err := v.observer.WaitHeader(ctx, expected.Hash)
	if err != nil {
		return err
	}
	if actual := header.Ref(); !actual.Equal(expected) {
		return fmt.Errorf("the genesis file gives its pin height %d and work %#x, but the external chain has height %d and work %#x",
			expected.Height, expected.Work, actual.Height, actual.Work)
	}
	if err := v.pins.RestoreHeaders(ctx, v.payloads.GetPayload); err != nil {
		return fmt.Errorf("restore the headers of the finalized pin: %w", err)
	}
	return v.engine.Run(ctx)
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
			"certified", v.checkpoints.Certified().Load().Height, "pin", finalized.Pin.Height,
			"external_tip", observed.Tip.Height, "external_headers", observed.HeaderHeight,
			"external_peers", observed.PeerCount, "validator_peers", len(v.mesh.ListConnectedPeers()))
	}
}

// newHTTPService returns a service that serves handler on address, or nothing if address is empty.
func newHTTPService(address string, handler http.Handler) func(context.Context) error {
	return func(ctx context.Context) error {
		if address == "" {
			return nil
		}
		server := &http.Server{Addr: address, Handler: handler, ReadHeaderTimeout: httpReadTimeout, IdleTimeout: httpReadTimeout}
		context.AfterFunc(ctx, func() { _ = server.Close() })
		if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
}
