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
	transactions, firstErr := decodeBatch(message)
	for _, raw := range transactions {
		_, err := p.Submit(raw)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// admitBatch takes the mutex twice, whatever the size of the batch. A peer's batches are handled
// one at a time, so a wait for each transaction would cap that peer's throughput.
func (p *Pool) admitBatch(origin *origin, message []byte) error {
	transactions, err := decodeBatch(message)
	if err != nil {
		return err
	}
	head, err := p.syncHead()
	if err != nil {
		return err
	}
	unknown, addresses := p.renewRetried(origin, transactions)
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

// renewRetried renews the pooled ones among transactions without decoding them. It returns the
// others, and the senders whose nonces must be read again because they appear to have a gap.
func (p *Pool) renewRetried(origin *origin, transactions [][]byte) (unknown [][]byte, gappedSenders []common.Address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.getTime()
	for _, raw := range transactions {
		known := p.table.entryByFingerprint[p.payloads.computeFingerprint(raw)]
		if known == nil {
			unknown = append(unknown, raw)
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

// newCandidates checks transactions in parallel. It returns the valid ones in order, and the first refusal.
func (p *Pool) newCandidates(transactions [][]byte, head *chainHead) ([]*entry, error) {
	candidates, errs := make([]*entry, len(transactions)), make([]error, len(transactions))
	var workers sync.WaitGroup
	for index, raw := range transactions {
		p.recoverySlots <- struct{}{}
		workers.Go(func() {
			candidates[index], errs[index] = p.newCandidate(raw, head)
			<-p.recoverySlots
		})
	}
	workers.Wait()
	return slices.DeleteFunc(candidates, func(candidate *entry) bool { return candidate == nil }), cmp.Or(errs...)
}
