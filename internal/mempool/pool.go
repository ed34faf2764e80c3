// Package mempool carries transactions from the validator that accepts them, the entry node, to
// the leaders that order them. There is no gossip: the entry node forwards a transaction to the
// next few leaders, and again to later ones, until it is executed or dropped.
//
// Invariants:
//   - The pool holds at most one transaction for each sender and nonce, and none below the
//     sender's nonce at the pool's head.
//   - A proposal continues each sender's nonces without a gap, counting its unexecuted ancestors,
//     unless the leader executes too far behind to know them.
//   - Every Submission completes once while Run is active, with nil only if it was executed.
//   - No state read or signature recovery happens under the pool's mutex.
package mempool

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// maintenanceInterval is the longest time between checks for expiry and retries.
const maintenanceInterval = 250 * time.Millisecond

// The reasons for refusing or dropping a transaction, besides go-ethereum's error values. A leader
// may still hold a copy of a dropped transaction, so only core.ErrNonceTooLow rules out its execution.
var (
	// ErrOverloaded means that the same transaction may be submitted again later.
	ErrOverloaded = errors.New("transaction pool is overloaded")
	// ErrReplaced means that a transaction with the same sender and nonce offered higher fees.
	ErrReplaced = errors.New("transaction was replaced")
	// ErrExpired means that the transaction was not ordered within its lifetime.
	ErrExpired = errors.New("transaction expired")
	// ErrSkipped means that execution left the transaction out of a block. It is joined with the reason.
	ErrSkipped = errors.New("transaction was skipped by execution")
)

// Config holds the dependencies of a pool.
type Config struct {
	Network      *protocol.Network
	Self         quorum.ValidatorIndex
	Mesh         *p2p.Mesh
	Chain        *execution.Chain
	Transactions *execution.TransactionCache
	// NextLeaders is consensus.Engine.NextLeaders. It is called only from Run.
	NextLeaders func(count int) []quorum.ValidatorIndex
	// IsLate is checkpoint.Tracker.IsLate. A late node refuses new submissions.
	IsLate func() bool
	// GetVotedHeights is checkpoint.Tracker.GetVotedHeights.
	GetVotedHeights func() (weakQuorumHeight, majorityHeight protocol.Height)
	// Now is a monotonic clock.
	Now    func() time.Time
	Logger *slog.Logger
}

// Pool is one validator's transaction pool. It is safe for concurrent use.
type Pool struct {
	config      Config
	chainConfig *params.ChainConfig
	signer      types.Signer
	channel     *p2p.Channel
	getTime     func() time.Time

	inbox *inbox
	// admissionSlots is a semaphore for the validation of local submissions, and admissionQueue bounds those that wait.
	admissionSlots chan struct{}
	admissionQueue *semaphore.Weighted
	retryLimiter   *rate.Limiter
	// hasUnsent and hasConsensusEvent wake the goroutines of Run.
	hasUnsent, hasConsensusEvent chan struct{}
	// failedViewNanoseconds sums the failed views that applyFailedViews has yet to apply.
	failedViewNanoseconds atomic.Int64

	// headMutex serializes updates of head. It is taken before mutex.
	headMutex sync.Mutex
	// head is the last block applied to table. It is stored only under mutex.
	head atomic.Pointer[chainHead]

	mutex      sync.Mutex
	table      *table
	payloads   *payloadTracker
	congestion congestionControl
	// proposalSeenAt is the time of the last ObservePayload.
	proposalSeenAt time.Time
	// hasFailedView means that a view has failed since the last retry.
	hasFailedView bool
}

// New returns an empty pool. It opens a channel, so it must precede config.Mesh.Run.
func New(config Config) *Pool {
	chainConfig := execution.NewChainConfig(config.Network)
	validatorCount := max(config.Network.ValidatorSet.Size(), int(config.Self)+1)
	pool := &Pool{
		config:            config,
		chainConfig:       chainConfig,
		signer:            types.LatestSigner(chainConfig),
		getTime:           config.Now,
		inbox:             newInbox(validatorCount),
		admissionSlots:    make(chan struct{}, countValidationWorkers()),
		admissionQueue:    semaphore.NewWeighted(maxQueuedAdmissions),
		retryLimiter:      rate.NewLimiter(retryBytesPerSecond, retryBytesPerSecond),
		hasUnsent:         make(chan struct{}, 1),
		hasConsensusEvent: make(chan struct{}, 1),
		table:             newTable(validatorCount, config.Self),
		congestion:        congestionControl{minLimit: max(minNetworkBacklogLimit/config.Network.ValidatorSet.Size(), minBacklogLimit), finalizedAt: config.Now()},
		payloads:          newPayloadTracker(config.Network.Limits.Gas),
	}
	pool.channel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelTransactions, MaxMessageBytes: maxBatchMessageBytes, Bulk: true, IsOpenToFollowers: true, Handle: pool.receiveBatch,
	})
	return pool
}

// countValidationWorkers gives half of the cores to forwarded transactions, and half to local submissions.
func countValidationWorkers() int { return max(process.CountCores()/2, 1) }

// Run forwards and validates transactions and follows the chain until ctx ends or reading the chain fails.
func (p *Pool) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		p.forwardSubmissions(ctx)
		return nil
	})
	for range countValidationWorkers() {
		group.Go(func() error {
			p.validateForwarded(ctx)
			return nil
		})
	}
	group.Go(func() error { return p.followChain(ctx) })
	return group.Wait()
}

func (p *Pool) followChain(ctx context.Context) error {
	for {
		_, headChanged := p.config.Chain.Head().Watch()
		if err := p.maintainEntries(); err != nil {
			return err
		}
		select {
		case <-headChanged:
		case <-p.hasConsensusEvent:
		case <-time.After(maintenanceInterval):
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *Pool) maintainEntries() error {
	if _, err := p.syncHead(); err != nil {
		return err
	}
	p.mutex.Lock()
	p.expireEntries()
	p.applyFailedViews()
	p.updateCongestion()
	p.mutex.Unlock()
	return p.retrySubmissions()
}

// ObservePayload records a payload that this validator has built or verified.
func (p *Pool) ObservePayload(payload *protocol.SealedPayload) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.payloads.addProposal(payload)
	p.proposalSeenAt = p.getTime()
	signalEvent(p.hasConsensusEvent)
}

// FinalizePayload records a finalized payload. Calls are in height order.
func (p *Pool) FinalizePayload(payload *protocol.SealedPayload) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.payloads.addFinalized(payload)
	p.congestion.recordFinalization(p.getTime())
	signalEvent(p.hasConsensusEvent)
}

// ObserveFailedView records a view that ended without a block after duration. It does not block.
func (p *Pool) ObserveFailedView(duration time.Duration) {
	p.failedViewNanoseconds.Add(max(duration.Nanoseconds(), 1))
	signalEvent(p.hasConsensusEvent)
}

func (p *Pool) applyFailedViews() {
	if duration := time.Duration(p.failedViewNanoseconds.Swap(0)); duration > 0 {
		p.congestion.recordFailedView(p.getTime(), duration)
		// The next leader may propose at the height of the discarded proposal.
		p.hasFailedView, p.payloads.proposedHeight = true, p.payloads.finalizedHeight
	}
}

// GetPendingNonce returns the nonce that follows the executed transactions of address and those
// in this pool that continue them without a gap.
func (p *Pool) GetPendingNonce(address common.Address) (nonce uint64, err error) {
	err = p.accessSenders([]common.Address{address}, func(senders map[common.Address]senderState) error {
		for nonce = senders[address].nonce; p.table.getEntry(address, nonce) != nil; {
			nonce++
		}
		return nil
	})
	return nonce, err
}

// GetPendingTransaction returns the unexecuted transaction with hash, or nil if the pool lacks it.
func (p *Pool) GetPendingTransaction(hash common.Hash) *execution.Transaction {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry := p.table.entryByHash[hash]; entry != nil {
		return entry.Transaction
	}
	return nil
}

// signalEvent fills a channel of capacity 1 without blocking.
func signalEvent(event chan<- struct{}) {
	select {
	case event <- struct{}{}:
	default:
	}
}
