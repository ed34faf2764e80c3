package observer

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// maxRequestsPerPeer is the length of a peerQueue above which each pipeline sends only one request.
// Three peers then have 0.5 s of full blocks queued on a link of 1 Gbit/s.
const maxRequestsPerPeer = 2 * maxRequestsPerPipeline

// peerQueue mirrors the requests that an external peer has yet to answer, which it does in order. A
// request stays here after its branch has ended or another source has delivered the body, because it
// still takes its share of the link.
type peerQueue struct {
	requests []queuedRequest
	// progressTime is the time of the first request after being idle, or of the last answer.
	progressTime time.Time
	// answerDuration is a decaying maximum of the time that the peer took for one answer.
	answerDuration time.Duration
	// recoveryLatency is zero unless the peer is late: it stalled on a certified branch that another source served.
	// Certified branches do not wait for it until it answers within recoveryLatency, or before all other sources.
	// The backoff of a pipeline cannot do this, because a certified branch lasts for only one pin.
	recoveryLatency time.Duration
}

type queuedRequest struct {
	hash chainhash.Hash
	// exclusive is that of the pipeline that sent the request.
	exclusive bool
	sendTime  time.Time
}

func (q *peerQueue) isLate() bool { return q.recoveryLatency > 0 }

func (q *peerQueue) findRequest(hash chainhash.Hash) int {
	return slices.IndexFunc(q.requests, func(queued queuedRequest) bool { return queued.hash == hash })
}

func (q *peerQueue) addRequest(added queuedRequest, now time.Time) {
	if len(q.requests) == 0 {
		q.progressTime = now
	}
	q.requests = append(q.requests, added)
}

func (q *peerQueue) removeRequest(hash chainhash.Hash) {
	q.requests = slices.DeleteFunc(q.requests, func(queued queuedRequest) bool { return queued.hash == hash })
}

// hasRedundantRequest reports whether peer has yet to answer a request for a body that is already stored.
// A branch without bodies never causes such a request.
func (s *scheduler) hasRedundantRequest(peer sourceID) bool {
	return slices.ContainsFunc(s.peers[peer].queue.requests, func(queued queuedRequest) bool { return s.bodies.HasBody(queued.hash) })
}

// recordArrival notes that peer has sent a body for hash, needed or not. No source is asked for that
// body until the matching finishArrival.
func (s *scheduler) recordArrival(peer sourceID, hash chainhash.Hash, now time.Time) {
	s.arrivalCounts[hash]++
	queue := &s.peers[peer].queue
	index := queue.findRequest(hash)
	if index < 0 {
		return
	}
	for p := range s.iteratePipelines {
		if p.source == peer && len(p.pending) > 0 && queue.findRequest(p.pending[0]) >= index {
			p.progressTime = now
		}
	}
	if now.Sub(queue.requests[index].sendTime) < queue.recoveryLatency {
		queue.recoveryLatency = 0
	}
	queue.answerDuration = max(now.Sub(queue.progressTime), queue.answerDuration/2)
	// The peer has ignored the earlier requests.
	queue.requests, queue.progressTime = slices.Delete(queue.requests, 0, index+1), now
}

// updateLatePeers compares the peers of the certified branch b with source, which has delivered the body for hash.
func (s *scheduler) updateLatePeers(b *branch, source sourceID, hash chainhash.Hash, now time.Time) {
	index := slices.IndexFunc(b.pipelines, func(p *pipeline) bool { return p.source == source && slices.Contains(p.pending, hash) })
	if index < 0 {
		return
	}
	answerDuration := now.Sub(b.pipelines[index].progressTime)
	recoveryLatency := scaleStallTimeout(answerDuration)
	areAllOutpaced := source == validatorSource && s.getFastestAnswerDuration() > 2*answerDuration
	if source == validatorSource && recoveryLatency > stallTimeout {
		s.hedgeTime = now // Validators are slow too, which is all that a hedge would show.
	}
	for _, p := range b.pipelines {
		if p.source == validatorSource {
			continue
		}
		peer := &s.peers[p.source]
		hasStalled := areAllOutpaced || p.failureCount > 0 || p.hasExceeded(s.computeStallTimeout(), now)
		if p.source == source {
			peer.queue.recoveryLatency = 0
		} else if peer.queue.isLate() || hasStalled && peer.hasAnnounced(s.headers.Get(hash)) {
			peer.queue.recoveryLatency = recoveryLatency
		}
	}
}

// computeStallTimeout returns the time without a delivery after which other sources are asked as well.
// If even the fastest peer is slow, the cause is the shared link, and a second request only adds load.
func (s *scheduler) computeStallTimeout() time.Duration {
	return scaleStallTimeout(s.getFastestAnswerDuration())
}

// getFastestAnswerDuration returns the lowest peerQueue.answerDuration, or 0 if that is unknown.
func (s *scheduler) getFastestAnswerDuration() time.Duration {
	var durations []time.Duration
	for _, peer := range s.peers {
		// A peer that was never asked may be fast, unless it cannot be asked.
		if peer.queue.answerDuration > 0 || peer.hasAnnounced(s.tip) && !peer.status.IsPruned && len(peer.queue.requests) == 0 {
			durations = append(durations, peer.queue.answerDuration)
		}
	}
	if len(durations) == 0 {
		return 0
	}
	return slices.Min(durations)
}

// scaleStallTimeout returns the stall timeout for a link whose fastest source answers in answerDuration.
func scaleStallTimeout(answerDuration time.Duration) time.Duration {
	return max(stallTimeout, 2*answerDuration)
}

// finishArrival follows the storing or dropping of the body.
func (s *scheduler) finishArrival(hash chainhash.Hash) {
	if s.arrivalCounts[hash]--; s.arrivalCounts[hash] == 0 {
		delete(s.arrivalCounts, hash)
	}
}
