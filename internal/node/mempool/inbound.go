package mempool

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// peerLifetime is that of a peer's transaction, and of its mark as late. Each message that repeats the transaction renews it.
const peerLifetime = 5 * time.Second

// Received is a transaction that a validator has forwarded or relayed.
type Received struct {
	*Entry
	From      quorum.ValidatorIndex
	IsRelayed bool
}

// RenewPooled renews those of encodings that are pooled, and returns the indexes of those that need validation.
func (p *Pool) RenewPooled(encodings [][]byte, isRelayed bool) (missing []int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.config.Now()
	for index, raw := range encodings {
		e := p.table.findEncoding(raw)
		if e == nil {
			if !p.table.isRecentlyExecuted(raw) {
				missing = append(missing, index)
			}
			continue
		}
		if isRelayed && !now.Before(e.lateUntil) { // The witness may have seen a transfer that funds the sender.
			p.table.stale = append(p.table.stale, e.account)
		}
		p.table.renewEntry(e, isRelayed, now)
	}
	return missing
}

func (t *table) renewEntry(e *Entry, isRelayed bool, now time.Time) {
	until := now.Add(peerLifetime)
	if e.expiresAt.Before(until) {
		e.expiresAt = until
	}
	if isRelayed {
		e.lateUntil = until
		if !e.account.isRelayed {
			e.account.isRelayed, t.relayed = true, append(t.relayed, e.account)
		}
	}
}

// NewOutbidTest returns a function that reports whether an unvalidated transaction claims a higher tip than
// half of the work of the recent full blocks paid. Without such blocks it is always false.
func (p *Pool) NewOutbidTest() func(raw []byte) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.congestion.hasFullBlock() {
		return func([]byte) bool { return false }
	}
	medianTip, baseFee := p.congestion.findTip(2), p.head.Load().nextBaseFee
	return func(raw []byte) bool {
		offered, _ := peekOffer(raw)
		return offered.getTip(baseFee) > medianTip
	}
}

// AdmitReceived adds those of batch that may become executable, as far as their peers' quotas allow. A refusal gets no
// reply, because the peer retries. An error is a failure to read the chain.
func (p *Pool) AdmitReceived(batch []Received) error {
	addresses := make([]common.Address, len(batch))
	for index, received := range batch {
		addresses[index] = received.Sender
	}
	return p.accessSenders(addresses, func(senders map[common.Address]SenderState) error {
		now := p.config.Now()
		for _, received := range batch {
			p.admitFromPeer(received, senders[received.Sender], now)
		}
		return nil
	})
}

func (p *Pool) admitFromPeer(received Received, sender SenderState, now time.Time) {
	// A witness may already have executed the transfer that funds the sender.
	if err := CheckSender(received.Entry, sender); err != nil && (!received.IsRelayed || !errors.Is(err, core.ErrInsufficientFunds)) {
		return
	}
	e := p.table.entryByHash[received.Hash()]
	if e == nil {
		// The epoch may have changed since the message arrived.
		if int(received.From) >= len(p.peers) || p.reserveCapacity(p.peers[received.From], received.Entry, sender) != nil {
			return
		}
		e = received.Entry
		p.table.addEntry(e, sender, p.peers[received.From], now)
	}
	p.table.renewEntry(e, received.IsRelayed, now)
}
