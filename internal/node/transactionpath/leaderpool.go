package transactionpath

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/forwarding"
	"github.com/pinchain/pinchain/internal/node/mempool/inclusion"
	"github.com/pinchain/pinchain/internal/node/mempool/proposal"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxLagDuration is the time for which a leader's execution may stay more than a window behind.
const maxLagDuration = 2 * time.Second

// LeaderPool is the Path in which entry nodes forward to the leader's pool.
type LeaderPool struct {
	*mempool.Pool
	*proposal.Selector
	config      mempool.Config
	environment mempool.Environment
	sender      *forwarding.Sender
	receiver    *forwarding.Receiver
	monitor     *inclusion.Monitor

	validatorCount, self atomic.Int64
	// isLeading dates from the last tick.
	isLeading bool
	// currentAt is the time of the last tick at which execution was at most a window behind.
	currentAt time.Time
	isLagging atomic.Bool
	// acknowledgedHeight is the highest of the payloads that this node has built, verified or stored.
	acknowledgedHeight atomic.Uint64
}

var _ Path = (*LeaderPool)(nil)

// New returns the path that nodes run.
func New(config mempool.Config, environment mempool.Environment) *LeaderPool {
	pool := mempool.New(config, environment)
	p := &LeaderPool{
		Pool: pool, Selector: proposal.NewSelector(environment, pool), config: config, environment: environment, currentAt: config.Now(),
		sender: forwarding.NewSender(config, environment, pool), receiver: forwarding.NewReceiver(config, environment, pool),
		monitor: inclusion.New(config, environment, pool),
	}
	p.validatorCount.Store(int64(config.Network.ValidatorSet.Size()))
	p.self.Store(int64(config.Self))
	return p
}

// EnterEpoch implements Path. It must not overlap with ReceiveMessage.
func (p *LeaderPool) EnterEpoch(network *protocol.Network, self quorum.ValidatorIndex) {
	p.validatorCount.Store(int64(network.ValidatorSet.Size()))
	p.self.Store(int64(self))
	p.receiver.EnterEpoch(network)
	p.Pool.EnterEpoch(network)
	p.sender.EnterEpoch(network, self)
	p.monitor.EnterEpoch(network, self)
}

// SubmitTransaction implements Path.
func (p *LeaderPool) SubmitTransaction(raw []byte) (Submission, error) {
	submission, err := p.Submit(mempool.Client{}, raw)
	if err != nil {
		return nil, err
	}
	return submission, nil
}

// ReceiveMessage implements Path. An error wraps errkind.ErrInvalid only if no honest node sends message.
func (p *LeaderPool) ReceiveMessage(from quorum.ValidatorIndex, message []byte) error {
	kind, items, hints, err := mempool.SplitMessage(message)
	isFromFollower := int64(from) >= p.validatorCount.Load()
	switch {
	case err != nil:
		return err
	case isFromFollower && kind == mempool.KindForwarded:
		return p.submitBatch(from, items)
	case isFromFollower:
		return errkind.Invalidf("a follower sent a message of kind %d", kind)
	case kind == mempool.KindForwarded || kind == mempool.KindRelayed:
		p.receiver.ReceiveBatch(from, kind, items, hints)
		return nil
	case kind == mempool.KindCreditRequest:
		p.receiver.RequestCredit(from)
		return nil
	case kind == mempool.KindCredit:
		return p.sender.ReceiveCredit(from, items)
	default:
		return p.monitor.ReceiveMessage(from, kind, items, hints)
	}
}

// submitBatch makes this validator the entry node of a follower's transactions, under the rules for clients.
// The follower gets no reply, so a refused transaction is not looked up in the chain.
func (p *LeaderPool) submitBatch(from quorum.ValidatorIndex, items [][]byte) (firstErr error) {
	for _, raw := range items {
		_, _, err := p.Admit(mempool.Client{Connection: from}, raw)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// Tick implements Path. Calls must not overlap. An error is a failure to read the chain.
func (p *LeaderPool) Tick() (deadline time.Time, err error) {
	if err := p.Pool.Tick(); err != nil {
		return deadline, err
	}
	p.updateLag()
	p.isLeading = slices.Contains(p.config.NextLeaders(1), quorum.ValidatorIndex(p.self.Load()))
	deadline = p.sender.Tick()
	receiverDeadline := p.receiver.Tick(p.isLeading)
	monitorDeadline, err := p.monitor.Tick()
	for _, other := range []time.Time{receiverDeadline, monitorDeadline} {
		if !other.IsZero() && other.Before(deadline) {
			deadline = other
		}
	}
	return deadline, err
}

func (p *LeaderPool) updateLag() {
	now, height := p.config.Now(), p.config.GetNetworkHeight()
	if p.isLeading { // The window bounds the work above the acknowledged height.
		height = min(height, protocol.Height(p.acknowledgedHeight.Load()))
	}
	if !p.IsBehind(height) {
		p.currentAt = now
	}
	p.isLagging.Store(now.Sub(p.currentAt) >= maxLagDuration)
	p.monitor.ObserveLag(p.IsUnfitToLead())
}

// IsUnfitToLead reports whether this node stays so far behind the network that it cannot select transactions.
func (p *LeaderPool) IsUnfitToLead() bool { return p.isLagging.Load() }

// ObservePayload implements ordering.Mempool.
func (p *LeaderPool) ObservePayload(payload *protocol.SealedPayload) {
	p.Pool.ObservePayload(payload)
	p.recordHeights(payload)
}

// FinalizePayload implements ordering.Mempool.
func (p *LeaderPool) FinalizePayload(payload *protocol.SealedPayload) {
	p.Pool.FinalizePayload(payload)
	p.recordHeights(payload)
}

func (p *LeaderPool) recordHeights(payload *protocol.SealedPayload) {
	p.monitor.ObservePayload(payload)
	// The next payload repairs a lost update.
	p.acknowledgedHeight.Store(max(p.acknowledgedHeight.Load(), uint64(p.GetCapacity().GetAcknowledgedHeight(&payload.PayloadHeader))))
}

// ObserveConnection implements Path.
func (p *LeaderPool) ObserveConnection(peer quorum.ValidatorIndex) { p.sender.ObserveConnection(peer) }

// ObserveLeaders implements Path.
func (p *LeaderPool) ObserveLeaders(uint64) {
	p.monitor.ObserveLeaderChange()
	p.environment.RequestTick()
}

// CountLateTransactions returns how often this node has sent a transaction to witnesses.
func (p *LeaderPool) CountLateTransactions() uint64 { return p.monitor.CountLateTransactions() }

// GetExecutionExcess implements duty.Execution.
func (p *LeaderPool) GetExecutionExcess() time.Duration { return p.monitor.GetExecutionExcess() }

// selectAcknowledgement makes the window follow this leader's execution, which validation slows down. Otherwise the fastest
// f+1 validators would set the pace, and the leader would fall behind in every overload of machines below the rates.
// That must start before blocks are full: a leader cannot retract an acknowledgement, so blocks would be empty until it had caught up.
// Only a light load does not excuse a late acknowledgement, so a short lag then withholds nothing.
func (p *LeaderPool) selectAcknowledgement(latest, executed protocol.CertifiedCheckpoint) protocol.CertifiedCheckpoint {
	capacity, head := p.GetCapacity(), p.environment.Chain.Head().Load()
	usage := head.GetUsage()
	cost := protocol.ComputeLocalCost(capacity.ComputeCost(usage.Paid), head.ExecutionTime)
	isLight := 100*cost < protocol.MinLoadPercent*capacity.ComputeDuration(usage.ElapsedMilliseconds)
	if isLight && !p.IsCongested() && !p.IsBehind(latest.Height) {
		return latest
	}
	return executed
}

// isSaturated reports whether this leader's validation or execution is behind. On machines far below the rates, the window fills only
// after seconds, and transactions would be late meanwhile in blocks with room. So would they if wrong estimates leave room.
func (p *LeaderPool) isSaturated() bool {
	return p.receiver.IsSaturated() || p.IsBehind(p.GetFinalizedHeight()) || p.IsUncertain()
}

// NewOrdering implements Path.
func (p *LeaderPool) NewOrdering(epoch Epoch) Ordering {
	duties := duty.NewTracker(duty.Config{
		Self: epoch.Self, Pins: epoch.Pins, Anchors: epoch.Anchors, Changes: epoch.Changes, Acknowledgements: epoch.Acknowledgements,
		GetTransactionWait: p.monitor.GetWait, Execution: p, NextLeaders: p.config.NextLeaders, GetNetworkHeight: p.config.GetNetworkHeight,
	})
	application := &ordering.Application{
		Network: epoch.Network, Log: epoch.Log, Pins: epoch.Pins, Anchors: epoch.Anchors, Mempool: p, Executor: epoch.Executor,
		Now: epoch.GetNetworkTime, ObserveProposal: duties.ObserveProposal, GetPendingChange: epoch.Changes.GetPendingChange,
		GetAcknowledgement: func() protocol.CertifiedCheckpoint {
			return p.selectAcknowledgement(epoch.Acknowledgements.GetAcknowledgement(), epoch.GetCertified())
		},
		IsSaturated: p.isSaturated, IsFollower: int(epoch.Self) >= epoch.Network.ValidatorSet.Size(),
	}
	return Ordering{Application: application, FindOldestDuty: duties.FindOldestDuty}
}
