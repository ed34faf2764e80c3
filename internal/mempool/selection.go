package mempool

import (
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

// ancestorDecodeTimeout bounds the time that a leader spends on the senders of unexecuted payloads.
// Speculative execution has normally cached them. A sender that is left unknown waits for a later block.
const ancestorDecodeTimeout = 25 * time.Millisecond

// SelectTransactions returns the transactions for a child of parent, or none while execution is
// behind. Senders take turns, one transaction each, so that a hot sender cannot fill the payload.
// The base fee prices congestion; tips do not affect the order.
func (p *Pool) SelectTransactions(parent *protocol.SealedPayload) [][]byte {
	if _, err := p.syncHead(); err != nil {
		return nil // Run reports it.
	}
	selector, unpooled := p.newSelector(parent)
	if selector == nil {
		return nil
	}
	deadline := p.getTime().Add(ancestorDecodeTimeout)
	for index := 0; index < len(unpooled) && p.getTime().Before(deadline); index++ {
		if transaction, err := p.config.Transactions.Decode(unpooled[index]); err == nil {
			selector.isNonceOrdered[senderNonce{transaction.Sender, transaction.Nonce()}] = true
		}
	}

	// An ancestor that was executed meanwhile has only moved nonces that selector would skip.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	selector.selectFromTable(p.table)
	return selector.selected
}

type senderNonce struct {
	sender common.Address
	nonce  uint64
}

// selector fills one payload.
type selector struct {
	// isOrdered holds the transactions of the unexecuted ancestors, and isNonceOrdered the unpooled ones.
	isOrdered      map[fingerprint]bool
	isNonceOrdered map[senderNonce]bool
	baseFee        *big.Int
	remaining      protocol.BlockLimits
	selected       [][]byte
}

// newSelector returns nil if a child of parent gets no transactions. Otherwise it also returns the
// transactions of the unexecuted ancestors that the pool does not hold.
func (p *Pool) newSelector(parent *protocol.SealedPayload) (s *selector, unpooled [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.payloads.addProposal(parent)
	ancestors, isComplete := p.payloads.listUnexecuted(parent)
	if !isComplete || p.payloads.isExecutionBehind.Load() || len(p.table.accounts) == 0 {
		return nil, nil
	}
	s = &selector{
		isOrdered:      make(map[fingerprint]bool),
		isNonceOrdered: make(map[senderNonce]bool),
		baseFee:        p.head.Load().nextBaseFee,
		remaining:      p.config.Network.Limits,
	}
	for _, ancestor := range ancestors {
		for index, key := range ancestor.fingerprints {
			s.isOrdered[key] = true
			if p.table.entryByFingerprint[key] == nil {
				unpooled = append(unpooled, ancestor.Transactions[index])
			}
		}
	}
	return s, unpooled
}

// cursor is the next nonce to consider for an account.
type cursor struct {
	account *account
	nonce   uint64
}

func (s *selector) selectFromTable(t *table) {
	var cursors []cursor
	for element := t.accountQueue.Front(); element != nil && !s.isFull(); element = element.Next() {
		account := element.Value.(*account)
		cursors = s.selectNext(cursor{account, account.nonce}, cursors)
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

// selectNext selects the first unordered transaction from position, unless it is missing or does
// not fit, and then appends the following position to advanced.
func (s *selector) selectNext(position cursor, advanced []cursor) []cursor {
	account, nonce := position.account, position.nonce
	next := account.entryByNonce[nonce]
	for s.isNonceOrdered[senderNonce{account.address, nonce}] || (next != nil && s.isOrdered[next.fingerprint]) {
		nonce++
		next = account.entryByNonce[nonce]
	}
	if next == nil || s.isFull() || next.GasFeeCapIntCmp(s.baseFee) < 0 ||
		next.Gas() > s.remaining.Gas || uint64(len(next.Raw)) > s.remaining.TransactionBytes {
		return advanced
	}
	s.remaining.TransactionCount--
	s.remaining.Gas -= next.Gas()
	s.remaining.TransactionBytes -= uint64(len(next.Raw))
	s.selected = append(s.selected, next.Raw)
	return append(advanced, cursor{account, nonce + 1})
}
