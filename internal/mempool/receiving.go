package mempool

import (
	"cmp"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/quorum"
)

// receiveBatch gives no reply: the entry node retries a transaction that this pool refuses.
func (p *Pool) receiveBatch(from quorum.ValidatorIndex, message []byte) {
	var err error
	if from >= p2p.GetFollowerSelf(p.config.Network) {
		err = p.submitBatch(message)
	} else {
		err = p.admitBatch(p.table.origins[from], message)
	}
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

// admitBatch takes the mutex twice, whatever the size of the batch. A peer's batches are handled
// one at a time, so a wait for each transaction would cap that peer's throughput.
func (p *Pool) admitBatch(origin *origin, message []byte) error {
	items, err := decodeBatch(message)
	if err != nil {
		return err
	}
	head, err := p.syncHead()
	if err != nil {
		return err
	}
	unknown, addresses := p.renewRetried(origin, items)
	candidates, firstErr := p.newCandidates(unknown, head)
	for _, candidate := range candidates {
		addresses = append(addresses, candidate.Sender)
	}
	return p.accessSenders(addresses, func(senders map[common.Address]senderState) error {
		for _, candidate := range candidates {
			_, err := p.admitCandidate(candidate, origin, senders[candidate.Sender])
			firstErr = cmp.Or(firstErr, err)
		}
		return firstErr
	})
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

// newCandidates checks items in parallel. It returns the valid ones in order, and the first refusal.
func (p *Pool) newCandidates(items []batchItem, head *chainHead) ([]*entry, error) {
	candidates, errs := make([]*entry, len(items)), make([]error, len(items))
	var workers sync.WaitGroup
	for index, item := range items {
		p.recoverySlots <- struct{}{}
		workers.Go(func() {
			candidates[index], errs[index] = p.newCandidate(item.raw, item.age, head)
			<-p.recoverySlots
		})
	}
	workers.Wait()
	return slices.DeleteFunc(candidates, func(candidate *entry) bool { return candidate == nil }), cmp.Or(errs...)
}
