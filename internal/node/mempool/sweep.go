package mempool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// RetryInterval is the period at which entries expire, blocked senders are read again, and waiting submissions are forwarded again.
const RetryInterval = time.Second

// MaxSenderReads bounds the accounts whose state one step reads without being paid for it.
const MaxSenderReads = 1024

// Tick follows the chain. Call it when the chain's head changes, and at least once a second. An error is a failure to read the chain.
func (p *Pool) Tick() error {
	if _, err := p.syncHead(); err != nil {
		return err
	}
	stale := p.takeStaleSenders()
	if len(stale) == 0 {
		return nil
	}
	if err := p.accessSenders(stale, func(map[common.Address]SenderState) error { return nil }); !errors.Is(err, errCatchingUp) {
		return err
	}
	return nil
}

// takeStaleSenders prefers the accounts that were read longest ago. A later sweep finds the others again.
func (p *Pool) takeStaleSenders() (senders []common.Address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := p.config.Now(); now.Sub(p.sweptAt) >= RetryInterval {
		p.sweptAt = now
		p.sweepAccounts(now)
	}
	stale := slices.DeleteFunc(p.table.stale, func(a *account) bool { return len(a.entries) == 0 || a.readHeight == p.payloads.executedHeight })
	p.table.stale = nil
	slices.SortStableFunc(stale, func(a, b *account) int { return cmp.Compare(a.readHeight, b.readHeight) })
	for _, a := range stale[:min(len(stale), MaxSenderReads)] {
		senders = append(senders, a.address)
	}
	return senders
}

// sweepAccounts marks an account with a blocked entry as stale, because blocks show neither a new balance nor a nonce that an authorization has used.
// It also marks one whose submission an authorization or delegated code may have invalidated. The leader drops that without
// a notice, so it would otherwise keep its client waiting, and age until the pool refuses others.
func (p *Pool) sweepAccounts(now time.Time) {
	p.discardEvictionRanks()
	if t := p.table; now.Sub(t.rotatedAt) >= peerLifetime {
		t.wasExecuted, t.rotatedAt = [2]map[uint64]bool{make(map[uint64]bool), t.wasExecuted[0]}, now
	}
	head := p.head.Load()
	for _, e := range slices.Collect(p.table.iterateEntries()) {
		// Execution is about to decide the outcome of an ordered entry.
		if !now.Before(e.expiresAt) && !p.isOrdered(e) {
			p.table.removeEntry(e, fmt.Errorf("%w after %s: nonce %d, sender's next nonce %d, maxFeePerGas %d, base fee %d",
				ErrExpired, submissionLifetime, e.nonce, e.account.Nonce, e.feeCap, head.nextBaseFee))
		}
	}
	for _, a := range p.table.accounts {
		mayBeInvalid := a.IsDelegated || a.readHeight < p.table.authorizationHeight
		if mayBeInvalid && a.hasSubmission() || a.findBlockedNonce(head) <= a.entries[len(a.entries)-1].nonce {
			p.table.stale = append(p.table.stale, a)
		}
	}
}

// markBlockedRelaysStale follows each change of the head. Witnesses time a late entry from the block that makes it valid, and
// RetryInterval exceeds their deadline, so an account that blocks such an entry cannot wait for the next sweep.
func (t *table) markBlockedRelaysStale(head *chainHead, now time.Time) {
	isLate := func(e *Entry) bool { return now.Before(e.lateUntil) }
	t.relayed = slices.DeleteFunc(t.relayed, func(a *account) bool {
		a.isRelayed = slices.ContainsFunc(a.entries, isLate)
		return !a.isRelayed
	})
	for _, a := range t.relayed {
		if slices.ContainsFunc(a.entries[a.findNonce(a.findBlockedNonce(head)):], isLate) {
			t.stale = append(t.stale, a)
		}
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
