package readiness

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// This file decides when a round starts, and through which relay. No answer depends on these choices, only its delay.

const (
	// probeInterval lets a node keep its lease while it is up to 3.5 s behind its peers.
	probeInterval = 1500 * time.Millisecond
	// tickInterval applies while a node certifies new blocks, and its lease is missing or expiring. It allows a lag of 4.75 s.
	// It is also the age at which an unanswered round is overdue.
	tickInterval = 250 * time.Millisecond
	// directRequestsPerSecond bounds a validator's requests to all peers together, apart from those of periodic rounds.
	directRequestsPerSecond = 1500
	// relayedRoundsPerSecond bounds the nonces of one node. It lets 16 followers use half of the messages that a validator accepts from its followers.
	relayedRoundsPerSecond = 32
	// maxDirectValidators is the largest network whose validators confirm requests without a relay. Above it,
	// direct rounds would send more messages than consensus does. See journal/decisions/read-confirmation.md.
	maxDirectValidators = 16
)

// getDirectRoundRate returns the maximum number of direct rounds in a second.
func getDirectRoundRate(network *protocol.Network) int {
	return max(1, directRequestsPerSecond/network.ValidatorSet.Size())
}

func (p *Prober) isLargeNetwork() bool {
	return p.config.Network.ValidatorSet.Size() > maxDirectValidators
}

// Run starts rounds until ctx ends.
func (p *Prober) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { p.config.Monitor.scheduleRounds(ctx, p.startRequestedRound) })
	if p.isValidator(p.config.Self) {
		loops.Go(func() { p.serveRelayRequests(ctx) })
		loops.Go(func() { p.sendDelayedProofs(ctx) })
	}
	p.startPeriodicRounds(ctx)
	loops.Wait()
	return nil
}

// startRequestedRound starts a round for waiting requests, and returns its start time and its delay of the next one.
// A relay merges the nonces that it holds into one round, so a requester that merged requests too would only add delay.
func (p *Prober) startRequestedRound(ctx context.Context) (startTime time.Time, maxDelay time.Duration, err error) {
	relay := p.selectRelay()
	if relay == p.config.Self && p.isValidator(relay) {
		if err := p.directLimiter.Wait(ctx); err != nil {
			return time.Time{}, 0, err
		}
		return p.startDirectRound(false).startTime, maxRoundDelay, nil
	}
	if err := p.relayedLimiter.Wait(ctx); err != nil {
		return time.Time{}, 0, err
	}
	return p.startRelayedRound(relay), 0, nil
}

// startPeriodicRounds renews the lease, and repeats overdue rounds while requests wait. A validator uses no relay
// for either, so a faulty relay delays a request by less than two ticks.
func (p *Prober) startPeriodicRounds(ctx context.Context) {
	var (
		certifiedHeight      protocol.Height
		advancedAt, probedAt time.Time
	)
	for monitor := p.config.Monitor; concurrency.Sleep(ctx, tickInterval); {
		if height := monitor.GetHeights().Certified; height > certifiedHeight {
			certifiedHeight, advancedAt = height, time.Now()
		}
		// A node with a slow disk certifies blocks in batches that are seconds apart.
		isAdvancing := time.Since(advancedAt) < MinLeaseDuration
		needsRenewal := isAdvancing && (monitor.isLeaseExpiring() || monitor.CheckCurrent() != nil)
		_, isOverdue := p.findAnsweredRound()
		needsRetry := isOverdue && monitor.isConfirmationAwaited()
		if !needsRenewal && !needsRetry && time.Since(probedAt) < probeInterval {
			continue
		}
		probedAt = time.Now()
		if p.isValidator(p.config.Self) {
			p.startDirectRound(true)
		} else {
			p.startRelayedRound(p.selectUpstream())
		}
	}
}

// findAnsweredRound returns the latest round whose quorum names no unknown block, or nil. isOverdue is set if a later
// round has waited for a tick.
func (p *Prober) findAnsweredRound() (answered *round, isOverdue bool) {
	knownHeight, now := p.getKnownHeight(), p.config.Monitor.config.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, r := range slices.Backward(p.rounds) {
		if r.hasQuorum && r.votedHeight <= knownHeight {
			return r, isOverdue
		}
		isOverdue = isOverdue || now.Sub(r.startTime) >= tickInterval
	}
	return nil, isOverdue
}

// selectRelay returns ProberConfig.Self for a direct round. The validators of one region select the same relay
// by rendezvous hashing, and another one for each block, so that they share rounds and take turns. They pass over one that lags,
// because a relay checks a signature of every validator.
func (p *Prober) selectRelay() quorum.ValidatorIndex {
	if !p.isValidator(p.config.Self) {
		return p.selectUpstream()
	}
	if !p.isLargeNetwork() {
		return p.config.Self
	}
	height := p.getKnownHeight()
	computeRank := func(index quorum.ValidatorIndex) uint64 { return rand.NewPCG(uint64(index), uint64(height)).Uint64() }
	candidates := append(slices.Clone(p.config.GetTopology().NearPeers), p.config.Self)
	candidates = slices.DeleteFunc(candidates, func(index quorum.ValidatorIndex) bool { return p.isPeerLagging[index].Load() })
	if len(candidates) == 0 {
		return p.config.Self
	}
	return slices.MinFunc(candidates, func(a, b quorum.ValidatorIndex) int { return cmp.Compare(computeRank(a), computeRank(b)) })
}

// selectUpstream returns a follower's relay: the one that answered last or, while a round is overdue, each in turn.
// Without a link it returns ProberConfig.Self, to which no message is sent.
func (p *Prober) selectUpstream() quorum.ValidatorIndex {
	upstreams := p.config.Mesh.ListConnectedPeers()
	if len(upstreams) == 0 {
		return p.config.Self
	}
	if answered, isOverdue := p.findAnsweredRound(); answered != nil && !isOverdue && slices.Contains(upstreams, answered.relay) {
		return answered.relay
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.upstreamIndex++
	return upstreams[p.upstreamIndex%len(upstreams)]
}
