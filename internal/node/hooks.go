package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Hooks lets another program run a validator with some parts replaced. Every field is optional,
// and the node binary sets none.
type Hooks struct {
	Mesh p2p.Hooks
	// NewEngine replaces the function NewEngine. It runs before any service.
	NewEngine func(Parts) (consensus.Engine, error)
	// AnchorCheckpoints replaces the source of the checkpoints that the anchor publisher publishes.
	AnchorCheckpoints *watch.Value[protocol.CertifiedCheckpoint]
	// RunService runs beside the node's services. An error stops the node.
	RunService func(context.Context, Parts) error
}

// Parts gives hooks access to a wired validator.
type Parts struct {
	Config      Config
	Network     *protocol.Network
	Keys        protocol.ValidatorKeys
	Signer      *quorum.Signer
	Mesh        *p2p.Mesh
	Observer    *observer.Observer
	Application consensus.Application
	Pool        *mempool.Pool
	Chain       *execution.Chain
	Checkpoints *checkpoint.Tracker
	// Collectors is nil on a follower.
	Collectors          *collectors.Service
	FindOldestDuty      func() consensus.Duty
	IsUnfitToLead       func() bool
	ObserveLeaderChange func()
	// Server is nil in Hooks.NewEngine.
	Server *rpc.Server
	Logger *slog.Logger
}

// NewEngine returns the node's consensus engine, which orders the payloads of parts.Application.
func NewEngine(parts Parts) (consensus.Engine, error) {
	config := simplex.Config{
		Network: parts.Network, Signer: parts.Signer, Mesh: parts.Mesh,
		Settings:    leadership.Settings{BlockInterval: parts.Config.Consensus.BlockInterval.Duration, TermDuration: parts.Config.Consensus.TermDuration.Duration},
		GetTopology: parts.Collectors.GetTopology, FindOldestDuty: parts.FindOldestDuty, IsUnfitToLead: parts.IsUnfitToLead,
		FS: vfs.Default, Directory: parts.Config.JoinDataDirectory("consensus"), RetainedBlocks: parts.Config.Sync.RetainedBlocks,
		Application: parts.Application, Hints: parts.Chain, ObserveLeaderChange: parts.ObserveLeaderChange, Logger: parts.Logger.With("component", "consensus"),
	}
	if parts.Config.isFollower() {
		return simplex.NewFollower(config), nil
	}
	return simplex.Open(config)
}

func (v *validator) getParts() Parts {
	start := time.Now()
	return Parts{
		Config: v.config, Network: v.network, Keys: v.keys, Signer: v.signer, Mesh: v.mesh, Observer: v.observer,
		Application: v.application, Pool: v.pool, Chain: v.chain, Checkpoints: v.checkpoints, Server: v.server, Logger: v.logger,
		Collectors: v.collectors, FindOldestDuty: func() consensus.Duty { return v.duties.FindOldestDuty(time.Since(start)) },
		IsUnfitToLead: v.readiness.IsUnfitToLead,
		ObserveLeaderChange: func() {
			v.pool.ObserveLeaderChange()
			v.metrics.ObserveLeadership(v.engine.GetLeadership())
		},
	}
}

func (v *validator) runHookService(ctx context.Context) error {
	if v.hooks.RunService == nil {
		return nil
	}
	return v.hooks.RunService(ctx, v.getParts())
}
