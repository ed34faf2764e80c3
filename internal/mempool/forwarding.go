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
	// retryFanout gives a leader four views to validate a backlog, part of which its predecessors order meanwhile.
	retryFanout = 5
	// leaderLookahead bounds the search for connected leaders.
	leaderLookahead = 16
	// minBatchInterval is the most that batching delays a transaction.
	minBatchInterval = 5 * time.Millisecond

	// A transaction is forwarded again when only the last of its leaders has yet to propose, after
	// a failed view, or after retryTimeout.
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
			p.sendToLeaders(p.takeUnsent(), leaderFanout)
			time.Sleep(minBatchInterval)
		case <-ctx.Done():
			return
		}
	}
}

func (p *Pool) takeUnsent() (items []batchItem) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.getTime()
	for p.table.unsent.Len() > 0 {
		entry := getFirstEntry(&p.table.unsent)
		p.table.markSent(entry, now, p.payloads.proposedHeight)
		entry.submission.forwardedAt = now
		items = append(items, entry.newBatchItem(now))
	}
	return items
}

func (e *entry) newBatchItem(now time.Time) batchItem {
	return batchItem{e.Raw, now.Sub(e.submission.admittedAt)}
}

// retrySubmissions forwards the submissions that their leaders did not order. It also reads the
// nonce of a sender with a gap again, which an EIP-7702 authorization can advance without a transaction.
func (p *Pool) retrySubmissions() error {
	items, senders := p.takeOverdue()
	p.sendToLeaders(items, retryFanout)
	if err := p.refreshNonces(senders); !errors.Is(err, errCatchingUp) {
		return err
	}
	return nil
}

// takeOverdue spends the retry budget on the lowest nonces. Among many validators a leader holds
// nothing from its previous turn, so it cannot order a nonce without receiving all lower ones.
func (p *Pool) takeOverdue() (items []batchItem, senders []common.Address) {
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
			items = append(items, entry.newBatchItem(now))
		}
	}
	return items, senders
}

// takeUnordered restarts the retry timers that are due, and returns those entries that no payload holds.
// A failed view used one of the leaders of every entry, and may have discarded a proposal. So all timers
// are then due, and only finalized payloads count.
func (p *Pool) takeUnordered(now time.Time) (unordered []*entry) {
	hasFailedView, height := p.hasFailedView, p.payloads.proposedHeight
	p.hasFailedView = false
	for range p.table.sent.Len() {
		entry := getFirstEntry(&p.table.sent)
		if !hasFailedView && height < entry.sentHeight+retryHeightCount && now.Sub(entry.sentAt) < retryTimeout {
			break
		}
		if count := p.payloads.occurrences[entry.fingerprint]; count.finalized == 0 && (hasFailedView || count.proposed == 0) {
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
func (p *Pool) sendToLeaders(items []batchItem, fanout int) {
	for _, message := range encodeBatches(items) {
		recipientCount := 0
		for _, leader := range p.config.NextLeaders(leaderLookahead) {
			if recipientCount < fanout && (leader == p.config.Self || p.channel.Send(leader, message)) {
				recipientCount++
			}
		}
	}
}
