package readiness

import "github.com/pinchain/pinchain/internal/protocol"

// RecordDataLoss states that the node's disk is empty or old, so that it may have shown blocks that it does not know.
func (m *Monitor) RecordDataLoss() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasLostData, m.isRecovering = true, true
}

// HasLostData reports whether no RecordRecovery has followed a RecordDataLoss.
func (m *Monitor) HasLostData() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasLostData
}

// RecordRecovery takes the highest finalized height that consensus found among the peers after a start.
func (m *Monitor) RecordRecovery(finalizedHeight protocol.Height) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasLostData, m.isRecovering, m.recoveredHeight = false, false, max(m.recoveredHeight, finalizedHeight)
}

// GetMaxShownHeight returns a final height above which the node has shown no block, also before its start, unless HasLostData.
func (m *Monitor) GetMaxShownHeight() protocol.Height {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(m.certifiedHeight, m.startHeight, m.recoveredHeight)
}
