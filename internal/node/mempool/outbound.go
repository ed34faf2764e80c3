package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
)

// minForwardedLoad bounds the factor by which small blocks reduce the limit on forwarding.
const minForwardedLoad = 0.25

// GapTimeout is how long a submission behind a nonce gap is resent after its admission, and after each progress of its sender. Meanwhile
// other entry nodes may hold the missing nonces, or blocks that this node has not executed yet.
const GapTimeout = 2 * peerLifetime

// TakeAdmitted returns the submissions since its last call. The first one after it causes an Environment.RequestTick.
func (p *Pool) TakeAdmitted() []*Entry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	admitted := p.unforwarded
	p.unforwarded = nil
	return admitted
}

// SplitBacklog divides queued into the submissions that the leader needs now, and those that can wait here. Some wait only
// while full blocks have delayed a submission for half a window. The leader is the busiest machine, and this keeps it from
// validating more than blocks can take, or a high tip from queueing there behind a backlog.
// isLimited means that the call has ranked all submissions.
func (p *Pool) SplitBacklog(queued []*Entry) (needed, held []*Entry, isLimited bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	limit, isLimited := p.computeForwardingLimit()
	if !isLimited {
		return queued, nil, false
	}
	isQueued := make(map[*Entry]bool, len(queued))
	for _, e := range queued {
		isQueued[e] = true
	}
	allowance := NewAllowance(limit)
	for next := range p.scheduleSubmissions(func(e *Entry) bool { return e.submission != nil }, p.isOrdered).drain {
		if allowance.IsExhausted() {
			break
		}
		allowance.ChargeTransaction(next.computeForwardingCost(p.capacity))
		if isQueued[next.Entry] {
			needed = append(needed, next.Entry)
			delete(isQueued, next.Entry)
		}
	}
	// A submission that has no rank here may be executable at the leader, which gets other nonces from other entry nodes.
	unrankedNonces := make(map[*account]uint64)
	for _, e := range queued {
		if e.account == nil || !isQueued[e] {
			continue
		}
		if _, isKnown := unrankedNonces[e.account]; !isKnown {
			unrankedNonces[e.account] = p.findUnrankedNonce(e.account)
		}
		if e.nonce >= unrankedNonces[e.account] {
			needed = append(needed, e)
		} else {
			held = append(held, e)
		}
	}
	return needed, held, true
}

// computeForwardingLimit returns the forwarding cost of this node's unordered submissions that the leader should hold. It follows
// this node's traffic: it is what recent full blocks took, and an equal share of two windows.
func (p *Pool) computeForwardingLimit() (limit time.Duration, isLimited bool) {
	c := &p.congestion
	// A new leader's first blocks may precede the forwarded backlog. Further ones with room show that it needs more.
	latest := c.blocks[max(len(c.blocks)-int(p.capacity.CountWindowBlocks()/2), 0):]
	if c.oldestAge < p.capacity.Window/2 || !slices.ContainsFunc(latest, func(block recentBlock) bool { return block.isFull }) {
		return 0, false
	}
	// A node that is this far behind would rank its submissions against transactions that were executed long ago.
	if time.Duration(p.payloads.finalizedHeight-p.payloads.executedHeight)*p.capacity.BlockInterval > maxQueueAge+p.capacity.Window {
		return 0, false
	}
	var cost time.Duration
	for _, block := range c.blocks {
		limit, cost = limit+block.localCost, cost+block.cost
	}
	// Slow machines execute less in a window, and their leader has the least time to validate more.
	load := min(max(2*float64(cost)/float64(c.sumDurations()), minForwardedLoad), 1)
	return limit + time.Duration(load*float64(2*p.capacity.Window))/time.Duration(len(p.peers)), true
}

// findUnrankedNonce returns the first nonce of a that is neither ordered nor in a Schedule.
func (p *Pool) findUnrankedNonce(a *account) uint64 {
	nonce := p.findUnorderedNonce(a)
	for chain := a.startChain(nonce, p.head.Load()); chain.entry != nil && !chain.isRestricted; chain.advance() {
		nonce++
	}
	return nonce
}

// MarkForwarded records that entries are being sent, and returns those that are still pooled and that no payload holds.
func (p *Pool) MarkForwarded(entries []*Entry) (unordered []*Entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.config.Now()
	for _, e := range entries {
		if e.account == nil {
			continue
		}
		e.submission.forwardedAt = cmp.Or(e.submission.forwardedAt, now)
		if !p.isOrdered(e) {
			unordered = append(unordered, e)
		}
	}
	return unordered
}

// ListUnordered returns the submissions of at least minAge that no payload holds: the executable ones in the order in which
// a leader would take them, and then the others that a leader may be able to use, in order of their distance from the sender's nonce.
func (p *Pool) ListUnordered(minAge time.Duration) []*Entry {
	return p.FilterUnordered(minAge, func(*Entry, time.Duration) bool { return true })
}

// FilterUnordered is ListUnordered with only those blocked submissions for which keepBlocked is true. It calls that in their order.
func (p *Pool) FilterUnordered(minAge time.Duration, keepBlocked func(e *Entry, age time.Duration) bool) []*Entry {
	unordered, blocked := p.splitUnordered(minAge)
	slices.SortStableFunc(blocked, func(a, b blockedEntry) int { return cmp.Compare(a.distance, b.distance) })
	for _, next := range blocked {
		if keepBlocked(next.entry, next.age) {
			unordered = append(unordered, next.entry)
		}
	}
	return unordered
}

// blockedEntry is a submission that is not executable here, and whose nonce is distance above that of its sender.
type blockedEntry struct {
	entry    *Entry
	distance uint64
	age      time.Duration
}

func (p *Pool) splitUnordered(minAge time.Duration) (executable []*Entry, blocked []blockedEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, head := p.config.Now(), p.head.Load()
	isDue := func(e *Entry) bool {
		return e.submission != nil && !p.isOrdered(e) && now.Sub(e.submission.admittedAt) >= minAge
	}
	isListed := make(map[*Entry]bool)
	for next := range p.scheduleSubmissions(isDue, p.isOrdered).drain {
		if isDue(next.Entry) {
			executable, isListed[next.Entry] = append(executable, next.Entry), true
		}
	}
	for _, a := range p.table.accounts {
		if !slices.ContainsFunc(a.submissions, isDue) {
			continue
		}
		blockedNonce, hasAdvanced := a.findBlockedNonce(head), now.Sub(a.advancedAt) < GapTimeout
		for _, e := range a.submissions {
			if age := now.Sub(e.submission.admittedAt); isDue(e) && !isListed[e] && (e.nonce < blockedNonce || hasAdvanced || age < GapTimeout) {
				blocked = append(blocked, blockedEntry{e, e.nonce - a.Nonce, age})
			}
		}
	}
	return executable, blocked
}

// scheduleSubmissions covers the accounts with a submission for which isDue is true. Each starts after the entries for which isOrdered is.
func (p *Pool) scheduleSubmissions(isDue, isOrdered func(*Entry) bool) *Schedule {
	return p.newSchedule(func(a *account) (uint64, time.Duration, bool) {
		if !slices.ContainsFunc(a.submissions, isDue) {
			return 0, 0, false
		}
		return a.skipNonces(isOrdered), 0, true
	})
}

// Waiting is an executable submission that needs a proposal.
type Waiting struct {
	*execution.Transaction
	// Tip is the lowest effective tip of the transaction and its waiting predecessors.
	Tip        int64
	AdmittedAt time.Time
}

// ListWaiting returns the executable submissions that no payload holds, or that a block has held without executing them.
// It covers the senders with such a submission of at least minAge, in the order in which a leader would take them,
// until their forwarding cost reaches maxCost.
func (p *Pool) ListWaiting(minAge, maxCost time.Duration) (waiting []Waiting) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.config.Now()
	isServed := func(e *Entry) bool { return p.isOrdered(e) && !e.wasDeferred }
	isDue := func(e *Entry) bool {
		return e.submission != nil && !isServed(e) && now.Sub(e.submission.admittedAt) >= minAge
	}
	// The first executable submission decides, so an old one behind a gap does not make its sender's others late.
	isSenderDue, allowance := make(map[*account]bool), NewAllowance(maxCost)
	for next := range p.scheduleSubmissions(isDue, isServed).drain {
		if next.submission == nil {
			continue
		}
		if isSenderDue[next.account] || isDue(next.Entry) {
			isSenderDue[next.account] = true
			waiting = append(waiting, Waiting{Transaction: next.Transaction, Tip: next.Tip, AdmittedAt: next.submission.admittedAt})
			if allowance.ChargeTransaction(next.computeForwardingCost(p.capacity)); allowance.IsExhausted() {
				break
			}
		}
	}
	return waiting
}
