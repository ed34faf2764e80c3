package observer

import (
	"context"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
)

// Rejection is an external peer's refusal of a broadcast transaction.
type Rejection = peers.Rejection

// BroadcastTransaction is peers.Set.BroadcastTransaction for the observer's external peers.
func (o *Observer) BroadcastTransaction(transaction *wire.MsgTx) error {
	return o.peers.BroadcastTransaction(transaction)
}

// GetMinFeeRate is peers.Set.GetMinFeeRate for the observer's external peers.
func (o *Observer) GetMinFeeRate() int64 { return o.peers.GetMinFeeRate() }

// Rejections is peers.Set.Rejections for the observer's external peers.
func (o *Observer) Rejections() <-chan Rejection { return o.peers.Rejections() }

// peerHandler is the peers.Handler that feeds the header chain, the scheduler and the body workers.
type peerHandler struct{ *Observer }

func (h peerHandler) SetConnected(peer peers.ID, isConnected bool) {
	h.updateScheduler(func(s *scheduler) { s.setPeerConnected(peer, isConnected) })
}

func (h peerHandler) GetLocatorStart(peer peers.ID) *headertree.Node {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.scheduler.getLocatorStart(peer)
}

func (h peerHandler) HandleHeaders(peer peers.ID, headers []wire.BlockHeader) error {
	if err := h.headers.addHeaders(headers); err != nil {
		return err
	}
	h.updateScheduler(func(s *scheduler) {
		s.peers[peer].hasMoreHeaders = len(headers) == wire.MaxBlockHeadersPerMsg
		if len(headers) > 0 {
			s.recordAnnouncement(peer, h.Headers().Get(headers[len(headers)-1].BlockHash()))
		}
	})
	return nil
}

func (h peerHandler) ConfirmTip(peer peers.ID, tip *headertree.Node) {
	h.updateScheduler(func(s *scheduler) { s.confirmPeerTip(peer, tip) })
}

func (h peerHandler) HandleBlock(ctx context.Context, peer peers.ID, raw []byte) {
	hash := chainhash.DoubleHashH(raw[:min(len(raw), wire.MaxBlockHeaderPayload)])
	h.mutex.Lock()
	h.scheduler.recordArrival(peer, hash, time.Now())
	h.mutex.Unlock()
	select {
	case h.deliveries <- delivery{peer, hash, raw}:
	case <-ctx.Done():
		h.finishArrival(hash)
	}
}

func (h peerHandler) HandleNotFound(peer peers.ID, hash chainhash.Hash) {
	h.failRequest(request{peer, hash})
}
