package p2p

import (
	"errors"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var errReleased = errors.New("the peer's quarantine has ended")

// QuarantinePeer drops every message of the validator at index, and permits only the service ChannelLastPayload in both directions.
func (m *Mesh) QuarantinePeer(index quorum.ValidatorIndex) {
	if peer := m.getPeer(index); peer != nil {
		peer.isQuarantined.Store(true)
	}
}

// ReleasePeer ends a quarantine. It closes the peer's links, because only a new link makes the peer resend the dropped messages.
func (m *Mesh) ReleasePeer(index quorum.ValidatorIndex) {
	peer := m.getPeer(index)
	if peer == nil || !peer.isQuarantined.Swap(false) {
		return
	}
	for lane := range laneCount {
		if link := peer.links[lane].Load(); link != nil {
			link.close(errReleased)
		}
	}
}

func (p *peer) permitsService(id ChannelID) bool {
	return id == ChannelLastPayload || !p.isQuarantined.Load()
}
