package forwarding

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/mempool"
)

// peer is what a Receiver holds for one validator.
type peer struct {
	forwarded, relayed peerQueue
	// weight is that of both queues.
	weight int
	// relayLead is the weight by which the validated relays exceed the forwarded transactions. It counts only while both queues have items.
	relayLead int
	// excessWeight is what the peer has had beyond its turns, each of which is worth one unit of weight.
	excessWeight int
	// hasSentWrongHint makes the receiver ignore the hints, because a wrong one also spoils those of other peers in its batch.
	hasSentWrongHint bool
	// If awaitsCredit, uncreditedCount forwarded items must leave the queues first.
	awaitsCredit    bool
	uncreditedCount int
	creditedAt      time.Time
}

func (p *peer) getQueue(kind mempool.MessageKind) *peerQueue {
	if kind == mempool.KindRelayed {
		return &p.relayed
	}
	return &p.forwarded
}

// takeItem requires that p has an item. It selects the queue that has had less weight.
func (p *peer) takeItem() (next *item) {
	if p.forwarded.weight == 0 || p.relayed.weight == 0 {
		p.relayLead = 0
	}
	isRelayed := p.forwarded.weight == 0 || p.relayLead < 0
	if isRelayed {
		next = p.relayed.takeItem()
	} else {
		next = p.forwarded.takeItem()
		p.uncreditedCount--
	}
	addLead(&p.relayLead, isRelayed, mempool.ComputeWeight(next.raw))
	return next
}

// addLead counts weight for one of two sides, of which the second has had lead more weight.
func addLead(lead *int, isSecond bool, weight int) {
	if isSecond {
		*lead += weight
	} else {
		*lead -= weight
	}
}
