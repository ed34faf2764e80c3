package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/node/p2p"
)

// FollowerConfig configures either end of the links between validators and followers. A follower is a
// node without a validator key: it downloads, verifies and executes the finalized blocks, and serves RPC.
type FollowerConfig struct {
	Upstream    []string        `toml:"upstream"     comment:"Names of the validators to follow. Any name makes this node a follower."`
	AllowedKeys []hexutil.Bytes `toml:"allowed_keys" comment:"Identity keys of the followers that this validator serves."`
}

func (c Config) isFollower() bool { return len(c.Follower.Upstream) > 0 }

// loadFollowerIdentity creates the key file if there is none, and keeps only the upstream addresses.
func (v *validator) loadFollowerIdentity() (err error) {
	if v.keys, err = loadKeys(v.config.KeyFile, v.network.IsDevnet()); errors.Is(err, fs.ErrNotExist) {
		v.keys, err = GenerateProductionKeyFile(v.config.KeyFile)
	}
	if err != nil {
		return err
	}
	if signer, err := v.network.ValidatorSet.NewSigner(v.keys.BLS); err == nil {
		return fmt.Errorf("follower.upstream is set, but %s is the key of validator %d: a follower needs its own key_file", v.config.KeyFile, signer.Index())
	}
	if err := v.loadPeers(); err != nil {
		return err
	}
	if count := len(v.config.Validators.PeerAddresses); count != len(v.validatorNames) {
		return fmt.Errorf("validators.peer_addresses has %d entries, expected %d", count, len(v.validatorNames))
	}
	addresses := make([]string, len(v.validatorNames))
	for _, name := range v.config.Follower.Upstream {
		index := slices.Index(v.validatorNames, name)
		if index < 0 {
			return fmt.Errorf("follower.upstream has %q, expected one of %q", name, v.validatorNames)
		}
		addresses[index] = v.config.Validators.PeerAddresses[index]
	}
	v.config.Validators.PeerAddresses, v.self = addresses, p2p.GetFollowerSelf(v.network)
	v.logger.Info("each upstream validator must list this key in follower.allowed_keys", "identity_key", v.keys.Validator().IdentityKey)
	return nil
}
