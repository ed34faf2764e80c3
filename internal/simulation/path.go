package simulation

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxInboxBytes is the mesh's limit on the receive queue of one peer's bulk channel.
const maxInboxBytes = 2 << 20

// NewNodePath is the transactionpath.Constructor of the design that nodes run.
func NewNodePath(config mempool.Config, environment mempool.Environment) transactionpath.Path {
	return transactionpath.New(config, environment)
}

func (p *process) getMonotonicTime() time.Time { return time.UnixMilli(genesisTimestamp).Add(p.now) }

// newPath returns a path that calls the host's current process, because it outlasts the epoch of p.
func (p *process) newPath() transactionpath.Path {
	h := p.host
	return p.config.NewPath(mempool.Config{
		Network: p.network, Self: p.self, BlockInterval: p.config.BlockInterval, Now: p.getMonotonicTime, Logger: slog.New(slog.DiscardHandler),
		NextLeaders:      func(count int) []quorum.ValidatorIndex { return h.process.listNextLeaders(count) },
		GetNetworkHeight: func() protocol.Height { return h.process.networkHeight },
	}, mempool.Environment{
		Chain: p.chain, GetState: func(height protocol.Height) (mempool.State, error) { return p.chain.GetState(height), nil },
		DecodeSubmitted: func(_ mempool.Client, raw []byte, tip int64) (*execution.Transaction, error) {
			if err := h.process.runRecovery(tip); err != nil {
				return nil, err
			}
			return p.ledger.DecodeTransaction(raw)
		},
		DecodeReceived: func(encodings [][]byte, hints []byte) []*execution.Transaction {
			p.chargeTransactions(len(encodings), validationTime)
			if p.cpu != nil {
				p.job.elapsed += time.Duration(len(encodings)*p.config.TransactionScale) * p.cpu.ValidationWait
			}
			p.workload.getCost(h).RecoveryCount += len(encodings)
			return p.ledger.DecodeReceived(encodings, hints)
		},
		StartValidation: func(job func()) {
			h.process.runAfter(0, func(p *process) { p.runOnWorker(peerWorkers, job) })
		},
		ReportInvalid: func(p2p.ChannelID, quorum.ValidatorIndex, error) {},
		Send: func(channel p2p.ChannelID, to quorum.ValidatorIndex, message []byte) {
			h.process.sendPathMessage(channel, to, message)
		},
		RequestTick: func() { h.process.scheduleTick(0) }, Random: rand.New(rand.NewPCG(p.config.Seed, uint64(p.self))),
	})
}

func (p *process) sendPathMessage(channel p2p.ChannelID, to quorum.ValidatorIndex, message []byte) {
	byteCount := len(message) * p.config.PayloadScale
	p.workload.getCost(p.host).addMessage(byteCount)
	p.transmit(p.host, to, byteCount, func(peer *process) {
		p.workload.getCost(peer.host).addMessage(byteCount)
		if !peer.interceptPoolMessage(p.host, message) {
			peer.queuePathMessage(inboxID{p.self, channel}, message)
		}
	})
}

type inboxID struct {
	from    quorum.ValidatorIndex
	channel p2p.ChannelID
}

// inbox has the messages of one peer's channel. It has one job at a time, so peers take turns, and one peer uses one core.
type inbox struct {
	messages  [][]byte
	byteCount int
}

func (p *process) queuePathMessage(id inboxID, message []byte) {
	if p.inboxes[id] == nil {
		p.inboxes[id] = &inbox{}
	}
	queue := p.inboxes[id]
	if queue.byteCount*p.config.PayloadScale > maxInboxBytes {
		return
	}
	queue.messages, queue.byteCount = append(queue.messages, message), queue.byteCount+len(message)
	if len(queue.messages) == 1 {
		p.readInbox(id.from, queue)
	}
}

func (p *process) readInbox(from quorum.ValidatorIndex, queue *inbox) {
	kind := readWorkers
	if bytes.HasPrefix(queue.messages[0], []byte{byte(mempool.KindLate)}) { // Only a late batch is validated on arrival.
		kind = peerWorkers
	}
	p.runOnWorker(kind, func() {
		p.chargeCPU(receiveTime)
		_ = p.path.ReceiveMessage(from, queue.messages[0]) // A node only logs a refusal.
		p.runAfter(p.job.elapsed, func(p *process) {
			queue.messages, queue.byteCount = queue.messages[1:], queue.byteCount-len(queue.messages[0])
			if len(queue.messages) > 0 {
				p.readInbox(from, queue)
			}
		})
	})
}

// scheduleTick keeps only the earliest of the scheduled ticks.
func (p *process) scheduleTick(delay time.Duration) {
	at := p.now + delay
	if p.isPathTickScheduled && p.pathTickAt <= at {
		return
	}
	p.isPathTickScheduled, p.pathTickAt = true, at
	p.runAfter(delay, func(p *process) {
		if p.isPathTickScheduled && p.pathTickAt == at {
			p.runOnWorker(tickWorker, p.tickPath)
		}
	})
}

func (p *process) tickPath() {
	p.isPathTickScheduled = false
	p.chargeCPU(tickTime)
	deadline, err := p.path.Tick()
	p.recordViolation(p.host, err)
	p.scheduleTick(deadline.Sub(p.getMonotonicTime()))
	if height := p.chain.Head().Load().Height(); height > p.tickedHeight {
		p.tickedHeight = height
		p.answerClients()
	}
}

func (p *process) listNextLeaders(count int) []quorum.ValidatorIndex {
	return p.leaders.Leaders[:min(len(p.leaders.Leaders), count)]
}
