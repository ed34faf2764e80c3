package mempool

import (
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/protocol"
)

// account exists while its sender has an entry.
type account struct {
	address common.Address
	// Nonce follows executed transactions. It can lag after an EIP-7702 authorization until the next state read.
	// Until then, Balance counts the highest cost of each executed transaction, and no income.
	SenderState
	// readHeight is that of the last state read.
	readHeight protocol.Height
	// entries has the oldest variant of each nonce, so at most maxPeerNonces. Peers can add any number of variants: if the
	// leader kept only one, a sender could show the witnesses another with a higher tip.
	entries entryList
	// submissions has the entries of this node's clients, and submittedCost the sum of their costs.
	submissions   entryList
	submittedCost uint256.Int
	// advancedAt is the time of the first entry, or of the last executed transaction.
	advancedAt time.Time
	// index is the account's index in table.accounts.
	index int
	// isStale means that the account is in table.stale.
	isStale bool
	// No entry is late above lateNonce, or after lateUntil. Each sweep makes both exact.
	lateNonce uint64
	lateUntil time.Time
	// witness pays for the state reads up to witnessHeight. It is nil unless the account is in table.relayed.
	witness       *quota
	witnessHeight protocol.Height
}

// entryList has distinct nonces, in ascending order.
type entryList []*Entry

// findNonce returns the index of the first entry with at least nonce.
func (l entryList) findNonce(nonce uint64) int {
	return sort.Search(len(l), func(index int) bool { return l[index].nonce >= nonce })
}

// findEntry returns nil unless an entry has nonce.
func (l entryList) findEntry(nonce uint64) *Entry {
	if index := l.findNonce(nonce); index < len(l) && l[index].nonce == nonce {
		return l[index]
	}
	return nil
}

// deleteIndex takes constant time for the first entry, which is the one that executes.
func (l entryList) deleteIndex(index int) entryList {
	if index > 0 {
		return slices.Delete(l, index, index+1)
	}
	l[0] = nil
	return l[1:]
}

func (a *account) getLastNonce() uint64 { return a.entries[len(a.entries)-1].nonce }

// findVariant returns the oldest entry with nonce, or nil. a may be nil.
func (a *account) findVariant(nonce uint64) *Entry {
	if a == nil {
		return nil
	}
	return a.entries.findEntry(nonce)
}

// findMissingNonce returns the first nonce without an entry, from nonce on. a may be nil.
func (a *account) findMissingNonce(nonce uint64) uint64 {
	if a == nil {
		return nonce
	}
	following := a.entries[a.entries.findNonce(nonce):]
	return nonce + uint64(sort.Search(len(following), func(index int) bool { return following[index].nonce != nonce+uint64(index) }))
}

// iterateVariants yields the entries with the sender and nonce of e, in order of arrival if e is the oldest.
func (e *Entry) iterateVariants(yield func(*Entry) bool) {
	for variant := e; yield(variant) && variant.nextVariant != e; {
		variant = variant.nextVariant
	}
}

// iterateEntries yields all entries, in order of nonce and arrival. The account must not change meanwhile.
func (a *account) iterateEntries() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, oldest := range a.entries {
			for e := range oldest.iterateVariants {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (a *account) addEntry(e *Entry) {
	e.account = a
	if oldest := a.findVariant(e.nonce); oldest != nil {
		e.previousVariant, e.nextVariant = oldest.previousVariant, oldest
		e.previousVariant.nextVariant, oldest.previousVariant = e, e
		return
	}
	e.previousVariant, e.nextVariant = e, e
	a.entries = slices.Insert(a.entries, a.entries.findNonce(e.nonce), e)
}

func (a *account) addSubmission(e *Entry) {
	a.submissions = slices.Insert(a.submissions, a.submissions.findNonce(e.nonce), e)
	a.submittedCost.Add(&a.submittedCost, &e.cost)
}

func (a *account) removeEntry(e *Entry) {
	if index := a.entries.findNonce(e.nonce); e.nextVariant == e {
		a.entries = a.entries.deleteIndex(index)
	} else if a.entries[index] == e {
		a.entries[index] = e.nextVariant
	}
	e.previousVariant.nextVariant, e.nextVariant.previousVariant = e.nextVariant, e.previousVariant
	e.account, e.previousVariant, e.nextVariant = nil, nil, nil
	if e.submission != nil {
		a.submissions = a.submissions.deleteIndex(a.submissions.findNonce(e.nonce))
		a.submittedCost.Sub(&a.submittedCost, &e.cost)
	}
}

// recordLateEntry follows a change of e.lateUntil.
func (a *account) recordLateEntry(e *Entry, now time.Time) {
	if !now.Before(a.lateUntil) {
		a.lateNonce = 0
	}
	a.lateNonce = max(a.lateNonce, e.nonce)
	if a.lateUntil.Before(e.lateUntil) {
		a.lateUntil = e.lateUntil
	}
}

// isLateFrom reports whether an entry with at least nonce is late, or was late at the last sweep.
func (a *account) isLateFrom(nonce uint64, now time.Time) bool {
	return nonce <= a.lateNonce && now.Before(a.lateUntil)
}
