package readiness

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxRoundDelay bounds the time for which an unconfirmed round delays the next one.
const maxRoundDelay = 50 * time.Millisecond

// confirmations is the state of WaitForConfirmation. Its times only order local events, so a clock that stops does not affect it.
// Writers hold Monitor.mutex.
type confirmations struct {
	// confirmedTime is the latest request time of a report whose height the node has certified.
	confirmedTime watch.Value[time.Time]
	// demandTime is the latest arrivalTime for which a call has waited.
	demandTime  watch.Value[time.Time]
	waiterCount atomic.Int64
	// unreached holds the unexpired reports above the certified height.
	unreached []Report
}

type statusReadKey struct{}

// MarkStatusRead returns a context for which WaitForConfirmation does not wait. Monitoring shows the node's own
// view, and must answer promptly while the node lags.
func MarkStatusRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, statusReadKey{}, true)
}

// WaitForConfirmation returns nil once the node has certified the heights that a quorum of validators showed after
// arrivalTime, which is a time of Config.Now.
func (m *Monitor) WaitForConfirmation(ctx context.Context, arrivalTime time.Time) error {
	state := &m.confirmations
	if state.confirmedTime.Load().After(arrivalTime) || ctx.Value(statusReadKey{}) != nil {
		return nil
	}
	state.waiterCount.Add(1)
	defer state.waiterCount.Add(-1)
	m.mutex.Lock()
	state.demandTime.Store(slices.MaxFunc([]time.Time{state.demandTime.Load(), arrivalTime}, time.Time.Compare))
	m.mutex.Unlock()
	_, err := state.confirmedTime.WaitUntil(ctx, arrivalTime.Before)
	return err
}

// IsConfirmationAwaited reports whether a call of WaitForConfirmation is blocked.
func (m *Monitor) IsConfirmationAwaited() bool { return m.confirmations.waiterCount.Load() > 0 }

// ScheduleRounds calls startRound, within the rate of limiter, whenever WaitForConfirmation needs a later round than
// the last one, until ctx ends. startRound requests a height for RecordConfirmation. If it returns false, the round is repeated.
func (m *Monitor) ScheduleRounds(ctx context.Context, limiter *rate.Limiter, startRound func() bool) {
	var lastStart time.Time
	needsRound := func(demandTime time.Time) bool { return m.IsConfirmationAwaited() && !lastStart.After(demandTime) }
	for {
		if _, err := m.confirmations.demandTime.WaitUntil(ctx, needsRound); err != nil || limiter.Wait(ctx) != nil {
			return
		}
		if startTime := m.config.Now(); startRound() {
			lastStart = startTime
			// The requests that arrive meanwhile share the next round.
			roundCtx, cancel := context.WithTimeout(ctx, maxRoundDelay)
			_, _ = m.confirmations.confirmedTime.WaitUntil(roundCtx, func(confirmedTime time.Time) bool { return !confirmedTime.Before(startTime) })
			cancel()
		}
	}
}

// RecordConfirmation takes a height that covers the blocks that a quorum of validators showed at some time after requestedAt.
// It does not renew the lease.
func (m *Monitor) RecordConfirmation(height protocol.Height, requestedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.confirmations.unreached = append(m.confirmations.unreached, Report{Height: height, RequestedAt: requestedAt})
	m.confirmReports(m.config.Now())
}

func (m *Monitor) confirmReports(now time.Time) {
	state := &m.confirmations
	state.unreached = slices.DeleteFunc(state.unreached, func(pending Report) bool {
		if pending.Height <= m.certifiedHeight && pending.RequestedAt.After(state.confirmedTime.Load()) {
			state.confirmedTime.Store(pending.RequestedAt)
		}
		return !pending.RequestedAt.After(state.confirmedTime.Load()) || m.isExpired(pending.RequestedAt, now)
	})
}
