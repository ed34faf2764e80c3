// Package mempool carries transactions from the validator that accepts them, the entry node, to the
// leader, and measures how long the leader lets them wait. Late transactions also reach other validators, the witnesses.
//
// Machine has all the logic, and is deterministic if one goroutine drives it. Pool connects it to a node.
//
// Invariants:
//   - No entry has a nonce below its sender's nonce at the pool's head.
//   - A proposal continues each sender's nonces without a gap, counting its unexecuted ancestors.
//   - Every Submission completes once, with nil only if it was executed.
//   - No state read or sender recovery happens under the mutex.
package mempool

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The reasons for refusing or dropping a transaction, besides go-ethereum's error values. A leader
// may still hold a copy of a dropped transaction, so only core.ErrNonceTooLow rules out its execution.
var (
	// ErrOverloaded means that the same transaction may be submitted again later.
	ErrOverloaded = errors.New("transaction pool is overloaded")
	// ErrNonceOrdered refuses the replacement of a transaction in an unexecuted payload. The nonce stays unused if execution
	// leaves that one out, or if the payload is not finalized.
	ErrNonceOrdered = fmt.Errorf("%w: a payload awaits execution", ErrOverloaded)
	// ErrReplaced means that a transaction with the same sender and nonce offered higher fees.
	ErrReplaced = errors.New("transaction was replaced")
	// ErrExpired means that the transaction was not ordered within its lifetime.
	ErrExpired = errors.New("transaction expired")
	// ErrSkipped means that execution left the transaction out of a block. It is joined with the reason.
	ErrSkipped = errors.New("transaction was skipped by execution")
)

// Chain is the part of execution.Chain that a Machine reads.
type Chain interface {
	Head() *watch.Value[*execution.Block]
	GetBlock(protocol.Height) (*execution.Block, error)
	FindSpeculatedBlock(payloadHash common.Hash) *execution.Block
	GetTransactionLocation(common.Hash) (execution.TransactionLocation, bool, error)
}

// State is the part of execution.State that a Machine reads.
type State interface {
	GetNonce(common.Address) (uint64, error)
	GetBalance(common.Address) (*uint256.Int, error)
	GetCode(common.Address) ([]byte, error)
}

// Config describes a node to its pool. No function may block.
type Config struct {
	Network       *protocol.Network
	Self          quorum.ValidatorIndex
	BlockInterval time.Duration
	// NextLeaders returns the leader and then its successors, or the validators of a follower.
	NextLeaders func(count int) []quorum.ValidatorIndex
	// GetNetworkHeight returns the height that f+1 validators have executed.
	GetNetworkHeight func() protocol.Height
	// Now is a monotonic clock.
	Now    func() time.Time
	Logger *slog.Logger
}

// Environment has the input and output of a Machine.
type Environment struct {
	Chain    Chain
	GetState func(protocol.Height) (State, error)
	// FindSpeculatedState is that of execution.Chain. It is called only if a sender has code.
	FindSpeculatedState func(payloadHash common.Hash) (state State, isFound bool)
	// DecodeSubmitted recovers the sender of a client's transaction.
	DecodeSubmitted func(raw []byte, tip int64) (*execution.Transaction, error)
	// DecodeReceived is execution.TransactionCache.DecodeBatch for a peer's transactions.
	DecodeReceived func(encodings [][]byte, hints []byte) []*execution.Transaction
	// Send must not block. The peer passes message to Machine.ReceiveMessage.
	Send func(channel p2p.ChannelID, to quorum.ValidatorIndex, message []byte)
	// RequestTick asks for a call of Machine.Tick. It must not block.
	RequestTick func()
	// Random draws the witnesses. Other nodes must not know its seed.
	Random *rand.Rand
}

// Machine is one node's transaction pool. It starts no goroutine, and is safe for concurrent use.
type Machine struct {
	config      Config
	environment Environment
	chainConfig *params.ChainConfig
	signer      types.Signer

	hasLeaderChanged, hasLeaderConnected atomic.Bool
	lateCount                            atomic.Uint64
	// inclusionWait and competingTip are results of the last sweep.
	inclusionWait atomic.Int64
	competingTip  atomic.Pointer[big.Int]

	// headMutex serializes updates of head. It is taken before mutex.
	headMutex sync.Mutex
	// head is the last block applied to table. It is stored only under mutex.
	head atomic.Pointer[chainHead]

	mutex                        sync.Mutex
	table                        *table
	quotas                       *quotas
	payloads                     payloadTracker
	estimator                    *estimator
	capacity                     *capacityModel
	backlog                      backlog
	unpaid                       unpaidLimiter
	lastRefusal                  refusal
	congestedAt, catchingUpUntil time.Time
	// lastingCongestionAt is congestedAt for a congestion that has outlasted burstIntervalCount block intervals.
	lastingCongestionAt time.Time
	forwarder           forwarder
	upstreams           upstreamRotation
	late                lateSender
	witness             witness
	// reports is indexed by validator.
	reports        []waitReport
	sweptAt        time.Time
	selectionCount uint64
	// displacingHeight is that of the last proposal whose arrival share left no room for the entry with the best rank, or 0.
	displacingHeight protocol.Height
	// relievedUntil is when getBusyPercent is busyPercent again.
	relievedUntil time.Time
	// usualPercent is the mean use of the capacity while nothing is late.
	usualPercent float64
	// overrunCount counts the leader's proposals beyond toleratedProposalLead. Each adds a block interval to the
	// inclusion wait, because the execution lag that they cause stops all other waits.
	overrunCount int
	// judgedUntil is the time up to which the waits of entries are counted.
	judgedUntil time.Time
	slowBlocks  slowBlockHistory
}

// NewMachine returns an empty pool.
func NewMachine(config Config, environment Environment) *Machine {
	chainConfig := execution.NewChainConfig(config.Network)
	m := &Machine{
		config:      config,
		environment: environment,
		chainConfig: chainConfig,
		signer:      types.LatestSigner(chainConfig),
		table:       newTable(),
		quotas:      &quotas{local: quota{limit: maxOriginWeight}, ordered: quota{limit: maxOriginWeight}},
		estimator:   newEstimator(),
		capacity:    newCapacityModel(config),
	}
	m.EnterEpoch(config.Network, config.Self)
	return m
}

// EnterEpoch replaces Config.Network and Config.Self. It drops the peers' transactions and the unfinalized
// proposals, and keeps the submissions, which go to the new leader. It must not overlap with ReceiveMessage.
func (m *Machine) EnterEpoch(network *protocol.Network, self quorum.ValidatorIndex) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, e := range slices.Collect(m.table.iterateEntries()) {
		if e.late = nil; e.submission == nil {
			m.table.removeEntry(e, nil)
		}
	}
	m.payloads.payloads = slices.DeleteFunc(m.payloads.payloads, func(tracked *trackedPayload) bool { return tracked.finalizedAt.IsZero() })
	if rules, err := protocol.GetRules(network.GetRulesVersion()); err == nil { // Execution stops at unknown rules.
		m.capacity.rules = rules
	}
	m.config.Network, m.config.Self, m.capacity.limits = network, self, network.Limits
	m.quotas.peers, m.reports = newPeerQuotas(m.countValidators()), make([]waitReport, m.countValidators())
	m.witness, m.forwarder.recipients = newWitness(network.ValidatorSet), nil
	m.resetWaits(m.config.Now())
}

// Tick follows the chain and sends what is due. It returns the latest time for its next call. Call it
// also when the chain's head changes, and never concurrently. An error is a failure to read the chain.
func (m *Machine) Tick() (deadline time.Time, err error) {
	if _, err := m.syncHead(); err != nil {
		return deadline, err
	}
	m.hasLeaderChanged.Store(false)
	leaders := m.config.NextLeaders(m.upstreams.offset + followerFanout)

	var staleSenders []common.Address
	m.mutex.Lock()
	now := m.config.Now()
	if m.isValidator(m.config.Self) {
		leaders = leaders[:min(len(leaders), 1)]
	} else {
		leaders = m.selectUpstreams(now, leaders)
	}
	m.updateLeaders(now, leaders)
	if m.hasLeaderConnected.Swap(false) {
		m.retrySubmissions(now, 0, math.MaxInt)
	}
	if !now.Before(m.getSweepTime()) {
		staleSenders = m.sweepEntries(now)
	}
	deadline = m.sendQueued(now, m.getSweepTime())
	m.mutex.Unlock()

	if len(staleSenders) == 0 {
		return deadline, nil
	}
	if err := m.accessSenders(staleSenders, func(map[common.Address]senderState) error { return nil }); !errors.Is(err, errCatchingUp) {
		return deadline, err
	}
	return deadline, nil
}

// ObserveLeaderChange records that the result of Config.NextLeaders has changed. It does not block.
func (m *Machine) ObserveLeaderChange() {
	m.hasLeaderChanged.Store(true)
	m.environment.RequestTick()
}

// ObserveConnection records a new link to peer, before which messages were lost. It does not block.
func (m *Machine) ObserveConnection(peer quorum.ValidatorIndex) {
	if slices.Contains(m.config.NextLeaders(followerFanout), peer) {
		m.hasLeaderConnected.Store(true)
		m.environment.RequestTick()
	}
}

// GetInclusionWait returns the longest time that the current leader has left a late transaction
// unexecuted without an excuse, or 0. It does not block.
func (m *Machine) GetInclusionWait() time.Duration {
	if m.hasLeaderChanged.Load() {
		return 0
	}
	return time.Duration(m.inclusionWait.Load())
}

// CountLateTransactions returns how often this node has sent a transaction to witnesses.
func (m *Machine) CountLateTransactions() uint64 { return m.lateCount.Load() }

// GetCompetingTip returns the highest effective tip of a submission that waits because
// blocks are full, or nil. The caller must not modify it.
func (m *Machine) GetCompetingTip() *big.Int { return m.competingTip.Load() }

// GetPendingNonce returns the nonce that follows the executed transactions of address and those
// in this pool that continue them without a gap.
func (m *Machine) GetPendingNonce(address common.Address) (nonce uint64, err error) {
	err = m.accessSenders([]common.Address{address}, func(senders map[common.Address]senderState) error {
		for nonce = senders[address].nonce; len(m.table.listVariants(address, nonce)) > 0; {
			nonce++
		}
		return nil
	})
	return nonce, err
}

// GetPendingTransaction returns the unexecuted transaction with hash, or nil if the pool lacks it.
func (m *Machine) GetPendingTransaction(hash common.Hash) *execution.Transaction {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if entry := m.table.entryByHash[hash]; entry != nil {
		return entry.Transaction
	}
	return nil
}

func (m *Machine) isValidator(index quorum.ValidatorIndex) bool {
	return int(index) < m.countValidators()
}

func (m *Machine) countValidators() int { return m.config.Network.ValidatorSet.Size() }

func (m *Machine) listValidators() (validators []quorum.ValidatorIndex) {
	for index := range quorum.ValidatorIndex(m.countValidators()) {
		validators = append(validators, index)
	}
	return validators
}
