package node

import (
	"path/filepath"

	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/statesync"
)

func (v *validator) newSyncer(e *epoch) *statesync.Syncer {
	return statesync.New(statesync.Config{
		NeedsEveryBlock: v.config.External.Archive || v.config.State.History == FullHistory, HasConfiguredUpstream: v.config.isFollower(),
		GivenUpFile: inventory.NewGivenUpFile(v.config.DataDirectory), Directory: filepath.Join(v.config.DerivedDirectory, "snapshot"),
		Settings: v.config.Sync, Network: e.network, Signer: e.signer,
		Mesh: e.mesh, Payloads: v.payloads, Observer: v.observer, Chain: v.chain, Checkpoints: e.checkpoints, Readiness: v.readiness,
		ExecutePayloads: v.executePayloads, ObserveOutputs: e.importedCoins.ObserveOutputs, Logger: v.getLogger("sync"),
	})
}
