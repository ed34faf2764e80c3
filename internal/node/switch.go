package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// meshOverlap is how long the mesh of an ended epoch stays up, so that peers can fetch the end over their open links.
const meshOverlap = time.Second

// runEpochs runs the services of each epoch in turn, and their meshes in group.
func (v *validator) runEpochs(ctx context.Context, group *errgroup.Group) error {
	for {
		e := v.getEpoch()
		meshCtx, stopMesh := context.WithCancel(ctx)
		group.Go(func() error {
			defer stopMesh()
			return v.runMesh(meshCtx, e)
		})
		if err := v.runEpoch(ctx, e); err != nil || ctx.Err() != nil {
			return err
		}
		if err := v.enterLatestEpoch(); err != nil {
			concurrency.Sleep(ctx, meshOverlap)
			return err
		}
		if err := e.mesh.Retire(); err != nil {
			return err
		}
		v.getEpoch().mesh.InheritLinks(e.mesh)
		time.AfterFunc(meshOverlap, stopMesh)
	}
}

// runEpoch runs the services of e, except the mesh, until a later epoch is known.
func (v *validator) runEpoch(ctx context.Context, e *epoch) error {
	v.logger.Info("epoch started", "epoch", e.network.Epoch(), "first_height", e.network.GetFirstHeight(), "validators", len(e.network.Validators), v.describeRole(e))
	ctx, stopServices := context.WithCancel(ctx)
	defer stopServices()
	services := v.listEpochServices(e)
	services["peer blocks"] = func(ctx context.Context) error { return v.fetchPeerBlocks(ctx, e) }
	services["changes"] = func(ctx context.Context) error {
		defer stopServices()
		return e.changes.Run(ctx)
	}
	return services.run(ctx)
}

// runMesh also closes the engine of an ended epoch, whose store the mesh serves.
func (v *validator) runMesh(ctx context.Context, e *epoch) (err error) {
	if err = e.mesh.Run(ctx); err != nil {
		err = fmt.Errorf("p2p: %w", err)
	}
	if e == v.getEpoch() {
		return err
	}
	v.engineUse.Lock()
	defer v.engineUse.Unlock()
	return errors.Join(err, e.engine.Close())
}

func (v *validator) describeRole(e *epoch) slog.Attr {
	switch {
	case !e.isFollower():
		return slog.Any("index", e.self)
	case v.config.isFollower():
		return slog.Any("upstream", v.config.Follower.Upstream)
	default:
		return slog.String("upstream", "all validators")
	}
}
