package p2p

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// dialWhileMoved opens the missing links to the validators with a lower index, while this validator is not at the
// address that they dial. That address may change only by a network change, which may need this validator's vote.
func (m *Mesh) dialWhileMoved(ctx context.Context) {
	self := m.config.Self
	if m.config.isFollower(self) || m.config.PeerAddresses[self] == "" {
		return
	}
	// openDials has a key for each link from the start of its dial until it ends.
	var openDials sync.Map
	for concurrency.Sleep(ctx, maxRetryDelay) && !m.isRetired.Load() {
		if !slices.ContainsFunc(m.peers[:self], func(p *peer) bool { return !p.isConnected() }) || m.isAtOwnAddress(ctx) {
			continue
		}
		for _, peer := range m.peers[:self] {
			for lane := range laneCount {
				slot := &peer.links[lane]
				if slot.Load() != nil || m.isRetired.Load() {
					continue
				}
				if _, isOpen := openDials.LoadOrStore(slot, true); !isOpen {
					m.goroutines.Go(func() {
						defer openDials.Delete(slot)
						m.runReverseLink(ctx, peer, lane)
					})
				}
			}
		}
	}
}

func (m *Mesh) runReverseLink(ctx context.Context, peer *peer, lane lane) {
	connection, err := m.dialPeer(ctx, peer.index, lane)
	if err != nil {
		m.config.Logger.Debug("cannot connect to a validator with a lower index", "peer", peer.index, "lane", lane, "error", truncateError(err))
		return
	}
	m.runLink(ctx, peer, lane, connection, nil)
}

// isAtOwnAddress reports whether a node with this identity key answers at the address of Self. It may be another
// process, with which this one must not compete for the links.
func (m *Mesh) isAtOwnAddress(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, publicRequestTimeout)
	defer cancel()
	connection, err := m.dialPublic(ctx, m.config.PeerAddresses[m.config.Self])
	if err != nil || connection.HandshakeContext(ctx) != nil {
		return false
	}
	key, _ := connection.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key.Equal(m.config.Identity.Public())
}
