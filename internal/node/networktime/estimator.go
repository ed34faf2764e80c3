// Package networktime corrects a validator's clock by the median of all validators' clocks, so that a validator
// with a skewed clock still proposes and votes.
//
// The median is used only with at least 2f+1 clocks, so it lies between the clocks of two honest validators. The chain's time
// cannot move back, so a correction forward also waits for the clocks that may be about to arrive; see Estimator.GetCorrection.
package networktime

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// sampleCount exceeds the number of samples that a link buffers while this process is paused.
	sampleCount = 8
	// maxUncorrectedOffset exceeds the one-way delay between regions, which is the error of a sample. Two
	// uncorrected clocks still differ by less than the 500 ms after which a vote is delayed.
	maxUncorrectedOffset = 150 * time.Millisecond
	// reconnectionTimeout is the time in which a reachable validator connects, after a start, a change of epoch or a network fault.
	reconnectionTimeout = 10 * time.Second
)

// Estimator is the deterministic state machine that holds the samples of the other validators' clocks. Every
// elapsed parameter is monotonic time since one fixed origin, so a step of the local clock invalidates no sample.
// It is not safe for concurrent use.
type Estimator struct {
	minClockCount int
	self          quorum.ValidatorIndex
	peers         []peerClock
	// sampledCount counts the peers that have origins.
	sampledCount int
}

type peerClock struct {
	// origins holds, oldest first, what each sample implies that the clock read at elapsed 0.
	origins []time.Time
	// lastReading is the time in the newest sample.
	lastReading time.Time
	// formerOrigin is the estimate from the last connection, or the zero time.
	formerOrigin time.Time
	// awaitedUntil is the elapsed time until which the peer counts as reachable without a sample.
	awaitedUntil time.Duration
}

// estimateOrigin returns the latest origin, because delay only makes a clock appear earlier. The chain's time cannot
// move back, so a step forward counts only from its second sample, when every corrected clock has been sampled too.
func (p *peerClock) estimateOrigin() time.Time {
	if len(p.origins) == 0 {
		return p.formerOrigin
	}
	return slices.MaxFunc(p.origins[:max(1, len(p.origins)-1)], time.Time.Compare)
}

// NewEstimator returns the estimator of the validator self, without samples.
func NewEstimator(set *quorum.Set, self quorum.ValidatorIndex) *Estimator {
	return &Estimator{minClockCount: 2*set.MaxFaulty() + 1, self: self, peers: make([]peerClock, set.Size())}
}

// InheritClock takes the estimate of peer from previous, in which its index was previousIndex. Both have one origin of elapsed.
func (e *Estimator) InheritClock(peer quorum.ValidatorIndex, previous *Estimator, previousIndex quorum.ValidatorIndex) {
	e.peers[peer].formerOrigin = previous.peers[previousIndex].estimateOrigin()
}

// AddSample records that a reading of the clock of peer arrived at elapsed. Readings are taken at least
// sampleInterval apart, so a smaller difference shows that the clock was set back, which invalidates the earlier samples.
func (e *Estimator) AddSample(peer quorum.ValidatorIndex, peerTime time.Time, elapsed time.Duration) {
	clock := &e.peers[peer]
	origins := clock.origins
	if len(origins) == 0 {
		e.countSampledPeer(elapsed)
	}
	if peerTime.Sub(clock.lastReading) < sampleInterval-maxUncorrectedOffset {
		origins = nil
	} else if len(origins) == sampleCount {
		origins = slices.Delete(origins, 0, 1)
	}
	origins = append(origins, peerTime.Add(-elapsed))
	clock.origins, clock.lastReading = origins, peerTime
}

// countSampledPeer awaits all peers from the moment at which there are enough clocks for a median. Links come up one by one,
// so wrong clocks can be a majority of the first ones.
func (e *Estimator) countSampledPeer(elapsed time.Duration) {
	if e.sampledCount++; e.sampledCount == max(1, e.minClockCount-1) {
		for index := range e.peers {
			e.peers[index].awaitedUntil = elapsed + reconnectionTimeout
		}
	}
}

// DiscardSamples discards the samples of peer, which disconnected at elapsed and may restart with another clock.
func (e *Estimator) DiscardSamples(peer quorum.ValidatorIndex, elapsed time.Duration) {
	if clock := &e.peers[peer]; len(clock.origins) > 0 {
		clock.origins, clock.formerOrigin, clock.awaitedUntil = nil, clock.estimateOrigin(), elapsed+reconnectionTimeout
		e.sampledCount--
	}
}

// GetCorrection returns what to add to localTime, read at elapsed, to get the median of it and the clocks of the connected peers.
// Of two middle clocks it takes the earlier, so that two halves of the validators agree.
//
// A correction forward is at most the median that also counts each awaited peer, with its former clock or else with the local one.
// A former clock thus never moves the time forward.
func (e *Estimator) GetCorrection(connected []quorum.ValidatorIndex, localTime time.Time, elapsed time.Duration) time.Duration {
	localOrigin, offsets := localTime.Add(-elapsed), make([]time.Duration, 1, 1+len(e.peers))
	for _, peer := range connected {
		if clock := &e.peers[peer]; len(clock.origins) > 0 {
			offsets = append(offsets, clock.estimateOrigin().Sub(localOrigin))
		}
	}
	if len(offsets) < e.minClockCount {
		return 0
	}
	correction := computeMedian(offsets)
	if correction > maxUncorrectedOffset {
		for index := range e.peers {
			if clock := &e.peers[index]; quorum.ValidatorIndex(index) != e.self && len(clock.origins) == 0 && elapsed < clock.awaitedUntil {
				offsets = append(offsets, max(0, clock.formerOrigin.Sub(localOrigin)))
			}
		}
		correction = min(correction, computeMedian(offsets))
	}
	if correction.Abs() > maxUncorrectedOffset {
		return correction
	}
	return 0
}

func computeMedian(offsets []time.Duration) time.Duration {
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}
