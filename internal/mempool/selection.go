package mempool

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ancestorDecodeTimeout bounds the time that a leader spends on the senders of unexecuted payloads.
// Speculative execution has normally cached them. Every view after a junk payload takes this much longer.
const ancestorDecodeTimeout = 5 * time.Millisecond

// A full payload reserves 1/turnShareDivisor of each limit for the senders' turns, whatever ages peers claim.
const turnShareDivisor = 4

// minLoggedOmissions is more than a leader of a healthy network leaves behind nonce gaps.
const minLoggedOmissions = 500

// SelectTransactions returns the transactions for a child of parent, or none while the network's
// execution is behind. Senders take turns, one transaction each, so that a hot sender cannot fill the
// payload. If not all fit, the oldest precede the turns, or else hot senders would wait until the whole
// backlog has drained. The base fee prices congestion; tips do not affect the order.
func (p *Pool) SelectTransactions(parent *protocol.SealedPayload) [][]byte {
	if _, err := p.syncHead(); err != nil {
		return nil // Run reports it.
	}
	selector := p.newSelector(parent)
	if selector == nil {
		return nil
	}
	p.decodeAncestors(selector)

	// An ancestor that was executed meanwhile holds only nonces that selector ignores.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	selector.selectFromTable(p.table)
	if omittedCount := p.table.usage.entryCount - selector.pooledOrderedCount - len(selector.selected); omittedCount >= minLoggedOmissions {
		p.config.Logger.Info("a proposal omits pooled transactions", "height", parent.Height+1, "selected", len(selector.selected), "omitted", omittedCount,
			"is_full", selector.hasOverflowed, "has_full_history", selector.hasAllAncestors && len(selector.undecodedNonces) == 0)
	}
	return selector.selected
}

// decodeAncestors finds the senders of s.ordered until s.decodeDeadline, and then only their nonces.
// An invalid transaction uses no nonce.
func (p *Pool) decodeAncestors(s *selector) {
	hasTimedOut := false
	for index := range s.ordered {
		ordered := &s.ordered[index]
		if ordered.decoded != nil {
			continue
		}
		if hasTimedOut = hasTimedOut || !p.getTime().Before(s.decodeDeadline); !hasTimedOut {
			ordered.decoded, _ = p.config.Transactions.Decode(ordered.raw)
		} else if nonce, err := execution.ReadNonce(ordered.raw); err == nil {
			s.undecodedNonces[nonce] = true
		}
	}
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
	// pooledOrderedCount is the number of those that the pool holds.
	pooledOrderedCount int
	// hasAllAncestors means that ordered starts at the pool's head.
	hasAllAncestors bool
	// decodeDeadline is zero if there are too many ancestors to try.
	decodeDeadline time.Time
	// undecodedNonces holds the nonces of the elements of ordered whose sender is unknown.
	undecodedNonces map[uint64]bool

	baseFee   *big.Int
	remaining protocol.BlockLimits
	selected  [][]byte
	// hasOverflowed means that a transaction did not fit.
	hasOverflowed bool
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
	if len(p.table.accounts) == 0 {
		return nil
	}
	if p.payloads.exceedsBacklogLimit(pacingHeight) {
		p.config.Logger.Info("a proposal is empty until execution catches up", "height", parent.Height+1, "executed", pacingHeight, "pooled", p.table.usage.entryCount)
		return nil
	}
	ancestors, isComplete := p.payloads.listUnexecuted(parent)
	s := &selector{
		hasAllAncestors: isComplete,
		undecodedNonces: make(map[uint64]bool),
		baseFee:         p.head.Load().nextBaseFee,
		remaining:       p.config.Network.Limits,
	}
	if isComplete && !p.payloads.isExecutionBehind {
		s.decodeDeadline = p.getTime().Add(ancestorDecodeTimeout)
	}
	for _, ancestor := range slices.Backward(ancestors) {
		for index, key := range ancestor.fingerprints {
			ordered := orderedTransaction{raw: ancestor.Transactions[index]}
			if pooled := p.table.entryByFingerprint[key]; pooled != nil {
				ordered.decoded = pooled.Transaction
				s.pooledOrderedCount++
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
	// isServed means that the payload has a transaction of account.
	isServed bool
}

func (s *selector) selectFromTable(t *table) {
	limits, initial := s.remaining, s.listCursors(t)
	cursors := slices.Clone(initial)
	if s.selectInTurns(cursors); s.hasOverflowed {
		s.remaining, s.selected, cursors = limits, nil, initial
		s.selectOldest(cursors)
		s.selectInTurns(cursors)
	}
	// Accounts that were not reached come first in the next proposal.
	for _, position := range cursors {
		if position.isServed {
			t.accountQueue.MoveToBack(position.account.queueElement)
		}
	}
}

// listCursors assumes that the unknown part of the ancestors closes a sender's gap if it can, and
// lists those senders last. Otherwise a leader that executes late would delay every active sender. If the
// gap is real, execution skips the transactions and a later leader orders them again.
func (s *selector) listCursors(t *table) []cursor {
	progressByAccount := s.replayNonces(t)
	var cursors, assumed []cursor
	for element := t.accountQueue.Front(); element != nil; element = element.Next() {
		account := element.Value.(*account)
		progress := progressByAccount[account]
		if nonce := max(progress.nextNonce, account.nonce); account.entryByNonce[nonce] != nil {
			cursors = append(cursors, cursor{account: account, nonce: nonce})
		} else if !s.hasAllAncestors || s.undecodedNonces[nonce] {
			// The undecoded transactions must hold both ends of the gap.
			first := account.findNonceFrom(max(nonce, progress.unorderedNonce))
			if !s.hasAllAncestors || first == progress.unorderedNonce || s.undecodedNonces[first-1] {
				assumed = append(assumed, cursor{account: account, nonce: first})
			}
		}
	}
	return append(cursors, assumed...)
}

// selectInTurns counts the transactions that an account has in the payload already as its first turn.
func (s *selector) selectInTurns(cursors []cursor) {
	var active []*cursor
	for index := range cursors {
		if position := &cursors[index]; position.isServed || s.selectNext(position) {
			active = append(active, position)
		}
	}
	for len(active) > 0 {
		active = slices.DeleteFunc(active, func(position *cursor) bool { return !s.selectNext(position) })
	}
}

// selectOldest fills an empty payload up to the share of the turns. A transaction is no older than
// the lower nonces that it needs.
func (s *selector) selectOldest(cursors []cursor) {
	type rankedEntry struct {
		position     *cursor
		waitingSince time.Time
		nonceOffset  uint64
	}
	var ranking []rankedEntry
	for index := range cursors {
		ranked := rankedEntry{position: &cursors[index]}
		for entries, first := ranked.position.account.entryByNonce, ranked.position.nonce; entries[first+ranked.nonceOffset] != nil; ranked.nonceOffset++ {
			if since := entries[first+ranked.nonceOffset].waitingSince; since.After(ranked.waitingSince) {
				ranked.waitingSince = since
			}
			ranking = append(ranking, ranked)
		}
	}
	slices.SortStableFunc(ranking, func(a, b rankedEntry) int {
		return cmp.Or(a.waitingSince.Compare(b.waitingSince), cmp.Compare(a.nonceOffset, b.nonceOffset))
	})
	limits := s.remaining
	for _, ranked := range ranking {
		if s.remaining.TransactionCount <= limits.TransactionCount/turnShareDivisor || s.remaining.Gas <= limits.Gas/turnShareDivisor ||
			s.remaining.TransactionBytes <= limits.TransactionBytes/turnShareDivisor {
			return
		}
		s.selectNext(ranked.position)
	}
}

// selectNext selects the transaction at position and advances it, unless that is missing or does not fit.
func (s *selector) selectNext(position *cursor) (isSelected bool) {
	next := position.account.entryByNonce[position.nonce]
	if next == nil || next.GasFeeCapIntCmp(s.baseFee) < 0 {
		return false
	}
	if s.remaining.TransactionCount == 0 || next.Gas() > s.remaining.Gas || uint64(len(next.Raw)) > s.remaining.TransactionBytes {
		s.hasOverflowed = true
		return false
	}
	s.remaining.TransactionCount--
	s.remaining.Gas -= next.Gas()
	s.remaining.TransactionBytes -= uint64(len(next.Raw))
	s.selected = append(s.selected, next.Raw)
	position.nonce, position.isServed = position.nonce+1, true
	return true
}
