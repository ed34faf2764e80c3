package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A handover passes a connection to the mesh of a later epoch in half a round trip; a new one takes three.
//
//  1. Each side sends frameOffer when its new mesh runs. The old link still serves a peer that is behind.
//  2. A side that has sent and received an offer for one epoch sends frameHandover. Every earlier frame
//     in that direction belongs to the old link, and every later one to the new link.

var (
	errHandedOver  = errors.New("the connection passed to a later epoch")
	errHandoverEnd = errors.New("the connection's previous link failed")
)

// handover is the state of a link whose connection may pass on.
type handover struct {
	mutex sync.Mutex
	// ownEpoch and peerEpoch are the epochs in the two offers, or 0.
	ownEpoch, peerEpoch quorum.Epoch
	// written is closed once frameHandover is written. The link then discards its outgoing frames.
	written chan struct{}
}

func (h *handover) isWritten() bool {
	select {
	case <-h.written:
		return true
	default:
		return false
	}
}

// InheritLinks makes m take over those connections of previous, a running mesh of an earlier epoch, whose two identity
// keys m would link too. It must be called before Run. m dials such a peer only if the link of previous ends first.
func (m *Mesh) InheritLinks(previous *Mesh) {
	if !m.config.Identity.Equal(previous.config.Identity) {
		return
	}
	for previousIndex := range quorum.ValidatorIndex(len(previous.peers)) {
		for lane := range laneCount {
			if l := previous.getLink(previousIndex, lane); l != nil {
				index, isKnown := m.authenticator.findPeer(l.connection.ConnectionState())
				if isKnown && m.getPeer(index) != nil && (!m.config.isFollower(m.config.Self) || m.config.dialsPeer(index)) {
					m.peers[index].inherited[lane] = l
				}
			}
		}
	}
}

// continueLink runs the successor of an inherited link, if there is one and the handover succeeds.
func (m *Mesh) continueLink(ctx context.Context, peer *peer, lane lane) {
	previous := peer.inherited[lane]
	if previous == nil {
		return
	}
	peer.inherited[lane] = nil
	epoch := m.config.Network.Epoch()
	previous.sendControlFrame(frameOffer, epoch)
	previous.recordOffer(&previous.handover.ownEpoch, epoch)
	select {
	case <-previous.handover.written:
	case <-previous.ctx.Done():
	case <-ctx.Done():
	}
	if previous.handover.isWritten() {
		m.runLink(ctx, peer, lane, previous.connection, previous)
	} else {
		closeConnection(previous.connection)
	}
}

// closeConnection avoids tls.Conn.Close, which writes an alert and so can block.
func closeConnection(connection *tls.Conn) { _ = connection.NetConn().Close() }

func (l *link) sendControlFrame(kind frameKind, epoch quorum.Epoch) {
	if !l.sendQueue.push(newFrame(kind, 0, uint32(epoch), nil)) {
		l.close(errSendQueueFull)
	}
}

// recordOffer stores the first offer of one side in offered, a field of l.handover.
func (l *link) recordOffer(offered *quorum.Epoch, epoch quorum.Epoch) {
	h := &l.handover
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if *offered == 0 {
		if *offered = epoch; h.isAgreed() {
			l.sendControlFrame(frameHandover, epoch)
		}
	}
}

// isAgreed requires the mutex.
func (h *handover) isAgreed() bool { return h.ownEpoch > 0 && h.ownEpoch == h.peerEpoch }

// receiveHandover returns the cause that ends l.
func (l *link) receiveHandover() error {
	h := &l.handover
	h.mutex.Lock()
	isAgreed := h.isAgreed()
	h.mutex.Unlock()
	if !isAgreed {
		return errkind.Invalidf("the peer sent a handover without two matching offers")
	}
	select {
	case <-h.written:
	case <-l.ctx.Done(): // The earlier cause stays.
	}
	return errHandedOver
}

// waitForHandover returns once previous reads no further frame. It ends l unless the last one was frameHandover.
func (l *link) waitForHandover(previous *link) {
	select {
	case <-previous.detached:
		if !errors.Is(context.Cause(previous.ctx), errHandedOver) {
			l.close(errHandoverEnd)
		}
	case <-l.ctx.Done():
	}
}
