package simplex

import (
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol"
)

// getVotedHeight returns the height of the latest notarized block, counted from the start of the epoch. A finalize vote
// needs a notarization, which is logged before the vote is sent, and every later notarized block extends a finalized one.
// During the recovery the log may lack votes, so isKnown is false.
func (m *Machine) getVotedHeight() (height protocol.Height, isKnown bool) {
	return m.notarized.Height, !m.recovery.isActive
}

// publishVotedHeight must precede the effects of each Step, which may send a finalize vote.
func (e *Engine) publishVotedHeight(machine *Machine) {
	height, isKnown := machine.getVotedHeight()
	voted := consensus.VotedHeight{Height: e.config.Network.GetFirstHeight() - 1 + height, IsKnown: isKnown}
	if voted != e.votedHeight.Load() {
		e.votedHeight.Store(voted)
	}
}

// WatchVotedHeight implements consensus.Engine.
func (e *Engine) WatchVotedHeight() (consensus.VotedHeight, <-chan struct{}) {
	return e.votedHeight.Watch()
}
