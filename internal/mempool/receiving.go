package mempool

import (
	"cmp"
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/quorum"
)

// receiveBatch gives no reply: the entry node retries a transaction that this pool refuses.
func (p *Pool) receiveBatch(from quorum.ValidatorIndex, message []byte) {
	if from >= p2p.GetFollowerSelf(p.config.Network) {
		p.logRefusal(from, p.submitBatch(message))
	} else {
		p.logRefusal(from, p.queueBatch(from, message))
	}
}

func (p *Pool) logRefusal(from quorum.ValidatorIndex, err error) {
	if err != nil {
		p.config.Logger.Debug("refused forwarded transactions", "peer", from, "first_error", err)
	}
}

// submitBatch makes this validator the entry node of a follower's transactions, under the limits for clients.
func (p *Pool) submitBatch(message []byte) error {
	items, firstErr := decodeBatch(message)
	for _, item := range items {
		_, err := p.Submit(item.raw)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// queueBatch passes the transactions that the pool lacks to the inbox.
func (p *Pool) queueBatch(from quorum.ValidatorIndex, message []byte) error {
	items, err := decodeBatch(message)
	if err != nil {
		return err
	}
	unknown, gappedSenders := p.renewRetried(p.table.origins[from], items)
	p.inbox.addItems(from, unknown, p.getTime())
	return p.refreshNonces(gappedSenders)
}

// renewRetried renews the pooled ones among items without decoding them. It returns the
// others, and the senders whose nonces must be read again because they appear to have a gap.
func (p *Pool) renewRetried(origin *origin, items []batchItem) (unknown []batchItem, gappedSenders []common.Address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.getTime()
	for _, item := range items {
		known := p.table.entryByFingerprint[p.payloads.computeFingerprint(item.raw)]
		if known == nil {
			unknown = append(unknown, item)
			continue
		}
		if known.origin == origin {
			p.table.setOrigin(known, origin, now)
		}
		if known.account.hasLeadingGap() {
			gappedSenders = append(gappedSenders, known.Sender)
		}
	}
	return unknown, gappedSenders
}

// validateForwarded is one of the workers that drain the inbox until ctx ends.
func (p *Pool) validateForwarded(ctx context.Context) {
	for {
		select {
		case <-p.inbox.hasItems:
			p.admitNextChunk()
		case <-ctx.Done():
			return
		}
	}
}

// admitNextChunk returns false if the inbox is empty.
func (p *Pool) admitNextChunk() (hasChunk bool) {
	from, chunk := p.inbox.takeChunk(p.getTime())
	if len(chunk) > 0 {
		p.logRefusal(from, p.admitChunk(p.table.origins[from], p.dropOrdered(chunk)))
	}
	return len(chunk) > 0
}

// dropOrdered removes the items that a preceding leader has ordered while they were queued. An item that
// arrived after the last proposal stays, because its entry node may know that this proposal has failed.
func (p *Pool) dropOrdered(chunk []inboxItem) []inboxItem {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(chunk, func(item inboxItem) bool {
		return item.receivedAt.Before(p.proposalSeenAt) && p.payloads.containsTransaction(p.payloads.computeFingerprint(item.raw))
	})
}

// admitChunk returns the first refusal.
func (p *Pool) admitChunk(origin *origin, chunk []inboxItem) (firstErr error) {
	head, err := p.syncHead()
	if err != nil {
		return err
	}
	var candidates []*entry
	var addresses []common.Address
	for _, item := range chunk {
		candidate, err := p.newCandidate(item.raw, item.waitingSince, head)
		if firstErr = cmp.Or(firstErr, err); err == nil {
			candidates, addresses = append(candidates, candidate), append(addresses, candidate.Sender)
		}
	}
	return p.accessSenders(addresses, func(senders map[common.Address]senderState) error {
		for _, candidate := range candidates {
			_, err := p.admitCandidate(candidate, origin, senders[candidate.Sender])
			firstErr = cmp.Or(firstErr, err)
		}
		return firstErr
	})
}
