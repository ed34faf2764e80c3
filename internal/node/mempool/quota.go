package mempool

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// The weight of a transaction is its size in started KiB. It stands for memory, traffic and sender recovery.
const (
	// maxLocalWeight bounds the submissions. A peer gets twice as much, because its execution may be ahead.
	maxLocalWeight = 1 << 15
	// MaxSharedWeight bounds the entries of all peers together. At that limit the peer with the most weight loses entries,
	// so a busy entry node may use the room that the others leave.
	MaxSharedWeight = 1 << 17
	// senderShareDivisor gives the share of a quota beyond which a sender's entries are evicted first, whatever their tips.
	senderShareDivisor = 64
)

var errPoolFull = fmt.Errorf("%w: it is full of transactions that go first; raise maxPriorityFeePerGas or retry later", ErrOverloaded)

// ComputeWeight returns the size of raw in started KiB.
func ComputeWeight(raw []byte) int { return len(raw)>>10 + 1 }

// quota is the capacity to which one origin's entries are charged.
type quota struct {
	count, weight, limit int
	// shared is the weight of all quotas that share MaxSharedWeight with this one.
	shared *int
	// evictable is sorted by rank. It dates from the current head, and may hold entries that have left the quota.
	evictable []rankedEntry
	isRanked  bool
}

func newPeerQuotas(validatorCount int) (peers []*quota) {
	shared := new(int)
	for range validatorCount {
		peers = append(peers, &quota{limit: 2 * maxLocalWeight, shared: shared})
	}
	return peers
}

func (q *quota) addEntry(e *Entry, sign int) {
	q.count += sign
	q.weight += sign * ComputeWeight(e.Raw)
	*q.shared += sign * ComputeWeight(e.Raw)
}

// setQuota moves the charge for e to charged, which may be nil.
func (e *Entry) setQuota(charged *quota) {
	if e.quota != nil {
		e.quota.addEntry(e, -1)
	}
	if e.quota = charged; charged != nil {
		charged.addEntry(e, 1)
	}
}

// evictionRank never improves along a sender's nonces, so eviction opens no gap.
type evictionRank struct {
	// isBlocked marks an entry that follows a nonce gap, is underpriced or is not affordable.
	isBlocked bool
	// excess is the weight by which the sender's entries up to this one exceed its share, or the length of the nonce gap.
	excess   uint64
	tip      int64
	sequence uint64
}

type rankedEntry struct {
	*Entry
	rank evictionRank
}

// compareRanks returns a positive number if a is evicted before b.
func compareRanks(a, b evictionRank) int {
	if a.isBlocked != b.isBlocked {
		if a.isBlocked {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(a.excess, b.excess), cmp.Compare(b.tip, a.tip), cmp.Compare(a.sequence, b.sequence))
}

// appendRanked appends the entries of a, which need not be in the table, in the order of a.entries.
func (p *Pool) appendRanked(ranked []rankedEntry, a *account, senderShare int) []rankedEntry {
	chain, weight, now := a.startChain(p.findUnorderedNonce(a), p.head.Load()), 0, p.config.Now()
	for _, e := range a.entries {
		rank := evictionRank{isBlocked: true, excess: e.nonce - a.Nonce, sequence: e.sequence}
		if e == chain.entry {
			if !now.Before(e.lateUntil) {
				weight += ComputeWeight(e.Raw)
			}
			rank = evictionRank{excess: uint64(max(weight-senderShare, 0)), tip: chain.tip, sequence: chain.sequence}
			chain.advance()
		}
		ranked = append(ranked, rankedEntry{e, rank})
	}
	return ranked
}

// rankCandidate returns the rank that candidate would have in the table.
func (p *Pool) rankCandidate(candidate *Entry, sender SenderState, senderShare int) evictionRank {
	trial := &account{SenderState: sender}
	if a := p.table.accountByAddress[candidate.Sender]; a != nil {
		trial.entries = slices.Clone(a.entries[:a.findNonce(candidate.nonce)])
	}
	unsequenced := *candidate
	unsequenced.sequence = math.MaxUint64
	trial.entries = append(trial.entries, &unsequenced)
	return p.appendRanked(nil, trial, senderShare)[len(trial.entries)-1].rank
}

// reserveCapacity evicts entries until charged has room for candidate. It evicts none of charged that rank before candidate.
func (p *Pool) reserveCapacity(charged *quota, candidate *Entry, sender SenderState) error {
	weight := ComputeWeight(candidate.Raw)
	var rank *evictionRank
	for charged.weight+weight > charged.limit || *charged.shared+weight > MaxSharedWeight {
		victim := charged
		if charged.weight+weight <= charged.limit {
			victim = slices.MaxFunc(p.peers, func(a, b *quota) int { return cmp.Compare(a.weight, b.weight) })
		}
		if rank == nil {
			rank = new(p.rankCandidate(candidate, sender, charged.limit/senderShareDivisor))
		}
		p.rankEvictable(victim)
		lastIndex := len(victim.evictable) - 1
		if lastIndex < 0 || victim == charged && compareRanks(victim.evictable[lastIndex].rank, *rank) < 0 {
			return errPoolFull
		}
		if last := victim.evictable[lastIndex].Entry; last.quota == victim && !p.isOrdered(last) {
			p.table.removeEntry(last, ErrEvicted)
		}
		victim.evictable = victim.evictable[:lastIndex]
	}
	return nil
}

// rankEvictable sorts the entries of q at most once for each head.
func (p *Pool) rankEvictable(q *quota) {
	if q.isRanked {
		return
	}
	q.isRanked = true
	for _, a := range p.table.accounts {
		if slices.ContainsFunc(a.entries, func(e *Entry) bool { return e.quota == q }) {
			q.evictable = p.appendRanked(q.evictable, a, q.limit/senderShareDivisor)
		}
	}
	q.evictable = slices.DeleteFunc(q.evictable, func(e rankedEntry) bool { return e.quota != q || p.isOrdered(e.Entry) })
	slices.SortFunc(q.evictable, func(a, b rankedEntry) int { return cmp.Or(compareRanks(a.rank, b.rank), cmp.Compare(a.nonce, b.nonce)) })
}

func (p *Pool) discardEvictionRanks() {
	p.local.evictable, p.local.isRanked = nil, false
	for _, q := range p.peers {
		q.evictable, q.isRanked = nil, false
	}
}
