package forwarding

import (
	"cmp"
	"container/heap"
	"container/list"
	"math/bits"
	"time"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// item is a transaction that awaits validation.
type item struct {
	raw         []byte
	fingerprint uint64
	// hint is empty if the peer sent none.
	hint []byte
	from quorum.ValidatorIndex
	kind mempool.MessageKind
	// tip is the effective tip that raw claimed at receivedAt.
	tip        int64
	nonce      uint64
	receivedAt time.Time

	// The remaining fields belong to the peerQueue.
	sequence, heapIndex int
	element             *list.Element
}

// getMagnitude is equal for tips within a factor of two.
func (i *item) getMagnitude() int { return bits.Len64(uint64(max(i.tip, 0))) }

// nonceKey finds the item that probably precedes another one of the same sender.
type nonceKey struct {
	magnitude int
	nonce     uint64
}

// peerQueue has the items of one peer and kind. Like a full block, it gives half of its weight to the highest tips, because witnesses
// require that of the blocks. The senders are not known yet, so the other half goes to the lower magnitudes of tips in turn. Then bots
// that outbid everyone do not crowd out the other senders. The zero value is empty.
type peerQueue struct {
	byTip tipHeap
	// byMagnitude is in the peer's order, which puts the best of a backlog first. lastMagnitude has had the last turn.
	byMagnitude   [64]list.List
	lastMagnitude int
	// isQueued has the fingerprints of the items. An entry node repeats a submission each second, also if it still waits here.
	isQueued map[uint64]bool
	// lastByNonce has the latest queued item of each key.
	lastByNonce map[nonceKey]*item
	weight      int
	// tipLead is the weight by which the items taken by tip exceed the others.
	tipLead, nextSequence int
}

func (q *peerQueue) addItem(added *item) {
	if q.weight == 0 { // This frees the memory of an earlier backlog.
		q.byTip, q.isQueued, q.lastByNonce = nil, make(map[uint64]bool), make(map[nonceKey]*item)
	}
	// A transaction cannot execute before its predecessor, so a sender's rising tips must not reverse its nonces.
	if previous := q.lastByNonce[nonceKey{added.getMagnitude(), added.nonce - 1}]; previous != nil {
		added.tip = min(added.tip, previous.tip)
	}
	q.lastByNonce[nonceKey{added.getMagnitude(), added.nonce}] = added
	added.sequence, added.element = q.nextSequence, q.byMagnitude[added.getMagnitude()].PushBack(added)
	heap.Push(&q.byTip, added)
	q.isQueued[added.fingerprint] = true
	q.weight += mempool.ComputeWeight(added.raw)
	q.nextSequence++
}

// takeItem requires that q has an item.
func (q *peerQueue) takeItem() *item {
	next, isByTip := q.byTip[0], q.tipLead <= 0
	if !isByTip {
		next = q.takeTurn()
	}
	q.byMagnitude[next.getMagnitude()].Remove(next.element)
	heap.Remove(&q.byTip, next.heapIndex)
	delete(q.isQueued, next.fingerprint)
	if key := (nonceKey{next.getMagnitude(), next.nonce}); q.lastByNonce[key] == next {
		delete(q.lastByNonce, key)
	}
	weight := mempool.ComputeWeight(next.raw)
	q.weight -= weight
	addLead(&q.tipLead, isByTip, weight)
	return next
}

// takeTurn returns the earliest item of the next magnitude that has one. The highest gets a turn only if it is alone.
func (q *peerQueue) takeTurn() *item {
	highest := q.byTip[0].getMagnitude()
	for range q.byMagnitude {
		q.lastMagnitude = (q.lastMagnitude + 1) % len(q.byMagnitude)
		if first := q.byMagnitude[q.lastMagnitude].Front(); first != nil && q.lastMagnitude != highest {
			return first.Value.(*item)
		}
	}
	return q.byMagnitude[highest].Front().Value.(*item)
}

// tipHeap starts with the earliest item of the highest tip.
type tipHeap []*item

func (h tipHeap) Len() int { return len(h) }

func (h tipHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[j].tip, h[i].tip), cmp.Compare(h[i].sequence, h[j].sequence)) < 0
}

func (h tipHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *tipHeap) Push(added any) {
	added.(*item).heapIndex = len(*h)
	*h = append(*h, added.(*item))
}

// Pop returns nothing, because takeItem already has the item.
func (h *tipHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}
