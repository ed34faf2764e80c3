package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// maxTrackedPayloads bounds the proposals, and separately the finalized payloads, that await execution.
const maxTrackedPayloads = 32

type trackedPayload struct {
	*protocol.SealedPayload
	// finalizedAt is zero for a proposal, and proposedAt for a payload that this node did not build or verify.
	proposedAt, finalizedAt time.Time
}

// payloadTracker holds the payloads above the executed height.
type payloadTracker struct {
	// payloads is in order of arrival.
	payloads                        []*trackedPayload
	executedHeight, finalizedHeight protocol.Height
	lastFinalizedAt                 time.Time
	emptyHeights                    emptyHeightSet
}

// ObservePayload records a payload that this validator has built or verified.
func (m *Machine) ObservePayload(payload *protocol.SealedPayload) {
	networkHeight := m.config.GetNetworkHeight()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if countBlocksAbove(payload.Height, m.payloads.emptyHeights.skipEmptyPayloads(networkHeight)) <= toleratedProposalLead {
		m.overrunCount = 0
	} else if len(payload.Transactions) > 0 && m.payloads.findPayload(payload.Hash) == nil {
		m.overrunCount++
	}
	if payload.Height > m.payloads.finalizedHeight {
		tracked := m.trackPayload(payload)
		tracked.proposedAt = cmp.Or(tracked.proposedAt, m.config.Now())
		m.payloads.prunePayloads()
	}
}

// FinalizePayload records a finalized payload. Calls are in height order.
func (m *Machine) FinalizePayload(payload *protocol.SealedPayload) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.payloads.lastFinalizedAt = m.config.Now()
	m.trackPayload(payload).finalizedAt = m.payloads.lastFinalizedAt
	m.payloads.finalizedHeight = max(m.payloads.finalizedHeight, payload.Height)
	m.payloads.prunePayloads()
}

func (m *Machine) trackPayload(payload *protocol.SealedPayload) *trackedPayload {
	m.payloads.emptyHeights.recordPayload(payload)
	for _, raw := range payload.Transactions {
		if e := m.table.findEncoding(raw); e != nil {
			e.orderedHeight = max(e.orderedHeight, payload.Height)
			if e.submission == nil && m.quotas.ordered.hasCapacity(e) {
				e.setQuota(&m.quotas.ordered)
			}
		}
	}
	tracked := m.payloads.findPayload(payload.Hash)
	if tracked == nil {
		tracked = &trackedPayload{SealedPayload: payload}
		m.payloads.payloads = append(m.payloads.payloads, tracked)
	}
	return tracked
}

// isOrdered reports whether an unexecuted payload holds e.
func (m *Machine) isOrdered(e *entry) bool { return e.orderedHeight > m.payloads.executedHeight }

func (m *Machine) isExecutionFarBehind() bool {
	return m.payloads.finalizedHeight > m.payloads.executedHeight+maxTrackedPayloads
}

func (t *payloadTracker) setExecutedHeight(height protocol.Height) {
	t.executedHeight, t.finalizedHeight = height, max(t.finalizedHeight, height)
	t.prunePayloads()
}

func (t *payloadTracker) findPayload(hash common.Hash) *trackedPayload {
	for _, tracked := range t.payloads {
		if tracked.Hash == hash {
			return tracked
		}
	}
	return nil
}

// prunePayloads drops executed payloads, proposals that lost, and the oldest beyond the limits.
func (t *payloadTracker) prunePayloads() {
	var proposalCount, finalizedCount int
	for index, tracked := range slices.Backward(t.payloads) {
		count, decidedHeight := &proposalCount, t.finalizedHeight
		if !tracked.finalizedAt.IsZero() {
			count, decidedHeight = &finalizedCount, t.executedHeight
		}
		if *count++; tracked.Height <= decidedHeight || *count > maxTrackedPayloads {
			t.payloads = slices.Delete(t.payloads, index, index+1)
		}
	}
}

// getExecutedUntil returns the time up to which this node has executed all that it saw finalized, or
// the zero time if it is too far behind to know. It is at most maxGap after the last finalization.
func (t *payloadTracker) getExecutedUntil(now time.Time, maxGap time.Duration) time.Time {
	if t.executedHeight == t.finalizedHeight {
		return selectEarlier(now, t.lastFinalizedAt.Add(maxGap))
	}
	for _, tracked := range t.payloads {
		if tracked.Height == t.executedHeight+1 && !tracked.finalizedAt.IsZero() {
			return tracked.finalizedAt
		}
	}
	return time.Time{}
}

// listUnexecuted returns tip and its known ancestors above the executed height, in order of height.
func (t *payloadTracker) listUnexecuted(tip *protocol.SealedPayload) (payloads []*protocol.SealedPayload) {
	for tracked := (&trackedPayload{SealedPayload: tip}); tracked != nil && tracked.Height > t.executedHeight; tracked = t.findPayload(tracked.ParentHash) {
		payloads = append(payloads, tracked.SealedPayload)
	}
	slices.Reverse(payloads)
	return payloads
}
