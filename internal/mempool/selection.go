package mempool

import (
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ancestorDecodeTimeout bounds the time that a leader spends on the senders of unexecuted payloads.
// Speculative execution has normally cached them.
const ancestorDecodeTimeout = 25 * time.Millisecond

// SelectTransactions returns the transactions for a child of parent, or none while the network's
// execution is behind. Senders take turns, one transaction each, so that a hot sender cannot fill the
// payload. The base fee prices congestion; tips do not affect the order.
func (p *Pool) SelectTransactions(parent *protocol.SealedPayload) [][]byte {
	if _, err := p.syncHead(); err != nil {
		return nil // Run reports it.
	}
	selector := p.newSelector(parent)
	if selector == nil {
		return nil
	}
	deadline := p.getTime().Add(ancestorDecodeTimeout)
	for index := 0; index < len(selector.ordered) && selector.hasFullHistory; index++ {
		if ordered := &selector.ordered[index]; ordered.decoded == nil {
			ordered.decoded, _ = p.config.Transactions.Decode(ordered.raw) // An invalid one uses no nonce.
			selector.hasFullHistory = p.getTime().Before(deadline)
		}
	}

	// An ancestor that was executed meanwhile holds only nonces that selector ignores.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	selector.selectFromTable(p.table)
	return selector.selected
}

// orderedTransaction is an element of an unexecuted ancestor. decoded is nil while its sender is unknown.
type orderedTransaction struct {
	raw     []byte
	decoded *execution.Transaction
}

// selector fills one payload.
type selector struct {
	// ordered is in the order of execution.
	ordered []orderedTransaction
	// hasFullHistory means that ordered starts at the pool's head, and has every valid sender.
	hasFullHistory bool
	baseFee        *big.Int
	remaining      protocol.BlockLimits
	selected       [][]byte
}

// newSelector returns nil if a child of parent gets no transactions.
func (p *Pool) newSelector(parent *protocol.SealedPayload) *selector {
	weakQuorumHeight, majorityHeight := p.config.GetVotedHeights()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.payloads.addProposal(parent)
	// A fast leader waits for the f+1 validators that receipts need. A slow one relies on a majority,
	// and not on those f+1, of which f may lie.
	pacingHeight := min(max(p.payloads.executedHeight, majorityHeight), weakQuorumHeight)
	if p.payloads.exceedsBacklogLimit(pacingHeight) || len(p.table.accounts) == 0 {
		return nil
	}
	ancestors, isComplete := p.payloads.listUnexecuted(parent)
	s := &selector{
		hasFullHistory: isComplete && !p.payloads.isExecutionBehind,
		baseFee:        p.head.Load().nextBaseFee,
		remaining:      p.config.Network.Limits,
	}
	for _, ancestor := range slices.Backward(ancestors) {
		for index, key := range ancestor.fingerprints {
			ordered := orderedTransaction{raw: ancestor.Transactions[index]}
			if pooled := p.table.entryByFingerprint[key]; pooled != nil {
				ordered.decoded = pooled.Transaction
			}
			s.ordered = append(s.ordered, ordered)
		}
	}
	return s
}

// nonceProgress is the effect of the unexecuted ancestors on an account.
type nonceProgress struct {
	// nextNonce ignores a transaction that was ordered behind a gap, as execution will.
	nextNonce uint64
	// unorderedNonce is above every ordered nonce.
	unorderedNonce uint64
}

func (s *selector) replayNonces(t *table) map[*account]nonceProgress {
	progressByAccount := make(map[*account]nonceProgress)
	for _, ordered := range s.ordered {
		if ordered.decoded == nil || t.accounts[ordered.decoded.Sender] == nil {
			continue
		}
		account, nonce := t.accounts[ordered.decoded.Sender], ordered.decoded.Nonce()
		progress := progressByAccount[account]
		if nonce == max(progress.nextNonce, account.nonce) {
			progress.nextNonce = nonce + 1
		}
		progress.unorderedNonce = max(progress.unorderedNonce, nonce+1)
		progressByAccount[account] = progress
	}
	return progressByAccount
}

// cursor is the next nonce to consider for an account.
type cursor struct {
	account *account
	nonce   uint64
}

// selectFromTable assumes, without the full history, that the unknown part of it closes a sender's gap.
// Otherwise a leader that executes late would delay every active sender. If the gap is real, execution
// skips the transactions and a later leader orders them again.
func (s *selector) selectFromTable(t *table) {
	progressByAccount := s.replayNonces(t)
	var cursors, assumed []cursor
	for element := t.accountQueue.Front(); element != nil && !s.isFull(); element = element.Next() {
		account := element.Value.(*account)
		progress := progressByAccount[account]
		if nonce := max(progress.nextNonce, account.nonce); s.hasFullHistory || account.entryByNonce[nonce] != nil {
			cursors = s.selectNext(cursor{account, nonce}, cursors)
		} else {
			assumed = append(assumed, cursor{account, account.findNonceFrom(max(nonce, progress.unorderedNonce))})
		}
	}
	for _, position := range assumed {
		cursors = s.selectNext(position, cursors)
	}
	// Accounts that were not reached come first in the next proposal.
	for _, served := range cursors {
		t.accountQueue.MoveToBack(served.account.queueElement)
	}
	for len(cursors) > 0 {
		advanced := cursors[:0]
		for _, position := range cursors {
			advanced = s.selectNext(position, advanced)
		}
		cursors = advanced
	}
}

func (s *selector) isFull() bool {
	return s.remaining.TransactionCount == 0 || s.remaining.Gas < params.TxGas
}

// selectNext selects the transaction at position, unless it is missing or does not fit, and then
// appends the following position to advanced.
func (s *selector) selectNext(position cursor, advanced []cursor) []cursor {
	next := position.account.entryByNonce[position.nonce]
	if next == nil || s.isFull() || next.GasFeeCapIntCmp(s.baseFee) < 0 ||
		next.Gas() > s.remaining.Gas || uint64(len(next.Raw)) > s.remaining.TransactionBytes {
		return advanced
	}
	s.remaining.TransactionCount--
	s.remaining.Gas -= next.Gas()
	s.remaining.TransactionBytes -= uint64(len(next.Raw))
	s.selected = append(s.selected, next.Raw)
	return append(advanced, cursor{position.account, position.nonce + 1})
}
