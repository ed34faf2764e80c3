package fairshare

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// throttleBurst is the time for which an unused Throttle saves its rate. It is also the largest single charge.
const throttleBurst = 250 * time.Millisecond

// yieldInterval is the cost after which a Throttle admits nothing until the runnable goroutines have had a core.
// The Go scheduler has no priorities, so consensus waits for all admitted work. This bounds that work
// in a burst, and if the machine is slower than the costs assume.
const yieldInterval = time.Millisecond

// Throttle bounds the CPU time of work that runs outside a Pool and whose cost is known. Below its rate
// and with a free core it delays nothing. Otherwise clients get equal shares. It is safe for concurrent use.
type Throttle struct {
	// mutex orders the clock readings: a rate.Limiter grants an interval again after it was given an earlier time.
	mutex sync.Mutex
	// nanoseconds has one token for each nanosecond of CPU time.
	nanoseconds *rate.Limiter
	// queue has one worker, which waits for tokens.
	queue *scheduler
	// costSinceYield is in nanoseconds.
	costSinceYield atomic.Int64
}

// NewThrottle returns a Throttle that admits the CPU time of coreCount cores.
func NewThrottle(coreCount int) *Throttle { return NewThrottleWithBurst(coreCount, throttleBurst) }

// NewThrottleWithBurst is NewThrottle for a Throttle that saves its rate for burst, which is at least throttleBurst.
func NewThrottleWithBurst(coreCount int, burst time.Duration) *Throttle {
	return &Throttle{nanoseconds: rate.NewLimiter(rate.Limit(coreCount*int(time.Second)), coreCount*int(burst)), queue: &scheduler{freeCount: 1}}
}

// ChargeTime returns once client may use cost. The error is the cause of ctx, or ErrQueueTimeout.
func (t *Throttle) ChargeTime(ctx context.Context, client *Client, cost time.Duration) error {
	cost = min(cost, throttleBurst)
	if t.queue.hasFreeWorker() && t.costSinceYield.Load() < int64(yieldInterval) && t.takeTokens(cost) {
		t.costSinceYield.Add(int64(cost))
		return nil
	}
	acquired := t.queue.acquireWorker(ctx, client, cost, false)
	if acquired == nil {
		return cmp.Or(context.Cause(ctx), ErrQueueTimeout)
	}
	defer acquired.releaseWorker(cost)
	if t.costSinceYield.Load() >= int64(yieldInterval) {
		runtime.Gosched()
		t.costSinceYield.Store(0)
	}
	t.costSinceYield.Add(int64(cost))
	// The end of ctx does not shorten the wait, because the next client would pay the remainder.
	time.Sleep(t.reserveTokens(cost))
	return nil
}

func (t *Throttle) takeTokens(cost time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nanoseconds.AllowN(time.Now(), int(cost))
}

func (t *Throttle) reserveTokens(cost time.Duration) (delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nanoseconds.ReserveN(time.Now(), int(cost)).Delay()
}
