package mempool

import "time"

const (
	// A backlog is draining if the pool admits at most drainNumerator/drainDenominator of the weight that blocks execute of it.
	drainNumerator, drainDenominator = 7, 8
	// maxRecoveryTime bounds the chain time of a recovery. A block with room counts roomFactor times its duration.
	maxRecoveryTime = 30 * time.Second
	roomFactor      = 10
	// In a recovery, a backlog may hold an equal share of the work that accrued in the outage, and 1/senderDivisor of that work for one sender.
	senderDivisor = 8
)

// backlogCost is that of the submissions that await a proposal.
type backlogCost struct{ sum, largestSender time.Duration }

func (b *backlogCost) addSender(cost time.Duration) {
	b.sum, b.largestSender = b.sum+cost, max(b.largestSender, cost)
}

// drainMeter tells an overload from the backlog of an outage, such as the term of a leader with costly payloads. Both have old
// submissions behind full blocks, but only the latter shrinks without refusals. The zero value has seen no draining.
type drainMeter struct {
	// credit is the weight, times drainDenominator, that the pool can admit before its backlog counts as no longer draining.
	credit int
	// earnedCredit comes from the blocks since the last call of closeInterval.
	earnedCredit int
	// recoveryTime is what remains of maxRecoveryTime. The other fields are the arguments of startRecovery.
	recoveryTime, outageDuration time.Duration
	maxWeight                    int
}

func (m *drainMeter) addAdmitted(weight int) { m.credit = max(m.credit-weight*drainDenominator, 0) }

// addBlock credits the submissions that block has executed.
func (m *drainMeter) addBlock(block *recentBlock) {
	elapsed := block.duration
	if !block.isFull {
		elapsed *= roomFactor
	}
	m.earnedCredit, m.recoveryTime = m.earnedCredit+block.localWeight*drainNumerator, max(m.recoveryTime-elapsed, 0)
}

// startRecovery follows an outage of outageDuration, and lets the submissions grow to maxWeight. The next leader serves the entry nodes
// unevenly, and clients move their transactions between them. So one backlog can grow for seconds while their sum shrinks.
func (m *drainMeter) startRecovery(outageDuration time.Duration, maxWeight int) {
	m.recoveryTime, m.outageDuration, m.maxWeight = maxRecoveryTime, min(outageDuration, maxRecoveryTime), maxWeight
}

// isRecovering reports whether a recent outage explains the submissions of one of validatorCount entry nodes.
func (m *drainMeter) isRecovering(backlogWeight int, cost backlogCost, validatorCount int) bool {
	isWithinShare := cost.largestSender <= m.outageDuration/senderDivisor && cost.sum-cost.largestSender <= m.outageDuration/time.Duration(validatorCount)
	return m.recoveryTime > 0 && (backlogWeight <= m.maxWeight || isWithinShare)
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
