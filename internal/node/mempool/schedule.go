package mempool

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
)

// turnCost is the work that a sender gets in one round of the turn list. Within a round, transactions are served in
// order of arrival. With shorter turns, new senders would starve a sender's second transaction.
const turnCost = 10 * time.Millisecond

// Candidate is the next executable entry of a sender. It is valid until the Schedule changes.
type Candidate struct {
	*Entry
	// Estimate is what the entry will probably use of a block.
	Estimate protocol.Entry
	// Tip is the lowest effective tip of the entry and of its predecessors in the schedule.
	Tip int64

	chain nonceChain
	// usage is the cost of the sender's recent, ordered and scheduled transactions, including the entry.
	usage time.Duration
	// round is that of usage, plus at most one for the sender's waiting entries.
	round int
	// yieldsTurn means that the tip is enough for the tip list, and that the entry takes a whole turn or more. It then follows
	// all other senders. A smaller entry keeps its turn, or a higher tip would lengthen its wait.
	yieldsTurn bool
	// heapIndexes is indexed by protocol.List, and negative for a heap that lacks the candidate.
	heapIndexes [2]int
}

func getRound(demand time.Duration) int { return int(demand / turnCost) }

// computeRound returns the round of the current entry of chain, whose cost is entryCost and is part of usage. The following entries
// add to it, so that a sender which asks for more than it gets follows one that does not. They add at most one turn: with more,
// any sender without a backlog could take that much work before a busy one gets its first turn.
func computeRound(chain *nonceChain, usage, entryCost time.Duration) int {
	return getRound(usage + min(estimateWaitingCost(chain, entryCost), turnCost))
}

// estimateWaitingCost covers the entries that follow the current one of chain, whose cost is entryCost.
func estimateWaitingCost(chain *nonceChain, entryCost time.Duration) time.Duration {
	return time.Duration(len(chain.following)) * entryCost
}

// candidateHeap orders the tip list by tip, and the turn list by yieldsTurn and round. Ties go in order of arrival.
type candidateHeap struct {
	list       protocol.List
	candidates []*Candidate
}

func (h *candidateHeap) Len() int { return len(h.candidates) }

func (h *candidateHeap) Less(i, j int) bool {
	a, b := h.candidates[i], h.candidates[j]
	order := cmp.Compare(b.Tip, a.Tip)
	if h.list == protocol.TurnList {
		if a.yieldsTurn != b.yieldsTurn {
			return b.yieldsTurn
		}
		order = cmp.Compare(a.round, b.round)
	}
	return order < 0 || order == 0 && a.chain.sequence < b.chain.sequence
}

func (h *candidateHeap) Swap(i, j int) {
	h.candidates[i], h.candidates[j] = h.candidates[j], h.candidates[i]
	h.candidates[i].heapIndexes[h.list], h.candidates[j].heapIndexes[h.list] = i, j
}

func (h *candidateHeap) Push(value any) {
	added := value.(*Candidate)
	added.heapIndexes[h.list] = len(h.candidates)
	h.candidates = append(h.candidates, added)
}

func (h *candidateHeap) Pop() any {
	last := h.candidates[len(h.candidates)-1]
	h.candidates, last.heapIndexes[h.list] = h.candidates[:len(h.candidates)-1], -1
	return last
}

// Schedule yields executable entries in the orders of both lists. Each sender's entries come in nonce order, whichever
// list takes them. Building one costs a constant time for each sender. It is valid while the pool's mutex is held.
type Schedule struct {
	pool  *Pool
	heaps [2]candidateHeap
}

// newSchedule calls getStart for each account. It returns the account's next nonce and the cost of its ordered entries,
// or false to leave the account out.
func (p *Pool) newSchedule(getStart func(*account) (nonce uint64, orderedCost time.Duration, isEligible bool)) *Schedule {
	s := &Schedule{pool: p, heaps: [2]candidateHeap{{list: protocol.TipList}, {list: protocol.TurnList}}}
	head := p.head.Load()
	for _, a := range p.table.accounts {
		nonce, orderedCost, isEligible := getStart(a)
		if !isEligible || a.findVariant(nonce) == nil {
			continue
		}
		chain := a.startChain(nonce, head)
		if chain.entry == nil {
			continue
		}
		next := &Candidate{chain: chain, usage: p.estimator.getUsage(a.address) + orderedCost}
		if s.loadEntry(next) {
			s.heaps[protocol.TipList].Push(next)
			s.heaps[protocol.TurnList].Push(next)
		}
	}
	heap.Init(&s.heaps[protocol.TipList])
	heap.Init(&s.heaps[protocol.TurnList])
	return s
}

// loadEntry makes c describe the current entry of its chain, and reports whether a payload may hold that.
func (s *Schedule) loadEntry(c *Candidate) bool {
	if c.chain.entry == nil || c.chain.isRestricted {
		return false
	}
	c.Entry, c.Tip, c.Estimate = c.chain.entry, c.chain.tip, s.pool.estimateEntry(c.chain.entry)
	cost := s.pool.capacity.ComputeCost(c.Estimate.Work.Work)
	c.usage += cost
	c.round = computeRound(&c.chain, c.usage, cost)
	c.yieldsTurn = cost >= turnCost && c.Tip >= s.pool.congestion.findTip(topTipDivisor)
	return true
}

// HasCandidate reports whether list can take another entry. While the turn list can, so can the tip list.
func (s *Schedule) HasCandidate(list protocol.List) bool { return len(s.heaps[list].candidates) > 0 }

// GetFirst returns the best candidate in the order of list, which must have one.
func (s *Schedule) GetFirst(list protocol.List) *Candidate { return s.heaps[list].candidates[0] }

// Advance replaces c, which list has taken, by its sender's next entry. A sender in the tip list gets no more turns,
// so that list holds only the highest tips.
func (s *Schedule) Advance(c *Candidate, list protocol.List) {
	c.chain.advance()
	if !s.loadEntry(c) {
		s.RemoveSender(c)
		return
	}
	heap.Fix(&s.heaps[protocol.TipList], c.heapIndexes[protocol.TipList])
	if list == protocol.TipList {
		s.removeFromHeap(c, protocol.TurnList)
	} else {
		heap.Fix(&s.heaps[protocol.TurnList], c.heapIndexes[protocol.TurnList])
	}
}

// RemoveSender removes c and its sender's later entries.
func (s *Schedule) RemoveSender(c *Candidate) {
	s.removeFromHeap(c, protocol.TipList)
	s.removeFromHeap(c, protocol.TurnList)
}

func (s *Schedule) removeFromHeap(c *Candidate, list protocol.List) {
	if c.heapIndexes[list] >= 0 {
		heap.Remove(&s.heaps[list], c.heapIndexes[list])
	}
}

// drain is an iterator over the entries in about the order in which full blocks would execute them.
func (s *Schedule) drain(yield func(*Candidate) bool) {
	var tipLead time.Duration
	for s.HasCandidate(protocol.TipList) {
		list, sign := protocol.TipList, time.Duration(1)
		if tipLead > 0 && s.HasCandidate(protocol.TurnList) {
			list, sign = protocol.TurnList, -1
		}
		next := s.GetFirst(list)
		tipLead += sign * s.pool.capacity.ComputeCost(next.Estimate.Work.Work)
		if !yield(next) {
			return
		}
		s.Advance(next, list)
	}
}
