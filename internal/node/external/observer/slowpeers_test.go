package observer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// A pin comes every 2 s. The peers take longer for each body, and validators answer at once.
func TestFollowerKeepsUpBesideSteadilySlowPeers(t *testing.T) {
	for _, latency := range []time.Duration{2100 * time.Millisecond, 3 * time.Second, 4500 * time.Millisecond} {
		s := newPinSimulation(t)
		latencies := map[sourceID]time.Duration{0: latency, 1: latency}
		s.fetchPins(3, latencies)
		for range 30 {
			fetchDuration, _ := s.fetchPins(1, latencies)
			require.Less(t, fetchDuration, 2*time.Second, "time for one pin at a latency of %s", latency)
		}
	}
}

func TestValidatorsOnASlowLinkAreRarelyAskedUntilTheyAreFaster(t *testing.T) {
	const pinCount = 100
	s := newPinSimulation(t)
	latencies := map[sourceID]time.Duration{0: 3 * time.Second, 1: 3 * time.Second, validatorSource: 3 * time.Second}
	requestCount := 0
	for range pinCount {
		_, requestCounts := s.fetchPins(1, latencies)
		requestCount += requestCounts[validatorSource]
	}
	require.Less(t, requestCount, pinCount/10)

	latencies[validatorSource] = 0
	fetchDuration, _ := s.fetchPins(20, latencies)
	require.Equal(t, schedulerTickInterval, fetchDuration)
}

// queueReplies lets validators answer at once, and each peer answerDuration after its previous reply.
func (s *pinSimulation) queueReplies(requests []request, answerDuration time.Duration) {
	for _, next := range requests {
		arrivalTime := s.now
		if next.source != validatorSource {
			for _, queued := range s.replies {
				if queued.source == next.source {
					arrivalTime = queued.arrivalTime
				}
			}
			arrivalTime = arrivalTime.Add(answerDuration)
		}
		s.replies = append(s.replies, scheduledReply{next, arrivalTime})
	}
}

// Each peer answers in order at a limited rate, and no single answer is slow enough to stall. Execution needs one block after another.
func TestFollowerKeepsUpBesideRateLimitedPeers(t *testing.T) {
	const peerCount, blockCount, blockInterval, tickInterval = 3, 600, 100 * time.Millisecond, 20 * time.Millisecond
	for _, answerDuration := range []time.Duration{360 * time.Millisecond, 800 * time.Millisecond, 3 * time.Second} {
		t.Run(answerDuration.String(), func(t *testing.T) {
			s := &pinSimulation{simulation: newSimulation(t, bitcoin.Regtest, peerCount)}
			tip, executed := s.tip, s.tip
			var target *branch
			for elapsed := time.Duration(0); elapsed < blockCount*blockInterval; elapsed += tickInterval {
				if elapsed%blockInterval == 0 {
					tip = s.mineHeaders(tip, 1)
					for peer := range sourceID(peerCount) {
						s.recordAnnouncement(peer, tip)
					}
				}
				if target == nil && executed != tip {
					target = s.addCertifiedBranch(tip.Ancestor(executed.Height() + 1).Hash())
				}
				s.deliverDueReplies()
				s.queueReplies(s.advanceClock(tickInterval), answerDuration)
				if target != nil && s.stored[target.tipHash] {
					executed, s.connected[target.tipHash] = s.headers.Get(target.tipHash), true
					s.removeBranch(target)
					target = nil
				}
			}
			require.Less(t, int(tip.Height()-executed.Height()), 10, "blocks that execution is behind")
		})
	}
}
