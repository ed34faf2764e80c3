package node

import (
	"path/filepath"
	"slices"

	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/statesync"
	"github.com/pinchain/pinchain/internal/protocol"
)

func (v *validator) newSyncer(e *epoch) *statesync.Syncer {
	settings := v.config.Sync
	if settings.Route == statesync.RouteSnapshot && v.readiness.CheckCurrent() == nil {
		settings.Route = statesync.RouteAuto // a node that enters an epoch on time must not suspend its execution
	}
	if (v.config.External.Archive || v.config.State.History == FullHistory) && settings.Route == statesync.RouteAuto {
		settings.Route = statesync.RouteReplay // a snapshot skips external bodies and states
	}
	if e.isFollower() && v.config.isFollower() {
		settings.Route = statesync.RouteReplay // a snapshot needs f+1 signers, which its upstream need not have
	}
	upstreamCount := 0
	if e.isFollower() {
		upstreamCount = len(slices.DeleteFunc(slices.Clone(v.config.listUpstreamAddresses(e.roster)), func(address string) bool { return address == "" }))
	}
	return statesync.New(statesync.Config{
		HasFormerValidators: len(v.omitRefusedKeys(epochs.ListFormerKeys(e.network))) > 0, FormerValidators: v.listFormerValidators(e.network), AddressesByKey: v.mapAddresses(e.network),
		UpstreamCount: upstreamCount, RetentionFile: v.config.JoinDataDirectory("retention.json"), LostBranchFile: v.config.JoinDataDirectory("lost-branches.json"),
		PeerLossFile: v.config.JoinDataDirectory("lost-blocks.json"),
		Settings:     settings, Network: e.network, Signer: e.signer, Directory: filepath.Join(v.config.DerivedDirectory, "snapshot"),
		Mesh: e.mesh, Payloads: v.payloads, Observer: v.observer, Chain: v.chain, Checkpoints: e.checkpoints, Readiness: v.readiness,
		ExecutePayloads: v.executePayloads, ObserveOutputs: e.importedCoins.ObserveOutputs, Logger: v.getLogger("sync"),
	})
}

// listFormerValidators returns statesync.Config.FormerValidators.
func (v *validator) listFormerValidators(network *protocol.Network) (validators []statesync.FormerValidator) {
	lastHeights, networks := make(map[string]protocol.Height), network.Epochs.List()
	for index, earlier := range networks[:network.Epoch()] {
		for _, member := range earlier.Validators {
			lastHeights[string(member.IdentityKey)] = networks[index+1].GetFirstHeight() - 1
		}
	}
	for _, key := range v.config.Follower.RefusedKeys {
		delete(lastHeights, string(key))
	}
	for _, key := range epochs.ListFormerKeys(network) {
		validators = append(validators, statesync.FormerValidator{IdentityKey: key, LastHeight: lastHeights[string(key)], IsOwn: v.keyring.hasIdentity(key)})
	}
	return validators
}

// mapAddresses returns statesync.Config.AddressesByKey.
func (v *validator) mapAddresses(network *protocol.Network) map[string][]string {
	addressesByKey := make(map[string][]string)
	for _, epoch := range network.Epochs.List()[:network.Epoch()+1] {
		for index, address := range v.locator.GetRoster(epoch).Addresses {
			if key := string(epoch.Validators[index].IdentityKey); address != "" {
				addressesByKey[key] = slices.Compact(append(addressesByKey[key], address))
			}
		}
	}
	return addressesByKey
}
