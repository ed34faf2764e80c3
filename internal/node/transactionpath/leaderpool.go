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

// LeaderPool is the Path in which entry nodes forward to the leader's pool, and each validator measures the execution backlog.
type LeaderPool struct {
	*mempool.Machine
	config  mempool.Config
	chain   mempool.Chain
	backlog *ordering.BacklogMeter
}

var _ Path = (*LeaderPool)(nil)

// New returns the path that nodes run.
func New(config mempool.Config, environment mempool.Environment) *LeaderPool {
	return &LeaderPool{
		Machine: mempool.NewMachine(config, environment), config: config, chain: environment.Chain,
		backlog: ordering.NewBacklogMeter(config.BlockInterval, config.Now),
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
		Network: epoch.Network, Log: epoch.Log, Pins: epoch.Pins, Anchors: epoch.Anchors, Mempool: p.Machine, Executor: epoch.Executor,
		Now: epoch.GetNetworkTime, ObserveProposal: duties.ObserveProposal, GetPendingChange: epoch.Changes.GetPendingChange,
	}
	if int(epoch.Self) < epoch.Network.ValidatorSet.Size() {
		application.Backlog = p.backlog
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
	p.backlog.ObserveTerm(term)
}

// ObserveExecution implements Path.
func (p *LeaderPool) ObserveExecution(payload *protocol.SealedPayload) (recordEnd func(isComplete bool)) {
	return p.backlog.ObserveExecution(payload)
}

// ObserveNetworkHeight implements Path.
func (p *LeaderPool) ObserveNetworkHeight(height protocol.Height) {
	p.backlog.ObserveNetworkHeight(height)
}
