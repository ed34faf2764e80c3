package cometbft

import (
	"sync/atomic"

	"github.com/cometbft/cometbft/crypto/ed25519"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// leaderSchedule predicts proposers without CometBFT's state lock. With equal voting power, round r
// of height h belongs to order[(h-1+r) mod n]. So the leader after a failed round is the one that
// was next in any case.
type leaderSchedule struct {
	// order lists the validators by CometBFT address.
	order []quorum.ValidatorIndex
	// proposedHeight is the last height whose payload is known to be built.
	proposedHeight atomic.Int64
}

func newLeaderSchedule(network *protocol.Network) *leaderSchedule {
	return &leaderSchedule{order: ListLeaderOrder(network)}
}

// ListLeaderOrder returns the order in which the validators of network take turns to propose.
func ListLeaderOrder(network *protocol.Network) []quorum.ValidatorIndex {
	return sortValidators(len(network.Validators), func(index quorum.ValidatorIndex) []byte {
		return ed25519.PubKey(network.Validators[index].IdentityKey).Address()
	})
}

func (s *leaderSchedule) listNextLeaders(count int) []quorum.ValidatorIndex {
	first := int(s.proposedHeight.Load() % int64(len(s.order)))
	var leaders []quorum.ValidatorIndex
	for offset := range min(count, len(s.order)) {
		leaders = append(leaders, s.order[(first+offset)%len(s.order)])
	}
	return leaders
}
