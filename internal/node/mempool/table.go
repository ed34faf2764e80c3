package mempool

import (
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Entry is a pooled transaction. Only the embedded transaction and Nonce may be read without the pool's mutex.
type Entry struct {
	*execution.Transaction
	offer
	nonce uint64
	// fingerprint is the key in table.entryByFingerprint.
	fingerprint uint64
	cost        uint256.Int
	// sequence numbers the entries in order of arrival.
	sequence uint64

	// account and quota are nil unless the entry is in the table.
	account *account
	quota   *quota
	// rank orders the entries of quota, in whose heap this one has heapIndex.
	rank      evictionRank
	heapIndex int
	// The entries with one sender and nonce form a circular list, in order of arrival.
	previousVariant, nextVariant *Entry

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
	// age sums the full blocks in which the submission was executable and had to wait, and blockedAge those in which it was not executable.
	age, blockedAge time.Duration
}

// Nonce returns that of the transaction, without following its two pointers.
func (e *Entry) Nonce() uint64 { return e.nonce }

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
	wasExecuted [2]map[uint64]struct{}
	rotatedAt   time.Time
	// stale has the accounts whose state the next ticks read again.
	stale []*account
	// authorizationHeight is that of the last block with an EIP-7702 authorization.
	authorizationHeight protocol.Height
	// relayed has the accounts of Pool.watchRelayedSender.
	relayed []*account
}

func newTable() *table {
	return &table{
		entryByHash:        make(map[common.Hash]*Entry),
		entryByFingerprint: make(map[uint64]*Entry),
		wasExecuted:        [2]map[uint64]struct{}{make(map[uint64]struct{})},
		seed:               maphash.MakeSeed(),
		accountByAddress:   make(map[common.Address]*account),
	}
}

// computeFingerprint needs no mutex.
func (t *table) computeFingerprint(raw []byte) uint64 { return maphash.Bytes(t.seed, raw) }

func (t *table) computeFingerprints(encodings [][]byte) []uint64 {
	fingerprints := make([]uint64, len(encodings))
	for index, raw := range encodings {
		fingerprints[index] = t.computeFingerprint(raw)
	}
	return fingerprints
}

// findEncoding returns nil unless raw is pooled.
func (t *table) findEncoding(raw []byte) *Entry {
	return t.entryByFingerprint[t.computeFingerprint(raw)]
}

func (t *table) isRecentlyExecuted(fingerprint uint64) bool {
	return slices.ContainsFunc(t.wasExecuted[:], func(fingerprints map[uint64]struct{}) bool {
		_, isExecuted := fingerprints[fingerprint]
		return isExecuted
	})
}

func (t *table) markExecuted(fingerprint uint64) { t.wasExecuted[0][fingerprint] = struct{}{} }

// iterateEntries requires that the table does not change meanwhile.
func (t *table) iterateEntries() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, a := range t.accounts {
			for e := range a.iterateEntries() {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// addEntry requires that e has its rank, and the sequence after lastSequence.
func (t *table) addEntry(e *Entry, sender SenderState, charged *quota, now time.Time) {
	a := t.accountByAddress[e.Sender]
	if a == nil {
		a = &account{address: e.Sender, SenderState: sender, advancedAt: now, index: len(t.accounts)}
		t.accountByAddress[e.Sender] = a
		t.accounts = append(t.accounts, a)
	}
	t.lastSequence = e.sequence
	e.setQuota(charged)
	a.addEntry(e)
	t.entryByHash[e.Hash()] = e
	t.entryByFingerprint[e.fingerprint] = e
}

// removeEntry completes the submission of e, if it has one, with outcome.
func (t *table) removeEntry(e *Entry, outcome error) {
	a := e.account
	a.removeEntry(e)
	if len(a.entries) == 0 {
		lastIndex := len(t.accounts) - 1
		last := t.accounts[lastIndex]
		t.accounts[a.index], last.index = last, a.index
		t.accounts = slices.Delete(t.accounts, lastIndex, lastIndex+1)
		delete(t.accountByAddress, a.address)
	}
	delete(t.entryByHash, e.Hash())
	delete(t.entryByFingerprint, e.fingerprint)
	e.setQuota(nil)
	if e.submission != nil {
		e.submission.complete(outcome)
	}
}

// advanceNonce records that every nonce of a below nonce is used, and drops their entries.
func (t *table) advanceNonce(a *account, nonce uint64) {
	a.Nonce = max(a.Nonce, nonce)
	for len(a.entries) > 0 && a.entries[0].nonce < nonce {
		var outcome error
		if used := a.entries[0]; used.submission != nil {
			outcome = fmt.Errorf("%w: another transaction used nonce %d", core.ErrNonceTooLow, used.nonce)
		}
		t.removeEntry(a.entries[0], outcome)
	}
}
