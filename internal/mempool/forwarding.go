package mempool

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
	// A gap at the entry node may be closed by other nodes' submissions. Retries cover gapWindow of a
	// sender's nonces while they have advanced in the last gapTimeout, and otherwise priorityNonceCount.
	gapWindow  = 1024
	gapTimeout = 3 * time.Second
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
		entry.submission.forwardedAt = now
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

// takeOverdue spends the retry budget on the lowest nonces. Among many validators a leader holds
// nothing from its previous turn, so it cannot order a nonce without receiving all lower ones.
func (p *Pool) takeOverdue() (transactions [][]byte, senders []common.Address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.payloads.isExecutionFarBehind.Load() {
		return nil, nil // The pool no longer knows which ones are ordered.
	}
	now := p.getTime()
	overdue := p.takeUnordered(now)
	slices.SortStableFunc(overdue, func(a, b *entry) int { return cmp.Compare(a.Nonce()-a.account.nonce, b.Nonce()-b.account.nonce) })
	retryEnds := make(map[*account]uint64)
	for _, entry := range overdue {
		if _, isKnown := retryEnds[entry.account]; !isKnown {
			retryEnds[entry.account] = entry.account.computeRetryEnd(now)
			if entry.account.hasLeadingGap() {
				senders = append(senders, entry.Sender)
			}
		}
		if entry.Nonce() < retryEnds[entry.account] && p.retryLimiter.AllowN(now, len(entry.Raw)) {
			transactions = append(transactions, entry.Raw)
		}
	}
	return transactions, senders
}

// takeUnordered restarts the retry timers that are due, and returns those entries that no payload holds.
func (p *Pool) takeUnordered(now time.Time) (unordered []*entry) {
	for height := p.payloads.proposedHeight; p.table.sent.Len() > 0; {
		entry := getFirstEntry(&p.table.sent)
		if height < entry.sentHeight+retryHeightCount && now.Sub(entry.sentAt) < retryTimeout {
			break
		}
		if !p.payloads.containsTransaction(entry.fingerprint) {
			unordered = append(unordered, entry)
		}
		p.table.markSent(entry, now, height)
	}
	return unordered
}

// computeRetryEnd returns the lowest nonce that is not worth a leader's sender recovery.
func (a *account) computeRetryEnd(now time.Time) uint64 {
	if a.observedNonce != a.nonce {
		a.observedNonce, a.observedAt = a.nonce, now
	}
	firstMissing := a.nonce
	for a.entryByNonce[firstMissing] != nil {
		firstMissing++
	}
	if now.Sub(a.observedAt) < gapTimeout {
		return max(firstMissing, a.nonce+gapWindow)
	}
	return max(firstMissing, a.nonce+priorityNonceCount)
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
