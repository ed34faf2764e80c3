package mempool

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/google/btree"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// entry is a pooled transaction.
type entry struct {
	*execution.Transaction
	offer
	nonce uint64
	cost  uint256.Int
	// sequence numbers the entries in order of arrival.
	sequence uint64

	// account is nil unless the entry is in the table.
	account *account
	// quota is charged for the entry, and origin was at its arrival.
	quota, origin *quota
	expiresAt     time.Time
	// rank dates from the last sweep, or from admission.
	rank rank
	// orderedHeight is that of the last payload that holds the entry. Once the head reaches it, the entry is queued again.
	orderedHeight protocol.Height
	// wasDeferred means that a block has held the entry without executing it.
	wasDeferred bool
	// promotedHeight is that of the last proposal of this validator that holds the entry in its arrival share.
	promotedHeight protocol.Height
	promotedClass  sizeClass
	// hasLackedRoom means that the remaining gas or bytes of a proposal of this validator were too few for the entry.
	hasLackedRoom bool
	// skippedVariantCount counts the variants from other origins that execution has rejected while the entry waited.
	skippedVariantCount int

	// submission is nil unless this node is the entry node.
	submission              *Submission
	wasAdmittedInCongestion bool
	// late is nil unless a validator has declared the entry late.
	late *lateState
}

// account exists while its sender has an entry.
type account struct {
	address common.Address
	// nonce follows executed transactions. It can lag after an EIP-7702 authorization until the next state read.
	// Until then, balance counts the highest cost of each executed transaction, and no income.
	senderState
	// readHeight is that of the last state read. isStale means that execution has rejected an entry since.
	readHeight protocol.Height
	isStale    bool
	// entries is sorted by nonce and sequence. Peers can add several variants for one nonce: if the leader kept
	// only one, a sender could show the voters another that the leader has no excuse to omit.
	entries []*entry
	// advancedAt is the time of the first entry, or of the last executed transaction.
	advancedAt time.Time
	// turnSequence is table.lastSequence at the last executed transaction. The age of a long entry counts from it.
	turnSequence uint64
	// index is the account's index in table.accounts.
	index int
	// isTimed means that table.timed has the account.
	isTimed bool
	// selectionNumber is that of the last selection that ranked the entries.
	selectionNumber uint64
}

// findNonce returns the index of the first entry with at least nonce.
func (a *account) findNonce(nonce uint64) int {
	return sort.Search(len(a.entries), func(index int) bool { return a.entries[index].nonce >= nonce })
}

// findHigherNonce returns the index of the first entry above nonce, which may be math.MaxUint64.
func (a *account) findHigherNonce(nonce uint64) int {
	return sort.Search(len(a.entries), func(index int) bool { return a.entries[index].nonce > nonce })
}

// table indexes the entries.
type table struct {
	entryByHash map[common.Hash]*entry
	// entryByFingerprint is keyed by a hash of the encoding that is much faster than Keccak. Its seed
	// is secret, and a collision would only delay a transaction.
	entryByFingerprint map[uint64]*entry
	seed               maphash.Seed
	accountByAddress   map[common.Address]*account
	accounts           []*account
	lastSequence       uint64
	// byTipCap has the highest tipCap first, and equal ones in order of arrival.
	byTipCap, byArrival *btree.BTreeG[*entry]
	// timed has the accounts that every sweep visits: those with a submission or a late entry, and stale ones.
	timed []*account
}

func newTable() *table {
	const degree = 16
	return &table{
		byTipCap: btree.NewG(degree, func(a, b *entry) bool {
			return a.tipCap > b.tipCap || (a.tipCap == b.tipCap && a.sequence < b.sequence)
		}),
		byArrival:          btree.NewG(degree, func(a, b *entry) bool { return a.sequence < b.sequence }),
		entryByHash:        make(map[common.Hash]*entry),
		entryByFingerprint: make(map[uint64]*entry),
		seed:               maphash.MakeSeed(),
		accountByAddress:   make(map[common.Address]*account),
	}
}

// findEncoding returns nil unless raw is pooled.
func (t *table) findEncoding(raw []byte) *entry {
	return t.entryByFingerprint[maphash.Bytes(t.seed, raw)]
}

// listVariants returns the entries of sender with nonce. A change of the table invalidates the result.
func (t *table) listVariants(sender common.Address, nonce uint64) []*entry {
	if a := t.accountByAddress[sender]; a != nil {
		return a.entries[a.findNonce(nonce):a.findHigherNonce(nonce)]
	}
	return nil
}

// iterateEntries requires that the table does not change meanwhile.
func (t *table) iterateEntries() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, a := range t.accounts {
			for _, e := range a.entries {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (t *table) addEntry(e *entry, sender senderState, charged *quota, now time.Time) {
	a := t.accountByAddress[e.Sender]
	if a == nil {
		a = &account{address: e.Sender, senderState: sender, advancedAt: now, index: len(t.accounts)}
		t.accountByAddress[e.Sender], t.accounts = a, append(t.accounts, a)
	}
	t.lastSequence++
	e.account, e.sequence, e.origin = a, t.lastSequence, charged
	e.rank.sequence = e.sequence
	e.setQuota(charged)
	t.byTipCap.ReplaceOrInsert(e)
	t.byArrival.ReplaceOrInsert(e)
	a.entries = slices.Insert(a.entries, a.findHigherNonce(e.nonce), e)
	t.entryByHash[e.Hash()], t.entryByFingerprint[maphash.Bytes(t.seed, e.Raw)] = e, e
}

func (t *table) markTimed(a *account) {
	if !a.isTimed {
		a.isTimed, t.timed = true, append(t.timed, a)
	}
}

// removeEntry completes the submission of e, if it has one, with outcome.
func (t *table) removeEntry(e *entry, outcome error) {
	a := e.account
	index, _ := slices.BinarySearchFunc(a.entries, e, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.nonce, b.nonce), cmp.Compare(a.sequence, b.sequence))
	})
	if index == 0 {
		a.entries[0], a.entries = nil, a.entries[1:]
	} else {
		a.entries = slices.Delete(a.entries, index, index+1)
	}
	if len(a.entries) == 0 {
		lastIndex := len(t.accounts) - 1
		last := t.accounts[lastIndex]
		t.accounts[a.index], last.index = last, a.index
		t.accounts = slices.Delete(t.accounts, lastIndex, lastIndex+1)
		delete(t.accountByAddress, a.address)
	}
	delete(t.entryByHash, e.Hash())
	delete(t.entryByFingerprint, maphash.Bytes(t.seed, e.Raw))
	t.byTipCap.Delete(e)
	t.byArrival.Delete(e)
	e.account = nil
	e.setQuota(nil)
	if e.submission != nil {
		e.submission.complete(outcome)
	}
}

// advanceNonce records that every nonce of a below nonce is used, and drops their entries.
func (t *table) advanceNonce(a *account, nonce uint64, now time.Time) {
	a.nonce = max(a.nonce, nonce)
	conflicting := slices.Clone(a.entries[:a.findNonce(nonce)])
	for _, e := range conflicting {
		e.chargeConflict(now)
		t.removeEntry(e, fmt.Errorf("%w: another transaction used nonce %d", core.ErrNonceTooLow, e.nonce))
	}
	if len(conflicting) > 0 {
		for _, e := range a.entries {
			e.resetWaits() // The leader may hold other variants, which the sender can afford only one at a time.
		}
	}
}
