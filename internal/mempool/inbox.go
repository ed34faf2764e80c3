package mempool

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// chunkSize transactions take a few milliseconds to validate, and enter the pool together.
	chunkSize = 32
	// maxInboxEntries and maxInboxBytes bound one peer's transactions that await validation.
	maxInboxEntries = 8192
	maxInboxBytes   = retryBytesPerSecond
)

// inboxItem is a forwarded transaction that awaits validation.
type inboxItem struct {
	raw []byte
	// waitingSince relies on the entry node's claim.
	waitingSince, receivedAt time.Time
}

type peerQueue struct {
	// items is ordered by waitingSince, and then by arrival.
	items []inboxItem
	usage usage
}

// inbox orders the validation of forwarded transactions. A leader receives the network's whole backlog
// shortly before its turn, and may have time for only a part of it. So chunks alternate between the peer with
// the oldest transaction, and the peers in turn, whatever ages they claim. It is safe for concurrent use.
type inbox struct {
	// hasItems wakes one worker.
	hasItems chan struct{}

	mutex sync.Mutex
	// queues is indexed by validator.
	queues []peerQueue
	// turnIndex is the peer that had the last turn.
	turnIndex    int
	isOldestNext bool
}

func newInbox(validatorCount int) *inbox {
	return &inbox{hasItems: make(chan struct{}, 1), queues: make([]peerQueue, validatorCount)}
}

// addItems drops those of items that exceed the peer's limits.
func (b *inbox) addItems(peer quorum.ValidatorIndex, items []batchItem, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := &b.queues[peer]
	for _, item := range items {
		required := queue.usage.add(usage{1, len(item.raw)})
		if !required.isWithin(usage{maxInboxEntries, maxInboxBytes}) {
			return
		}
		// Without the copy, one queued item would retain its whole message.
		added := inboxItem{raw: bytes.Clone(item.raw), waitingSince: now.Add(-item.age), receivedAt: now}
		index := sort.Search(len(queue.items), func(index int) bool { return queue.items[index].waitingSince.After(added.waitingSince) })
		queue.items, queue.usage = slices.Insert(queue.items, index, added), required
		signalEvent(b.hasItems)
	}
}

// takeChunk returns up to chunkSize of one peer's oldest items, or none if the inbox is empty. It drops
// those that have been queued for retryTimeout, because their entry node has forwarded them again since.
func (b *inbox) takeChunk(now time.Time) (peer quorum.ValidatorIndex, chunk []inboxItem) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(chunk) == 0 {
		index := b.selectPeer()
		if index < 0 {
			return 0, nil
		}
		queue := &b.queues[index]
		for len(queue.items) > 0 && len(chunk) < chunkSize {
			item := queue.items[0]
			queue.items[0] = inboxItem{}
			queue.items, queue.usage = queue.items[1:], queue.usage.subtract(usage{1, len(item.raw)})
			if now.Sub(item.receivedAt) < retryTimeout {
				chunk = append(chunk, item)
			}
		}
		peer = quorum.ValidatorIndex(index)
	}
	signalEvent(b.hasItems) // Another worker takes the next chunk.
	return peer, chunk
}

// selectPeer returns -1 if every queue is empty.
func (b *inbox) selectPeer() int {
	selected := -1
	for offset := range b.queues {
		index := (b.turnIndex + 1 + offset) % len(b.queues)
		items := b.queues[index].items
		if len(items) > 0 && (selected < 0 || (b.isOldestNext && items[0].waitingSince.Before(b.queues[selected].items[0].waitingSince))) {
			selected = index
		}
	}
	if selected >= 0 {
		if !b.isOldestNext {
			b.turnIndex = selected
		}
		b.isOldestNext = !b.isOldestNext
	}
	return selected
}
