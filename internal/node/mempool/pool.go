// Package mempool holds the transactions that wait for execution, decides which ones a client may add, and reports their outcomes.
// Its subpackages move them: forwarding to the leader, proposal into a payload, and inclusion to witnesses if they are late.
//
// A Pool starts no goroutine, is safe for concurrent use, and is deterministic if one goroutine drives it.
//
// Invariants:
//   - No entry has a nonce below its sender's nonce at the pool's head.
//   - Every Submission completes once, with nil only if it was executed.
//   - Whether blocks are full is read from executed blocks, and never measured with a clock.
//   - No state read or sender recovery happens under the mutex.
//   - A request or message holds the mutex for a time that follows from its own size, and not from what the pool holds.
//     Only a tick, a block or a proposal visits the whole pool, and each visits an entry a constant number of times.
//   - Consensus waits for the mutex behind at most one client and one peer.
package mempool

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The reasons for refusing or dropping a transaction, besides go-ethereum's error values. A leader
// may still hold a copy of a dropped transaction, so only core.ErrNonceTooLow rules out its execution.
var (
	// ErrOverloaded means that the transaction was not accepted, and may be submitted again later.
	ErrOverloaded = errors.New("transaction pool is overloaded")
	// ErrNonceOrdered refuses the replacement of a transaction in an unexecuted payload. The nonce stays unused if execution
	// leaves that one out, or if the payload is not finalized.
	ErrNonceOrdered = fmt.Errorf("%w: a payload awaits execution", ErrOverloaded)
	// ErrReplaced means that a transaction with the same sender and nonce offered higher fees.
	ErrReplaced = errors.New("transaction was replaced")
	// ErrEvicted means that the pool was full, and accepted a transaction with a better rank.
	ErrEvicted = errors.New("transaction was evicted from a full pool")
	// ErrExpired means that the transaction was not ordered within its lifetime.
	ErrExpired = errors.New("transaction expired")
	// ErrSkipped means that execution left the transaction out of a block. It is joined with the reason.
	ErrSkipped = errors.New("transaction was skipped by execution")
)

// Chain is the part of execution.Chain that the transaction path reads.
type Chain interface {
	Head() *watch.Value[*execution.Block]
	GetBlock(protocol.Height) (*execution.Block, error)
	FindSpeculatedBlock(payloadHash common.Hash) *execution.Block
	GetTransactionLocation(common.Hash) (execution.TransactionLocation, bool, error)
}

// State is the part of execution.State that the transaction path reads.
type State interface {
	GetSender(common.Address) (SenderState, error)
}

// Config describes a node to its transaction path. No function may block.
type Config struct {
	Network *protocol.Network
	Self    quorum.ValidatorIndex
	// BlockInterval is the node's setting, which applies only below rules version 4.
	BlockInterval time.Duration
	// NextLeaders returns the leader and then its successors, or the validators of a follower.
	NextLeaders func(count int) []quorum.ValidatorIndex
	// GetNetworkHeight returns the height that f+1 validators have executed.
	GetNetworkHeight func() protocol.Height
	// Now is a monotonic clock.
	Now    func() time.Time
	Logger *slog.Logger
}

// Environment has the input and output of a transaction path.
type Environment struct {
	Chain    Chain
	GetState func(protocol.Height) (State, error)
	// FindSpeculatedState is that of execution.Chain. It is called only if a sender has code.
	FindSpeculatedState func(payloadHash common.Hash) (state State, isFound bool)
	// DecodeSubmitted recovers the sender of a client's transaction, whose effective tip is tip.
	DecodeSubmitted func(client Client, raw []byte, tip int64) (*execution.Transaction, error)
	// DecodeReceived is execution.TransactionCache.DecodeBatch for peers' transactions.
	DecodeReceived func(encodings [][]byte, hints []byte) []*execution.Transaction
	// StartValidation runs job later, on one of the workers that validate peers' transactions. It must not block.
	StartValidation func(job func())
	// Send must not block. The peer passes message to the ReceiveMessage of its path.
	Send func(channel p2p.ChannelID, to quorum.ValidatorIndex, message []byte)
	// ReportInvalid takes an error in a message that was validated after ReceiveMessage had returned.
	ReportInvalid func(channel p2p.ChannelID, from quorum.ValidatorIndex, err error)
	// RequestTick asks for a call of the path's Tick. It must not block.
	RequestTick func()
	// Random draws the witnesses. Other nodes must not know its seed.
	Random *rand.Rand
}

// Pool is one node's set of unexecuted transactions.
type Pool struct {
	config      Config
	environment Environment
	signer      types.Signer
	validation  txpool.ValidationOptions

	// headMutex serializes updates of head. It is taken before mutex.
	headMutex sync.Mutex
	// head is the last block applied to table. It is stored only under mutex.
	head atomic.Pointer[chainHead]
	// isCongested, followsOutage and backlogHeight are stored only under mutex.
	isCongested, followsOutage atomic.Bool
	// backlogHeight is the lowest executed height at which there is no backlog.
	backlogHeight atomic.Uint64
	// executionTotals is nil before the first block.
	executionTotals atomic.Pointer[executionTotals]

	// Consensus and ticks use directLocks. The others have separate gates, so clients, peers' messages and their validation do not queue behind each other.
	directLocks, clientLocks, peerLocks, validationLocks poolLocks
	// sweptAt is used only by Tick.
	sweptAt time.Time

	mutex    sync.Mutex
	capacity *protocol.Capacity
	table    *table
	// local is charged for submissions, and peers, which is indexed by validator, for all other entries.
	local       *quota
	peers       []*quota
	payloads    payloadTracker
	estimator   *estimator
	congestion  congestion
	saturation  SaturationMeter
	restriction restriction
	// unforwarded has the submissions since the last call of TakeAdmitted.
	unforwarded []*Entry
}

// New returns an empty pool.
func New(config Config, environment Environment) *Pool {
	chainConfig := execution.NewChainConfig(config.Network)
	p := &Pool{
		config: config, environment: environment, signer: types.LatestSigner(chainConfig),
		validation: txpool.ValidationOptions{
			Config: chainConfig, MaxSize: maxTransactionBytes, MinTip: common.Big0,
			Accept: 1<<types.LegacyTxType | 1<<types.AccessListTxType | 1<<types.DynamicFeeTxType | 1<<types.SetCodeTxType,
		},
		table: newTable(), local: &quota{limit: maxLocalWeight, shared: new(int)}, estimator: newEstimator(),
		payloads: payloadTracker{fingerprintsByHash: make(map[common.Hash][]uint64)},
	}
	p.directLocks = poolLocks{head: &p.headMutex, table: &p.mutex}
	p.clientLocks, p.peerLocks, p.validationLocks = p.newGatedLocks(), p.newGatedLocks(), p.newGatedLocks()
	p.EnterEpoch(config.Network)
	return p
}

// EnterEpoch replaces Config.Network. It drops the peers' transactions and the unfinalized proposals, and keeps the submissions.
func (p *Pool) EnterEpoch(network *protocol.Network) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, e := range slices.Backward(slices.Collect(p.table.iterateEntries())) {
		if e.submission == nil {
			p.table.removeEntry(e, nil)
		}
	}
	p.payloads.dropProposals()
	p.capacity, p.peers = network.GetCapacity(p.config.BlockInterval), newPeerQuotas(network.ValidatorSet.Size())
	p.resetOrderedHeights()
}

// GetCapacity returns that of the current epoch.
func (p *Pool) GetCapacity() *protocol.Capacity {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.capacity
}

// GetPendingNonce returns the nonce that follows the executed transactions of address and those
// in this pool that continue them without a gap.
func (p *Pool) GetPendingNonce(address common.Address) (uint64, error) {
	return p.GetPendingNonceFrom(address, 0)
}

// GetPendingNonceFrom is GetPendingNonce for a caller that knows the nonces below minNonce to be used.
func (p *Pool) GetPendingNonceFrom(address common.Address, minNonce uint64) (nonce uint64, err error) {
	err = p.accessSenders(p.clientLocks, []common.Address{address}, func(senders []SenderState) error {
		nonce = p.table.accountByAddress[address].findMissingNonce(max(senders[0].Nonce, minNonce))
		return nil
	})
	return nonce, err
}

// GetPendingTransaction returns the unexecuted transaction with hash, or nil if the pool lacks it.
func (p *Pool) GetPendingTransaction(hash common.Hash) *execution.Transaction {
	p.clientLocks.table.Lock()
	defer p.clientLocks.table.Unlock()
	if e := p.table.entryByHash[hash]; e != nil {
		return e.Transaction
	}
	return nil
}

// Status describes a pool to its operator.
type Status struct {
	// SubmissionCount counts the transactions of this node's clients, and PeerTransactionCount all others.
	SubmissionCount, PeerTransactionCount int
	// IsRefusing means that full blocks make the pool refuse some senders or tips.
	IsRefusing bool
}

// GetStatus returns the current counts.
func (p *Pool) GetStatus() Status {
	p.clientLocks.table.Lock()
	defer p.clientLocks.table.Unlock()
	localCount := len(p.local.entries)
	return Status{SubmissionCount: localCount, PeerTransactionCount: len(p.table.entryByHash) - localCount, IsRefusing: p.congestion.isRefusing}
}
