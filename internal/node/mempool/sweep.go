package mempool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// RetryInterval is the period at which entries expire, blocked senders are read again, and waiting submissions are forwarded again.
	RetryInterval = time.Second
	// CongestedRetryInterval replaces it for forwarding while blocks are full. Two such retries still fit in peerLifetime.
	CongestedRetryInterval = 2 * RetryInterval
	// MaxSenderReads bounds the accounts whose state one step reads without being paid for it.
	MaxSenderReads = 1024
	// A sweep releases the mutex after each account that completes sweepStepNonces.
	sweepStepNonces = 1024
)

// newReadLimiter returns the allowance of one witness. All together get MaxSenderReads a second, and can save eight times as many.
func newReadLimiter(validatorCount int) *rate.Limiter {
	return rate.NewLimiter(MaxSenderReads/rate.Limit(validatorCount), max(8*MaxSenderReads/validatorCount, MaxSenderReads/4))
}

// Tick follows the chain. Call it when the chain's head changes, and at least once a second. Calls must not overlap.
// An error is a failure to read the chain.
func (p *Pool) Tick() error {
	if _, err := p.syncHead(p.directLocks); err != nil {
		return err
	}
	if now := p.config.Now(); now.Sub(p.sweptAt) >= RetryInterval {
		p.sweptAt = now
		p.sweepAccounts(now)
	}
	stale := p.takeStaleSenders()
	if len(stale) == 0 {
		return nil
	}
	if err := p.accessSenders(p.directLocks, stale, func([]SenderState) error { return nil }); !errors.Is(err, errCatchingUp) {
		return err
	}
	return nil
}

// markStale makes a tick read the state of a.
func (t *table) markStale(a *account) {
	if !a.isStale {
		a.isStale, t.stale = true, append(t.stale, a)
	}
}

func (p *Pool) takeStaleSenders() (senders []common.Address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.table
	count := min(len(t.stale), MaxSenderReads)
	for _, a := range t.stale[:count] {
		if a.isStale = false; len(a.entries) > 0 && a.readHeight != p.payloads.executedHeight {
			senders = append(senders, a.address)
		}
	}
	clear(t.stale[:count])
	if t.stale = t.stale[count:]; len(t.stale) > 0 {
		p.environment.RequestTick()
	}
	return senders
}

// outdatedAccount is an account whose state a sweep may read again.
type outdatedAccount struct {
	account    *account
	readHeight protocol.Height
}

// sweepAccounts prefers to read the accounts that were read longest ago. A later sweep finds the others again.
func (p *Pool) sweepAccounts(now time.Time) {
	var outdated []outdatedAccount
	for accounts := p.beginSweep(now); len(accounts) > 0; {
		p.mutex.Lock()
		for nonceCount := 0; len(accounts) > 0 && nonceCount < sweepStepNonces; accounts = accounts[1:] {
			a := accounts[0]
			nonceCount += len(a.entries)
			if p.sweepAccount(a, now); p.isOutdated(a) {
				outdated = append(outdated, outdatedAccount{a, a.readHeight})
			}
		}
		p.mutex.Unlock()
	}
	slices.SortStableFunc(outdated, func(a, b outdatedAccount) int { return cmp.Compare(a.readHeight, b.readHeight) })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, next := range outdated[:min(len(outdated), MaxSenderReads)] {
		p.table.markStale(next.account)
	}
}

func (p *Pool) beginSweep(now time.Time) []*account {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.table
	if now.Sub(t.rotatedAt) >= peerLifetime {
		t.wasExecuted, t.rotatedAt = [2]map[uint64]struct{}{make(map[uint64]struct{}, len(t.wasExecuted[0])), t.wasExecuted[0]}, now
	}
	return slices.Clone(t.accounts)
}

// sweepAccount removes the expired entries of a, and updates what the account records about the others.
func (p *Pool) sweepAccount(a *account, now time.Time) {
	var expired []*Entry
	a.lateUntil = time.Time{}
	for e := range a.iterateEntries() {
		if !now.Before(e.expiresAt) && !p.isOrdered(e) { // Execution is about to decide the outcome of an ordered entry.
			expired = append(expired, e)
		} else if now.Before(e.lateUntil) {
			a.recordLateEntry(e, now)
		}
	}
	for _, e := range slices.Backward(expired) { // Removing the highest nonce moves no others.
		var outcome error
		if e.submission != nil {
			outcome = fmt.Errorf("%w after %s: nonce %d, sender's next nonce %d, maxFeePerGas %d, base fee %d",
				ErrExpired, submissionLifetime, e.nonce, a.Nonce, e.feeCap, p.head.Load().nextBaseFee)
		}
		p.table.removeEntry(e, outcome)
	}
	p.rankAccount(a, now)
}

// isOutdated is true for an account with a blocked entry, because blocks show neither a new balance nor a nonce that an authorization has used.
// It is also true for one whose submission an authorization or delegated code may have invalidated. The leader drops that without
// a notice, so it would otherwise keep its client waiting, and age until the pool refuses others.
func (p *Pool) isOutdated(a *account) bool {
	mayBeInvalid := a.IsDelegated || a.readHeight < p.table.authorizationHeight
	return len(a.entries) > 0 && (mayBeInvalid && len(a.submissions) > 0 || a.findBlockedNonce(p.head.Load()) <= a.getLastNonce())
}

// watchRelayedSender follows a relay. A witness relays only what is valid at its own head, which may be ahead of the pool's. It times
// the entry from that block, and RetryInterval exceeds its deadline, so an account that blocks the entry cannot wait for the next
// sweep. It is read at each block up to the highest that the witness can have executed. Of several witnesses, the one with the
// largest allowance pays, so a lying one cannot prevent the reads.
func (p *Pool) watchRelayedSender(a *account, witness *quota, now time.Time) {
	if a.witness == nil {
		p.table.relayed = append(p.table.relayed, a)
	}
	if a.witness == nil || witness.reads.TokensAt(now) > a.witness.reads.TokensAt(now) {
		a.witness = witness
	}
	a.witnessHeight = p.payloads.getKnownHeight() + 1
}

// markBlockedRelaysStale follows each change of the head.
func (t *table) markBlockedRelaysStale(head *chainHead, now time.Time) {
	t.relayed = slices.DeleteFunc(t.relayed, func(a *account) bool {
		if a.witness.reads.TokensAt(now) >= 1 && len(a.entries) > 0 && a.isLateFrom(a.findBlockedNonce(head), now) {
			t.chargeRead(a, now)
		}
		if head.Height() >= a.witnessHeight {
			a.witness = nil
		}
		return a.witness == nil
	})
}

func (t *table) chargeRead(a *account, now time.Time) {
	if !a.isStale && a.witness.reads.AllowN(now, 1) {
		t.markStale(a)
	}
}

// findBlockedNonce returns the first nonce of a that is missing, underpriced or not affordable.
func (a *account) findBlockedNonce(head *chainHead) uint64 {
	nonce := a.Nonce
	for chain := a.startChain(nonce, head); chain.entry != nil; chain.advance() {
		nonce++
	}
	return nonce
}
