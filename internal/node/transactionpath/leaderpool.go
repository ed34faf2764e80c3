package transactionpath

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxLeaderLag is the chain time by which a leader's execution may trail that of f+1 validators.
const maxLeaderLag = 2 * time.Second

// LeaderPool is the Path in which entry nodes forward to the leader's pool.
type LeaderPool struct {
	*mempool.Machine
	config mempool.Config
	chain  mempool.Chain
}

var _ Path = (*LeaderPool)(nil)

// New returns the path that nodes run.
func New(config mempool.Config, environment mempool.Environment) *LeaderPool {
	return &LeaderPool{
		Machine: mempool.NewMachine(config, environment), config: config, chain: environment.Chain,
	}
}

// SubmitTransaction implements Path.
func (p *LeaderPool) SubmitTransaction(raw []byte) (Submission, error) {
	submission, err := p.SubmitTracked(raw)
	if err != nil {
		return nil, err
	}
	return submission, nil
}

// NewOrdering implements Path.
func (p *LeaderPool) NewOrdering(epoch Epoch) Ordering {
	duties := duty.NewTracker(duty.Config{
		Self: epoch.Self, Pins: epoch.Pins, Anchors: epoch.Anchors, Changes: epoch.Changes,
		GetTransactionWait: p.GetInclusionWait, NextLeaders: p.config.NextLeaders, GetNetworkHeight: p.config.GetNetworkHeight,
	})
	application := &ordering.Application{
		Network: epoch.Network, Log: epoch.Log, Pins: epoch.Pins, Anchors: epoch.Anchors, Mempool: singleListMempool{p.Machine}, Executor: epoch.Executor,
		Now: epoch.GetNetworkTime, ObserveProposal: duties.ObserveProposal, GetPendingChange: epoch.Changes.GetPendingChange,
		GetAcknowledgement: epoch.Acknowledgements.GetAcknowledgement,
	}
	return Ordering{Application: application, FindOldestDuty: duties.FindOldestDuty}
}

// IsUnfitToLead reports whether this node executes so far behind the network that it cannot select transactions.
func (p *LeaderPool) IsUnfitToLead() bool {
	maxBlockCount := protocol.Height((maxLeaderLag + p.config.BlockInterval - 1) / p.config.BlockInterval)
	return p.config.GetNetworkHeight() > p.chain.Head().Load().Height()+maxBlockCount
}

// ObserveLeaders implements Path.
func (p *LeaderPool) ObserveLeaders(term uint64) {
	p.ObserveLeaderChange()
}

// singleListMempool proposes only a tip list.
type singleListMempool struct{ *mempool.Machine }

func (m singleListMempool) SelectTransactions(parent *protocol.SealedPayload, timestamp protocol.Timestamp, _ protocol.Height) protocol.TransactionLists {
	return protocol.TransactionLists{m.Machine.SelectTransactions(parent, timestamp)}
}
