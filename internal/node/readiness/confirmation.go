package readiness

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// ConfirmationTimeout is how long a node keeps a Confirmation whose height it has not certified.
	ConfirmationTimeout = 2 * MinLeaseDuration
	// maxRoundDelay bounds the time for which an unconfirmed direct round delays the next one.
	maxRoundDelay = 50 * time.Millisecond
)

// Confirmation states that after RequestedAt, q validators of one epoch had not voted to finalize a block above Height.
// Every finalization has the vote of an honest one of them, so that epoch had no final block above Height.
type Confirmation struct {
	Height      protocol.Height
	RequestedAt time.Time
	// IsEpochOpenAt is called with Height once that is certified or fetched. If the epoch has no later block, the
	// next epoch may have had some, and the Confirmation is void.
	IsEpochOpenAt func(protocol.Height) bool
	// MatchesHistory is as in Report.
	MatchesHistory func() bool
}

// isValid requires that c.Height is certified or fetched.
func (c Confirmation) isValid() bool {
	return c.IsEpochOpenAt(c.Height) && (c.MatchesHistory == nil || c.MatchesHistory())
}

// confirmations is the state of WaitForConfirmation. Its times only order local events, so a clock that stops does not affect it.
// Writers hold Monitor.mutex.
type confirmations struct {
	// confirmedTime is the latest RequestedAt of a Confirmation whose height the node has certified. fetchedTime also counts the fetched blocks.
	confirmedTime, fetchedTime watch.Value[time.Time]
	// demandTime is the latest arrivalTime for which a call has waited.
	demandTime  watch.Value[time.Time]
	waiterCount atomic.Int64
	// unreached holds the unexpired ones above the certified height.
	unreached []Confirmation
}

type statusReadKey struct{}

// MarkStatusRead returns a context for which WaitForConfirmation does not wait. Monitoring shows the node's own
// view, and must answer promptly while the node lags.
func MarkStatusRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, statusReadKey{}, true)
}

// WaitForConfirmation returns nil once the node has certified every block that was final at arrivalTime,
// which is a time of Config.Now.
func (m *Monitor) WaitForConfirmation(ctx context.Context, arrivalTime time.Time) error {
	state := &m.confirmations
	confirmedTime := &state.confirmedTime
	if AcceptsFetchedBlocks(ctx) {
		confirmedTime = &state.fetchedTime
	}
	if confirmedTime.Load().After(arrivalTime) || ctx.Value(statusReadKey{}) != nil {
		return nil
	}
	state.waiterCount.Add(1)
	defer state.waiterCount.Add(-1)
	m.mutex.Lock()
	state.demandTime.Store(slices.MaxFunc([]time.Time{state.demandTime.Load(), arrivalTime}, time.Time.Compare))
	m.mutex.Unlock()
	_, err := confirmedTime.WaitUntil(ctx, arrivalTime.Before)
	return err
}

// isConfirmationAwaited reports whether a call of WaitForConfirmation is blocked.
func (m *Monitor) isConfirmationAwaited() bool { return m.confirmations.waiterCount.Load() > 0 }

// scheduleRounds calls startRound whenever WaitForConfirmation needs a later round than the last one, until ctx ends
// or startRound fails. startRound returns the RequestedAt of the Confirmation that it requests, and the longest time for
// which the next round may wait for that.
func (m *Monitor) scheduleRounds(ctx context.Context, startRound func(context.Context) (time.Time, time.Duration, error)) {
	var lastStart time.Time
	var maxDelay time.Duration
	needsRound := func(demandTime time.Time) bool { return m.isConfirmationAwaited() && !lastStart.After(demandTime) }
	for {
		_, err := m.confirmations.demandTime.WaitUntil(ctx, needsRound)
		if err == nil {
			lastStart, maxDelay, err = startRound(ctx)
		}
		if err != nil {
			return
		}
		// The requests that arrive meanwhile share the next round.
		roundCtx, cancel := context.WithTimeout(ctx, maxDelay)
		_, _ = m.confirmations.fetchedTime.WaitUntil(roundCtx, func(confirmedTime time.Time) bool { return !confirmedTime.Before(lastStart) })
		cancel()
	}
}

// RecordConfirmation confirms the requests from before confirmation.RequestedAt once the node has certified its height.
// It does not renew the lease.
func (m *Monitor) RecordConfirmation(confirmation Confirmation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.confirmations.unreached = append(m.confirmations.unreached, confirmation)
	m.applyConfirmations(m.config.Now())
}

func (m *Monitor) applyConfirmations(now time.Time) {
	state := &m.confirmations
	state.unreached = slices.DeleteFunc(state.unreached, func(pending Confirmation) bool {
		if !pending.RequestedAt.After(state.confirmedTime.Load()) {
			return true
		}
		if pending.Height <= max(m.certifiedHeight, m.fetchedHeight) && pending.RequestedAt.After(state.fetchedTime.Load()) && pending.isValid() {
			state.fetchedTime.Store(pending.RequestedAt)
		}
		if pending.Height > m.certifiedHeight {
			return now.Sub(pending.RequestedAt) >= ConfirmationTimeout
		}
		if pending.isValid() {
			state.confirmedTime.Store(pending.RequestedAt)
		}
		return true
	})
}
