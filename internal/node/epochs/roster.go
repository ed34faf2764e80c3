package epochs

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Roster has the name and the host:port of each validator of one epoch.
type Roster struct {
	Names, Addresses []string
}

// Locator finds the roster of each epoch. That of the genesis is local configuration.
type Locator struct {
	Genesis Roster
	// OverridesChanges makes Genesis.Addresses apply to the genesis keys in every epoch.
	OverridesChanges bool
}

// findIdentityKey returns the index of the validator with identityKey, or -1.
func findIdentityKey(network *protocol.Network, identityKey []byte) int {
	return slices.IndexFunc(network.Validators, func(validator protocol.Validator) bool { return slices.Equal(validator.IdentityKey, identityKey) })
}

// GetRoster returns the roster of the epoch of network.
func (l Locator) GetRoster(network *protocol.Network) (roster Roster) {
	if network.Epoch() == 0 {
		return l.Genesis
	}
	for _, validator := range network.GetParentPayload().Change.Validators {
		if index := findIdentityKey(network.Epochs.List()[0], validator.IdentityKey); index >= 0 && l.OverridesChanges {
			validator.Address = cmp.Or(l.Genesis.Addresses[index], validator.Address)
		}
		roster.Names, roster.Addresses = append(roster.Names, validator.Name), append(roster.Addresses, validator.Address)
	}
	return roster
}

// ListFormerAddresses returns the addresses at which restored validators could resume an earlier epoch, the latest first.
// It omits the addresses of network, and each epoch whose quorum needs an honest validator at one of those.
func (l Locator) ListFormerAddresses(network *protocol.Network) (addresses []string) {
	current := l.GetRoster(network).Addresses
	for _, epoch := range slices.Backward(network.Epochs.List()[:network.Epoch()]) {
		former := slices.DeleteFunc(slices.Clone(l.GetRoster(epoch).Addresses), func(address string) bool { return slices.Contains(current, address) })
		if len(former)+epoch.ValidatorSet.MaxFaulty() < epoch.ValidatorSet.Quorum() {
			continue
		}
		for _, address := range former {
			if address != "" && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// ListRetiredKeys returns the last identity key of each validator that was removed before the epoch of network, the
// latest first. It omits a key that another one replaced under the same name, which may have leaked.
func (l Locator) ListRetiredKeys(network *protocol.Network) []hexutil.Bytes {
	return listDepartedKeys(network, func(epoch *protocol.Network) []string { return l.GetRoster(epoch).Names })
}

// ListFormerKeys is ListRetiredKeys with the replaced keys. Their nodes may hold the only copy of some history, which
// verifies by hash also if the key has leaked.
func ListFormerKeys(network *protocol.Network) []hexutil.Bytes {
	return listDepartedKeys(network, func(epoch *protocol.Network) (keys []string) {
		for _, validator := range epoch.Validators {
			keys = append(keys, string(validator.IdentityKey))
		}
		return keys
	})
}

// listDepartedKeys returns the last identity key of each validator whose result of listIDs only earlier epochs have.
func listDepartedKeys(network *protocol.Network, listIDs func(*protocol.Network) []string) (keys []hexutil.Bytes) {
	isSeen := make(map[string]bool)
	for _, epoch := range slices.Backward(network.Epochs.List()[:network.Epoch()+1]) {
		for index, id := range listIDs(epoch) {
			if !isSeen[id] && epoch.Epoch() < network.Epoch() && len(keys) < p2p.MaxGuests {
				keys = append(keys, epoch.Validators[index].IdentityKey)
			}
			isSeen[id] = true
		}
	}
	return keys
}
