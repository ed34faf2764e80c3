package lanes

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// A lane's batches should reach the leader sendMargin before its proposal.
	sendMargin = 10 * time.Millisecond
	// routingInterval is the period at which an entry node forwards its overflow.
	routingInterval = 20 * time.Millisecond
	// restartDelay lets the batches that a lane signed before a restart be ordered.
	restartDelay = 2 * time.Second
)

// path is one validator: an entry node, a lane, a home, a witness and at times the leader.
type path struct {
	*Design
	entryNode
	config      mempool.Config
	environment mempool.Environment

	term uint64
	// latest is the last payload that this node has built or verified, finalized the last finalized one, and head
	// the height up to which it has read the executed blocks.
	latest, finalized *order
	head              protocol.Height
	headState         *state

	received inbox
	// outboxes has the unfinalized batches of this node's lane and of those that it witnesses, by lane, in ascending order.
	outboxes [][]*sentBatch
	reports  []report
	// The lane signs nothing before signFrom, and sends next at sendAt.
	signFrom, sendAt time.Time
}

func (d *Design) newPath(config mempool.Config, environment mempool.Environment) transactionpath.Path {
	head := environment.Chain.Head().Load()
	p := &path{
		Design: d, config: config, environment: environment, head: head.Height(), headState: d.getState(head.MixDigest()),
		latest: d.orders[head.MixDigest()], received: make(inbox, d.validatorCount),
		outboxes: make([][]*sentBatch, d.validatorCount), reports: make([]report, d.validatorCount),
		entryNode: entryNode{submissions: make(map[string]*submission), senders: make(map[common.Address]*senderLoad), isAvoided: make([]bool, d.validatorCount)},
	}
	if p.head == 0 {
		p.latest = d.newOrder(nil, protocol.PayloadHeader{})
	} else {
		p.signFrom = config.Now().Add(restartDelay)
	}
	p.finalized = p.latest
	return p
}

// getLeader returns this node until consensus has reported a leader.
func (p *path) getLeader() quorum.ValidatorIndex {
	return append(slices.Clip(p.config.NextLeaders(1)), p.config.Self)[0]
}

// Tick implements transactionpath.Path.
func (p *path) Tick() (deadline time.Time, err error) {
	for p.head < p.environment.Chain.Head().Load().Height() {
		block, err := p.environment.Chain.GetBlock(p.head + 1)
		if err != nil {
			return deadline, err
		}
		p.head, p.headState = block.Height(), p.getState(block.MixDigest())
		p.applyBlock(block)
	}
	now := p.config.Now()
	isSendDue := !now.Before(p.sendAt)
	if err := p.routeSubmissions(now, isSendDue); err != nil {
		return deadline, err
	}
	if isSendDue {
		p.sendBatches(now)
		p.sendLateBatches(now)
		// The leader's next proposals follow its last one at multiples of the block interval.
		interval := p.config.BlockInterval
		ideal := time.UnixMilli(int64(p.latest.Timestamp)).Add(-sendMargin - p.getDelay(p.config.Self, p.getLeader()))
		p.sendAt = ideal.Add((now.Add(interval/2).Sub(ideal)/interval + 1) * interval)
	}
	return now.Add(min(p.sendAt.Sub(now), routingInterval)), nil
}

// SelectTransactions implements ordering.Mempool.
func (p *path) SelectTransactions(parent *protocol.SealedPayload, _ protocol.Timestamp, acknowledgedHeight protocol.Height) protocol.TransactionLists {
	child := p.newOrder(p.getOrder(parent), protocol.PayloadHeader{Height: parent.Height + 1, AcknowledgedHeight: acknowledgedHeight})
	return protocol.TransactionLists{p.selectBatches(child, p.received)}
}

// ObservePayload implements ordering.Mempool.
func (p *path) ObservePayload(payload *protocol.SealedPayload) {
	p.latest = p.getOrder(payload)
	p.markOrdered(p.latest, false)
	p.checkDuty(p.latest)
}

// FinalizePayload implements ordering.Mempool.
func (p *path) FinalizePayload(payload *protocol.SealedPayload) {
	if p.finalized = p.getOrder(payload); p.finalized.Height > p.latest.Height {
		p.ObservePayload(payload)
	}
	p.markOrdered(p.finalized, true)
	for lane := range p.received {
		next := p.finalized.positions[lane].sequence
		maps.DeleteFunc(p.received[lane], func(sequence int, _ *batch) bool { return sequence < next })
		for len(p.outboxes[lane]) > 0 && p.outboxes[lane][0].sequence < next {
			if lane == int(p.config.Self) {
				p.requeueUnordered(p.outboxes[lane][0].batch)
			}
			p.outboxes[lane] = p.outboxes[lane][1:]
		}
	}
}

// ObserveLeaders implements transactionpath.Path.
func (p *path) ObserveLeaders(term uint64) {
	if term == p.term {
		return
	}
	own := p.outboxes[p.config.Self]
	clear(p.outboxes)
	clear(p.isAvoided)
	p.term, p.latest, p.outboxes[p.config.Self] = term, p.finalized, own
	p.resendBatches()
}

// ObserveConnection implements transactionpath.Path.
func (p *path) ObserveConnection(peer quorum.ValidatorIndex) {
	if peer == p.getLeader() {
		p.resendBatches()
	}
}

// EnterEpoch implements transactionpath.Path. A simulation.Scenario has one epoch.
func (p *path) EnterEpoch(*protocol.Network, quorum.ValidatorIndex) {
	panic("lanes support only one epoch")
}

// IsUnfitToLead implements transactionpath.Path. A leader needs no state, so execution lag does not hinder it.
func (p *path) IsUnfitToLead() bool { return false }

// NewOrdering implements transactionpath.Path.
func (p *path) NewOrdering(epoch transactionpath.Epoch) transactionpath.Ordering {
	duties := duty.NewTracker(duty.Config{
		Self: epoch.Self, Pins: epoch.Pins, Anchors: epoch.Anchors, Acknowledgements: epoch.Acknowledgements,
		GetTransactionWait: p.getAdoptedWait, NextLeaders: p.config.NextLeaders, GetNetworkHeight: p.config.GetNetworkHeight,
	})
	return transactionpath.Ordering{FindOldestDuty: duties.FindOldestDuty, Application: &ordering.Application{
		Network: epoch.Network, Log: epoch.Log, Pins: epoch.Pins, Anchors: epoch.Anchors, Mempool: p, Executor: epoch.Executor,
		Now: epoch.GetNetworkTime, ObserveProposal: duties.ObserveProposal, GetAcknowledgement: epoch.Acknowledgements.GetAcknowledgement,
	}}
}
