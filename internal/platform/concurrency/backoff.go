package concurrency

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff is a retry delay that doubles with each failure. Its zero value precedes the first failure.
type Backoff struct{ delay time.Duration }

// NextDelay returns minDelay at the first call, and then twice the previous result, up to maxDelay.
func (b *Backoff) NextDelay(minDelay, maxDelay time.Duration) time.Duration {
	b.delay = min(max(2*b.delay, minDelay), maxDelay)
	return b.delay
}

// SleepWithJitter is Sleep for a random time from half of duration up to duration, which is at least 2 ns.
func SleepWithJitter(ctx context.Context, duration time.Duration) bool {
	return Sleep(ctx, duration/2+rand.N(duration/2))
}
