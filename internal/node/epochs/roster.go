package epochs

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Roster has the name and the host:port of each validator of one epoch.
type Roster struct {
	Names []string
	// Addresses are those that this node dials.
	Addresses []string
	// PublishedAddresses are those that all nodes share: the signed ones, or in epoch 0 those of the peer file.
	// They are nil in epoch 0 if there is no such file.
	PublishedAddresses []string
}

// GetProposedAddress returns the address that a change signs for a validator that it does not move.
func (r Roster) GetProposedAddress(index int) string {
	if r.PublishedAddresses == nil {
		return r.Addresses[index]
	}
	return r.PublishedAddresses[index]
}

// Locator finds the roster of each epoch. That of the genesis is local configuration.
type Locator struct {
	Genesis Roster
	// OverridesChanges makes Genesis.Addresses apply to each genesis key until a change moves it.
	OverridesChanges bool
}

// findIdentityKey returns the index of the validator with identityKey, or -1.
func findIdentityKey(network *protocol.Network, identityKey []byte) int {
	return slices.IndexFunc(network.Validators, func(validator protocol.Validator) bool { return slices.Equal(validator.IdentityKey, identityKey) })
}

// GetRoster returns the roster of the epoch of network.
func (l Locator) GetRoster(network *protocol.Network) Roster {
	if network.Epoch() == 0 {
		return l.Genesis
	}
	return l.GetNextRoster(network.Epochs.List()[network.Epoch()-1], &network.GetParentPayload().Change.NetworkChange)
}

// GetNextRoster returns the roster of the epoch that change would start after that of network.
func (l Locator) GetNextRoster(network *protocol.Network, change *protocol.NetworkChange) (roster Roster) {
	overrideByKey := l.listOverrides(network, change)
	for _, validator := range change.Validators {
		roster.Names = append(roster.Names, validator.Name)
		roster.Addresses = append(roster.Addresses, cmp.Or(overrideByKey[string(validator.IdentityKey)], validator.Address))
		roster.PublishedAddresses = append(roster.PublishedAddresses, validator.Address)
	}
	return roster
}

// FindLaterIndexes returns the validators of later that have the identity key or the name of one of indexes in network.
func (l Locator) FindLaterIndexes(network *protocol.Network, indexes []quorum.ValidatorIndex, later *protocol.Network) (laterIndexes []quorum.ValidatorIndex) {
	names := l.GetRoster(network).Names
	for laterIndex, validator := range later.GetParentPayload().Change.Validators {
		keyIndex, nameIndex := findIdentityKey(network, validator.IdentityKey), slices.Index(names, validator.Name)
		if slices.ContainsFunc(indexes, func(index quorum.ValidatorIndex) bool { return int(index) == keyIndex || int(index) == nameIndex }) {
			laterIndexes = append(laterIndexes, quorum.ValidatorIndex(laterIndex))
		}
	}
	return laterIndexes
}

// listOverrides returns the configured address of each genesis identity key that no change up to next has moved.
// A change moves a key if it signs another address than the one that was published before it.
func (l Locator) listOverrides(network *protocol.Network, next *protocol.NetworkChange) map[string]string {
	if !l.OverridesChanges {
		return nil
	}
	epochs := network.Epochs.List()[:network.Epoch()+1]
	overrideByKey, publishedByKey := make(map[string]string), make(map[string]string)
	for index, validator := range epochs[0].Validators {
		overrideByKey[string(validator.IdentityKey)] = l.Genesis.Addresses[index]
		if l.Genesis.PublishedAddresses != nil {
			publishedByKey[string(validator.IdentityKey)] = l.Genesis.PublishedAddresses[index]
		}
	}
	applyChange := func(change *protocol.NetworkChange) {
		for _, validator := range change.Validators {
			key := string(validator.IdentityKey)
			if published, isPublished := publishedByKey[key]; isPublished && published != validator.Address {
				delete(overrideByKey, key)
			}
			publishedByKey[key] = validator.Address
		}
	}
	for _, epoch := range epochs[1:] {
		applyChange(&epoch.GetParentPayload().Change.NetworkChange)
	}
	applyChange(next)
	return overrideByKey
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
