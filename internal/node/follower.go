package node

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// FollowerConfig configures either end of the links between validators and followers. A follower is a
// node without a validator key: it downloads, verifies and executes the finalized blocks, and serves RPC.
type FollowerConfig struct {
	Upstream    []string        `toml:"upstream"     comment:"Names of the validators to follow. Any name makes this node a follower."`
	AllowedKeys []hexutil.Bytes `toml:"allowed_keys" comment:"Identity keys of the followers that this validator serves."`
	RefusedKeys []hexutil.Bytes `toml:"refused_keys" comment:"Identity keys of removed validators that this validator does not serve. It serves all others."`
}

func (c Config) isFollower() bool { return len(c.Follower.Upstream) > 0 }

// checkFollowerConfig applies to epoch 0 only, because a change may promote a follower or remove its upstream.
func (v *validator) checkFollowerConfig() error {
	if !v.config.isFollower() {
		return nil
	}
	keys, names := v.keyring.original, v.locator.Genesis.Names
	if signer, err := v.network.ValidatorSet.NewSigner(keys.BLS); err == nil && len(v.network.Epochs.List()) == 1 {
		return fmt.Errorf("follower.upstream is set, but %s is the key of validator %d: a follower needs its own key_file", v.config.KeyFile, signer.Index())
	}
	for _, name := range v.config.Follower.Upstream {
		if !slices.Contains(names, name) && len(v.network.Epochs.List()) == 1 && len(v.config.Validators.SeedAddresses) == 0 {
			return fmt.Errorf("follower.upstream has %q, expected one of %q; for a validator that joined later, add its address to validators.seed_addresses", name, names)
		}
	}
	v.logger.Info("each upstream validator must list this key in follower.allowed_keys", "identity_key", keys.Validator().IdentityKey)
	return nil
}

func (v *validator) listRetiredKeys(network *protocol.Network) []hexutil.Bytes {
	return v.omitRefusedKeys(v.locator.ListRetiredKeys(network))
}

func (v *validator) omitRefusedKeys(keys []hexutil.Bytes) []hexutil.Bytes {
	return slices.DeleteFunc(keys, func(key hexutil.Bytes) bool {
		return slices.ContainsFunc(v.config.Follower.RefusedKeys, func(refused hexutil.Bytes) bool { return slices.Equal(refused, key) })
	})
}

func (c FollowerConfig) checkRefusedKeys() error {
	for index, key := range c.RefusedKeys {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("entry %d of follower.refused_keys has %d bytes, expected an identity key of %d", index, len(key), ed25519.PublicKeySize)
		}
	}
	return nil
}

// selectUpstreams returns the p2p.Config.PeerAddresses and FallbackPeers of a follower in epoch. If roster has no upstream name, it dials
// every validator. A change can also leave only upstreams that refuse its key, so after epoch 0 the other validators are fallbacks.
func (c Config) selectUpstreams(epoch quorum.Epoch, roster epochs.Roster) (addresses []string, fallbackPeers []quorum.ValidatorIndex) {
	addresses = make([]string, len(roster.Addresses))
	for index, name := range roster.Names {
		if slices.Contains(c.Follower.Upstream, name) {
			addresses[index] = roster.Addresses[index]
		} else {
			fallbackPeers = append(fallbackPeers, quorum.ValidatorIndex(index))
		}
	}
	switch {
	case cmp.Or(addresses...) == "":
		return roster.Addresses, nil
	case epoch == 0:
		return addresses, nil
	default:
		return roster.Addresses, fallbackPeers
	}
}

// getListenAddress defaults to the port in the change for a configured follower that has become a validator.
func (v *validator) getListenAddress(e *epoch) string {
	if e.isFollower() || v.config.Validators.ListenAddress != "" {
		return v.config.Validators.ListenAddress
	}
	_, port, _ := net.SplitHostPort(e.roster.Addresses[e.self])
	return ":" + port
}
