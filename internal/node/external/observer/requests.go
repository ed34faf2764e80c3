package observer

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
)

const (
	// maxRequestsPerPipeline bounds the unanswered requests of one branch to one source.
	maxRequestsPerPipeline = 16
	// stallTimeout is the least result of computeStallTimeout.
	stallTimeout = time.Second
	// requestTimeout is the time without a delivery, or a part of one, after which the requests have failed.
	requestTimeout = 5 * time.Second
	// A pipeline's backoff doubles with each consecutive failure, between these bounds.
	minRequestBackoff = 100 * time.Millisecond
	maxRequestBackoff = 2 * time.Second
)

// sourceID is the index of an external peer in Config.Peers, or validatorSource.
type sourceID = peers.ID

// validatorSource stands for Config.FetchFromValidators.
const validatorSource sourceID = -1

type request struct {
	source sourceID
	hash   chainhash.Hash
}

// pipeline holds the requests of one branch to one source. Branches share no request slots and no
// backoff, so a branch without bodies cannot delay another, even on the same peer.
type pipeline struct {
	source  sourceID
	pending []chainhash.Hash
	// exclusive means that the source is expected to deliver, so that no other is asked for the
	// pending bodies until it stalls. Otherwise the pipeline probes with one request at a time.
	exclusive bool
	// progressTime is the time of the first request after being idle, or of the last delivery. A peer answers
	// in order, so the arrival of any body that was requested earlier counts too.
	progressTime time.Time
	// backoff is zero unless the last outcome was a failure.
	backoff   time.Duration
	retryTime time.Time
	// failureCount is the number of failures since the last delivery.
	failureCount int
	// firstFailureTime and lastFailureTime are those of the first and the last of these failures.
	firstFailureTime, lastFailureTime time.Time
}

func (p *pipeline) hasExceeded(timeout time.Duration, now time.Time) bool {
	return len(p.pending) > 0 && now.Sub(p.progressTime) >= timeout
}

// keepsFailing reports whether a request has failed again, requestTimeout or more after the first that did.
func (p *pipeline) keepsFailing() bool {
	return p.failureCount > 0 && p.lastFailureTime.Sub(p.firstFailureTime) >= requestTimeout
}

// iteratePipelines is an iter.Seq over the pipelines of all branches.
func (s *scheduler) iteratePipelines(yield func(*pipeline) bool) {
	for _, b := range s.branches {
		for _, p := range b.pipelines {
			if !yield(p) {
				return
			}
		}
	}
}

// acceptsBody reports whether a body for hash is worth storing. One that arrives after its
// timeout still is.
func (s *scheduler) acceptsBody(hash chainhash.Hash) bool {
	for p := range s.iteratePipelines {
		if slices.Contains(p.pending, hash) {
			return true
		}
	}
	return slices.ContainsFunc(s.branches, func(b *branch) bool {
		tip := s.headers.Get(b.tipHash)
		return tip != nil && slices.Contains(s.listMissingBodies(b, tip), hash)
	})
}

// recordBody completes all requests for the body of header, which source delivered and which is
// now stored.
func (s *scheduler) recordBody(source sourceID, header wire.BlockHeader, now time.Time) {
	hash := header.BlockHash()
	if s.headers.Get(hash) == nil {
		s.detachedHeaders[hash] = header
	}
	for _, b := range s.branches {
		if b.kind == certified {
			s.updateLatePeers(b, source, hash, now)
		}
	}
	for p := range s.iteratePipelines {
		i := slices.Index(p.pending, hash)
		if i < 0 {
			continue
		}
		if p.source == source {
			p.progressTime, p.backoff, p.failureCount = now, 0, 0
		} else if p.hasExceeded(s.computeStallTimeout(), now) {
			// Without this, a silent source whose requests others complete would never fail.
			p.backoff = max(p.backoff, minRequestBackoff)
		}
		p.pending = slices.Delete(p.pending, i, i+1)
	}
}

// recordFailure backs off every pipeline that waits for failed, and frees all of its requests.
func (s *scheduler) recordFailure(failed request, now time.Time) {
	if failed.source != validatorSource {
		s.peers[failed.source].queue.removeRequest(failed.hash)
	}
	for p := range s.iteratePipelines {
		if p.source == failed.source && slices.Contains(p.pending, failed.hash) {
			backoff := min(max(2*p.backoff, minRequestBackoff), maxRequestBackoff)
			if p.failureCount == 0 {
				p.firstFailureTime = now
			}
			*p = pipeline{
				source: p.source, backoff: backoff, retryTime: now.Add(backoff),
				failureCount: p.failureCount + 1, firstFailureTime: p.firstFailureTime, lastFailureTime: now,
			}
		}
	}
}

func (s *scheduler) expireRequests(now time.Time) {
	for index := range s.peers {
		if peer := &s.peers[index]; now.Sub(peer.queue.progressTime) >= requestTimeout && now.Sub(peer.status.TransferTime) >= requestTimeout {
			peer.queue.requests = nil
		}
	}
	for p := range s.iteratePipelines {
		if p.hasExceeded(requestTimeout, now) && (p.source == validatorSource || s.peers[p.source].queue.findRequest(p.pending[0]) < 0) {
			s.recordFailure(request{p.source, p.pending[0]}, now)
		}
	}
}

// requestRound collects the new requests of one scheduler step.
type requestRound struct {
	scheduler    *scheduler
	now          time.Time
	stallTimeout time.Duration
	// claimed holds the bodies that have arrived, or that a healthy source is expected to deliver.
	claimed map[chainhash.Hash]bool
	// claimedByLatePeer replaces claimed for the requests to late peers. Certified branches ignore it.
	claimedByLatePeer map[chainhash.Hash]bool
	// sent holds the unanswered requests. Branches that overlap share one request to a source.
	sent     map[request]bool
	requests []request
	// unservedBlock is the next value of scheduler.unservedBlock.
	unservedBlock *headertree.Node
	// withheldBlocks is the next value of scheduler.withheldBlocks.
	withheldBlocks map[sourceID]*headertree.Node
}

func (s *scheduler) newRequestRound(now time.Time) *requestRound {
	round := &requestRound{
		scheduler: s, now: now, stallTimeout: s.computeStallTimeout(),
		claimed: make(map[chainhash.Hash]bool), claimedByLatePeer: make(map[chainhash.Hash]bool), sent: make(map[request]bool),
		withheldBlocks: make(map[sourceID]*headertree.Node),
	}
	for p := range s.iteratePipelines {
		for _, hash := range p.pending {
			round.markPending(p, hash)
		}
	}
	for peer := range s.peers {
		queue := &s.peers[peer].queue
		for _, queued := range queue.requests {
			round.sent[request{sourceID(peer), queued.hash}] = true
			if queued.exclusive && now.Sub(queue.progressTime) < round.stallTimeout {
				round.claimBody(sourceID(peer), queued.hash)
			}
		}
	}
	for hash := range s.arrivalCounts {
		round.claimed[hash] = true
	}
	return round
}

func (r *requestRound) isHealthy(p *pipeline) bool {
	return p.exclusive && !p.hasExceeded(r.stallTimeout, r.now)
}

func (r *requestRound) markPending(p *pipeline, hash chainhash.Hash) {
	r.sent[request{p.source, hash}] = true
	if r.isHealthy(p) {
		r.claimBody(p.source, hash)
	}
}

func (r *requestRound) claimBody(source sourceID, hash chainhash.Hash) {
	if source != validatorSource && r.scheduler.peers[source].queue.isLate() {
		r.claimedByLatePeer[hash] = true
	} else {
		r.claimed[hash] = true
	}
}

// assignBodies spreads missing over the pipelines of b. Apart from hedgeSlowPeers, validators
// are asked only while no external peer is expected to deliver.
func (r *requestRound) assignBodies(b *branch, missing []chainhash.Hash) {
	if len(missing) == 0 {
		return
	}
	first := r.scheduler.headers.Get(missing[0])
	if r.unservedBlock == nil && r.scheduler.isPrunedByAllPeers(first) {
		r.unservedBlock = first
	}
	hasHealthyPeer := false
	for _, p := range b.pipelines {
		usable, holdsBodies, isLate := !hasHealthyPeer, true, false
		if p.source != validatorSource {
			peer := r.scheduler.peers[p.source]
			usable, holdsBodies, isLate = peer.connected, peer.hasAnnounced(first), b.kind == certified && peer.queue.isLate()
			if holdsBodies && p.keepsFailing() {
				r.withheldBlocks[p.source] = first
			}
		}
		if !usable || r.now.Before(p.retryTime) {
			continue
		}
		p.exclusive = p.backoff == 0 && !isLate && (holdsBodies || b.kind == announced)
		// If validators deliver first, one probe for each attested block could exceed the link's rate, and the
		// peer's headers would queue behind the redundant bodies without bound.
		if b.kind != attested || holdsBodies || !r.scheduler.hasRedundantRequest(p.source) {
			r.fillPipeline(b.kind, p, missing)
		}
		hasHealthyPeer = hasHealthyPeer || r.isHealthy(p) && r.servesBlock(p.source, missing[0])
	}
	if b.kind == certified {
		r.hedgeSlowPeers(b, missing[0])
	}
}

// isPrunedByAllPeers reports whether peers have announced node, and none of them serves it.
func (s *scheduler) isPrunedByAllPeers(node *headertree.Node) bool {
	return slices.ContainsFunc(s.peers, func(peer peerState) bool { return !peer.servesBlock(node) && peer.hasAnnounced(node) }) &&
		!slices.ContainsFunc(s.peers, func(peer peerState) bool { return peer.servesBlock(node) && peer.hasAnnounced(node) })
}

func (r *requestRound) servesBlock(source sourceID, hash chainhash.Hash) bool {
	return source == validatorSource || r.scheduler.peers[source].servesBlock(r.scheduler.headers.Get(hash))
}

func (r *requestRound) isFull(p *pipeline) bool {
	switch {
	case len(p.pending) == 0:
		return false
	case len(p.pending) >= maxRequestsPerPipeline || !r.isHealthy(p):
		return true
	case p.source == validatorSource:
		return false
	}
	// Voting needs the headers, whose replies would queue behind the bodies.
	peer := &r.scheduler.peers[p.source]
	return peer.hasMoreHeaders || len(peer.queue.requests) >= maxRequestsPerPeer
}

func (r *requestRound) fillPipeline(kind branchKind, p *pipeline, missing []chainhash.Hash) {
	for _, hash := range missing {
		if r.isFull(p) {
			return
		}
		isClaimed := r.claimed[hash] || kind != certified && r.claimedByLatePeer[hash]
		if isClaimed || slices.Contains(p.pending, hash) || !r.servesBlock(p.source, hash) {
			continue
		}
		r.requestBody(p, hash)
	}
}

func (r *requestRound) requestBody(p *pipeline, hash chainhash.Hash) {
	if len(p.pending) == 0 {
		p.progressTime = r.now
	}
	p.pending = append(p.pending, hash)
	if next := (request{p.source, hash}); !r.sent[next] {
		r.requests = append(r.requests, next)
		if p.source != validatorSource {
			r.scheduler.peers[p.source].queue.addRequest(queuedRequest{hash, p.exclusive, r.now}, r.now)
		}
	}
	r.markPending(p, hash)
}
