package lanes

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// The share of refused senders rises from none at an estimated wait of minRefusalWait to all at maxRefusalWait.
	minRefusalWait, maxRefusalWait = 300 * time.Millisecond, 700 * time.Millisecond
	// maxSenderCost bounds the estimated work of one sender's submissions.
	maxSenderCost = 500 * time.Millisecond
	// The mean cost of a transaction is a moving average over about meanCostCount of them.
	meanCostCount = 256
)

// stage is how far a submission has come.
type stage int

const (
	stageQueued stage = iota
	stageForwarded
	stageSigned
	stageOrdered
	stageDone
)

// submission is a client's transaction at its entry node, or a copy of it at a home.
type submission struct {
	*execution.Transaction
	tip   int64
	nonce uint64
	load  *senderLoad
	stage stage
	// done is nil for a copy at a home.
	done chan struct{}
	err  error
	// queuedAt is by getAgeClock, and the others by the local clock.
	queuedAt                 time.Duration
	submittedAt, forwardedAt time.Time
	// id identifies it between this node and peer, which is its home, or the entry node of a copy. homeCount counts the homes that it has tried.
	id        uint64
	peer      quorum.ValidatorIndex
	homeCount int
	// mayExecute means that a lane may hold it, although it is queued.
	mayExecute bool
}

// Done implements transactionpath.Submission.
func (s *submission) Done() <-chan struct{} { return s.done }

// Err implements transactionpath.Submission.
func (s *submission) Err() error { return s.err }

type senderLoad struct {
	pendingCount int
	// nonceCounts counts the pending submissions by nonce. A nonce whose submission has ended keeps its key.
	nonceCounts  map[uint64]int
	highestNonce uint64
	// lastCost is that of the sender's last executed submission, or 0.
	lastCost time.Duration

	// The other fields apply to one routing pass. chain has the unsigned submissions while they are sorted.
	chain []*submission
	// firstGap is the lowest nonce that is neither executed nor pending here.
	firstGap     uint64
	hasGapFailed bool
	// predecessor is the last submission so far that the own lane has not taken.
	predecessor *submission
}

// entryNode has the submissions of a path.
type entryNode struct {
	// submissions is keyed by encoding. unsigned has those that are queued or forwarded.
	submissions map[string]*submission
	unsigned    []*submission
	senders     map[common.Address]*senderLoad
	meanCost    time.Duration
	// cutDuration sums the block intervals of the cut blocks.
	cutDuration time.Duration
	lastID      uint64
	// lastSignedSize is what the lane signed when it last could.
	lastSignedSize int
	// isAvoided marks the homes that timed out in this term.
	isAvoided []bool
}

// hashSender returns the value at index of a pseudorandom sequence that depends only on sender.
func hashSender(sender common.Address, index int) uint64 {
	return rand.NewPCG(sender.Big().Uint64(), uint64(index)).Uint64()
}

// SubmitTransaction implements transactionpath.Path.
func (p *path) SubmitTransaction(raw []byte) (transactionpath.Submission, error) {
	transaction, err := p.environment.DecodeSubmitted(mempool.Client{}, raw, 0)
	if err != nil {
		return nil, err
	}
	s := p.submissions[string(raw)]
	_, isExecuted, err := p.environment.Chain.GetTransactionLocation(transaction.Hash())
	if err != nil {
		return nil, err
	}
	if s == nil && !isExecuted {
		if err := p.checkAdmission(transaction); err != nil {
			return nil, err
		}
	}
	if s == nil {
		s = p.addSubmission(transaction)
	}
	if s.done == nil {
		s.done = make(chan struct{})
	}
	if isExecuted {
		p.completeSubmission(s, nil)
	}
	return s, nil
}

func (p *path) checkAdmission(transaction *execution.Transaction) error {
	load := p.senders[transaction.Sender]
	if load != nil && load.pendingCount > 0 && transaction.Nonce() < load.highestNonce { // Pending submissions may wait for it.
		return nil
	}
	tips, tip := p.headState.executableTips, transaction.GasTipCap().Int64()
	wait := time.Duration(sort.Search(len(tips), func(index int) bool { return tips[index] < tip })) * p.meanCost
	senderShare := float64(hashSender(transaction.Sender, 0)) / math.MaxUint64
	if wait > p.scaleDuration(minRefusalWait+time.Duration(senderShare*float64(maxRefusalWait-minRefusalWait))) {
		return fmt.Errorf("%w: the estimated wait at tip %d is %s", mempool.ErrOverloaded, tip, wait)
	}
	if load != nil && time.Duration(load.pendingCount)*load.lastCost >= p.scaleDuration(maxSenderCost) {
		return fmt.Errorf("%w: sender %s has %d pending transactions", mempool.ErrOverloaded, transaction.Sender, load.pendingCount)
	}
	return nil
}

func (p *path) addSubmission(transaction *execution.Transaction) *submission {
	s := &submission{Transaction: transaction, tip: transaction.GasTipCap().Int64(), submittedAt: p.config.Now(), queuedAt: p.getAgeClock()}
	p.submissions[string(s.Raw)], p.unsigned = s, append(p.unsigned, s)
	if p.senders[s.Sender] == nil {
		p.senders[s.Sender] = &senderLoad{lastCost: p.meanCost, nonceCounts: make(map[uint64]int)}
	}
	load := p.senders[s.Sender]
	s.load, s.nonce = load, s.Nonce()
	load.pendingCount, load.highestNonce = load.pendingCount+1, max(load.highestNonce, s.Nonce())
	load.nonceCounts[s.Nonce()]++
	return s
}

func (p *path) completeSubmission(s *submission, err error) {
	s.stage, s.err = stageDone, err
	delete(p.submissions, string(s.Raw))
	s.load.pendingCount--
	s.load.nonceCounts[s.Nonce()]--
	if s.done != nil {
		close(s.done)
	}
}

// getAgeClock returns the time by which a queued submission ages.
func (p *path) getAgeClock() time.Duration {
	if p.HasChainAge {
		return p.cutDuration
	}
	return time.Duration(p.config.Now().UnixNano())
}

// GetCompetingTip implements transactionpath.Path. It returns the lowest tip whose estimated wait is below minRefusalWait.
func (p *path) GetCompetingTip() *big.Int {
	if index := int(p.scaleDuration(minRefusalWait) / max(p.meanCost, 1)); index < len(p.headState.executableTips) {
		return big.NewInt(p.headState.executableTips[index] + 1)
	}
	return nil
}

// applyBlock completes the submissions that block, the new head, has executed or removed.
func (p *path) applyBlock(block *execution.Block) {
	if p.headState.isCut {
		p.cutDuration += p.config.BlockInterval
	}
	for index, transaction := range p.headState.paid {
		cost := block.Charges[index].Cost
		p.meanCost += (cost - p.meanCost) / meanCostCount
		if s := p.submissions[string(transaction.Raw)]; s != nil {
			s.load.lastCost = cost
			p.completeSubmission(s, nil)
		}
	}
	for _, transaction := range p.headState.removed {
		if s := p.submissions[string(transaction.Raw)]; s != nil {
			p.completeSubmission(s, mempool.ErrEvicted)
		}
	}
	p.unsigned = slices.DeleteFunc(p.unsigned, func(s *submission) bool { return s.stage > stageForwarded })
}
