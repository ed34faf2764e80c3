package client

import (
	"sync/atomic"
	"time"
)

const (
	// smoothingSampleCount is the time constant of the moving averages.
	smoothingSampleCount = 8
	initialHedgeDelay    = time.Second
	// lagTolerance is the least time by which a request must exceed the mean to be hedged, and by which a node's
	// receipt must follow that of another node for it to be suspended.
	lagTolerance = 150 * time.Millisecond
)

func smoothSample(average, sample time.Duration) time.Duration {
	return average + (sample-average)/smoothingSampleCount
}

// latencyEstimate follows the latency of receipts, or of reads, as TCP follows round trips. Of concurrent samples it may keep only one.
type latencyEstimate struct {
	// mean and deviation are a time.Duration, which is 0 before the first sample.
	mean, deviation atomic.Int64
}

func (l *latencyEstimate) getMean() time.Duration { return time.Duration(l.mean.Load()) }

func (l *latencyEstimate) addSample(latency time.Duration) {
	l.mean.CompareAndSwap(0, int64(latency))
	mean := l.getMean()
	l.deviation.Store(int64(smoothSample(time.Duration(l.deviation.Load()), (latency - mean).Abs())))
	l.mean.Store(int64(smoothSample(mean, latency)))
}

func (l *latencyEstimate) getHedgeDelay(tolerance time.Duration) time.Duration {
	if mean := l.getMean(); mean > 0 {
		return mean + max(3*time.Duration(l.deviation.Load()), tolerance)
	}
	return initialHedgeDelay
}
