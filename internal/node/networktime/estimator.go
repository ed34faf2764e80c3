// Package networktime corrects a validator's clock by the median of all validators' clocks, so that a validator
// with a skewed clock still proposes and votes.
//
// The median is used only with at least 2f+1 clocks, so it lies between the clocks of two honest validators.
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
)

// Estimator is the deterministic state machine that holds the samples of the other validators' clocks. Every
// elapsed parameter is monotonic time since one fixed origin, so a step of the local clock invalidates no sample.
// It is not safe for concurrent use.
type Estimator struct {
	minClockCount int
	// origins holds, by validator and oldest first, what each sample implies that its clock read at elapsed 0.
	origins [][]time.Time
	// lastReadings holds the time in the newest sample of each validator.
	lastReadings []time.Time
}

// NewEstimator returns an estimator without samples.
func NewEstimator(set *quorum.Set) *Estimator {
	return &Estimator{minClockCount: 2*set.MaxFaulty() + 1, origins: make([][]time.Time, set.Size()), lastReadings: make([]time.Time, set.Size())}
}

// AddSample records that a reading of the clock of peer arrived at elapsed. Readings are taken at least
// sampleInterval apart, so a smaller difference shows that the clock was set back, which invalidates the earlier samples.
func (e *Estimator) AddSample(peer quorum.ValidatorIndex, peerTime time.Time, elapsed time.Duration) {
	origins := e.origins[peer]
	if peerTime.Sub(e.lastReadings[peer]) < sampleInterval-maxUncorrectedOffset {
		origins = nil
	} else if len(origins) == sampleCount {
		origins = slices.Delete(origins, 0, 1)
	}
	e.origins[peer], e.lastReadings[peer] = append(origins, peerTime.Add(-elapsed)), peerTime
}

// DiscardSamples discards the samples of peer, which may have restarted with another clock.
func (e *Estimator) DiscardSamples(peer quorum.ValidatorIndex) { e.origins[peer] = nil }

// GetCorrection returns what to add to localTime, read at elapsed, to get the median of it and the clocks of peers.
// Of two middle clocks it takes the earlier, so that two halves of the validators agree.
func (e *Estimator) GetCorrection(peers []quorum.ValidatorIndex, localTime time.Time, elapsed time.Duration) time.Duration {
	localOrigin, offsets := localTime.Add(-elapsed), make([]time.Duration, 1, 1+len(peers))
	for _, peer := range peers {
		if origins := e.origins[peer]; len(origins) > 0 {
			// Delay only makes a clock appear earlier, so the latest origin is the most accurate. The chain's time cannot
			// move back, so a step forward counts only from its second sample, when every corrected clock has been sampled too.
			confirmed := origins[:max(1, len(origins)-1)]
			offsets = append(offsets, slices.MaxFunc(confirmed, time.Time.Compare).Sub(localOrigin))
		}
	}
	slices.Sort(offsets)
	if median := offsets[(len(offsets)-1)/2]; len(offsets) >= e.minClockCount && median.Abs() > maxUncorrectedOffset {
		return median
	}
	return 0
}
