package execution

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	unpaidMicrosecondsPerSecond = 250_000
	unpaidBurstMicroseconds     = 250_000
	maxDebtMicroseconds         = 750_000
	// suspensionDelay is the time after a block that required optimistic runs in which no block suspends them.
	// Starting them late costs a block up to one more serial budget, so this bounds the rate of that loss.
	suspensionDelay = 2 * time.Second
)

// timeAllowance is a quarter of a core. It is safe for concurrent use.
type timeAllowance struct{ microseconds *rate.Limiter }

func newTimeAllowance() timeAllowance {
	return timeAllowance{rate.NewLimiter(unpaidMicrosecondsPerSecond, unpaidBurstMicroseconds)}
}

func (a timeAllowance) isExhausted() bool { return a.microseconds.Tokens() <= 0 }

// addCharge bounds the debt, because required runs continue while a is exhausted.
func (a timeAllowance) addCharge(duration time.Duration) {
	// rate.Limiter ignores a reservation above its burst.
	for charge := min(duration.Microseconds(), maxDebtMicroseconds+int64(a.microseconds.Tokens())); charge > 0; charge -= unpaidBurstMicroseconds {
		a.microseconds.ReserveN(time.Now(), int(min(charge, unpaidBurstMicroseconds)))
	}
}

// unpaidRunLimiter reduces the optimistic runs whose entry is cut or skipped, or whose outcome is discarded.
// It never refuses a run that a block requires: the work budget assumes parallel execution, so a validator that used
// one thread would fall behind. It is safe for concurrent use.
type unpaidRunLimiter struct {
	// excessTime counts unpaid runs beyond the duration of their block's paid runs. While it is exhausted,
	// a block suspends optimistic runs until it requires one.
	excessTime       timeAllowance
	lastRequiredTime atomic.Pointer[time.Time]
}

func newUnpaidRunLimiter() *unpaidRunLimiter {
	limiter := &unpaidRunLimiter{excessTime: newTimeAllowance()}
	limiter.lastRequiredTime.Store(new(time.Time))
	return limiter
}

// beginBlock returns a context that ends when the block's optimistic runs may start, at the latest in requireRuns.
func (l *unpaidRunLimiter) beginBlock(ctx context.Context) (suspension context.Context, requireRuns func()) {
	suspension, endSuspension := context.WithCancel(ctx)
	if !l.excessTime.isExhausted() || time.Since(*l.lastRequiredTime.Load()) < suspensionDelay {
		endSuspension()
	}
	return suspension, sync.OnceFunc(func() {
		l.lastRequiredTime.Store(new(time.Now()))
		endSuspension()
	})
}
