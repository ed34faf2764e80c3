// Package inclusion measures how long the leader omits transactions, from executed blocks alone.
//
// A validator holds a transaction against the leader only if it has itself sent it to the leader:
//
//	entry node --late--> witnesses --relayed--> leader
//
// The entry node is one of the witnesses. Monitor starts no goroutine, and is deterministic if one goroutine drives it.
//
// Invariants:
//   - A wait counts only blocks that were proposed after the relay could have reached the current leader.
//   - A block counts only if the transaction and its sender's lower nonces were valid from the block's acknowledged height on.
//   - A wait restarts if another version uses one of the sender's lower nonces.
//   - A block with room counts only if it acknowledges the payloads of all earlier leaders.
//   - No clock adds to a wait, so a validator's own pause or execution lag causes no complaint.
package inclusion

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// tickInterval is the longest time between two calls of Tick.
	tickInterval = 50 * time.Millisecond
	// maxRecentBlocks bounds the blocks that one Tick counts, and those by which an entry node judges its submissions.
	maxRecentBlocks = 32
)

// Pool is the part of mempool.Pool that a Monitor reads.
type Pool interface {
	ListWaiting(minAge, maxCost time.Duration) []mempool.Waiting
	CheckTransaction(*execution.Transaction) error
	IsRestricted(protocol.Height) bool
	GetLoad() float64
	EstimateForwardingCost(*execution.Transaction) time.Duration
}

// Monitor is one validator's part as an entry node of late transactions and as a witness. It is safe for concurrent use.
type Monitor struct {
	environment mempool.Environment
	pool        Pool

	// proposedHeight is that of the latest payload that this validator has built, verified or stored.
	proposedHeight, lateCount   atomic.Uint64
	wait, executionExcess       atomic.Int64
	hasLeaderChanged, isLagging atomic.Bool

	mutex    sync.Mutex
	config   mempool.Config
	capacity *protocol.Capacity
	// leaders has the leader, unless none is known.
	leaders         []quorum.ValidatorIndex
	leaderChangedAt time.Time
	// head is the last block that the waits include. recentBlocks ends with it.
	head         *execution.Block
	recentBlocks []*blockFacts
	saturation   mempool.SaturationMeter
	witnessed    witnessedSet
	late         lateSender
	// origins and reports are indexed by validator.
	origins                 []originLimiters
	reports                 []waitReport
	relayedAt, nextUpdateAt time.Time
	// relayShareUsedUntil is the time up to which the relays have used this witness's share of the leader.
	relayShareUsedUntil time.Time
}

// New returns a monitor without late transactions.
func New(config mempool.Config, environment mempool.Environment, pool Pool) *Monitor {
	m := &Monitor{config: config, environment: environment, pool: pool}
	m.EnterEpoch(config.Network, config.Self)
	return m
}

// EnterEpoch replaces mempool.Config.Network and mempool.Config.Self, and drops the witnessed transactions.
func (m *Monitor) EnterEpoch(network *protocol.Network, self quorum.ValidatorIndex) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.config.Network, m.config.Self, m.capacity = network, self, network.GetCapacity(m.config.BlockInterval)
	m.origins, m.reports = newOriginLimiters(network.ValidatorSet), make([]waitReport, network.ValidatorSet.Size())
	m.leaders, m.witnessed = nil, witnessedSet{}
	m.wait.Store(0)
}

// ObservePayload takes each payload that this node builds, verifies or stores. It does not block.
func (m *Monitor) ObservePayload(payload *protocol.SealedPayload) {
	for height := m.proposedHeight.Load(); height < uint64(payload.Height) && !m.proposedHeight.CompareAndSwap(height, uint64(payload.Height)); {
		height = m.proposedHeight.Load()
	}
}

// ObserveLeaderChange records that the result of mempool.Config.NextLeaders has changed. It does not block.
func (m *Monitor) ObserveLeaderChange() { m.hasLeaderChanged.Store(true) }

// ObserveLag takes whether this validator's execution stays too far behind to count the leader's blocks. It does not block.
func (m *Monitor) ObserveLag(isLagging bool) { m.isLagging.Store(isLagging) }

// GetWait returns the longest wait under the current leader, of this validator or adopted from reports. It does not block.
func (m *Monitor) GetWait() time.Duration {
	if m.hasLeaderChanged.Load() {
		return 0
	}
	return time.Duration(m.wait.Load())
}

// GetExecutionExcess returns how much longer than at the network's rates this node took to execute the last window of work. It does not block.
func (m *Monitor) GetExecutionExcess() time.Duration { return time.Duration(m.executionExcess.Load()) }

func (m *Monitor) computeExecutionExcess() time.Duration {
	var cost, executionTime time.Duration
	for index := len(m.recentBlocks) - 1; index >= 0 && cost < m.capacity.Window; index-- {
		cost, executionTime = cost+m.recentBlocks[index].cost, executionTime+m.recentBlocks[index].executionTime
	}
	return max(executionTime-cost, 0)
}

// CountLateTransactions returns how often this node has sent a transaction to witnesses.
func (m *Monitor) CountLateTransactions() uint64 { return m.lateCount.Load() }

// ReceiveMessage takes the result of mempool.SplitMessage for a validator's message. It blocks for sender recovery.
// An error wraps errkind.ErrInvalid only if no honest validator sends the message.
func (m *Monitor) ReceiveMessage(from quorum.ValidatorIndex, kind mempool.MessageKind, items [][]byte, hints []byte) error {
	switch kind {
	case mempool.KindLate:
		return m.receiveLateBatch(from, items, hints)
	case mempool.KindWaitReport:
		return m.receiveReport(from, items)
	default:
		return errkind.Invalidf("a message of kind %d is neither a late batch nor a wait report", kind)
	}
}

// Tick counts the new blocks and sends what is due. It returns the latest time for its next call. Call it also when the
// chain's head changes, after the pool has followed it. An error is a failure to read the chain.
func (m *Monitor) Tick() (deadline time.Time, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.config.Now()
	deadline = now.Add(tickInterval)
	m.followLeader(now)
	if !m.isValidator(m.config.Self) || len(m.leaders) == 0 {
		return deadline, nil
	}
	previousHead := m.head
	if err := m.followChain(now); err != nil {
		return deadline, err
	}
	m.executionExcess.Store(int64(m.computeExecutionExcess()))
	m.declareLateSubmissions(now)
	// The rest takes time for each witnessed transaction, and the pool requests many ticks.
	if m.head == previousHead && now.Before(m.nextUpdateAt) && (!m.witnessed.hasAdditions || !m.mayRelay(now)) {
		return m.nextUpdateAt, nil
	}
	m.nextUpdateAt = deadline
	// During catch-up, execution can prune a state before this goroutine opens it.
	if err := m.readSenders(); errors.Is(err, execution.ErrStatePruned) {
		return deadline, nil
	} else if err != nil {
		return deadline, err
	}
	m.witnessed.removeExpired(now)
	if m.mayRelay(now) {
		m.relayTransactions(now)
	}
	longest, wait := m.witnessed.findLongestWait()
	m.reportWait(now, longest, wait)
	m.wait.Store(int64(max(wait, m.computeAdoptedWait(now))))
	return deadline, nil
}

// followLeader restarts all waits for a new leader.
func (m *Monitor) followLeader(now time.Time) {
	wait := m.wait.Swap(0)
	m.hasLeaderChanged.Store(false)
	leaders := m.config.NextLeaders(1)
	if slices.Equal(leaders, m.leaders) {
		m.wait.Store(wait)
		return
	}
	m.leaders, m.leaderChangedAt, m.nextUpdateAt = slices.Clone(leaders), now, now
	m.witnessed.inheritedHeight = m.getKnownHeight()
	m.saturation.StartTerm(m.witnessed.inheritedHeight)
	clear(m.reports)
	for _, sender := range m.witnessed.senders {
		sender.restartWaits(0)
	}
}

// followChain counts the blocks above m.head. After a gap it continues from the chain's head, which only shortens the waits.
func (m *Monitor) followChain(now time.Time) error {
	latest := m.environment.Chain.Head().Load()
	for m.head != nil && m.head.Height() < latest.Height() && latest.Height()-m.head.Height() <= maxRecentBlocks {
		block, err := latest, error(nil)
		if height := m.head.Height() + 1; height < latest.Height() {
			if block, err = m.environment.Chain.GetBlock(height); errors.Is(err, gaps.ErrMissing) {
				break
			} else if err != nil {
				return fmt.Errorf("read block %d: %w", height, err)
			}
		}
		facts := newBlockFacts(m.head, block, m.capacity, m.saturation.AddBlock(m.capacity, block), now)
		m.recentBlocks = append(m.recentBlocks[max(len(m.recentBlocks)-maxRecentBlocks+1, 0):], facts)
		facts.orderDivisor = m.measureWindow().computeOrderDivisor(facts)
		m.witnessed.addBlock(block, facts, m.pool.IsRestricted(m.head.Height()), now)
		m.head = block
	}
	if m.head == nil || m.head.Height() != latest.Height() {
		m.head, m.recentBlocks = latest, nil
		for _, sender := range m.witnessed.senders {
			sender.isStale = true
			sender.restartWaits(0)
		}
	}
	return nil
}

// getKnownHeight returns the highest height that this validator knows to be proposed.
func (m *Monitor) getKnownHeight() protocol.Height {
	return max(protocol.Height(m.proposedHeight.Load()), m.config.GetNetworkHeight(), m.environment.Chain.Head().Load().Height())
}

func (m *Monitor) isValidator(index quorum.ValidatorIndex) bool { return int(index) < len(m.origins) }

func (m *Monitor) listPeers() (peers []quorum.ValidatorIndex) {
	for index := range quorum.ValidatorIndex(len(m.origins)) {
		if index != m.config.Self {
			peers = append(peers, index)
		}
	}
	return peers
}
