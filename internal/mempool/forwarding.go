package mempool

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// leaderFanout covers a leader that builds before the batch arrives, and one more that fails.
	leaderFanout = 3
	// leaderLookahead bounds the search for connected leaders.
	leaderLookahead = 16
	// minBatchInterval is the most that batching delays a transaction.
	minBatchInterval = 5 * time.Millisecond

	// A transaction is forwarded again when only the last of its leaders has yet to propose, or
	// after retryTimeout.
	retryHeightCount = leaderFanout - 1
	retryTimeout     = time.Second
	// retryBytesPerSecond bounds the traffic, before fanout, of transactions that wait for long.
	retryBytesPerSecond = 2 << 20
)

// forwardSubmissions sends new submissions until ctx ends.
func (p *Pool) forwardSubmissions(ctx context.Context) {
	for {
		select {
		case <-p.hasUnsent:
			p.sendToLeaders(p.takeUnsent())
			time.Sleep(minBatchInterval)
		case <-ctx.Done():
			return
		}
	}
}

func (p *Pool) takeUnsent() (transactions [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.getTime()
	for p.table.unsent.Len() > 0 {
		entry := getFirstEntry(&p.table.unsent)
		p.table.markSent(entry, now, p.payloads.proposedHeight)
		transactions = append(transactions, entry.Raw)
	}
	return transactions
}

// retrySubmissions forwards the submissions that their leaders did not order. It also reads the
// nonce of a sender with a gap again, which an EIP-7702 authorization can advance without a transaction.
func (p *Pool) retrySubmissions() error {
	transactions, senders := p.takeOverdue()
	p.sendToLeaders(transactions)
	if err := p.accessSenders(senders, func(map[common.Address]senderState) error { return nil }); !errors.Is(err, errCatchingUp) {
		return err
	}
	return nil
}

func (p *Pool) takeOverdue() (transactions [][]byte, senders []common.Address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isExecutionOverloaded() {
		return nil, nil // Leaders would not order them now.
	}
	now, height := p.getTime(), p.payloads.proposedHeight
	for p.table.sent.Len() > 0 {
		entry := getFirstEntry(&p.table.sent)
		if height < entry.sentHeight+retryHeightCount && now.Sub(entry.sentAt) < retryTimeout {
			break
		}
		if !p.payloads.containsTransaction(entry.fingerprint) {
			if !p.retryLimiter.AllowN(now, len(entry.Raw)) {
				break
			}
			transactions = append(transactions, entry.Raw)
			if entry.account.hasLeadingGap() {
				senders = append(senders, entry.Sender)
			}
		}
		p.table.markSent(entry, now, height)
	}
	return transactions, senders
}

// sendToLeaders passes over leaders that are disconnected or congested.
func (p *Pool) sendToLeaders(transactions [][]byte) {
	for _, message := range encodeBatches(transactions) {
		recipientCount := 0
		for _, leader := range p.config.NextLeaders(leaderLookahead) {
			if recipientCount < leaderFanout && (leader == p.config.Self || p.channel.Send(leader, message)) {
				recipientCount++
			}
		}
	}
}
