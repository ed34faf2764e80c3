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
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/payloadfile"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Hooks lets another program run a validator with some parts replaced. Every field is optional,
// and the node binary sets none.
type Hooks struct {
	Mesh p2p.Hooks
	// NewEngine replaces the function NewEngine. It runs before the services of each epoch.
	NewEngine func(Parts) (consensus.Engine, error)
	// AnchorCheckpoints replaces the source of the checkpoints that the anchor publisher publishes.
	AnchorCheckpoints *watch.Value[protocol.CertifiedCheckpoint]
	// RunService runs beside the services of each epoch. An error stops the node.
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
	// ValidatorNames is in the order of Network.Validators.
	ValidatorNames []string
	// PayloadCatalog is that of the payload log.
	PayloadCatalog *payloadfile.Catalog
	Pool           *mempool.Pool
	Chain          *execution.Chain
	Checkpoints    *checkpoint.Tracker
	Changes        *epochs.Service
	// Signer and Collectors are nil on a follower.
	Collectors          *collectors.Service
	FindOldestDuty      func() consensus.Duty
	IsUnfitToLead       func() bool
	ObserveLeaderChange func()
	Readiness           *readiness.Monitor
	// IsFirstEngine is set, and Server is nil, in the first call of Hooks.NewEngine.
	IsFirstEngine bool
	Server        *rpc.Server
	Logger        *slog.Logger
}

// NewEngine returns the node's consensus engine, which orders the payloads of parts.Application.
func NewEngine(parts Parts) (consensus.Engine, error) {
	config := simplex.Config{
		Network: parts.Network, Signer: parts.Signer, Mesh: parts.Mesh,
		Settings:    leadership.Settings{BlockInterval: parts.Config.GetBlockInterval(parts.Network), TermDuration: parts.Config.Consensus.TermDuration.Duration},
		GetTopology: parts.Collectors.GetTopology, FindOldestDuty: parts.FindOldestDuty, IsUnfitToLead: parts.IsUnfitToLead,
		FS: vfs.Default, Directory: parts.Config.getConsensusDirectory(parts.Network.Epoch()), RetainedBlocks: parts.Config.BuildRetention(parts.Network.Epochs).CountSteadyBlocks(),
		Application: parts.Application, ObserveLeaderChange: parts.ObserveLeaderChange, Logger: parts.Logger.With("component", "consensus"),
	}
	if parts.Signer == nil {
		return simplex.OpenFollower(config)
	}
	config.HasCompleteLog, config.Recovery, config.Continuity = parts.Changes.HasCompleteLog(), parts.Readiness, parts.Config.LocateContinuity(parts.Keys)
	config.PayloadCatalog, config.ValidatorNames, config.IsCongested = parts.PayloadCatalog, parts.ValidatorNames, parts.Pool.IsCongested
	config.ObserveFinalized = func(encoding []byte) {
		if payload := parts.Chain.FindSpeculatedPayload(encoding); payload != nil {
			if block := parts.Chain.FindSpeculatedBlock(payload.Hash); block != nil {
				parts.Checkpoints.VoteBeforeStoring(payload, block.Hash())
			}
		}
	}
	if parts.IsFirstEngine && parts.Network.Epoch() > 0 {
		config.PreviousDirectory = parts.Config.getConsensusDirectory(parts.Network.Epoch() - 1)
	}
	return simplex.Open(config)
}

func (v *validator) getParts(e *epoch) Parts {
	start := time.Now()
	return Parts{
		Config: v.config, Network: e.network, Keys: e.keys, Signer: e.signer, Mesh: e.mesh, Observer: v.observer,
		Application: e.ordering.Application, Pool: v.path.Pool, Chain: v.chain, Checkpoints: e.checkpoints, Server: v.server, Logger: v.logger,
		Collectors: e.collectors, FindOldestDuty: func() consensus.Duty { return e.ordering.FindOldestDuty(time.Since(start)) },
		IsUnfitToLead: v.path.IsUnfitToLead, Changes: e.changes, Readiness: v.readiness, IsFirstEngine: v.getEpoch() == nil,
		PayloadCatalog: v.payloads.Catalog(), ValidatorNames: e.roster.Names,
		ObserveLeaderChange: func() {
			current := e.engine.GetLeadership()
			v.path.ObserveLeaders(current.Term)
			v.metrics.ObserveLeadership(current)
		},
	}
}
