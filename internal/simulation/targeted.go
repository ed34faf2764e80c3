package simulation

import (
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// PauseValidator suspends the validator at index for duration. Its links stay open.
func (s *Simulation) PauseValidator(index quorum.ValidatorIndex, duration time.Duration) {
	s.hosts[index].pausedUntil = s.now + duration
}

// CutLinks drops all messages from the validator at index to those in peers. It replaces an earlier cut.
func (s *Simulation) CutLinks(index quorum.ValidatorIndex, peers ...quorum.ValidatorIndex) {
	s.links.cutPeers = map[quorum.ValidatorIndex][]quorum.ValidatorIndex{index: peers}
}
