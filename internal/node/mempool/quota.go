package mempool

import (
	"cmp"
	"container/heap"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// The weight of a transaction is its size in started KiB. It stands for memory, traffic and sender recovery.
const (
	// maxLocalWeight bounds the submissions. A peer gets twice as much, because its execution may be ahead.
	maxLocalWeight = 1 << 15
	// MaxSharedWeight bounds the entries of all peers together. At that limit the peer with the most weight loses entries,
	// so a busy entry node may use the room that the others leave.
	MaxSharedWeight = 1 << 17
)

var errPoolFull = fmt.Errorf("%w: it is full of transactions that go first; raise maxPriorityFeePerGas or retry later", ErrOverloaded)

// ComputeWeight returns the size of raw in started KiB.
func ComputeWeight(raw []byte) int { return len(raw)>>10 + 1 }

// quota is the capacity to which one origin's entries are charged.
type quota struct {
	entries       evictionHeap
	weight, limit int
	// shared is the weight of all quotas that share MaxSharedWeight with this one.
	shared *int
	// reads pays for the state reads that a peer's relays cause.
	reads *rate.Limiter
}

func newPeerQuotas(validatorCount int) (peers []*quota) {
	shared := new(int)
	for range validatorCount {
		peers = append(peers, &quota{limit: 2 * maxLocalWeight, shared: shared, reads: newReadLimiter(validatorCount)})
	}
	return peers
}

func (q *quota) addWeight(weight int) {
	q.weight += weight
	*q.shared += weight
}

// setQuota moves the charge for e to charged, which may be nil.
func (e *Entry) setQuota(charged *quota) {
	if e.quota != nil {
		heap.Remove(&e.quota.entries, e.heapIndex)
		e.quota.addWeight(-ComputeWeight(e.Raw))
	}
	if e.quota = charged; charged != nil {
		heap.Push(&charged.entries, e)
		charged.addWeight(ComputeWeight(e.Raw))
	}
}

// reserveCapacity evicts entries until charged has room for candidate. It evicts none of charged that rank before candidate.
func (p *Pool) reserveCapacity(charged *quota, candidate *Entry, sender SenderState, now time.Time) error {
	weight := ComputeWeight(candidate.Raw)
	lacksRoom := func() bool { return charged.weight+weight > charged.limit || *charged.shared+weight > MaxSharedWeight }
	if !lacksRoom() {
		return nil
	}
	for rank := p.rankCandidate(candidate, &sender, charged, now); lacksRoom(); {
		victim := charged
		if charged.weight+weight <= charged.limit {
			victim = slices.MaxFunc(p.peers, func(a, b *quota) int { return cmp.Compare(a.weight, b.weight) })
		}
		last := victim.entries[0]
		if last.rank.isOrdered || victim == charged && compareRanks(&last.rank, &rank) < 0 {
			return errPoolFull
		}
		p.table.removeEntry(last, ErrEvicted)
	}
	return nil
}

// insertEntry adds e to the table, if charged has room for it or can evict others. sender is the state at the head.
func (p *Pool) insertEntry(e *Entry, sender SenderState, charged *quota, now time.Time) error {
	e.sequence = p.table.lastSequence + 1
	if err := p.reserveCapacity(charged, e, sender, now); err != nil {
		return err
	}
	e.rank = p.rankCandidate(e, &sender, charged, now)
	p.table.addEntry(e, sender, charged, now)
	e.account.readHeight = p.head.Load().Height()
	p.unblockRanks(e.account, e.nonce+1, now)
	return nil
}
