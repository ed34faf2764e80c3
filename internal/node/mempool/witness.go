package mempool

import (
	"errors"
	"slices"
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
	budget    *rate.Limiter
	relayedAt time.Time
	// wait counts from waitingSince, unless that is zero. burstTime is what single full blocks have excused.
	waitingSince    time.Time
	wait, burstTime time.Duration
}

func (e *entry) isWitnessed() bool { return e.late != nil && e.late.budget != nil }

func (e *entry) isOverdue() bool { return e.late != nil && e.late.wait >= overdueWait }

func (e *entry) resetWaits() {
	if e.submission != nil {
		e.submission.wait = 0
	}
	if e.late != nil {
		e.late.wait = 0
	}
}

// refundRelay follows the execution of e, or a change of leader.
func (e *entry) refundRelay(now time.Time) {
	if e.isWitnessed() {
		e.late.budget.ReserveN(now, -computeWeight(e.Raw)) // A negative reservation adds tokens.
	}
}

type originLimiters struct{ messages, budget *rate.Limiter }

type witness struct {
	// origins is indexed by validator.
	origins   []originLimiters
	queue     []*entry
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

func (m *Machine) receiveLateBatch(from quorum.ValidatorIndex, items [][]byte) error {
	if items = m.limitLateItems(from, items); len(items) == 0 {
		return errLateRateExceeded
	}
	defer m.environment.RequestTick()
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

// witnessEntry queues e for a relay.
func (m *Machine) witnessEntry(e *entry, origin quorum.ValidatorIndex) {
	w, now := &m.witness, m.config.Now()
	if budget := w.origins[origin].budget; !e.isWitnessed() && budget.AllowN(now, computeWeight(e.Raw)) {
		e.late, w.queue = &lateState{declaredAt: now, budget: budget}, append(w.queue, e)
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

// relayQueued starts the waits of the queued entries. It returns the earlier of deadline and the time of the next relay.
func (m *Machine) relayQueued(now, deadline time.Time) time.Time {
	w := &m.witness
	if len(w.queue) == 0 {
		return deadline
	}
	if dueAt := w.relayedAt.Add(relayInterval); now.Before(dueAt) {
		return selectEarlier(deadline, dueAt)
	}
	queue := slices.DeleteFunc(w.queue, func(e *entry) bool { return e.account == nil || !e.isWitnessed() })
	if w.queue = nil; len(m.forwarder.recipients) == 0 {
		return deadline
	}
	var items [][]byte
	for _, e := range queue {
		if e.late.waitingSince.IsZero() {
			e.late.waitingSince = now
		}
		if m.needsProposal(e) && !e.late.relayedAt.Equal(now) { // A proposal proves that the leader has e.
			items, w.relayedAt = append(items, e.Raw), now
		}
		e.late.relayedAt = now
	}
	m.sendItems(KindRelayed, items, m.forwarder.recipients[0].index)
	return deadline
}

// renewRelay keeps the leader's copy of an overdue entry alive, for as long as the wait counts against the leader.
func (m *Machine) renewRelay(e *entry, now time.Time) {
	if e.isWitnessed() && e.isOverdue() && now.Sub(e.late.relayedAt) >= retryInterval {
		e.late.declaredAt = now
		e.expiresAt, m.witness.queue = selectLater(e.expiresAt, now.Add(peerLifetime)), append(m.witness.queue, e)
	}
}
