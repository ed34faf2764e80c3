package simulation

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func (p *process) getMonotonicTime() time.Time { return time.UnixMilli(genesisTimestamp).Add(p.now) }

// newPool returns a pool that calls the host's current process, because it outlasts the epoch of p.
func (p *process) newPool() *mempool.Machine {
	h := p.host
	return mempool.NewMachine(mempool.Config{
		Network: p.network, Self: p.self, BlockInterval: p.config.BlockInterval, Now: p.getMonotonicTime, Logger: slog.New(slog.DiscardHandler),
		NextLeaders:      func(count int) []quorum.ValidatorIndex { return h.process.listNextLeaders(count) },
		GetNetworkHeight: func() protocol.Height { return h.process.receiptHeight },
	}, mempool.Environment{
		Chain: p.chain, GetState: func(height protocol.Height) (mempool.State, error) { return p.chain.GetState(height), nil },
		DecodeSubmitted: p.ledger.DecodeSubmitted, Random: rand.New(rand.NewPCG(p.config.Seed, uint64(p.self))),
		DecodeReceived: func(encodings [][]byte, hints []byte) []*execution.Transaction {
			p.workload.getCost(p.host).RecoveryCount += len(encodings)
			return p.ledger.DecodeReceived(encodings, hints)
		},
		Send: func(_ p2p.ChannelID, to quorum.ValidatorIndex, message []byte) {
			h.process.sendPoolMessage(to, message)
		},
		RequestTick: func() { h.process.schedulePoolTick(0) },
	})
}

func (p *process) sendPoolMessage(to quorum.ValidatorIndex, message []byte) {
	p.workload.getCost(p.host).addMessage(len(message) * p.config.PayloadScale)
	p.transmit(p.host, to, len(message)*p.config.PayloadScale, func(peer *process) {
		p.workload.getCost(peer.host).addMessage(len(message) * p.config.PayloadScale)
		if !peer.interceptPoolMessage(p.host, message) {
			_ = peer.pool.ReceiveMessage(p.self, message) // A node only logs a refusal.
		}
	})
}

// schedulePoolTick keeps only the earliest of the scheduled ticks.
func (p *process) schedulePoolTick(delay time.Duration) {
	at := p.now + delay
	if p.isPoolTickScheduled && p.poolTickAt <= at {
		return
	}
	p.isPoolTickScheduled, p.poolTickAt = true, at
	p.runAfter(delay, func(p *process) {
		if p.poolTickAt == at {
			p.isPoolTickScheduled = false
			deadline, err := p.pool.Tick()
			p.recordViolation(p.host, err)
			p.schedulePoolTick(deadline.Sub(p.getMonotonicTime()))
		}
	})
}

func (p *process) listNextLeaders(count int) []quorum.ValidatorIndex {
	return p.leaders.Leaders[:min(len(p.leaders.Leaders), count)]
}
