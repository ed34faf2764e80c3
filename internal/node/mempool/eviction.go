package mempool

import (
	"cmp"
	"container/heap"
	"math"
	"time"

	"github.com/holiman/uint256"
)

const (
	// senderShareDivisor gives the share of a quota beyond which a sender's entries are evicted first, whatever their tips.
	senderShareDivisor = 64
	// maxUnblockedEntries bounds the ranks that one closed nonce gap updates. The later entries exceed a client's share anyway.
	maxUnblockedEntries = maxLocalWeight / senderShareDivisor
)

// evictionRank never improves along a sender's nonces, so eviction opens no gap. It follows from the rank of the previous nonce,
// so ranking a new entry visits no others. It may be outdated until the next sweep.
type evictionRank struct {
	// isOrdered marks an entry that is not evicted, because execution is about to decide its outcome.
	isOrdered bool
	// isBlocked marks an entry that follows a nonce gap, is underpriced or is not affordable.
	isBlocked bool
	// excess is the weight by which the sender's entries up to this one exceed its share, or the length of the nonce gap.
	excess uint64
	// tip is the lowest, and sequence the highest, of the sender's unordered entries up to this one. weight omits the late ones.
	tip      int64
	sequence uint64
	weight   int
	// balance is what remains of the sender's after this entry.
	balance uint256.Int
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// compareRanks returns a positive number if a is evicted before b.
func compareRanks(a, b *evictionRank) int {
	return cmp.Or(compareFlags(b.isOrdered, a.isOrdered), compareFlags(a.isBlocked, b.isBlocked),
		cmp.Compare(a.excess, b.excess), cmp.Compare(b.tip, a.tip), cmp.Compare(a.sequence, b.sequence))
}

// evictionHeap has the entries of a quota, with the next one to evict at index 0.
type evictionHeap []*Entry

func (h evictionHeap) Len() int { return len(h) }

func (h evictionHeap) Less(i, j int) bool {
	return cmp.Or(compareRanks(&h[i].rank, &h[j].rank), cmp.Compare(h[i].nonce, h[j].nonce)) > 0
}

func (h evictionHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *evictionHeap) Push(value any) {
	added := value.(*Entry)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *evictionHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}

func (e *Entry) setRank(rank evictionRank) {
	if e.rank != rank {
		e.rank = rank
		heap.Fix(&e.quota.entries, e.heapIndex)
	}
}

// computeRank returns the rank of e in charged. predecessor is the oldest variant of the previous nonce, or nil.
func (p *Pool) computeRank(e, predecessor *Entry, sender *SenderState, charged *quota, now time.Time) evictionRank {
	previous := &evictionRank{isBlocked: e.nonce > sender.Nonce, tip: math.MaxInt64, balance: sender.Balance}
	if predecessor != nil {
		previous = &predecessor.previousVariant.rank // The newest variant is the likeliest to execute.
	}
	rank := evictionRank{isOrdered: p.isOrdered(e), tip: math.MaxInt64}
	_, lacksFunds := rank.balance.SubOverflow(&previous.balance, &e.cost)
	switch tip := e.getTip(p.head.Load().nextBaseFee); {
	case previous.isBlocked || lacksFunds || tip < 0:
		rank = evictionRank{isOrdered: rank.isOrdered, isBlocked: true, excess: e.nonce - sender.Nonce, sequence: e.sequence}
		if previous.isBlocked {
			rank.excess = max(rank.excess, previous.excess+1)
		}
	case !rank.isOrdered:
		rank.tip, rank.sequence, rank.weight = min(previous.tip, tip), max(previous.sequence, e.sequence), previous.weight
		if !now.Before(e.lateUntil) {
			rank.weight += ComputeWeight(e.Raw)
		}
		rank.excess = uint64(max(rank.weight-charged.limit/senderShareDivisor, 0))
	}
	return rank
}

// rankCandidate returns the rank that e would have in charged. e need not be in the table.
func (p *Pool) rankCandidate(e *Entry, sender *SenderState, charged *quota, now time.Time) evictionRank {
	var predecessor *Entry
	if e.nonce > sender.Nonce {
		predecessor = p.table.accountByAddress[e.Sender].findVariant(e.nonce - 1)
	}
	return p.computeRank(e, predecessor, sender, charged, now)
}

// rankAccount updates the ranks of all entries of a.
func (p *Pool) rankAccount(a *account, now time.Time) {
	var predecessor *Entry
	for _, oldest := range a.entries {
		if predecessor != nil && predecessor.nonce+1 != oldest.nonce {
			predecessor = nil
		}
		for e := range oldest.iterateVariants {
			e.setRank(p.computeRank(e, predecessor, &a.SenderState, e.quota, now))
		}
		predecessor = oldest
	}
}

// unblockRanks updates the ranks from nonce on that a new entry, an executed transaction or a new balance has unblocked.
// Only a sweep blocks a rank again, so this visits each entry at most once between two sweeps.
func (p *Pool) unblockRanks(a *account, nonce uint64, now time.Time) {
	following := a.entries[a.entries.findNonce(nonce):]
	for _, oldest := range following[:min(len(following), maxUnblockedEntries)] {
		newest := oldest.previousVariant
		if !newest.rank.isBlocked {
			return
		}
		rank := p.rankCandidate(newest, &a.SenderState, newest.quota, now)
		if rank.isBlocked {
			return
		}
		newest.setRank(rank)
	}
}
