package mempool

import "time"

const (
	// A backlog is draining if the pool admits at most drainNumerator/drainDenominator of the weight that blocks execute of it.
	drainNumerator, drainDenominator = 7, 8
	// maxRecoveryTime is the chain time after an outage in which the whole network's throughput counts for the draining.
	maxRecoveryTime = 30 * time.Second
	// shareMemory is the number of executed transactions after which the earlier ones count half in a node's share.
	shareMemory = 1 << 14
)

// drainMeter tells an overload from the backlog of an outage, such as the term of a leader with costly payloads. Both have old
// submissions behind full blocks, but only the latter shrinks without refusals. The zero value has seen no draining.
type drainMeter struct {
	// credit is the weight, times drainDenominator, that the pool can admit before its backlog counts as no longer draining.
	credit int
	// earnedCredit comes from the blocks since the last call of closeInterval.
	earnedCredit int
	// The submissions had localWeight in the recent blocks with room, which held networkCount transactions.
	localWeight, networkCount int
	// recoveryTime is what remains of maxRecoveryTime.
	recoveryTime time.Duration
}

func (m *drainMeter) addAdmitted(weight int) { m.credit = max(m.credit-weight*drainDenominator, 0) }

// addBlock credits the submissions that block has executed. A new leader serves the entry nodes unevenly, so one backlog can
// grow for seconds while their sum shrinks. During a recovery, a node therefore gets at least its usual share of the block.
func (m *drainMeter) addBlock(block *recentBlock) {
	credit := block.localWeight * drainNumerator
	if m.recoveryTime > 0 && m.networkCount > 0 {
		credit = max(credit, block.transactionCount*m.localWeight*drainNumerator/m.networkCount)
	}
	m.earnedCredit, m.recoveryTime = m.earnedCredit+credit, max(m.recoveryTime-block.duration, 0)
	if block.isFull {
		return
	}
	m.localWeight, m.networkCount = m.localWeight+block.localWeight, m.networkCount+block.transactionCount
	if m.networkCount >= 2*shareMemory {
		m.localWeight, m.networkCount = m.localWeight/2, m.networkCount/2
	}
}

// closeInterval follows each change of the head, after which the submissions have backlogWeight. It reports whether the admissions
// since its last call have left any credit. No credit lets a backlog more than double. A refusal shows an overload, and voids
// all measurements: a backlog that shrinks because of refusals is not draining.
func (m *drainMeter) closeInterval(backlogWeight int, wasRefusing bool) (isDraining bool) {
	if wasRefusing {
		*m = drainMeter{}
	}
	isDraining = m.credit > 0
	m.credit, m.earnedCredit = min(m.credit+m.earnedCredit, backlogWeight*drainDenominator), 0
	return isDraining
}
