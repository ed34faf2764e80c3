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
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxStateReadAttempts bounds the reads of one sender. Only catch-up moves the head this often.
const maxStateReadAttempts = 8

var errCatchingUp = errkind.Unavailablef("this node is catching up: its head changed during %d reads of an account", maxStateReadAttempts)

// chainHead is an immutable view of one executed block.
type chainHead struct {
	*execution.Block
	header      *types.Header
	nextBaseFee int64
	state       State
	// restrictsDelegated is the result of unpaidLimiter.isRestricted.
	restrictsDelegated bool
}

// syncHead applies the newly executed blocks to the pool. Every operation starts with it, so a
// client that has seen a block never gets an answer from older state.
func (m *Machine) syncHead() (*chainHead, error) {
	chainHead := m.environment.Chain.Head()
	if head := m.head.Load(); head != nil && head.Height() == chainHead.Load().Height() {
		return head, nil
	}
	m.headMutex.Lock()
	defer m.headMutex.Unlock()
	for {
		// During catch-up, execution can prune a state before this goroutine opens it.
		latest := chainHead.Load()
		if head, err := m.advanceHead(latest); !errors.Is(err, execution.ErrStatePruned) || latest == chainHead.Load() {
			return head, err
		}
	}
}

func (m *Machine) advanceHead(latest *execution.Block) (*chainHead, error) {
	previous := m.head.Load()
	if previous != nil && previous.Height() == latest.Height() {
		return previous, nil
	}
	state, err := m.environment.GetState(latest.Height())
	if err != nil {
		return nil, fmt.Errorf("open the state of block %d: %w", latest.Height(), err)
	}
	blocks, err := m.listBlocks(previous, latest)
	hasSkippedBlocks := errors.Is(err, gaps.ErrMissing)
	if err != nil && !hasSkippedBlocks {
		return nil, err
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	nextBaseFee := execution.ComputeNextBaseFee(protocol.NewCapacity(m.capacity.rules, m.capacity.limits, 0), latest.ExtractHeader())
	head := &chainHead{Block: latest, header: latest.Header(), nextBaseFee: clampFee(nextBaseFee), state: state}
	for hasSkippedBlocks && len(m.table.accounts) > 0 {
		m.table.removeEntry(m.table.accounts[0].entries[0], fmt.Errorf("%w: this node skipped blocks that may include it", ErrExpired))
	}
	for index := 1; index < len(blocks); index++ {
		m.recordUsage(blocks[index-1], blocks[index])
		m.unpaid.addBlock(blocks[index-1], blocks[index])
		m.applyBlock(blocks[index])
	}
	head.restrictsDelegated = m.unpaid.isRestricted(latest)
	m.head.Store(head)
	m.payloads.setExecutedHeight(head.Height())
	return head, nil
}

// listBlocks returns the blocks from previous to latest, both included.
func (m *Machine) listBlocks(previous *chainHead, latest *execution.Block) ([]*execution.Block, error) {
	if previous == nil {
		return nil, nil
	}
	blocks := []*execution.Block{previous.Block}
	for height := previous.Height() + 1; height < latest.Height(); height++ {
		block, err := m.environment.Chain.GetBlock(height)
		if err != nil {
			return nil, fmt.Errorf("read block %d: %w", height, err)
		}
		blocks = append(blocks, block)
	}
	return append(blocks, latest), nil
}

// recordUsage updates the estimates and the capacity model. It must precede applyBlock.
func (m *Machine) recordUsage(parent, block *execution.Block) {
	report, baseFee := block.GetWorkReport(), clampFee(block.BaseFee())
	budget := m.capacity.rules.AccrueBudget(parent.GetWorkReport().Remaining, report.ElapsedMilliseconds)
	usage := blockUsage{executedAt: m.config.Now(), measuredTime: block.ExecutionTime, accrualTime: m.capacity.computeAccrualTime(budget.Subtract(report.Remaining))}
	m.capacity.shareDebt = m.computeShareDebt(m.capacity.shareDebt, m.sumPromotedWork(block), report.ElapsedMilliseconds)
	var paid []*paidWork
	for index, work := range block.Works {
		if block.Senders[index] == system.Sender {
			continue
		}
		transaction := block.Transactions()[index]
		executed := &paidWork{
			sender: block.Senders[index], entry: m.table.entryByHash[transaction.Hash()],
			offer: newOffer(transaction), work: resourceUse{work, int64(block.Receipts[index].GasUsed)},
		}
		executed.tip, paid = executed.offer.getTip(baseFee), append(paid, executed)
		m.estimator.addSample(&executed.offer, executed.work)
		if e := executed.entry; e != nil && e.submission != nil {
			usage.localDuration += m.capacity.computeDuration(work.Work, 1, e.byteCount, executed.work.gasUsed) * 100 / time.Duration(m.capacity.slowdownPercent)
		}
	}
	if len(paid) > 0 {
		m.capacity.addBlock(usage, paid)
		m.recordSlowBlock(block.Height())
	}
}

// applyBlock removes the entries that block executed or ruled out. It reads no state.
func (m *Machine) applyBlock(block *execution.Block) {
	t, now := m.table, m.config.Now()
	for index, transaction := range block.Transactions() {
		a := t.accountByAddress[block.Senders[index]]
		if a == nil {
			continue
		}
		executed := t.entryByHash[transaction.Hash()]
		if executed != nil {
			if executed.submission != nil {
				executed.submission.location = &execution.TransactionLocation{Height: block.Height(), Index: uint(index)}
			}
			executed.refundRelay(now)
			t.removeEntry(executed, nil)
		}
		t.advanceNonce(a, transaction.Nonce()+1, now)
		if a.advancedAt, a.turnSequence = now, t.lastSequence; len(a.entries) > 0 {
			deductCost(&a.balance, uint256.MustFromBig(transaction.Cost()))
		}
		if executed != nil {
			t.applyAuthorizations(executed, now)
		}
	}
	for _, skipped := range block.Skipped {
		t.resetUnaffordableWaits(skipped)
		if e := t.entryByHash[skipped.Hash]; e != nil && skipped.IsDeferred {
			e.wasDeferred = true
		} else if e != nil {
			for _, variant := range t.listVariants(e.Sender, e.nonce) {
				if variant.origin != e.origin {
					variant.skippedVariantCount++
				}
			}
			e.account.isStale = true
			t.markTimed(e.account)
			t.removeEntry(e, fmt.Errorf("%w in block %d: %w", ErrSkipped, block.Height(), skipped.Reason))
		}
	}
}

// resetUnaffordableWaits covers the variants that execution would have rejected too at the index of skipped. That excuses
// no censorship: by ordering one of them there, the leader could have removed it from all pools.
func (t *table) resetUnaffordableWaits(skipped execution.SkippedTransaction) {
	for _, variant := range t.listVariants(skipped.Sender, skipped.Nonce) {
		if isBalanceError(skipped.Reason) && variant.cost.CmpBig(skipped.Cost) >= 0 {
			variant.resetWaits()
		}
	}
}

// senderState is a sender's account in executed state.
type senderState struct {
	nonce   uint64
	balance uint256.Int
	// isDelegated means that the account has EIP-7702 code.
	isDelegated bool
}

// accessSenders reads the state of addresses without the mutex. It then updates their accounts and
// calls access under the mutex, while that state is still the head's.
func (m *Machine) accessSenders(addresses []common.Address, access func(map[common.Address]senderState) error) error {
	for range maxStateReadAttempts {
		head, err := m.syncHead()
		if err != nil {
			return err
		}
		senders, err := readSenders(head.state, addresses...)
		if errors.Is(err, execution.ErrStatePruned) {
			continue
		} else if err != nil {
			return err
		}
		if isCurrent, err := m.runAtHead(head, func() error {
			for _, address := range addresses {
				if a := m.table.accountByAddress[address]; a != nil {
					a.balance, a.readHeight, a.isStale = senders[address].balance, head.Height(), false
					a.isDelegated = senders[address].isDelegated
					m.table.advanceNonce(a, senders[address].nonce, m.config.Now())
				}
			}
			return access(senders)
		}); isCurrent {
			return err
		}
	}
	return errCatchingUp
}

func readSenders(state State, addresses ...common.Address) (map[common.Address]senderState, error) {
	senders := make(map[common.Address]senderState)
	for _, address := range addresses {
		if _, isRead := senders[address]; isRead {
			continue
		}
		nonce, nonceErr := state.GetNonce(address)
		balance, balanceErr := state.GetBalance(address)
		code, codeErr := state.GetCode(address)
		if err := errors.Join(nonceErr, balanceErr, codeErr); err != nil {
			return nil, fmt.Errorf("read account %s: %w", address, err)
		}
		senders[address] = senderState{nonce: nonce, balance: *balance, isDelegated: len(code) > 0}
	}
	return senders, nil
}

// runAtHead runs call under the mutex, unless head has been superseded.
func (m *Machine) runAtHead(head *chainHead, call func() error) (isCurrent bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.head.Load() != head {
		return false, nil
	}
	return true, call()
}
