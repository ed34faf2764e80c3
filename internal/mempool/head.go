package mempool

import (
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxStateReadAttempts bounds the reads of one sender. Only catch-up moves the head this often.
const maxStateReadAttempts = 8

var errCatchingUp = errkind.Unavailablef("this node is catching up: its head changed during %d reads of an account", maxStateReadAttempts)

// chainHead is an immutable view of one executed block.
type chainHead struct {
	height      protocol.Height
	timestamp   protocol.Timestamp
	header      *types.Header
	nextBaseFee *big.Int
	state       *execution.State
}

// syncHead applies the newly executed blocks to the pool. Every operation starts with it, so a
// client that has seen a block never gets an answer from older state.
func (p *Pool) syncHead() (*chainHead, error) {
	chain := p.config.Chain
	if head := p.head.Load(); head != nil && head.height == chain.Head().Load().Height() {
		return head, nil
	}
	p.headMutex.Lock()
	defer p.headMutex.Unlock()
	for {
		// During catch-up, execution can prune a state before this goroutine opens it.
		latest := chain.Head().Load()
		if head, err := p.advanceHead(latest); !errors.Is(err, execution.ErrStatePruned) || latest == chain.Head().Load() {
			return head, err
		}
	}
}

func (p *Pool) advanceHead(latest *execution.Block) (*chainHead, error) {
	previous := p.head.Load()
	if previous != nil && previous.height == latest.Height() {
		return previous, nil
	}
	state, err := p.config.Chain.GetState(latest.Height())
	if err != nil {
		return nil, fmt.Errorf("open the state of block %d: %w", latest.Height(), err)
	}
	blocks, err := p.listBlocksAfter(previous, latest)
	hasSkippedBlocks := errors.Is(err, gaps.ErrMissing)
	if err != nil && !hasSkippedBlocks {
		return nil, err
	}
	header := latest.Header()
	head := &chainHead{height: latest.Height(), timestamp: latest.Payload.Timestamp, header: header, nextBaseFee: eip1559.CalcBaseFee(p.chainConfig, header), state: state}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if hasSkippedBlocks {
		for _, entry := range p.table.entryByHash {
			p.table.removeEntry(entry, fmt.Errorf("%w: this node skipped blocks that may include it", ErrExpired))
		}
	}
	for index, block := range blocks {
		p.congestion.recordExecutions(p.getTime(), p.table.applyBlock(block))
		if isJunk(block) { // Its view took as long as a failed one, and ordered as little.
			parentTimestamp := previous.timestamp
			if index > 0 {
				parentTimestamp = blocks[index-1].Payload.Timestamp
			}
			p.congestion.recordFailedView(p.getTime(), time.Duration(block.Payload.Timestamp-parentTimestamp)*time.Millisecond)
		}
	}
	p.payloads.setExecutedHeight(head.height)
	p.head.Store(head)
	return head, nil
}

// isJunk reports whether execution stopped examining the payload of block.
func isJunk(block *execution.Block) bool {
	return len(block.Skipped) > 0 && errors.Is(block.Skipped[len(block.Skipped)-1].Reason, execution.ErrSkipLimitReached)
}

func (p *Pool) listBlocksAfter(previous *chainHead, latest *execution.Block) ([]*execution.Block, error) {
	if previous == nil {
		return nil, nil
	}
	var blocks []*execution.Block
	for height := previous.height + 1; height < latest.Height(); height++ {
		block, err := p.config.Chain.GetBlock(height)
		if err != nil {
			return nil, fmt.Errorf("read block %d: %w", height, err)
		}
		blocks = append(blocks, block)
	}
	return append(blocks, latest), nil
}

// applyBlock removes the entries that block executed or ruled out. It reads no state, and returns
// the local submissions that were executed.
func (t *table) applyBlock(block *execution.Block) (submitted []*entry) {
	for index, transaction := range block.Transactions() {
		if executed := t.entryByHash[transaction.Hash()]; executed != nil {
			if executed.submission != nil {
				executed.submission.location = &execution.TransactionLocation{Height: block.Height(), Index: uint(index)}
				submitted = append(submitted, executed)
			}
			t.removeEntry(executed, nil)
		}
		t.advanceNonce(block.Senders[index], transaction.Nonce()+1)
	}
	for _, skipped := range block.Skipped {
		if entry := t.entryByHash[skipped.Hash]; entry != nil && !isTransientSkip(skipped.Reason) {
			t.removeEntry(entry, fmt.Errorf("%w in block %d: %w", ErrSkipped, block.Height(), skipped.Reason))
		}
	}
	return submitted
}

// isTransientSkip reports whether reason depends on where a leader, perhaps a lying one, ordered
// the transaction.
func isTransientSkip(reason error) bool {
	return errors.Is(reason, core.ErrNonceTooHigh) || errors.Is(reason, core.ErrFeeCapTooLow) || errors.Is(reason, core.ErrGasLimitReached) ||
		errors.Is(reason, execution.ErrSkipLimitReached)
}

// senderState is a sender's account at the pool's head.
type senderState struct {
	nonce   uint64
	balance *big.Int
}

// accessSenders reads the state of addresses without the mutex, and then calls access under the
// mutex while that state is still the head's.
func (p *Pool) accessSenders(addresses []common.Address, access func(map[common.Address]senderState) error) error {
	for range maxStateReadAttempts {
		head, err := p.syncHead()
		if err != nil {
			return err
		}
		senders, err := head.readSenders(addresses)
		if errors.Is(err, execution.ErrStatePruned) {
			continue
		} else if err != nil {
			return err
		}
		if isCurrent, err := p.runAtHead(head, func() error {
			for address, sender := range senders {
				p.table.advanceNonce(address, sender.nonce)
			}
			return access(senders)
		}); isCurrent {
			return err
		}
	}
	return errCatchingUp
}

// refreshNonces drops the entries of addresses that their nonces at the head rule out.
func (p *Pool) refreshNonces(addresses []common.Address) error {
	if len(addresses) == 0 {
		return nil
	}
	return p.accessSenders(addresses, func(map[common.Address]senderState) error { return nil })
}

func (h *chainHead) readSenders(addresses []common.Address) (map[common.Address]senderState, error) {
	senders := make(map[common.Address]senderState)
	for _, address := range addresses {
		if _, isRead := senders[address]; isRead {
			continue
		}
		nonce, nonceErr := h.state.GetNonce(address)
		balance, balanceErr := h.state.GetBalance(address)
		if err := errors.Join(nonceErr, balanceErr); err != nil {
			return nil, fmt.Errorf("read account %s: %w", address, err)
		}
		senders[address] = senderState{nonce: nonce, balance: balance.ToBig()}
	}
	return senders, nil
}

// runAtHead runs call under the mutex, unless head has been superseded.
func (p *Pool) runAtHead(head *chainHead, call func() error) (isCurrent bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.head.Load() != head {
		return false, nil
	}
	return true, call()
}
