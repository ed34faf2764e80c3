package mempool

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// View is read access to a pool that does not change. It is valid during a call of Pool.Inspect.
type View struct {
	// Head is the last block that the pool has applied.
	Head     *execution.Block
	Capacity *protocol.Capacity

	pool *Pool
	now  time.Time
}

// Inspect applies the executed blocks, and then runs call under the mutex. An error is a failure to read the chain.
func (p *Pool) Inspect(call func(*View)) error {
	if _, err := p.syncHead(p.directLocks); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	call(&View{Head: p.head.Load().Block, Capacity: p.capacity, pool: p, now: p.config.Now()})
	return nil
}

// ListUnexecuted returns tip and its ancestors above Head in order of height, or false if the pool lacks one of them.
func (v *View) ListUnexecuted(tip *protocol.SealedPayload) (payloads []*protocol.SealedPayload, isComplete bool) {
	for next := tip; next != nil && next.Height > v.Head.Height(); next = v.pool.payloads.findPayload(next.ParentHash) {
		payloads = append(payloads, next)
	}
	slices.Reverse(payloads)
	return payloads, tip.Height == v.Head.Height()+protocol.Height(len(payloads))
}

// GetNetworkHeight returns the height that f+1 validators have executed.
func (v *View) GetNetworkHeight() protocol.Height { return v.pool.config.GetNetworkHeight() }

// FindEncoding returns nil unless raw is pooled.
func (v *View) FindEncoding(raw []byte) *Entry { return v.pool.table.findEncoding(raw) }

// ListEntries returns the result of FindEncoding for each transaction of payload.
func (v *View) ListEntries(payload *protocol.SealedPayload) []*Entry {
	entries := make([]*Entry, len(payload.Transactions))
	for index, fingerprint := range v.pool.listFingerprints(payload) {
		entries[index] = v.pool.table.entryByFingerprint[fingerprint]
	}
	return entries
}

// FindHash returns nil unless the transaction with hash is pooled.
func (v *View) FindHash(hash common.Hash) *Entry { return v.pool.table.entryByHash[hash] }

// GetNonce returns the next nonce of sender at Head, or false if sender has no entry.
func (v *View) GetNonce(sender common.Address) (nonce uint64, isPooled bool) {
	if a := v.pool.table.accountByAddress[sender]; a != nil {
		return a.Nonce, true
	}
	return 0, false
}

// EstimateEntry returns what e will probably use of a block.
func (v *View) EstimateEntry(e *Entry) protocol.Entry { return v.pool.estimateEntry(e) }

// EstimateUnknown returns a guess for a payload entry that is not pooled.
func (v *View) EstimateUnknown(raw []byte) protocol.Entry {
	return v.pool.estimator.overall.describeEntry(&offer{byteCount: len(raw)})
}

// IsLate reports whether a witness holds the leader responsible for e, or for a later nonce of its sender.
func (v *View) IsLate(e *Entry) bool { return e.account.isLateFrom(e.nonce, v.now) }

// SenderForecast is the expected effect of unexecuted payloads on one sender.
type SenderForecast struct {
	// Nonce is the sender's next one, and Cost that of its transactions in those payloads.
	Nonce uint64
	Cost  time.Duration
	// IsUncertain means that Nonce depends on a result that is not known yet.
	IsUncertain bool
}

// NewSchedule returns the entries that can follow the payloads which forecasts describes. It omits uncertain senders
// unless they are late, because a skipped entry costs the leader less than an omitted one.
func (v *View) NewSchedule(forecasts map[common.Address]*SenderForecast) *Schedule {
	return v.pool.newSchedule(func(a *account) (uint64, time.Duration, bool) {
		if forecast := forecasts[a.address]; forecast != nil {
			return max(forecast.Nonce, a.Nonce), forecast.Cost, !forecast.IsUncertain || v.IsLate(a.entries[0])
		}
		return a.Nonce, 0, true
	})
}

// ListRestricted returns each sender's first entry that no payload holds, if it alone exceeds RestrictedSenderBytes
// during a restriction of delegated senders. The result is in order of arrival, and has only the exported fields.
func (v *View) ListRestricted() (restricted []Candidate) {
	head := v.pool.head.Load()
	if !head.isRestricted {
		return nil
	}
	for _, a := range v.pool.table.accounts {
		if !a.IsDelegated {
			continue
		}
		if chain := a.startChain(v.pool.findUnorderedNonce(a), head); chain.entry != nil && CountChargedBytes(chain.entry.Transaction) > RestrictedSenderBytes {
			restricted = append(restricted, Candidate{Entry: chain.entry, Tip: chain.tip, Estimate: v.EstimateEntry(chain.entry)})
		}
	}
	slices.SortFunc(restricted, func(a, b Candidate) int { return int(a.sequence - b.sequence) })
	return restricted
}
