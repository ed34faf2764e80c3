package readiness

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// This file holds both ends of a relayed round. A relay can delay a proof, but can neither forge one nor reuse an old one.

type relayRequest struct {
	requester quorum.ValidatorIndex
	nonce     nonce
}

// startRelayedRound returns the start time of the round.
func (p *Prober) startRelayedRound(relay quorum.ValidatorIndex) time.Time {
	p.mutex.Lock()
	r := p.openRound(relay)
	p.mutex.Unlock()
	p.probeChannel.Send(relay, protocol.MustEncodeRLP(&probeMessage{Nonce: &r.nonces[0]}))
	return r.startTime
}

// queueRelayRequest keeps only the latest nonce of a requester, whose round also confirms the requests of the earlier ones.
func (p *Prober) queueRelayRequest(request relayRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.relayQueue, func(queued relayRequest) bool { return queued.requester == request.requester }); index >= 0 {
		p.relayQueue[index] = request
	} else {
		p.relayQueue = append(p.relayQueue, request)
	}
	select {
	case p.nonceArrivals <- struct{}{}:
	default:
	}
}

// takeRelayRequests moves requests from relayQueue to r. It requires the mutex.
func (p *Prober) takeRelayRequests(r *round) {
	var followerCount int
	p.relayQueue = slices.DeleteFunc(p.relayQueue, func(request relayRequest) bool {
		if !p.isValidator(request.requester) {
			followerCount++
			if followerCount > maxRoundFollowers {
				return false
			}
		}
		r.nonces, r.requesters = append(r.nonces, request.nonce), append(r.requesters, request.requester)
		return true
	})
}

func (p *Prober) hasRelayRequests() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.relayQueue) > 0
}

// serveRelayRequests starts direct rounds for relayQueue until ctx ends.
func (p *Prober) serveRelayRequests(ctx context.Context) {
	for {
		for p.hasRelayRequests() && p.directLimiter.Wait(ctx) == nil {
			// The requests that arrive meanwhile share the next round. Only a small network can afford an earlier one.
			proofSent := p.startDirectRound(false).proofSent
			if p.isLargeNetwork() {
				proofSent = nil
			}
			select {
			case <-proofSent:
			case <-time.After(maxRoundDelay):
			}
		}
		select {
		case <-p.nonceArrivals:
		case <-ctx.Done():
			return
		}
	}
}

func (p *Prober) recordSignedHeight(r *round, signed signedHeight) {
	if !p.verifier.isReplyValid(signed, r.id) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r.signedHeights = append(r.signedHeights, signed)
	p.sendProof(r)
}

// sendDelayedProofs calls sendProof again whenever this validator's voted height changes, until ctx ends.
func (p *Prober) sendDelayedProofs(ctx context.Context) {
	for {
		_, changed := p.config.WatchVotedHeight()
		p.mutex.Lock()
		for _, r := range p.rounds {
			p.sendProof(r)
		}
		p.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// sendProof answers the requesters of r once q replies are at most at getKnownHeight. An inflated reply would
// make them wait for a block that does not exist. It requires the mutex.
func (p *Prober) sendProof(r *round) {
	quorumSize := p.config.Network.ValidatorSet.Quorum()
	if len(r.requesters) == 0 || len(r.signedHeights) < quorumSize {
		return
	}
	slices.SortFunc(r.signedHeights, func(a, b signedHeight) int { return cmp.Compare(a.VotedHeight, b.VotedHeight) })
	proof := heightProof{Nonces: r.nonces, Replies: r.signedHeights[:quorumSize]}
	if proof.Replies[quorumSize-1].VotedHeight > p.getKnownHeight() {
		return
	}
	slices.SortFunc(proof.Replies, func(a, b signedHeight) int { return cmp.Compare(a.Signer, b.Signer) })
	encoding := protocol.MustEncodeRLP(&proof)
	for _, requester := range r.requesters {
		p.proofChannel.Send(requester, encoding)
	}
	r.requesters = nil
	close(r.proofSent)
}

// getKnownHeight returns the highest height at which this node knows of a notarized block.
func (p *Prober) getKnownHeight() protocol.Height {
	voted, _ := p.config.WatchVotedHeight()
	return max(voted.Height, p.config.GetFinalized().Height)
}

// receiveProof verifies at most one proof for each round.
func (p *Prober) receiveProof(from quorum.ValidatorIndex, encoding []byte) {
	var proof heightProof
	if err := rlp.DecodeBytes(encoding, &proof); err != nil {
		p.proofChannel.ReportInvalid(from, err)
		return
	}
	p.mutex.Lock()
	r := p.findRound(func(r *round) bool {
		return r.relay == from && !r.hasProof && slices.Contains(proof.Nonces, r.nonces[0])
	})
	if r != nil {
		r.hasProof = true
	}
	p.mutex.Unlock()
	if r == nil {
		return
	}
	votedHeight, err := p.verifier.verifyProof(&proof)
	if err != nil {
		p.proofChannel.ReportInvalid(from, err)
		return
	}
	var matchesHistory func() bool
	if !p.isValidator(p.config.Self) { // A validator compares its blocks with live votes.
		matchesHistory = sync.OnceValue(func() bool { return p.matchesHistory(r, &proof, votedHeight) })
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reportLeaseHeight(r, votedHeight, matchesHistory)
	p.reportVotedHeight(r, votedHeight, matchesHistory)
}
