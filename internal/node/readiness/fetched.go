package readiness

import (
	"context"

	"github.com/pinchain/pinchain/internal/protocol"
)

// This file applies the lease and the confirmation to the fetched blocks: certified ones that the node has from
// its peers, because it executes late. They have receipts, but no state.

type fetchedBlocksKey struct{}

// AcceptFetchedBlocks returns a context for which WaitForConfirmation counts the fetched blocks as certified.
func AcceptFetchedBlocks(ctx context.Context) context.Context {
	return context.WithValue(ctx, fetchedBlocksKey{}, true)
}

// AcceptsFetchedBlocks reports whether ctx is from AcceptFetchedBlocks.
func AcceptsFetchedBlocks(ctx context.Context) bool { return ctx.Value(fetchedBlocksKey{}) != nil }

// RecordFetched takes the height up to which every block is certified or fetched. Readers must already see them.
func (m *Monitor) RecordFetched(height protocol.Height) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fetchedHeight, m.fetchedAt = height, m.config.Now()
	m.applyConfirmations(m.fetchedAt)
}

// HasFallenBehind reports whether a node that has answered since its start now executes clearly after a quorum.
// In an overload of the whole network, that holds for fewer than half of the validators that have a lease.
func (m *Monitor) HasFallenBehind() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	heights := m.readHeights()
	return m.hasAnswered() && (heights.Quorum > heights.Executed+1 || m.IsLagging() || m.isExpired(m.leaseStart, m.config.Now()))
}

// hasAnswered reports whether the node has had a lease, and can have one again. It requires the mutex.
func (m *Monitor) hasAnswered() bool {
	// A validator that has lost data counts as faulty until its recovery ends, so it must not appear ready before.
	return !m.isStopped && !m.isRecovering && m.certifiedHeight > m.startHeight && !m.leaseStart.IsZero()
}

// CheckFollowing is CheckCurrent for a request that the fetched blocks can answer. It also succeeds without a lease,
// while those blocks reach the voted heights of a recent round.
func (m *Monitor) CheckFollowing() error {
	err := m.CheckCurrent()
	if err == nil || !m.hasRecentFetchedBlocks() {
		return err
	}
	if m.config.CheckEpochs != nil {
		return m.config.CheckEpochs()
	}
	return nil
}

func (m *Monitor) hasRecentFetchedBlocks() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.config.Now()
	return m.hasAnswered() && !m.isExpired(m.fetchedAt, now) && !m.isExpired(m.confirmations.fetchedTime.Load(), now)
}
