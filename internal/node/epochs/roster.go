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

// ListRetiredKeys returns the last identity key of each validator that was removed before the epoch of network, the
// latest first. It omits a key that another one replaced under the same name, which may have leaked.
func (l Locator) ListRetiredKeys(network *protocol.Network) (keys []hexutil.Bytes) {
	isSeen := make(map[string]bool)
	for _, epoch := range slices.Backward(network.Epochs.List()[:network.Epoch()+1]) {
		for index, name := range l.GetRoster(epoch).Names {
			if !isSeen[name] && epoch.Epoch() < network.Epoch() && len(keys) < p2p.MaxGuests {
				keys = append(keys, epoch.Validators[index].IdentityKey)
			}
			isSeen[name] = true
		}
	}
	return keys
}
