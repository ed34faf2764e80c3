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
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Entry is a pooled transaction. Only the embedded transaction may be read without the pool's mutex.
type Entry struct {
	*execution.Transaction
	offer
	nonce uint64
	cost  uint256.Int
	// sequence numbers the entries in order of arrival.
	sequence uint64

	// account and quota are nil unless the entry is in the table.
	account   *account
	quota     *quota
	expiresAt time.Time
	// lateUntil is peerLifetime after a witness last relayed the entry.
	lateUntil time.Time
	// orderedHeight is that of the last payload that holds the entry. Once the head reaches it, the entry waits again.
	orderedHeight protocol.Height
	// wasDeferred means that a block of this leader has held the entry without executing it.
	wasDeferred bool
	// skippedVariantCount counts the variants from other origins that execution has rejected while the entry waited.
	skippedVariantCount int

	// submission is nil unless this node is the entry node.
	submission *Submission
	// age sums the full blocks in which the submission was executable and had to wait.
	age time.Duration
}

// account exists while its sender has an entry.
type account struct {
	address common.Address
	// Nonce follows executed transactions. It can lag after an EIP-7702 authorization until the next state read.
	// Until then, Balance counts the highest cost of each executed transaction, and no income.
	SenderState
	// readHeight is that of the last state read.
	readHeight protocol.Height
	// entries is sorted by nonce and sequence. Peers can add several variants for one nonce: if the leader kept
	// only one, a sender could show the witnesses another with a higher tip.
	entries []*Entry
	// advancedAt is the time of the first entry, or of the last executed transaction.
	advancedAt time.Time
	// index is the account's index in table.accounts.
	index int
	// isRelayed means that the account is in table.relayed.
	isRelayed bool
}

// findNonce returns the index of the first entry with at least nonce.
func (a *account) findNonce(nonce uint64) int {
	return sort.Search(len(a.entries), func(index int) bool { return a.entries[index].nonce >= nonce })
}

// findHigherNonce returns the index of the first entry above nonce, which may be math.MaxUint64.
func (a *account) findHigherNonce(nonce uint64) int {
	return sort.Search(len(a.entries), func(index int) bool { return a.entries[index].nonce > nonce })
}

func (a *account) hasSubmission() bool {
	return slices.ContainsFunc(a.entries, func(e *Entry) bool { return e.submission != nil })
}

// table indexes the entries.
type table struct {
	entryByHash map[common.Hash]*Entry
	// entryByFingerprint is keyed by a hash of the encoding that is much faster than Keccak. Its seed
	// is secret, and a collision would only delay a transaction.
	entryByFingerprint map[uint64]*Entry
	seed               maphash.Seed
	accountByAddress   map[common.Address]*account
	accounts           []*account
	lastSequence       uint64
	// wasExecuted has the fingerprints of the transactions that were executed since rotatedAt, and then of those in the peerLifetime before it.
	// Slower peers still send these, and copies of them may await validation.
	wasExecuted [2]map[uint64]bool
	rotatedAt   time.Time
	// stale has the accounts whose state the next tick reads again.
	stale []*account
	// authorizationHeight is that of the last block with an EIP-7702 authorization.
	authorizationHeight protocol.Height
	// relayed has each account with a late entry, and until the next block those that no longer have one.
	relayed []*account
}

func newTable() *table {
	return &table{
		entryByHash:        make(map[common.Hash]*Entry),
		entryByFingerprint: make(map[uint64]*Entry),
		wasExecuted:        [2]map[uint64]bool{make(map[uint64]bool)},
		seed:               maphash.MakeSeed(),
		accountByAddress:   make(map[common.Address]*account),
	}
}

// findEncoding returns nil unless raw is pooled.
func (t *table) findEncoding(raw []byte) *Entry {
	return t.entryByFingerprint[maphash.Bytes(t.seed, raw)]
}

func (t *table) isRecentlyExecuted(raw []byte) bool {
	fingerprint := maphash.Bytes(t.seed, raw)
	return t.wasExecuted[0][fingerprint] || t.wasExecuted[1][fingerprint]
}

func (t *table) markExecuted(raw []byte) { t.wasExecuted[0][maphash.Bytes(t.seed, raw)] = true }

// listVariants returns the entries of sender with nonce. A change of the table invalidates the result.
func (t *table) listVariants(sender common.Address, nonce uint64) []*Entry {
	if a := t.accountByAddress[sender]; a != nil {
		return a.entries[a.findNonce(nonce):a.findHigherNonce(nonce)]
	}
	return nil
}

// iterateEntries requires that the table does not change meanwhile.
func (t *table) iterateEntries() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, a := range t.accounts {
			for _, e := range a.entries {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (t *table) addEntry(e *Entry, sender SenderState, charged *quota, now time.Time) {
	a := t.accountByAddress[e.Sender]
	if a == nil {
		a = &account{address: e.Sender, SenderState: sender, advancedAt: now, index: len(t.accounts)}
		t.accountByAddress[e.Sender] = a
		t.accounts = append(t.accounts, a)
	}
	t.lastSequence++
	e.account, e.sequence = a, t.lastSequence
	e.setQuota(charged)
	a.entries = slices.Insert(a.entries, a.findHigherNonce(e.nonce), e)
	t.entryByHash[e.Hash()] = e
	t.entryByFingerprint[maphash.Bytes(t.seed, e.Raw)] = e
}

// removeEntry completes the submission of e, if it has one, with outcome.
func (t *table) removeEntry(e *Entry, outcome error) {
	a := e.account
	index, _ := slices.BinarySearchFunc(a.entries, e, func(a, b *Entry) int {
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
	e.account = nil
	e.setQuota(nil)
	if e.submission != nil {
		e.submission.complete(outcome)
	}
}

// advanceNonce records that every nonce of a below nonce is used, and drops their entries.
func (t *table) advanceNonce(a *account, nonce uint64) {
	a.Nonce = max(a.Nonce, nonce)
	for len(a.entries) > 0 && a.entries[0].nonce < nonce {
		t.removeEntry(a.entries[0], fmt.Errorf("%w: another transaction used nonce %d", core.ErrNonceTooLow, a.entries[0].nonce))
	}
}
