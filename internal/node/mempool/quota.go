package mempool

import (
	"fmt"
	"sync/atomic"
)

// The weight of a transaction is its size in started KiB. It stands for memory, traffic and sender recovery.
const (
	weightUnitBytes = 1 << 10
	// maxOriginWeight bounds the entries from local clients, and those that one peer forwards.
	maxOriginWeight = 1 << 15
	// maxForwardedWeight is divided equally among the validators, so that none can exclude another.
	maxForwardedWeight = 1 << 18
)

var (
	errPoolFull = fmt.Errorf("%w: it is full of transactions that go first; raise maxPriorityFeePerGas or retry later", ErrOverloaded)
	errEvicted  = fmt.Errorf("%w: a transaction that goes first has evicted this one", ErrOverloaded)
)

func computeWeight(raw []byte) int { return len(raw)/weightUnitBytes + 1 }

// quota is the capacity to which one origin's entries are charged.
type quota struct {
	weight, limit int
	// evictable is sorted by rank, and may hold entries that have left the quota.
	evictable []*entry
}

func (q *quota) hasCapacity(e *entry) bool { return q.weight+computeWeight(e.Raw) <= q.limit }

// setQuota moves the charge for e to charged, which may be nil.
func (e *entry) setQuota(charged *quota) {
	if e.quota != nil {
		e.quota.weight -= computeWeight(e.Raw)
	}
	if e.quota = charged; charged != nil {
		charged.weight += computeWeight(e.Raw)
	}
}

// peerQuotas has one quota for each kind of batch.
type peerQuotas struct {
	forwarded, late, relayed quota
	hasSentWrongHint         atomic.Bool
	forwardHandledAtNanos    atomic.Int64
}

type quotas struct {
	local quota
	// ordered takes over the forwarded entries that a payload holds, so that execution lag does not throttle a busy entry node.
	ordered quota
	// peers is indexed by validator.
	peers []peerQuotas
	// hasEvictionOrder means that the evictable lists date from after the last sweep.
	hasEvictionOrder bool
}

func newPeerQuotas(validatorCount int) []peerQuotas {
	peers := make([]peerQuotas, validatorCount)
	for index := range peers {
		peers[index] = peerQuotas{
			forwarded: quota{limit: computeForwardedLimit(validatorCount)},
			late:      quota{limit: 2 * computeLateLimit(validatorCount)},
			relayed:   quota{limit: computeRelayedLimit(validatorCount)},
		}
	}
	return peers
}

func computeForwardedLimit(validatorCount int) int {
	return min(maxForwardedWeight/validatorCount, maxOriginWeight)
}

// reserveCapacity evicts entries of charged that rank after candidate, until that fits. A sender's
// highest nonce goes first, so eviction opens no gap.
func (m *Machine) reserveCapacity(charged *quota, candidate *entry) error {
	for !charged.hasCapacity(candidate) {
		m.buildEvictionOrder()
		lastIndex := len(charged.evictable) - 1
		if lastIndex < 0 || compareRanks(charged.evictable[lastIndex].rank, candidate.rank) < 0 {
			return errPoolFull
		}
		if last := charged.evictable[lastIndex]; last.quota == charged && m.isEvictable(last) {
			m.table.removeEntry(last, errEvicted)
		}
		charged.evictable = charged.evictable[:lastIndex]
	}
	return nil
}

func (m *Machine) isEvictable(e *entry) bool { return e.late == nil && !m.isOrdered(e) }

// buildEvictionOrder runs at most once between two sweeps, for all quotas that are over half full.
func (m *Machine) buildEvictionOrder() {
	if m.quotas.hasEvictionOrder {
		return
	}
	m.quotas.hasEvictionOrder = true
	var evictable []*entry
	for e := range m.table.iterateEntries() {
		if e.quota != &m.quotas.ordered && 2*e.quota.weight > e.quota.limit && m.isEvictable(e) {
			evictable = append(evictable, e)
		}
	}
	sortByRank(evictable)
	for _, e := range evictable {
		e.quota.evictable = append(e.quota.evictable, e)
	}
}

func (q *quotas) discardEvictionOrder() {
	if q.hasEvictionOrder {
		q.hasEvictionOrder, q.local.evictable = false, nil
		for index := range q.peers {
			peer := &q.peers[index]
			peer.forwarded.evictable, peer.late.evictable, peer.relayed.evictable = nil, nil, nil
		}
	}
}
