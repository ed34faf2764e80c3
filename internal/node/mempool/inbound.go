package mempool

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// peerLifetime is that of a peer's transaction, and of its mark as late. Each message that repeats the transaction renews it.
	peerLifetime = 5 * time.Second
	// maxPeerNonces bounds how far a peer's nonces run ahead of this node's execution, which may be behind the peer's.
	maxPeerNonces = 2 * MaxSenderNonces
)

// Received is a transaction that a validator has forwarded or relayed.
type Received struct {
	*Entry
	Source
}

// Source is the way in which a validator has sent a transaction.
type Source struct {
	From      quorum.ValidatorIndex
	IsRelayed bool
}

// RenewPooled renews those of encodings that are pooled, and returns the indexes of those that need validation.
// getSource takes an index of encodings.
func (p *Pool) RenewPooled(encodings [][]byte, getSource func(index int) Source) (missing []int) {
	return p.renewPooled(p.peerLocks, encodings, getSource)
}

// RenewQueued is RenewPooled for a validation worker, which must not wait behind the messages of all peers.
func (p *Pool) RenewQueued(encodings [][]byte, getSource func(index int) Source) (missing []int) {
	return p.renewPooled(p.validationLocks, encodings, getSource)
}

func (p *Pool) renewPooled(locks poolLocks, encodings [][]byte, getSource func(index int) Source) (missing []int) {
	fingerprints, missing := p.table.computeFingerprints(encodings), make([]int, 0, len(encodings))
	locks.table.Lock()
	defer locks.table.Unlock()
	now := p.config.Now()
	for index, fingerprint := range fingerprints {
		e := p.table.entryByFingerprint[fingerprint]
		if e == nil {
			if !p.table.isRecentlyExecuted(fingerprint) {
				missing = append(missing, index)
			}
		} else if source := getSource(index); p.isPeer(source.From) {
			p.renewEntry(e, source, now)
		}
	}
	return missing
}

// isPeer is false only if the epoch has changed since a message of from arrived.
func (p *Pool) isPeer(from quorum.ValidatorIndex) bool { return int(from) < len(p.peers) }

func (p *Pool) renewEntry(e *Entry, source Source, now time.Time) {
	until := now.Add(peerLifetime)
	if e.expiresAt.Before(until) {
		e.expiresAt = until
	}
	if !source.IsRelayed {
		return
	}
	a, witness, wasLate := e.account, p.peers[source.From], now.Before(e.lateUntil)
	e.lateUntil = until
	a.recordLateEntry(e, now)
	p.watchRelayedSender(a, witness, now)
	if !wasLate && e.rank.isBlocked && a.readHeight < p.payloads.executedHeight { // The witness may have seen a transfer that funds the sender.
		p.table.chargeRead(a, now)
	}
	// Otherwise a liar that has sent e first could evict it by filling its own quota, while honest witnesses time it.
	if e.submission == nil && witness.weight+ComputeWeight(e.Raw) < e.quota.weight {
		e.setQuota(witness)
	}
}

// PeekTransaction returns the effective tip and the nonce that an unvalidated transaction claims. It takes no lock.
func (p *Pool) PeekTransaction(raw []byte) (tip int64, nonce uint64) {
	var baseFee int64
	if head := p.head.Load(); head != nil {
		baseFee = head.nextBaseFee
	}
	offered, nonce := peekOffer(raw)
	return offered.getTip(baseFee), nonce
}

// AdmitReceived adds those of batch that may become executable, as far as their peers' quotas allow. A refusal gets no
// reply, because the peer retries. An error is a failure to read the chain.
func (p *Pool) AdmitReceived(batch []Received) error {
	addresses := make([]common.Address, len(batch))
	for index, received := range batch {
		addresses[index] = received.Sender
	}
	return p.accessSenders(p.validationLocks, addresses, func(senders []SenderState) error {
		now := p.config.Now()
		for index, received := range batch {
			p.admitFromPeer(received, senders[index], now)
		}
		return nil
	})
}

func (p *Pool) admitFromPeer(received Received, sender SenderState, now time.Time) {
	// A witness may already have executed the transfer that funds the sender.
	if err := CheckSender(received.Entry, sender); err != nil && (!received.IsRelayed || !errors.Is(err, core.ErrInsufficientFunds)) {
		return
	}
	// No honest peer holds a transaction that is underpriced at every base fee, and its sender would need no funds.
	if !p.isPeer(received.From) || received.nonce-sender.Nonce >= maxPeerNonces || uint64(received.feeCap) < p.capacity.Rules.MinBaseFee {
		return
	}
	e := p.table.entryByHash[received.Hash()]
	if e == nil {
		if e = received.Entry; p.insertEntry(e, sender, p.peers[received.From], now) != nil {
			return
		}
	}
	p.renewEntry(e, received.Source, now)
}
