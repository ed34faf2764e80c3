package readiness

import (
	"context"
	"time"
)

// WaitForLease returns nil once the node has certified a height that it requested from its peers at minStart or later.
// minStart is a time of Config.Now.
func (m *Monitor) WaitForLease(ctx context.Context, minStart time.Time) error {
	m.leaseWaiterCount.Add(1)
	defer m.leaseWaiterCount.Add(-1)
	_, err := m.renewals.WaitUntil(ctx, func(start time.Time) bool { return !start.Before(minStart) })
	return err
}

// IsLeaseAwaited reports whether a call of WaitForLease is in progress.
func (m *Monitor) IsLeaseAwaited() bool { return m.leaseWaiterCount.Load() > 0 }

// GetLeaseDuration returns the validity of a lease and of a certificate.
func (m *Monitor) GetLeaseDuration() time.Duration {
	return max(MinLeaseDuration, leaseBlockIntervals*m.config.BlockInterval)
}
