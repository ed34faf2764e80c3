package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
)

// gapTimeout ends the retries of blocked submissions after their sender's last progress. Until then, other
// entry nodes may hold the missing nonces.
const gapTimeout = 10 * time.Second

// TakeAdmitted returns the submissions since its last call. The first one after it causes an Environment.RequestTick.
func (p *Pool) TakeAdmitted() []*Entry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	admitted := p.unforwarded
	p.unforwarded = nil
	return admitted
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
func (p *Pool) ListUnordered(minAge time.Duration) (unordered []*Entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, head := p.config.Now(), p.head.Load()
	isDue := func(e *Entry) bool {
		return e.submission != nil && !p.isOrdered(e) && now.Sub(e.submission.admittedAt) >= minAge
	}
	isListed := make(map[*Entry]bool)
	p.scheduleSubmissions(isDue, p.isOrdered).drain(func(next *Candidate) {
		if isDue(next.Entry) {
			unordered, isListed[next.Entry] = append(unordered, next.Entry), true
		}
	})
	executableCount := len(unordered)
	for _, a := range p.table.accounts {
		if !slices.ContainsFunc(a.entries, isDue) {
			continue
		}
		entries := a.entries
		if now.Sub(a.advancedAt) >= gapTimeout {
			entries = entries[:a.findNonce(a.findBlockedNonce(head))]
		}
		for _, e := range entries {
			if isDue(e) && !isListed[e] {
				unordered = append(unordered, e)
			}
		}
	}
	slices.SortStableFunc(unordered[executableCount:], func(a, b *Entry) int { return cmp.Compare(a.nonce-a.account.Nonce, b.nonce-b.account.Nonce) })
	return unordered
}

// scheduleSubmissions covers the accounts with an entry for which isDue is true. Each starts after the entries for which isOrdered is.
func (p *Pool) scheduleSubmissions(isDue, isOrdered func(*Entry) bool) *Schedule {
	return p.newSchedule(func(a *account) (uint64, time.Duration, bool) {
		if !slices.ContainsFunc(a.entries, isDue) {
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
	// Cost is the estimated work, as the time in which it accrues.
	Cost time.Duration
}

// ListWaiting returns the executable submissions that no payload holds, or that a block has held without executing them.
// It covers the senders with such a submission of at least minAge, in the order in which a leader would take them.
func (p *Pool) ListWaiting(minAge time.Duration) (waiting []Waiting) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.config.Now()
	isServed := func(e *Entry) bool { return p.isOrdered(e) && !e.wasDeferred }
	isDue := func(e *Entry) bool {
		return e.submission != nil && !isServed(e) && now.Sub(e.submission.admittedAt) >= minAge
	}
	// The first executable submission decides, so an old one behind a gap does not make its sender's others late.
	isSenderDue := make(map[*account]bool)
	p.scheduleSubmissions(isDue, isServed).drain(func(next *Candidate) {
		if next.submission == nil {
			return
		}
		if isSenderDue[next.account] || isDue(next.Entry) {
			isSenderDue[next.account] = true
			waiting = append(waiting, Waiting{
				Transaction: next.Transaction, Tip: next.Tip, AdmittedAt: next.submission.admittedAt, Cost: p.capacity.ComputeCost(next.Estimate.Work.Work),
			})
		}
	})
	return waiting
}
