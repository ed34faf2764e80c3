package observer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

// Three peers share one link and answer in order. Attestations arrive in descending order, and
// execution replaces its certified branch after every few blocks.
func TestCatchUpOnASharedLinkTransfersFewBodiesTwice(t *testing.T) {
	const peerCount, blockCount, transferTime = 3, 600, 25 * time.Millisecond
	s := newSimulation(t, bitcoin.Regtest, peerCount)
	tip := s.mineHeaders(s.tip, blockCount)
	for peer := range sourceID(peerCount) {
		s.recordAnnouncement(peer, tip)
	}
	for depth := range bitcoin.Height(maxExpiringBranches) {
		s.addExpiringBranch(attested, tip.Ancestor(tip.Height()-depth).Hash(), s.now)
	}
	var link []request
	pin, transferCount := s.addCertifiedBranch(s.tip.Hash()), 0
	for ; s.tip != tip; transferCount++ {
		require.Less(t, transferCount, blockCount*11/10)
		if transferCount%4 == 0 {
			s.removeBranch(pin)
			pin = s.addCertifiedBranch(tip.Ancestor(min(tip.Height(), s.tip.Height()+100)).Hash())
		}
		if link = append(link, s.advanceClock(transferTime)...); len(link) > 0 {
			s.deliverBody(link[0])
			link = link[1:]
		}
		for _, task := range s.planIndexBatch() {
			s.connected[task.node.Hash()] = true
		}
		require.LessOrEqual(t, len(link), 2*peerCount*maxRequestsPerPeer)
	}
}

func TestBodyThatIsBeingStoredIsNotRequestedAgain(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 2)
	tip := s.mineHeaders(s.tip, 1)
	s.recordAnnouncement(0, tip)
	s.recordAnnouncement(1, tip)
	require.Equal(t, []request{{0, tip.Hash()}}, s.advanceClock(0))
	s.recordArrival(0, tip.Hash(), s.now)
	require.Empty(t, s.advanceClock(stallTimeout))
	s.finishArrival(tip.Hash()) // It was malformed.
	require.Equal(t, []request{{1, tip.Hash()}}, s.advanceClock(0))
}

// pinSimulation drives a follower with two peers. It requests one pin at a time, and has no attested branches.
type pinSimulation struct {
	*simulation
	pin     *headertree.Node
	replies []scheduledReply
}

type scheduledReply struct {
	request
	arrivalTime time.Time
}

func newPinSimulation(t *testing.T) *pinSimulation {
	s := newSimulation(t, bitcoin.Regtest, 2)
	return &pinSimulation{simulation: s, pin: s.tip}
}

// fetchPins fetches pinCount pins of one block each, at most one every 2 s, from sources with the given latencies.
// It returns the time that the last pin took, and its request count for each source.
func (s *pinSimulation) fetchPins(pinCount int, latencies map[sourceID]time.Duration) (fetchDuration time.Duration, requestCounts map[sourceID]int) {
	sendRequests := func(delay time.Duration) {
		for _, next := range s.advanceClock(delay) {
			requestCounts[next.source]++
			s.replies = append(s.replies, scheduledReply{next, s.now.Add(latencies[next.source])})
		}
	}
	for range pinCount {
		fetchDuration, requestCounts = 0, make(map[sourceID]int)
		s.pin = s.mineHeaders(s.pin, 1)
		for peer := range s.peers {
			s.recordAnnouncement(sourceID(peer), s.pin)
		}
		sendRequests(0) // The announcement precedes the pin.
		target, startTime := s.addCertifiedBranch(s.pin.Hash()), s.now
		for fetchDuration == 0 || s.now.Sub(startTime) < 2*time.Second {
			sendRequests(schedulerTickInterval)
			s.deliverDueReplies()
			if fetchDuration == 0 && s.stored[s.pin.Hash()] {
				fetchDuration, s.connected[s.pin.Hash()] = s.now.Sub(startTime), true
				s.removeBranch(target)
			}
		}
	}
	return fetchDuration, requestCounts
}

func (s *pinSimulation) deliverDueReplies() {
	s.replies = slices.DeleteFunc(s.replies, func(reply scheduledReply) bool {
		if reply.arrivalTime.After(s.now) {
			return false
		}
		if reply.source != validatorSource {
			s.peers[reply.source].status.TransferTime = s.now
		}
		s.deliverBody(reply.request)
		return true
	})
}

func TestPinsDoNotWaitForLatePeersUntilTheyRecover(t *testing.T) {
	for _, latency := range []time.Duration{4 * time.Second, 15 * time.Second, time.Hour} {
		t.Run(latency.String(), func(t *testing.T) {
			s := newPinSimulation(t)
			latencies := map[sourceID]time.Duration{0: latency, 1: latency}
			s.fetchPins(1, latencies)
			for range 30 {
				fetchDuration, _ := s.fetchPins(1, latencies)
				require.Equal(t, schedulerTickInterval, fetchDuration)
			}
			// Peer 1 recovers, but remains slower than the validators. Peer 0 is still probed.
			latencies[1] = stallTimeout / 2
			_, requestCounts := s.fetchPins(2, latencies)
			require.Equal(t, map[sourceID]int{0: 1, 1: 1}, requestCounts)
			latencies[0] = stallTimeout / 2
			_, requestCounts = s.fetchPins(2, latencies)
			require.Equal(t, map[sourceID]int{0: 1}, requestCounts)
		})
	}
}

func TestPinsOnASlowLinkAreRequestedOnceAfterAPeerWasLate(t *testing.T) {
	s := newPinSimulation(t)
	s.fetchPins(1, map[sourceID]time.Duration{0: time.Hour, 1: time.Hour})
	_, requestCounts := s.fetchPins(5, map[sourceID]time.Duration{0: 4 * time.Second, 1: 4 * time.Second, validatorSource: 2500 * time.Millisecond})
	require.Equal(t, map[sourceID]int{0: 1}, requestCounts)
}

func TestPinWithoutABodyDoesNotDivertAnotherPinToValidators(t *testing.T) {
	s := newPinSimulation(t)
	withheld := s.mineHeaders(s.tip, 2)
	s.recordAnnouncement(0, withheld)
	s.recordAnnouncement(1, withheld)
	s.addCertifiedBranch(withheld.Hash())
	for range 10 {
		s.advanceClock(stallTimeout)
	}
	served := s.mineHeaders(s.tip, 3)
	s.recordAnnouncement(0, served)
	s.addCertifiedBranch(served.Hash())
	for range 3 {
		for _, next := range s.advanceClock(0) {
			if served.Contains(s.headers.Get(next.hash)) {
				require.NotEqual(t, validatorSource, next.source)
				s.deliverBody(next)
			}
		}
	}
	require.True(t, s.stored[served.Hash()])
}

// Attestations precede the peers' headers, which are queued behind bodies, and validators deliver first.
func TestAttestedBranchesDoNotAccumulateProbesAtAPeer(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 2)
	tip := s.tip
	fetchAttestedBlock := func() []request {
		tip = s.mineHeaders(tip, 1)
		s.addExpiringBranch(attested, tip.Hash(), s.now)
		requests := s.advanceClock(schedulerTickInterval)
		require.Contains(t, requests, request{validatorSource, tip.Hash()})
		s.deliverBody(request{validatorSource, tip.Hash()})
		s.connected[tip.Hash()] = true
		return requests
	}
	probes := fetchAttestedBlock()
	require.Len(t, probes, 3)
	for range 5 {
		require.Len(t, fetchAttestedBlock(), 1)
	}
	// Peer 0 answers, and is probed again.
	s.deliverBody(probes[0])
	requests := fetchAttestedBlock()
	require.Equal(t, []request{{0, tip.Hash()}, {validatorSource, tip.Hash()}}, requests)
	// Peer 1 has not answered, but is asked for a block that it has announced.
	tip = s.mineHeaders(tip, 1)
	s.ignoresAnnouncedTips = true
	s.recordAnnouncement(1, tip)
	s.addExpiringBranch(attested, tip.Hash(), s.now)
	require.Equal(t, []request{{1, tip.Hash()}}, s.advanceClock(0))
}

func TestBranchWithoutBodiesDoesNotDelayTheProbeOfAnAttestedBranch(t *testing.T) {
	s := newSimulation(t, bitcoin.Regtest, 1)
	withheld, served := s.mineHeaders(s.tip, 2), s.mineHeaders(s.tip, 1)
	s.recordAnnouncement(0, withheld)
	require.NotEmpty(t, s.advanceClock(0))
	s.addExpiringBranch(attested, served.Hash(), s.now)
	require.Contains(t, s.advanceClock(0), request{0, served.Hash()})
}
