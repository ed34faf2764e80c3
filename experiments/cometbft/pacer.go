package cometbft

import "time"

// pacer starts each height one interval after the start of the previous one, or at once if that
// height took longer. Every validator keeps its own schedule on the monotonic clock.
type pacer struct {
	interval time.Duration
	// heightStart is when the current height enters its propose step.
	heightStart time.Time
}

// observeProposal starts the height at now if the leader was earlier than this validator.
func (p *pacer) observeProposal(now time.Time) {
	if now.Before(p.heightStart) {
		p.heightStart = now
	}
}

// scheduleNextHeight returns the delay from a commit at now to the start of the next height.
func (p *pacer) scheduleNextHeight(now time.Time) time.Duration {
	p.observeProposal(now)
	delay := max(p.heightStart.Add(p.interval).Sub(now), 0)
	p.heightStart = now.Add(delay)
	return delay
}
