package mempool

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// maxStateReadAttempts bounds the reads of one sender. Only catch-up moves the head this often.
const maxStateReadAttempts = 8

var (
	errCatchingUp    = errkind.Unavailablef("this node is catching up: its head changed during %d reads of an account", maxStateReadAttempts)
	errSkippedBlocks = fmt.Errorf("%w: this node skipped blocks that may include it", ErrExpired)
)

// chainHead is an immutable view of one executed block.
type chainHead struct {
	*execution.Block
	header      *types.Header
	nextBaseFee int64
	state       State
	// isRestricted means that delegated senders are restricted.
	isRestricted bool
}

// syncHead applies the newly executed blocks to the pool. Every operation starts with it, so a
// client that has seen a block never gets an answer from older state.
func (p *Pool) syncHead(locks poolLocks) (*chainHead, error) {
	chainHead := p.environment.Chain.Head()
	if head := p.head.Load(); head != nil && head.Height() == chainHead.Load().Height() {
		return head, nil
	}
	locks.head.Lock()
	defer locks.head.Unlock()
	for {
		// During catch-up, execution can prune a state before this goroutine opens it.
		latest := chainHead.Load()
		if head, err := p.advanceHead(latest); !errors.Is(err, execution.ErrStatePruned) || latest == chainHead.Load() {
			return head, err
		}
	}
}

func (p *Pool) advanceHead(latest *execution.Block) (*chainHead, error) {
	previous := p.head.Load()
	if previous != nil && previous.Height() == latest.Height() {
		return previous, nil
	}
	state, err := p.environment.GetState(latest.Height())
	if err != nil {
		return nil, fmt.Errorf("open the state of block %d: %w", latest.Height(), err)
	}
	blocks, err := p.listBlocks(previous, latest)
	hasSkippedBlocks := errors.Is(err, gaps.ErrMissing)
	if err != nil && !hasSkippedBlocks {
		return nil, err
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	nextBaseFee := execution.ComputeNextBaseFee(p.capacity, latest.ExtractHeader())
	head := &chainHead{Block: latest, header: latest.Header(), nextBaseFee: ClampFee(nextBaseFee), state: state}
	for hasSkippedBlocks && len(p.table.accounts) > 0 {
		p.table.removeEntry(p.table.accounts[0].entries[0], errSkippedBlocks)
	}
	for index := 1; index < len(blocks); index++ {
		p.recordUsage(blocks[index])
		p.restriction.addBlock(blocks[index-1], blocks[index], p.capacity)
		p.applyBlock(blocks[index])
	}
	head.isRestricted = p.restriction.isRestricted(latest.Height())
	p.head.Store(head)
	p.table.markBlockedRelaysStale(head, p.config.Now())
	p.payloads.setExecutedHeight(head.Height())
	p.updateRefusals()
	return head, nil
}

// listBlocks returns the blocks from previous to latest, both included.
func (p *Pool) listBlocks(previous *chainHead, latest *execution.Block) ([]*execution.Block, error) {
	if previous == nil {
		return nil, nil
	}
	blocks := []*execution.Block{previous.Block}
	for height := previous.Height() + 1; height < latest.Height(); height++ {
		block, err := p.environment.Chain.GetBlock(height)
		if err != nil {
			return nil, fmt.Errorf("read block %d: %w", height, err)
		}
		blocks = append(blocks, block)
	}
	return append(blocks, latest), nil
}

// recordUsage updates the estimates and the congestion.
func (p *Pool) recordUsage(block *execution.Block) {
	usage, baseFee := block.GetUsage(), ClampFee(block.BaseFee())
	recent := recentBlock{duration: p.capacity.ComputeDuration(usage.ElapsedMilliseconds), isFull: p.saturation.AddBlock(p.capacity, block)}
	recent.cost, recent.executionTime = p.capacity.ComputeCost(usage.Paid), block.ExecutionTime
	totalCost, totalTime := p.GetExecutionTotals()
	p.executionTotals.Store(&executionTotals{totalCost + recent.cost, totalTime + recent.executionTime})
	recent.reachesLimit = p.capacity.IsFull(usage) && !usage.IsSaturated && !p.capacity.LacksWork(block.GetBalance())
	p.estimator.decayUsages(recent.duration)
	payload := p.payloads.findPayload(block.PayloadHash())
	for index, work := range block.Works {
		if block.Senders[index] == system.Sender {
			continue
		}
		offered, cost := readOffer(block, payload, index), time.Duration(0)
		if recent.isFull {
			cost = p.capacity.ComputeCost(work.Work)
			recent.payments = append(recent.payments, payment{offered.getTip(baseFee), cost})
		}
		if e := p.table.entryByHash[block.Receipts[index].TxHash]; e != nil && e.submission != nil {
			recent.localCost += computeForwardingCost(e.Raw, cost)
			recent.localWeight += ComputeWeight(e.Raw)
		}
		recent.transactionCount++
		p.estimator.addTransaction(block.Senders[index], &offered, work, block.Receipts[index].GasUsed, cost)
	}
	p.congestion.addBlock(recent)
}

type executionTotals struct{ cost, executionTime time.Duration }

// GetExecutionTotals returns the cost of the paid work in all blocks that the pool has applied, and the time that they took. It does not block.
func (p *Pool) GetExecutionTotals() (cost, executionTime time.Duration) {
	if totals := p.executionTotals.Load(); totals != nil {
		return totals.cost, totals.executionTime
	}
	return 0, 0
}

// applyBlock removes the entries that block executed or ruled out. It reads no state.
func (p *Pool) applyBlock(block *execution.Block) {
	t, now := p.table, p.config.Now()
	if payload := p.payloads.findPayload(block.PayloadHash()); payload != nil {
		fingerprints := p.listFingerprints(payload)
		for _, index := range block.EntryIndexes {
			t.markExecuted(fingerprints[index])
		}
	}
	for index, transaction := range block.Transactions() {
		if transaction.Type() == types.SetCodeTxType {
			t.authorizationHeight = block.Height()
		}
		a := t.accountByAddress[block.Senders[index]]
		if a == nil {
			continue
		}
		executed := t.entryByHash[block.Receipts[index].TxHash]
		if executed != nil {
			if executed.submission != nil {
				executed.submission.location = &execution.TransactionLocation{Height: block.Height(), Index: uint(index)}
			}
			t.removeEntry(executed, nil)
			executed.LeaveCache()
		}
		t.advanceNonce(a, transaction.Nonce()+1)
		a.advancedAt = now
		if len(a.entries) > 0 {
			if executed != nil {
				deductCost(&a.Balance, &executed.cost)
			} else {
				deductCost(&a.Balance, uint256.MustFromBig(transaction.Cost()))
			}
			p.unblockRanks(a, a.Nonce, now)
		}
		if executed != nil {
			t.applyAuthorizations(executed)
		}
	}
	t.applySkipped(block)
}

func (t *table) applySkipped(block *execution.Block) {
	// Each nonce counts once in a block, because it can have as many variants as the block has skipped entries.
	isCounted := make(map[execution.Authority]bool)
	for _, skipped := range block.Skipped {
		e := t.entryByHash[skipped.Hash]
		if e == nil {
			continue
		}
		if skipped.IsDeferred {
			e.wasDeferred = true
			continue
		}
		if key := (execution.Authority{Address: e.Sender, Nonce: e.nonce}); !isCounted[key] {
			isCounted[key] = true
			for variant := range e.iterateVariants {
				if variant.quota != e.quota {
					variant.skippedVariantCount++
				}
			}
		}
		t.markStale(e.account)
		t.removeEntry(e, fmt.Errorf("%w in block %d: %w", ErrSkipped, block.Height(), skipped.Reason))
	}
}

// applyAuthorizations follows the execution of e. Until their next state read, the signers count as delegated.
func (t *table) applyAuthorizations(e *Entry) {
	for _, authority := range e.ListRecoveredAuthorities() {
		if a := t.accountByAddress[authority.Address]; a != nil && a.Nonce == authority.Nonce {
			a.IsDelegated = true
			t.markStale(a)
			t.advanceNonce(a, authority.Nonce+1)
		}
	}
}

// SenderState is a sender's account in executed state.
type SenderState = execution.SenderState

// ReadSender returns the account of address in state.
func ReadSender(state State, address common.Address) (SenderState, error) {
	sender, err := state.GetSender(address)
	if err != nil {
		return SenderState{}, fmt.Errorf("read account %s: %w", address, err)
	}
	return sender, nil
}

// accessSenders reads the state of addresses without the mutex. It then updates their accounts and
// calls access with the state of each under the mutex, while that state is still the head's.
func (p *Pool) accessSenders(locks poolLocks, addresses []common.Address, access func([]SenderState) error) error {
	for range maxStateReadAttempts {
		head, err := p.syncHead(locks)
		if err != nil {
			return err
		}
		senders, err := readSenders(head.state, addresses)
		if errors.Is(err, execution.ErrStatePruned) {
			continue
		} else if err != nil {
			return err
		}
		if isCurrent, err := p.runAtHead(locks, head, func() error {
			now := p.config.Now()
			for index, address := range addresses {
				if a := p.table.accountByAddress[address]; a != nil {
					a.Balance, a.IsDelegated, a.readHeight = senders[index].Balance, senders[index].IsDelegated, head.Height()
					p.table.advanceNonce(a, senders[index].Nonce)
					p.unblockRanks(a, a.Nonce, now)
				}
			}
			return access(senders)
		}); isCurrent {
			return err
		}
	}
	return errCatchingUp
}

func readSenders(state State, addresses []common.Address) (senders []SenderState, err error) {
	senders = make([]SenderState, len(addresses))
	for index := 0; index < len(addresses) && err == nil; index++ {
		senders[index], err = ReadSender(state, addresses[index])
	}
	return senders, err
}

// runAtHead runs call under the mutex, unless head has been superseded.
func (p *Pool) runAtHead(locks poolLocks, head *chainHead, call func() error) (isCurrent bool, err error) {
	locks.table.Lock()
	defer locks.table.Unlock()
	if p.head.Load() != head {
		return false, nil
	}
	return true, call()
}
