package node

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// keyring holds the key of Config.KeyFile and every replacement key that the node has seen. It is safe for concurrent use.
type keyring struct {
	config   Config
	isDevnet bool
	logger   *slog.Logger
	original protocol.ValidatorKeys
	warnings rate.Sometimes

	mutex      sync.Mutex
	byIdentity map[string]protocol.ValidatorKeys
}

func newKeyring(config Config, isDevnet bool, original protocol.ValidatorKeys, logger *slog.Logger) *keyring {
	return &keyring{
		config: config, isDevnet: isDevnet, logger: logger, original: original,
		warnings: rate.Sometimes{Interval: time.Minute}, byIdentity: make(map[string]protocol.ValidatorKeys),
	}
}

// reloadKeys requires mutex. An unreadable file does not stop the node, which may never need that key.
func (r *keyring) reloadKeys() {
	loaded, err := LoadNodeKeys(r.config, r.isDevnet)
	if err != nil {
		r.warnings.Do(func() { r.logger.Warn("cannot read a key file", "error", err) })
	}
	for _, keys := range append(loaded, r.original) {
		r.byIdentity[string(keys.Identity[ed25519.SeedSize:])] = keys
	}
}

func (r *keyring) findIdentity(identityKey []byte) ed25519.PrivateKey {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reloadKeys()
	return r.byIdentity[string(identityKey)].Identity
}

// recordNextKey gives a key that a change is about to add its continuity record, so that a power loss before its first vote needs no
// operator. The caller knows that the next epoch had not started when this process did. The mutex delays an engine for that key.
func (r *keyring) recordNextKey(network *protocol.Network, identityKey []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reloadKeys()
	latest := network.Epochs.Latest().Load()
	keys, isOwn := r.byIdentity[string(identityKey)]
	if !isOwn || slices.ContainsFunc(latest.Validators, func(validator protocol.Validator) bool { return slices.Equal(validator.IdentityKey, identityKey) }) {
		return
	}
	if err := r.config.LocateContinuity(keys).RecordNoLaterVotes(latest.Epoch()); err != nil {
		r.warnings.Do(func() { r.logger.Warn("cannot write the continuity record of the next key", "error", err) })
	}
}

// hasIdentity reads no file. It covers the keys up to the last selectKeys.
func (r *keyring) hasIdentity(identityKey []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, isOwn := r.byIdentity[string(identityKey)]
	return isOwn
}

// selectKeys returns the node's keys in the epoch of network. A follower has no signer, and keeps its last validator key.
func (r *keyring) selectKeys(network *protocol.Network) (protocol.ValidatorKeys, *quorum.Signer, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reloadKeys()
	for _, epoch := range slices.Backward(network.Epochs.List()[:network.Epoch()+1]) {
		for _, validator := range epoch.Validators {
			if keys, isOwn := r.byIdentity[string(validator.IdentityKey)]; isOwn && epoch.Epoch() < network.Epoch() {
				return keys, nil, nil
			} else if isOwn {
				signer, err := network.ValidatorSet.NewSigner(keys.BLS)
				return keys, signer, err
			}
		}
	}
	return r.original, nil, nil
}
