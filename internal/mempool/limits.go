package mempool

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
)

const (
	// maxSenderNonces bounds how far a sender's nonces run ahead of execution. It covers two seconds
	// of a key that sends 2,000 transactions a second.
	maxSenderNonces = 4096
	maxSenderBytes  = 4 << 20
	// priorityNonceCount is the number of each sender's next nonces that may use the second half of
	// an origin's capacity. So hot senders cannot fill the pool, and a gap can always be closed.
	priorityNonceCount = 16

	// maxOriginEntries and maxOriginBytes bound the transactions from local clients, and those from each peer.
	maxOriginEntries = 32768
	maxOriginBytes   = 32 << 20
	// Once the pool holds sharedEntries or sharedBytes, a peer may use only 1/n of them. So lying
	// peers cannot exclude an honest one, and forwarded transactions take at most twice these limits.
	sharedEntries = 65536
	sharedBytes   = 64 << 20

	// maxQueuedAdmissions is about 0.4 s of sender recovery and state reads on one core.
	maxQueuedAdmissions = 4096

	submissionLifetime = 2 * time.Minute
	// forwardedLifetime is renewed by each retry of the entry node.
	forwardedLifetime = 5 * time.Second
	// minEvictionAge is the age from which an unordered transaction yields its capacity to a new one.
	minEvictionAge = 3 * time.Second
)

var (
	errPoolFull           = fmt.Errorf("%w: it is full", ErrOverloaded)
	errAdmissionQueueFull = fmt.Errorf("%w: %d transactions wait for validation", ErrOverloaded, maxQueuedAdmissions)
	errEvicted            = fmt.Errorf("%w: the transaction was evicted after %s without being ordered", ErrOverloaded, minEvictionAge)
)

// usage is an amount of pool capacity.
type usage struct{ entryCount, byteCount int }

func (u usage) add(other usage) usage {
	return usage{u.entryCount + other.entryCount, u.byteCount + other.byteCount}
}

func (u usage) subtract(other usage) usage {
	return usage{u.entryCount - other.entryCount, u.byteCount - other.byteCount}
}

func (u usage) divide(divisor int) usage { return usage{u.entryCount / divisor, u.byteCount / divisor} }

func (u usage) isWithin(limit usage) bool {
	return u.entryCount <= limit.entryCount && u.byteCount <= limit.byteCount
}

// checkSenderLimits takes a transaction's distance from the sender's executed nonce, and the size of
// the sender's pooled transactions including it.
func checkSenderLimits(nonceOffset uint64, senderBytes int) error {
	if nonceOffset >= maxSenderNonces {
		return fmt.Errorf("%w: %w: it is %d above the sender's next nonce, the limit is %d", ErrOverloaded, core.ErrNonceTooHigh, nonceOffset, maxSenderNonces-1)
	}
	if nonceOffset >= priorityNonceCount && senderBytes > maxSenderBytes {
		return fmt.Errorf("%w: %w: the sender's transactions exceed %d bytes", ErrOverloaded, txpool.ErrAccountLimitExceeded, maxSenderBytes)
	}
	return nil
}

func (t *table) hasCapacity(origin *origin, required usage, hasPriority bool) bool {
	limit := t.originLimit
	if !hasPriority {
		limit = limit.divide(2)
	}
	originUsage := origin.usage.add(required)
	return originUsage.isWithin(limit) &&
		(origin.isLocal || t.usage.add(required).isWithin(t.sharedLimit) || originUsage.isWithin(t.sharedLimit.divide(len(t.origins))))
}

// reserveCapacity evicts the old entries of origin until required fits. Without eviction,
// transactions behind nonce gaps would keep the pool full long after an overload. It renews the
// entry of a sender whose nonce is advancing: evicting it would block all of its later nonces.
func (p *Pool) reserveCapacity(origin *origin, required usage, hasPriority bool) error {
	for !p.table.hasCapacity(origin, required, hasPriority) {
		oldest := p.findUnorderedEntry(origin, minEvictionAge)
		if oldest == nil {
			return errPoolFull
		}
		if oldest.renewedNonce == oldest.account.nonce {
			p.table.removeEntry(oldest, errEvicted)
		} else {
			p.table.setOrigin(oldest, origin, p.getTime())
		}
	}
	return nil
}

func (p *Pool) expireEntries() {
	for _, origin := range p.table.origins {
		lifetime := forwardedLifetime
		if origin.isLocal {
			lifetime = submissionLifetime
		}
		for expired := p.findUnorderedEntry(origin, lifetime); expired != nil; expired = p.findUnorderedEntry(origin, lifetime) {
			p.table.removeEntry(expired, fmt.Errorf("%w after %s: nonce %d, sender's next nonce %d, maxFeePerGas %s, base fee %s",
				ErrExpired, lifetime, expired.Nonce(), expired.account.nonce, expired.GasFeeCap(), p.head.Load().nextBaseFee))
		}
	}
}

// findUnorderedEntry returns the oldest entry of origin if it has reached minAge. It renews local
// entries that a payload holds, because execution is about to decide their outcome.
func (p *Pool) findUnorderedEntry(origin *origin, minAge time.Duration) *entry {
	now := p.getTime()
	for {
		oldest := getFirstEntry(&origin.entries)
		if oldest == nil || now.Sub(oldest.renewedAt) < minAge {
			return nil
		}
		if !origin.isLocal || !p.payloads.containsTransaction(oldest.fingerprint) {
			return oldest
		}
		p.table.setOrigin(oldest, origin, now)
	}
}
