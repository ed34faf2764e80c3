package node

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/statesync"
	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
)

func (v *validator) newSyncer(e *epoch) *statesync.Syncer {
	settings := v.config.Sync
	return statesync.New(statesync.Config{
		Config: history.Config{
			ServeMiBPerSecond: settings.ServeMiBPerSecond, Retention: v.config.BuildRetention(v.network.Epochs),
			ColdDirectory: settings.ColdDirectory, ColdAfter: settings.ColdAfter.Duration,
			Network: e.network, Signer: e.signer, GivenUpFile: inventory.NewGivenUpFile(v.config.DataDirectory),
			Mesh: e.mesh, Payloads: v.payloads, Observer: v.observer, Chain: v.chain, Checkpoints: e.checkpoints, Readiness: v.readiness,
			GetTopology: e.collectors.GetTopology, Logger: v.getLogger("sync"),
		},
		Route: settings.Route, Directory: filepath.Join(v.config.DerivedDirectory, "snapshot"),
		NeedsEveryBlock: v.config.External.Archive || v.config.State.History == FullHistory, HasConfiguredUpstream: v.config.isFollower(),
		ExecutePayloads: v.executor.ExecutePayloads, ObserveOutputs: e.importedCoins.ObserveOutputs,
		GetLoad: func() snapshot.Load {
			index := slices.Index(e.engine.NextLeaders(2), e.self)
			return snapshot.Load{IsLeader: index == 0, IsNextLeader: index == 1, IsBusy: v.path.HasBacklog() || v.path.IsCongested()}
		},
	})
}

// fetchPeerBlocks runs the cache of unexecuted blocks. A follower learns no certificate ahead of its execution, so it only drops blocks.
func (v *validator) fetchPeerBlocks(ctx context.Context, e *epoch) error {
	return v.peerBlocks.Run(ctx, peerblocks.Source{
		Network: e.network, Readiness: v.readiness, Finalized: v.payloads.Last(), FetchBlocks: e.syncer.History.FetchUnexecutedBlocks,
		Certified: e.checkpoints.Certified(), NetworkCertified: e.checkpoints.NetworkCertified(),
	})
}
