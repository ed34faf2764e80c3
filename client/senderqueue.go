package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// The window is the number of a sender's lowest nonces that may be in flight. No node accepts more than maxSenderWindow.
	minSenderWindow = 16
	maxSenderWindow = 4096
	// A pause doubles between these bounds until the sender gets a receipt.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 3 * time.Second
	// senderShardCount keeps the waiters of each mutex few. The garbage collector's work for a mutex is
	// quadratic in their number; see journal/decisions/client-routing.md.
	senderShardCount = 256
)

// senderShard holds the queues of the senders whose addresses have the same last byte.
type senderShard struct {
	// lifetime ends when the client is closed. A shared one would have a contended mutex too.
	lifetime    context.Context
	endLifetime context.CancelFunc

	mutex         sync.Mutex
	queueBySender map[common.Address]*senderQueue
}

// senderQueue coordinates the unfinished sends of one account. A transaction executes only after all
// lower nonces, so they share one node and one retry timer, and the lowest are sent first.
// The mutex of its senderShard guards it.
type senderQueue struct {
	// sends is ordered by nonce.
	sends []*send
	// node is nil until the next attempt selects one.
	node       *endpoint
	window     int
	retryDelay time.Duration
	resumeAt   time.Time
}

// getRank returns the number of sends with a lower nonce than s.
func (q *senderQueue) getRank(s *send) int {
	rank, _ := slices.BinarySearchFunc(q.sends, s, func(a, b *send) int { return cmp.Compare(a.transaction.Nonce(), b.transaction.Nonce()) })
	return rank
}

func (q *senderQueue) addSend(s *send) { q.sends = slices.Insert(q.sends, q.getRank(s), s) }

// removeSend doubles the window in each round trip that has only receipts. Without a receipt it also
// wakes the highest nonce, which the caller may now be able to abandon.
func (q *senderQueue) removeSend(s *send, hasReceipt bool) {
	rank := q.getRank(s)
	index := rank + slices.Index(q.sends[rank:], s)
	q.sends = slices.Delete(q.sends, index, index+1)
	if hasReceipt {
		q.window, q.retryDelay = min(q.window+1, maxSenderWindow), 0
	} else if len(q.sends) > 0 {
		q.sends[len(q.sends)-1].signalQueueChange()
	}
	// The removal and the larger window each let in one send.
	for _, other := range q.sends[min(len(q.sends), q.window-2):min(len(q.sends), q.window)] {
		if other.isOutsideWindow {
			other.isOutsideWindow = false
			other.signalQueueChange()
		}
	}
}

func (s *send) signalQueueChange() {
	select {
	case s.queueChanged <- struct{}{}:
	default:
	}
}

// recordRefusal closes the window at refused. If that is the lowest nonce, the node holds nothing
// that can execute, and the sender may move to another.
func (q *senderQueue) recordRefusal(refused *send) {
	rank := q.getRank(refused)
	if q.window = min(q.window, max(rank, minSenderWindow)); rank == 0 {
		q.node = nil
	}
	q.pauseSends()
}

// pauseSends has no effect during a pause, so concurrent failures count as one.
func (q *senderQueue) pauseSends() {
	if now := time.Now(); !now.Before(q.resumeAt) {
		q.retryDelay = min(max(2*q.retryDelay, minRetryDelay), maxRetryDelay)
		q.resumeAt = now.Add(q.retryDelay/2 + rand.N(q.retryDelay/2))
	}
}
