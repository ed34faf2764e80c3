package observer

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// stallTimeoutsPerHedge is the least time between two hedges. A stall timeout
// is twice the time of one body, so hedges take at most a sixteenth of a slow link.
const stallTimeoutsPerHedge = 8

// awaitedBody is the first missing body of a certified branch.
type awaitedBody struct {
	hash      chainhash.Hash
	startTime time.Time
}

// hedgeSlowPeers also asks validators for hash, the first missing body of the certified branch b, once it is overdue.
//
// Peers that are all slow raise the stall timeout, because their common link may be the cause. Only a request to
// another source shows whether it is. If validators take under half of their time, the peers become late.
func (r *requestRound) hedgeSlowPeers(b *branch, hash chainhash.Hash) {
	s, validators := r.scheduler, b.pipelines[len(b.pipelines)-1]
	if b.awaited.hash != hash {
		b.awaited = awaitedBody{hash: hash, startTime: r.now}
	}
	isOverdue := r.now.Sub(b.awaited.startTime) >= stallTimeout && s.arrivalCounts[hash] == 0
	// A hedge that started in the middle of the wait could lose to a slower peer.
	isAllowed := len(validators.pending) == 0 && b.awaited.startTime.Sub(s.hedgeTime) >= stallTimeoutsPerHedge*r.stallTimeout
	if isOverdue && isAllowed && r.stallTimeout > stallTimeout {
		r.requestBody(validators, hash)
		s.hedgeTime = r.now
	}
}
