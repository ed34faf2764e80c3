package mempool

import (
	"cmp"
	"math"

	"github.com/holiman/uint256"
)

// nonceChain iterates over the entries of one sender that can execute one after the other.
type nonceChain struct {
	head *chainHead
	// entry is nil after the last one.
	entry *Entry
	// tip is the lowest effective tip, and sequence the highest, of entry and its predecessors in the chain.
	tip      int64
	sequence uint64
	// isRestricted means that only the restriction of delegated senders keeps entry out of a payload.
	isRestricted bool

	account *account
	// following has the account's nonces above entry. balance and chargedBytes count those up to entry.
	following    entryList
	balance      uint256.Int
	chargedBytes int
}

// startChain returns the chain of a from nonce on. Its entries below nonce count as ordered, and use its balance.
func (a *account) startChain(nonce uint64, head *chainHead) nonceChain {
	index := a.entries.findNonce(nonce)
	c := nonceChain{head: head, account: a, following: a.entries[index:], balance: a.Balance, tip: math.MaxInt64}
	for _, ordered := range a.entries[:index] {
		for variant := range ordered.iterateVariants {
			if variant.orderedHeight > ordered.orderedHeight {
				ordered = variant
			}
		}
		c.chargeEntry(ordered)
	}
	c.selectVariant(nonce)
	return c
}

func (c *nonceChain) advance() { c.selectVariant(c.entry.nonce + 1) }

func (c *nonceChain) chargeEntry(e *Entry) {
	deductCost(&c.balance, &e.cost)
	if c.account.IsDelegated {
		c.chargedBytes += CountChargedBytes(e.Transaction)
	}
}

// selectVariant moves to the affordable variant of nonce with the highest tip. One that has waited while execution
// rejected more of the others goes first, so that variants which are never paid cannot exclude it.
// A restricted variant goes last, because witnesses may time one that a payload can hold.
func (c *nonceChain) selectVariant(nonce uint64) {
	c.entry = nil
	if len(c.following) == 0 || c.following[0].nonce != nonce {
		return
	}
	baseFee := c.head.nextBaseFee
	var best *Entry
	for e := range c.following[0].iterateVariants {
		if e.cost.Gt(&c.balance) || e.getTip(baseFee) < 0 {
			continue
		}
		if best == nil || cmp.Or(compareFlags(c.exceedsRestriction(best), c.exceedsRestriction(e)),
			cmp.Compare(e.skippedVariantCount, best.skippedVariantCount), cmp.Compare(e.getTip(baseFee), best.getTip(baseFee))) > 0 {
			best = e
		}
	}
	if c.entry, c.following = best, c.following[1:]; best == nil {
		return
	}
	c.isRestricted = c.exceedsRestriction(best)
	c.chargeEntry(best)
	c.tip, c.sequence = min(c.tip, best.getTip(baseFee)), max(c.sequence, best.sequence)
}

// exceedsRestriction reports whether the restriction of delegated senders excludes e as the next entry.
func (c *nonceChain) exceedsRestriction(e *Entry) bool {
	return c.head.isRestricted && c.account.IsDelegated && c.chargedBytes+CountChargedBytes(e.Transaction) > RestrictedSenderBytes
}

func deductCost(balance, cost *uint256.Int) {
	if _, isNegative := balance.SubOverflow(balance, cost); isNegative {
		balance.Clear()
	}
}
