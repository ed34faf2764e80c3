package readiness

import (
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
)

// A node starts lagging when enterLagEighths of the recent blocks lag by more than enterLag, and
// continues while stayLagEighths lag by more than stayLag. At most a third of the validators are
// outside the quorum of any block, and both shares exceed two thirds, so fewer than half are lagging.
// A mean of the lags has no such bound: long pauses that rotate among validators raise every mean.
const (
	// The recent blocks are those of lagWindow, and at least minLagSamples.
	lagWindow       = 1600 * time.Millisecond
	minLagSamples   = 8
	enterLagEighths = 7
	enterLag        = 200 * time.Millisecond
	stayLagEighths  = 6
	stayLag         = 100 * time.Millisecond
)

// lagSample describes a height that a quorum had executed at reachedAt.
type lagSample struct {
	height    protocol.Height
	reachedAt time.Time
	// lag grows until this node has executed height.
	lag time.Duration
}

// lagDetector decides whether a node persistently executes blocks after a quorum.
type lagDetector struct {
	quorumHeight, executedHeight protocol.Height
	samples                      []lagSample
	// firstSampleAt is the time from which samples has not been empty.
	firstSampleAt time.Time
	isLagging     bool
}

func (d *lagDetector) recordHeights(quorumHeight, executedHeight protocol.Height, now time.Time) {
	if len(d.samples) == 0 {
		d.firstSampleAt = now
	}
	// A sample younger than enterLag cannot exceed it yet, so the window ends before those.
	windowStart, windowEnd := 0, 0
	for index := range d.samples {
		sample := &d.samples[index]
		age := now.Sub(sample.reachedAt)
		if sample.height > d.executedHeight {
			sample.lag = age
		}
		if age > enterLag {
			windowEnd++
		}
		if age > enterLag+lagWindow {
			windowStart++
		}
	}
	windowStart = max(0, min(windowStart, windowEnd-minLagSamples))
	if window := d.samples[windowStart:windowEnd]; d.isLagging {
		d.isLagging = countEighthsAbove(window, stayLag) >= stayLagEighths
	} else {
		d.isLagging = now.Sub(d.firstSampleAt) >= lagWindow && countEighthsAbove(window, enterLag) >= enterLagEighths
	}
	d.samples, d.executedHeight = d.samples[windowStart:], executedHeight
	if quorumHeight > d.quorumHeight {
		d.quorumHeight, d.samples = quorumHeight, append(d.samples, lagSample{height: quorumHeight, reachedAt: now})
	}
}

// countEighthsAbove returns the share of window whose lag exceeds limit, rounded down.
func countEighthsAbove(window []lagSample, limit time.Duration) int {
	count := 0
	for _, sample := range window {
		if sample.lag > limit {
			count++
		}
	}
	return 8 * count / max(len(window), minLagSamples)
}
