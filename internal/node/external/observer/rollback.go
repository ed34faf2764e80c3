package observer

import (
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

// peerHistory is the part of a peer's state that outlasts its connections.
type peerHistory struct {
	// heaviestBlock is the peer's last confirmed tip, or a valid block with more work that it has announced since.
	heaviestBlock *headertree.Node
	// abandonedTip is a block that the peer has left for a chain without more work, while that is so.
	abandonedTip *headertree.Node
	// previousLastHeader is the last header that the peer sent on an earlier connection, or nil.
	previousLastHeader *headertree.Node
}

// isRollback reports whether the fork choice alone cannot have moved a node from previous, which may be nil, to tip.
func isRollback(previous, tip *headertree.Node) bool {
	return previous != nil && tip != previous && !tip.HasMoreWork(previous)
}

// confirmPeerTip records that the best chain of peer ends at tip. After a rollback, the fork choice
// starts again from the chains of the connected peers, and once more when no other peer has the
// abandoned chain any longer. A peer that only lags causes no rollback.
func (s *scheduler) confirmPeerTip(peer sourceID, tip *headertree.Node) {
	state := &s.peers[peer]
	previous := state.heaviestBlock
	state.lastHeader, state.confirmedTip, state.heaviestBlock = tip, tip, tip
	if !isRollback(state.abandonedTip, tip) {
		state.abandonedTip = nil
	}
	isTipAnnounced := slices.ContainsFunc(s.peers, func(other peerState) bool { return other.hasAnnounced(s.tip) })
	hasLeftTipChain := state.abandonedTip != nil && !tip.Contains(headertree.FindFork(state.abandonedTip, s.tip))
	if !isRollback(previous, tip) && (isTipAnnounced || !hasLeftTipChain) {
		return
	}
	if state.abandonedTip == nil {
		state.abandonedTip = previous
	}
	s.branches = slices.DeleteFunc(s.branches, func(b *branch) bool { return b.kind == announced })
	for index, other := range s.peers {
		if other.lastHeader != nil {
			s.recordAnnouncement(sourceID(index), other.lastHeader)
		}
	}
	if !isTipAnnounced {
		s.tip = s.headers.Genesis()
		s.updateTip()
	}
}
