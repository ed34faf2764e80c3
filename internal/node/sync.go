package node

import (
	"path/filepath"

	"github.com/pinchain/pinchain/internal/node/statesync"
)

func (v *validator) newSyncer() *statesync.Syncer {
	settings := v.config.Sync
	if (v.config.External.Archive || v.config.State.History == FullHistory) && settings.Route == statesync.RouteAuto {
		settings.Route = statesync.RouteReplay // a snapshot skips external bodies and states
	}
	if v.config.isFollower() {
		settings.Route = statesync.RouteReplay // validators serve snapshots only to each other
	}
	return statesync.New(statesync.Config{
		Settings: settings, Network: v.network, Signer: v.signer, Directory: filepath.Join(v.config.DerivedDirectory, "snapshot"),
		Mesh: v.mesh, Payloads: v.payloads, Observer: v.observer, Chain: v.chain, Checkpoints: v.checkpoints, Readiness: v.readiness,
		ExecutePayloads: v.executePayloads, ObserveOutputs: v.anchors.ObserveImportedOutputs, Logger: v.getLogger("sync"),
	})
}
