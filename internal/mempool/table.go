package mempool

import (
	"container/list"
	"fmt"
	"math"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// entry is a pooled transaction.
type entry struct {
	*execution.Transaction
	hash        common.Hash
	cost        *big.Int
	fingerprint fingerprint
	// waitingSince is the time of the submission. For a forwarded entry it relies on the entry node's claim.
	waitingSince time.Time

	account       *account
	origin        *origin
	originElement *list.Element
	renewedAt     time.Time
	// renewedNonce is account.nonce at renewedAt.
	renewedNonce uint64

	// The remaining fields are set only if origin is local.
	submission *Submission
	// submittedHeight is the finalized height at the admission of submission.
	submittedHeight protocol.Height
	// forwardElement is in table.unsent or table.sent.
	forwardElement *list.Element
	sentAt         time.Time
	// sentHeight is the highest proposed height at sentAt.
	sentHeight protocol.Height
}

func (e *entry) measureUsage() usage { return usage{entryCount: 1, byteCount: len(e.Raw)} }

// getFirstEntry returns nil if entries is empty.
func getFirstEntry(entries *list.List) *entry {
	if element := entries.Front(); element != nil {
		return element.Value.(*entry)
	}
	return nil
}

// account exists while its sender has an entry.
type account struct {
	address common.Address
	// nonce is the sender's next nonce in executed state. It can lag after an EIP-7702
	// authorization, until a retry reads the state again.
	nonce        uint64
	entryByNonce map[uint64]*entry
	totalCost    big.Int
	totalBytes   int
	queueElement *list.Element
	// observedNonce is the value of nonce that retries have seen since observedAt.
	observedNonce uint64
	observedAt    time.Time
}

// findNonceFrom returns the lowest pooled nonce that is at least first, or math.MaxUint64.
func (a *account) findNonceFrom(first uint64) uint64 {
	lowest := uint64(math.MaxUint64)
	for nonce := range a.entryByNonce {
		if nonce >= first {
			lowest = min(lowest, nonce)
		}
	}
	return lowest
}

func (a *account) hasLeadingGap() bool { return a.entryByNonce[a.nonce] == nil }

// origin is a source that is charged for entries: the local clients, or one forwarding peer.
type origin struct {
	isLocal bool
	usage   usage
	// entries is ordered by renewedAt.
	entries list.List
}

// table indexes the entries. Each update takes constant time per entry that it changes.
type table struct {
	entryByHash        map[common.Hash]*entry
	entryByFingerprint map[fingerprint]*entry
	accounts           map[common.Address]*account
	// accountQueue holds the accounts in the order in which a proposal serves them.
	accountQueue list.List
	// origins is indexed by validator, and never resized.
	origins []*origin
	// unsent and sent partition the local entries. sent is ordered by sentAt.
	unsent, sent list.List

	usage, originLimit, sharedLimit usage
}

func newTable(validatorCount int, self quorum.ValidatorIndex) *table {
	t := &table{
		entryByHash:        make(map[common.Hash]*entry),
		entryByFingerprint: make(map[fingerprint]*entry),
		accounts:           make(map[common.Address]*account),
		originLimit:        usage{maxOriginEntries, maxOriginBytes},
		sharedLimit:        usage{sharedEntries, sharedBytes},
	}
	for index := range validatorCount {
		t.origins = append(t.origins, &origin{isLocal: index == int(self)})
	}
	return t
}

func (t *table) getEntry(sender common.Address, nonce uint64) *entry {
	if account := t.accounts[sender]; account != nil {
		return account.entryByNonce[nonce]
	}
	return nil
}

// sumOtherEntries returns the cost and size of the entries of sender except excluded, which may be nil.
func (t *table) sumOtherEntries(sender common.Address, excluded *entry) (cost *big.Int, byteCount int) {
	cost = new(big.Int)
	if account := t.accounts[sender]; account != nil {
		cost, byteCount = cost.Set(&account.totalCost), account.totalBytes
	}
	if excluded != nil {
		return cost.Sub(cost, excluded.cost), byteCount - len(excluded.Raw)
	}
	return cost, byteCount
}

// addEntry requires that the sender and nonce of e are vacant.
func (t *table) addEntry(e *entry, senderNonce uint64, origin *origin, now time.Time) {
	if e.account = t.accounts[e.Sender]; e.account == nil {
		e.account = &account{address: e.Sender, nonce: senderNonce, observedNonce: senderNonce, observedAt: now, entryByNonce: make(map[uint64]*entry)}
		e.account.queueElement = t.accountQueue.PushBack(e.account)
		t.accounts[e.Sender] = e.account
	}
	e.account.entryByNonce[e.Nonce()] = e
	e.account.totalCost.Add(&e.account.totalCost, e.cost)
	e.account.totalBytes += len(e.Raw)
	t.entryByHash[e.hash], t.entryByFingerprint[e.fingerprint] = e, e
	t.setOrigin(e, origin, now)
}

// setOrigin charges e to origin and restarts its lifetime.
func (t *table) setOrigin(e *entry, origin *origin, now time.Time) {
	if e.origin != nil {
		t.releaseCapacity(e)
	}
	e.origin, e.originElement, e.renewedAt, e.renewedNonce = origin, origin.entries.PushBack(e), now, e.account.nonce
	origin.usage, t.usage = origin.usage.add(e.measureUsage()), t.usage.add(e.measureUsage())
}

func (t *table) releaseCapacity(e *entry) {
	e.origin.entries.Remove(e.originElement)
	e.origin.usage, t.usage = e.origin.usage.subtract(e.measureUsage()), t.usage.subtract(e.measureUsage())
}

// removeEntry completes the submission of e, if it has one, with outcome.
func (t *table) removeEntry(e *entry, outcome error) {
	t.releaseCapacity(e)
	delete(t.entryByHash, e.hash)
	delete(t.entryByFingerprint, e.fingerprint)
	delete(e.account.entryByNonce, e.Nonce())
	e.account.totalCost.Sub(&e.account.totalCost, e.cost)
	e.account.totalBytes -= len(e.Raw)
	if len(e.account.entryByNonce) == 0 {
		delete(t.accounts, e.Sender)
		t.accountQueue.Remove(e.account.queueElement)
	}
	if e.submission != nil {
		t.unlinkForwardElement(e)
		e.submission.complete(outcome)
	}
}

// advanceNonce records that every nonce of sender below nonce is used, and drops their entries.
func (t *table) advanceNonce(sender common.Address, nonce uint64) {
	account := t.accounts[sender]
	for ; account != nil && account.nonce < nonce; account.nonce++ {
		if e := account.entryByNonce[account.nonce]; e != nil {
			t.removeEntry(e, fmt.Errorf("%w: another transaction used nonce %d", core.ErrNonceTooLow, account.nonce))
		}
	}
}

// markSent moves the local entry e to the back of sent.
func (t *table) markSent(e *entry, now time.Time, proposedHeight protocol.Height) {
	t.unlinkForwardElement(e)
	e.forwardElement, e.sentAt, e.sentHeight = t.sent.PushBack(e), now, proposedHeight
}

func (t *table) unlinkForwardElement(e *entry) {
	// Remove ignores an element of another list.
	t.unsent.Remove(e.forwardElement)
	t.sent.Remove(e.forwardElement)
}
