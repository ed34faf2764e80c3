package mempool

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The leader must keep up with the relays of all witnesses, although Byzantine entry nodes may give each of them different
// transactions that nobody pays for. So a witness has a budget of weight for each entry node. A relay uses it, and the
// execution of that transaction refunds it.
const (
	// unpaidRelayRate bounds the weight a second that f entry nodes can make all witnesses relay without a refund.
	unpaidRelayRate = 1 << 14
	// Each entry node has 1/n of maxLateWeight. With 150 validators, that covers a second of a sender of 500 a second.
	maxLateWeight = 80_000
	// A transaction costs conflictPenalty times its weight again if another one uses its nonce.
	conflictPenalty = 16
	// relayInterval is the least time between two relays of a witness.
	relayInterval = 150 * time.Millisecond
	// maxLateMessageRate bounds the late batches of one peer in a second. An honest one sends about half as many at most.
	maxLateMessageRate = 512
	// overdueWait is the wait from which a leader ignores its estimates, and a witness checks the sender's balance again.
	overdueWait = 200 * time.Millisecond
)

var errLateRateExceeded = errors.New("the peer exceeds its rate of late transactions")

// lateState is the part of an entry that this validator witnesses, or that a witness has relayed to it.
type lateState struct {
	// declaredAt is peerLifetime before the state expires.
	declaredAt time.Time
	// budget has paid for the relay. It is nil unless this validator is a witness.
	budget *rate.Limiter
	// wait counts from waitingSince, unless that is zero. burstTime is what single full blocks have excused.
	waitingSince    time.Time
	wait, burstTime time.Duration
}

func (e *entry) isWitnessed() bool { return e.late != nil && e.late.budget != nil }

func (e *entry) isRelayed() bool { return e.late != nil && !e.late.waitingSince.IsZero() }

func (e *entry) isOverdue() bool { return e.late != nil && e.late.wait >= overdueWait }

func (e *entry) resetWaits() {
	if e.submission != nil {
		e.submission.wait = 0
	}
	if e.late != nil {
		e.late.wait = 0
	}
}

// refundRelay follows the execution of e.
func (e *entry) refundRelay(now time.Time) {
	if e.isWitnessed() {
		e.late.budget.ReserveN(now, -computeWeight(e.Raw)) // A negative reservation adds tokens.
	}
}

// chargeConflict follows the use of the nonce of e by another transaction.
func (e *entry) chargeConflict(now time.Time) {
	if e.isWitnessed() {
		e.late.budget.ReserveN(now, min(conflictPenalty*computeWeight(e.Raw), int(e.late.budget.TokensAt(now))))
	}
}

type originLimiters struct{ messages, budget *rate.Limiter }

type witness struct {
	// origins is indexed by validator.
	origins   []originLimiters
	relayedAt time.Time
}

func newWitness(validators *quorum.Set) (w witness) {
	refillRate := unpaidRelayRate / rate.Limit(validators.Size()*max(validators.MaxFaulty(), 1))
	for range validators.Size() {
		w.origins = append(w.origins, originLimiters{
			messages: rate.NewLimiter(maxLateMessageRate, maxLateMessageRate), budget: rate.NewLimiter(refillRate, computeLateLimit(validators.Size())),
		})
	}
	return w
}

func computeLateLimit(validatorCount int) int {
	return min(max(maxLateWeight/validatorCount, maxBatchWeight), maxSenderNonces)
}

// computeRelayedLimit returns the weight that a leader keeps for one witness. The witness uses half, because the leader frees it later.
func computeRelayedLimit(validatorCount int) int {
	return witnessCount * computeLateLimit(validatorCount)
}

func (m *Machine) receiveLateBatch(from quorum.ValidatorIndex, items [][]byte) error {
	if items = m.limitLateItems(from, items); len(items) == 0 {
		return errLateRateExceeded
	}
	return m.admitBatch(items, nil, &m.quotas.peers[from].late, func(e *entry) { m.witnessEntry(e, from) })
}

// limitLateItems returns the items that the budget covers, so that the others cost no sender recovery.
func (m *Machine) limitLateItems(from quorum.ValidatorIndex, items [][]byte) [][]byte {
	origin, now := m.witness.origins[from], m.config.Now()
	if !origin.messages.AllowN(now, 1) {
		return nil
	}
	remainingWeight := int(origin.budget.TokensAt(now))
	for index, raw := range items {
		if remainingWeight -= computeWeight(raw); remainingWeight < 0 {
			return items[:index]
		}
	}
	return items
}

// witnessEntry makes a sweep relay e once it is executable.
func (m *Machine) witnessEntry(e *entry, origin quorum.ValidatorIndex) {
	if budget, now := m.witness.origins[origin].budget, m.config.Now(); !e.isWitnessed() && budget.AllowN(now, computeWeight(e.Raw)) {
		e.late = &lateState{declaredAt: now, budget: budget}
	}
}

// markRelayed lets the leader count the same wait as the witness that relayed e.
func (m *Machine) markRelayed(e *entry) {
	if e.late == nil {
		e.late = &lateState{}
	}
	if e.isWitnessed() {
		return
	}
	if e.late.declaredAt = m.config.Now(); m.forwarder.isLeader(m.config.Self) && e.late.waitingSince.IsZero() {
		e.late.waitingSince = e.late.declaredAt
	}
}

// needsRelay takes an executable entry. Repeated relays keep the leader's copy alive for as long as the wait counts.
func (e *entry) needsRelay(now time.Time) bool {
	return e.isWitnessed() && (e.late.waitingSince.IsZero() || (e.isOverdue() && now.Sub(e.late.declaredAt) >= retryInterval))
}

// relayEntries starts the waits of due, as far as the leader has room for them beside relayedWeight.
func (m *Machine) relayEntries(now time.Time, due []*entry, relayedWeight int) {
	f := &m.forwarder
	if len(f.recipients) == 0 || now.Sub(m.witness.relayedAt) < relayInterval || now.Sub(f.leaderChangedAt) < handoverTime+proposalTimeout {
		return
	}
	var items [][]byte
	for _, e := range due {
		if e.late.waitingSince.IsZero() {
			if relayedWeight += computeWeight(e.Raw); relayedWeight > computeRelayedLimit(m.countValidators())/2 {
				continue
			}
			e.late.waitingSince = now
		}
		e.late.declaredAt, e.expiresAt = now, selectLater(e.expiresAt, now.Add(peerLifetime))
		if m.needsProposal(e) { // A proposal proves that the leader has e.
			items, m.witness.relayedAt = append(items, e.Raw), now
		}
	}
	m.sendItems(KindRelayed, items, f.recipients[0].index)
}
