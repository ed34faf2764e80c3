package checkpoint

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// A node becomes late when enterLateBlocks of the last lagWindowBlocks lag by more than enterLateLag,
// and stays late while stayLateBlocks lag by more than stayLateLag. At most a third of the validators
// lag on any block and both counts exceed two thirds of the window, so fewer than half are late.
// A mean of the lags has no such bound: long pauses that rotate among validators raise every mean.
const (
	lagWindowBlocks = 8
	enterLateBlocks = 7
	enterLateLag    = 200 * time.Millisecond
	stayLateBlocks  = 6
	stayLateLag     = 100 * time.Millisecond
)

type latestVote struct {
	height     protocol.Height
	receivedAt time.Time
}

// lagSample describes a height that most validators had executed at reachedAt.
type lagSample struct {
	height    protocol.Height
	reachedAt time.Time
	// lag grows until this node has executed height.
	lag time.Duration
}

// latenessDetector decides whether validator self persistently executes blocks after most others.
// It is not safe for concurrent use.
type latenessDetector struct {
	self           quorum.ValidatorIndex
	votes          []latestVote
	majorityHeight protocol.Height
	samples        []lagSample
	isLate         bool
}

func newLatenessDetector(self quorum.ValidatorIndex, validatorCount int) *latenessDetector {
	return &latenessDetector{self: self, votes: make([]latestVote, validatorCount)}
}

// recordVote updates isLate for a vote of any validator, including self.
func (d *latenessDetector) recordVote(signer quorum.ValidatorIndex, height protocol.Height, now time.Time) {
	// A sample younger than enterLateLag cannot exceed it yet, so the window ends before those.
	windowEnd := 0
	for index := range d.samples {
		sample := &d.samples[index]
		age := now.Sub(sample.reachedAt)
		if sample.height > d.votes[d.self].height {
			sample.lag = age
		}
		if age > enterLateLag {
			windowEnd++
		}
	}
	windowStart := max(0, windowEnd-lagWindowBlocks)
	if window := d.samples[windowStart:windowEnd]; d.isLate {
		d.isLate = countLagsAbove(window, stayLateLag) >= stayLateBlocks
	} else {
		d.isLate = countLagsAbove(window, enterLateLag) >= enterLateBlocks
	}
	d.samples = d.samples[windowStart:]

	d.votes[signer] = latestVote{height, now}
	if height > d.majorityHeight {
		d.advanceMajorityHeight(now)
	}
}

// advanceMajorityHeight adds a sample if two thirds of the voting validators have passed majorityHeight.
// They must also be a majority of all validators, since after a stall only faulty ones may be voting.
func (d *latenessDetector) advanceMajorityHeight(now time.Time) {
	var heights []protocol.Height
	voterCount := 0
	for _, vote := range d.votes {
		if now.Sub(vote.receivedAt) > maxCertificateAge {
			continue
		}
		voterCount++
		if vote.height > d.majorityHeight {
			heights = append(heights, vote.height)
		}
	}
	if threshold := max((2*voterCount+2)/3, len(d.votes)/2+1); len(heights) >= threshold {
		slices.Sort(heights)
		d.majorityHeight = heights[len(heights)-threshold]
		d.samples = append(d.samples, lagSample{height: d.majorityHeight, reachedAt: now})
	}
}

func (d *latenessDetector) discardSamples() { d.samples = nil }

func countLagsAbove(samples []lagSample, limit time.Duration) (count int) {
	for _, sample := range samples {
		if sample.lag > limit {
			count++
		}
	}
	return count
}
