package forwarding

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

type item struct {
	raw         []byte
	fingerprint uint64
	// hint is empty if the peer sent none.
	hint       []byte
	from       quorum.ValidatorIndex
	kind       mempool.MessageKind
	receivedAt time.Time
}

// queueClass separates the transactions that share a peer's part of the validation equally.
type queueClass struct {
	kind mempool.MessageKind
	// outbids means that the transactions claim a higher tip than the recent full blocks paid.
	outbids bool
}

var queueClasses = [...]queueClass{{mempool.KindForwarded, false}, {mempool.KindForwarded, true}, {mempool.KindRelayed, false}, {mempool.KindRelayed, true}}

// peerQueue has the unvalidated transactions of one peer and class, in the peer's order, which puts the best of a backlog first.
type peerQueue struct {
	items  []item
	weight int
	// isQueued has the fingerprints of items. An entry node repeats a submission each second, also if it still waits here.
	isQueued map[uint64]bool
}

// peer is what a Receiver holds for one validator.
type peer struct {
	queues [len(queueClasses)]peerQueue
	// weight is that of queues.
	weight int
	// relayLead is the weight by which the validated relays exceed the forwarded transactions. outbidLeads is indexed by
	// mempool.MessageKind, and compares the two classes of a kind. Both count only while each side has transactions waiting.
	relayLead   int
	outbidLeads [mempool.KindRelayed + 1]int
	// excessWeight is what the peer has had beyond its turns, each of which is worth one unit of weight.
	excessWeight int
	// hasSentWrongHint makes the receiver ignore the hints, because a wrong one also spoils those of other peers in its batch.
	hasSentWrongHint bool
	// If awaitsCredit, uncreditedCount forwarded items must leave the queues first.
	awaitsCredit    bool
	uncreditedCount int
	creditedAt      time.Time
}

func (p *peer) getQueue(class queueClass) *peerQueue {
	return &p.queues[slices.Index(queueClasses[:], class)]
}

// takeItem requires that p has an item. It selects the kind that has had less weight, and within that the class that has had less.
func (p *peer) takeItem() item {
	hasClass := func(kind mempool.MessageKind, outbids bool) bool {
		return p.getQueue(queueClass{kind, outbids}).weight > 0
	}
	hasKind := func(kind mempool.MessageKind) bool { return hasClass(kind, false) || hasClass(kind, true) }
	kind := mempool.KindForwarded
	isRelayed := selectSecond(&p.relayLead, hasKind(mempool.KindForwarded), hasKind(mempool.KindRelayed))
	if isRelayed {
		kind = mempool.KindRelayed
	}
	outbids := selectSecond(&p.outbidLeads[kind], hasClass(kind, false), hasClass(kind, true))
	queue := p.getQueue(queueClass{kind, outbids})
	next := queue.items[0]
	queue.items[0], queue.items = item{}, queue.items[1:]
	delete(queue.isQueued, next.fingerprint)
	weight := mempool.ComputeWeight(next.raw)
	queue.weight -= weight
	addLead(&p.relayLead, isRelayed, weight)
	addLead(&p.outbidLeads[kind], outbids, weight)
	if !isRelayed {
		p.uncreditedCount--
	}
	return next
}

// selectSecond decides between two sides, of which the second has had lead more weight. A side without items saves nothing.
func selectSecond(lead *int, hasFirst, hasSecond bool) bool {
	if hasFirst && hasSecond {
		return *lead < 0
	}
	*lead = 0
	return hasSecond
}

func addLead(lead *int, isSecond bool, weight int) {
	if isSecond {
		*lead += weight
	} else {
		*lead -= weight
	}
}
