package node

import (
	"context"
	"path/filepath"

	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/statesync"
)

func (v *validator) newSyncer(e *epoch) *statesync.Syncer {
	return statesync.New(statesync.Config{
		NeedsEveryBlock: v.config.External.Archive || v.config.State.History == FullHistory, HasConfiguredUpstream: v.config.isFollower(),
		GivenUpFile: inventory.NewGivenUpFile(v.config.DataDirectory), Directory: filepath.Join(v.config.DerivedDirectory, "snapshot"),
		Settings: v.config.Sync, Network: e.network, Signer: e.signer,
		Mesh: e.mesh, Payloads: v.payloads, Observer: v.observer, Chain: v.chain, Checkpoints: e.checkpoints, Readiness: v.readiness,
		GetTopology:     e.collectors.GetTopology,
		ExecutePayloads: v.executePayloads, ObserveOutputs: e.importedCoins.ObserveOutputs, Logger: v.getLogger("sync"),
	})
}

// fetchPeerBlocks runs the cache of unexecuted blocks. A follower learns no certificate ahead of its execution, so it only drops blocks.
func (v *validator) fetchPeerBlocks(ctx context.Context, e *epoch) error {
	return v.peerBlocks.Run(ctx, peerblocks.Source{
		Network: e.network, Readiness: v.readiness, Finalized: v.payloads.Last(), FetchBlocks: e.syncer.FetchUnexecutedBlocks,
		Certified: e.checkpoints.Certified(), NetworkCertified: e.checkpoints.NetworkCertified(),
	})
}
