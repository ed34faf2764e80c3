package p2p

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A follower dials the validators that list its identity key. Each numbers its followers from the size
// of the validator set on, and offers them only the channels and services with IsOpenToFollowers. They are
// not in Broadcast, OnConnect or ListConnectedPeers. A follower handles only the channels and services
// that say so.
const (
	maxFollowerKeys = 16
	// MaxFollowers bounds the followers of one validator.
	MaxFollowers = maxFollowerKeys + MaxGuests

	// The traffic of a validator with all its followers. The upload is a tenth of 1 Gbit/s.
	followerUploadBytesPerSecond   = 12 << 20
	followerDownloadBytesPerSecond = 2 << 20
	// minFollowerFrameBytes is charged for each frame from a follower, so at most 1,024 arrive in a second.
	minFollowerFrameBytes = 2 << 10
	followerBurstBytes    = 1 << 20
)

// GetFollowerSelf returns the Config.Self of a follower.
func GetFollowerSelf(network *protocol.Network) quorum.ValidatorIndex {
	return quorum.ValidatorIndex(len(network.Validators))
}

func (c Config) isFollower(index quorum.ValidatorIndex) bool {
	return index >= GetFollowerSelf(c.Network)
}

func (c Config) validateFollowers() error {
	if c.isFollower(c.Self) && (len(c.FollowerKeys) > 0 || !slices.ContainsFunc(c.PeerAddresses, func(address string) bool { return address != "" })) {
		return errors.New("a follower needs the address of a validator, and cannot have followers")
	}
	hasOwnKey := func(validator protocol.Validator) bool {
		return ed25519.PublicKey(validator.IdentityKey).Equal(c.Identity.Public())
	}
	if c.isFollower(c.Self) && slices.ContainsFunc(c.Network.Validators, hasOwnKey) {
		return fmt.Errorf("validator index %d is outside the set, but the identity key is that of a validator", c.Self)
	}
	if len(c.FollowerKeys) > maxFollowerKeys {
		return fmt.Errorf("got %d follower keys, expected at most %d", len(c.FollowerKeys), maxFollowerKeys)
	}
	for index, key := range c.FollowerKeys {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("follower key %d has %d bytes, expected %d", index, len(key), ed25519.PublicKeySize)
		}
	}
	return nil
}

// waitUntilNeeded reports whether the mesh still dials. For one of Config.FallbackPeers, it first waits until every other validator
// that it dials has refused this node's key. One that is only down is no reason, because the operator has not chosen the fallbacks.
func (m *Mesh) waitUntilNeeded(ctx context.Context, target *peer) bool {
	isFallback := func(p *peer) bool { return slices.Contains(m.config.FallbackPeers, p.index) }
	mayServe := func(p *peer) bool { return m.config.dialsPeer(p.index) && !isFallback(p) && !p.hasRefusedKey.Load() }
	for ctx.Err() == nil && !m.isRetired.Load() {
		if !isFallback(target) || !slices.ContainsFunc(m.peers[:len(m.config.PeerAddresses)], mayServe) {
			return true
		}
		concurrency.Sleep(ctx, maxRetryDelay)
	}
	return false
}

// isKeyRefusal reports whether err has the alert of a failed tls.Config.VerifyConnection, whose type crypto/tls does not export.
func isKeyRefusal(err error) bool {
	const badCertificate tls.AlertError = 42
	remote, isOperationError := errors.AsType[*net.OpError](err)
	return isOperationError && remote.Err.Error() == badCertificate.Error()
}

// permitsPeer reports whether the peer of l may use a channel or service.
func (l *link) permitsPeer(isOpenToFollowers, isHandledByFollowers bool) bool {
	config := &l.mesh.config
	return (isHandledByFollowers || !config.isFollower(config.Self)) && (isOpenToFollowers || !config.isFollower(l.peer.index)) &&
		!l.mesh.authenticator.guests.isSourcePeer(l.peer.index)
}

// limitReceivedFrame delays a follower's frame, and with it the rest of its link.
func (l *link) limitReceivedFrame(header frameHeader) {
	l.limitFollower(l.mesh.followerDownload, max(int(header.bodyBytes), minFollowerFrameBytes))
}

// limitFollower waits for byteCount tokens if the peer is a follower. It takes them in small parts, so
// that followers alternate, and returns early if the link ends.
func (l *link) limitFollower(limiter *rate.Limiter, byteCount int) {
	if !l.mesh.config.isFollower(l.peer.index) {
		return
	}
	guests := &l.mesh.authenticator.guests
	if !guests.isRetiredPeer(l.peer.index) {
		l.waitForTokens(limiter, byteCount, writeBufferBytes)
		return
	}
	mutex := &guests.retiredUploadMutex
	if limiter == l.mesh.followerDownload {
		mutex = &guests.retiredDownloadMutex
	}
	for ; byteCount > 0 && l.ctx.Err() == nil; byteCount -= writeBufferBytes {
		mutex.Lock()
		l.waitForTokens(limiter, min(byteCount, writeBufferBytes), writeBufferBytes)
		mutex.Unlock()
	}
}
