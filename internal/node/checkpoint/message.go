package checkpoint

import (
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxMessageBytes bounds every message, request and reply of this package.
const maxMessageBytes = 512

// peerLimiters has a rate limit for each validator and follower, by index.
type peerLimiters []*rate.Limiter

func newPeerLimiters(network *protocol.Network, countPerSecond, burstCount int) peerLimiters {
	limiters := make(peerLimiters, network.ValidatorSet.Size()+p2p.MaxFollowers)
	for index := range limiters {
		limiters[index] = rate.NewLimiter(rate.Limit(countPerSecond), burstCount)
	}
	return limiters
}
