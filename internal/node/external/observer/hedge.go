package observer

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// stallTimeoutsPerHedge is the least time between two hedges. A stall timeout is at least twice
// the time of one body, so hedges take at most a sixteenth of a slow link.
const stallTimeoutsPerHedge = 8

// awaitedBody is the first missing body of a certified branch.
type awaitedBody struct {
	hash      chainhash.Hash
	startTime time.Time
}

// backlogSample is the number of announced blocks above an awaitedBody.
type backlogSample struct {
	blockCount bitcoin.Height
	time       time.Time
	// hasGrown means that blockCount exceeds that of the previous sample.
	hasGrown bool
}

// hedgeSlowPeers also asks validators for hash, the first missing body of the certified branch b, if it has been
// awaited for stallTimeout, or if the chain grows faster than the peers deliver it.
//
// Peers that are all slow never stall, because their common link may be the cause. Only a request to
// another source shows whether it is. If validators take under half of their time, the peers become late.
func (r *requestRound) hedgeSlowPeers(b *branch, hash chainhash.Hash) {
	s, validators := r.scheduler, b.pipelines[len(b.pipelines)-1]
	if b.awaited.hash != hash {
		b.awaited = awaitedBody{hash: hash, startTime: r.now}
	}
	s.sampleBacklog(hash, r.now)
	isOverdue := s.arrivalCounts[hash] == 0 && (s.backlog.hasGrown || r.now.Sub(b.awaited.startTime) >= stallTimeout)
	// A hedge that started at the end of the wait could lose to a slower peer.
	isAllowed := len(validators.pending) == 0 && b.awaited.startTime.Sub(s.hedgeTime) >= stallTimeoutsPerHedge*r.stallTimeout
	// While a peer may be fast, the stall timeout suffices.
	if isOverdue && isAllowed && s.getFastestAnswerDuration() > 0 {
		r.requestBody(validators, hash)
		s.hedgeTime = r.now
	}
}

// sampleBacklog updates s.backlog for the awaited body of hash, at most once in stallTimeout.
func (s *scheduler) sampleBacklog(hash chainhash.Hash, now time.Time) {
	awaited := s.headers.Get(hash)
	if awaited == nil || now.Sub(s.backlog.time) < stallTimeout {
		return
	}
	var blockCount bitcoin.Height
	for _, peer := range s.peers {
		if peer.hasAnnounced(awaited) {
			blockCount = max(blockCount, peer.lastHeader.Height()-awaited.Height())
		}
	}
	s.backlog = backlogSample{blockCount: blockCount, time: now, hasGrown: !s.backlog.time.IsZero() && blockCount > s.backlog.blockCount}
}
