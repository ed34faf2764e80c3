package mempool

import (
	"errors"
	"iter"

	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// unpaidBytesPerSecond is the mean rate at which large entries of delegated senders may be ordered and then skipped.
	unpaidBytesPerSecond = maxTransactionBytes
	// maxRestrictionMilliseconds keeps a restriction well below submissionLifetime.
	maxRestrictionMilliseconds = 30_000
	// restrictedSenderBytes cost about as much gas in logs as it costs to drain and fund a sender.
	restrictedSenderBytes = 4 << 10
	// authorizationBytes stands for the recovery of one authority. A restricted sender gets three.
	authorizationBytes = 1 << 10
)

// computeChargedBytes returns the size of an entry as unpaidLimiter counts it.
func computeChargedBytes(byteCount, authorizationCount int) int {
	return byteCount + authorizationCount*authorizationBytes
}

func (e *entry) getChargedBytes() int {
	return computeChargedBytes(e.byteCount, len(e.SetCodeAuthorizations()))
}

// unpaidLimiter bounds the stored bytes of entries that become invalid between their selection and their execution. Any
// transaction can change the balance and nonce of a sender with EIP-7702 code, so no forecast covers such a sender. During a
// restriction, only its first restrictedSenderBytes are executable, apart from the result of findExemptEntry.
// The limiter depends only on blocks, so that the leader and the voters agree on it.
type unpaidLimiter struct {
	restrictedUntil protocol.Timestamp
	// unrestrictedHeight is that of the last head without a restriction.
	unrestrictedHeight protocol.Height
}

func (l *unpaidLimiter) isRestricted(head *execution.Block) bool {
	return head.Payload.Timestamp < l.restrictedUntil
}

// addBlock ignores a block that was selected during a restriction, so that every restriction ends.
func (l *unpaidLimiter) addBlock(parent, block *execution.Block) {
	if !l.isRestricted(parent) {
		l.restrictedUntil, l.unrestrictedHeight = parent.Payload.Timestamp, parent.Height()
	}
	if block.Height() > l.unrestrictedHeight+maxProposalLead {
		return
	}
	byteCount := 0
	for _, skipped := range block.Skipped {
		if isSenderStateError(skipped.Reason) {
			byteCount += computeChargedBytes(skipped.ByteCount, skipped.AuthorizationCount)
		}
	}
	l.restrictedUntil = min(l.restrictedUntil+protocol.Timestamp(1000*byteCount/unpaidBytesPerSecond), block.Payload.Timestamp+maxRestrictionMilliseconds)
}

// findExemptEntry returns the best-ranked restricted entry that is valid on the state after parent, if that is known.
// No transaction can invalidate it at the start of a payload. It runs without the mutex.
func (m *Machine) findExemptEntry(head *chainHead, parent *protocol.SealedPayload) *entry {
	restricted := m.listRestrictedEntries(head, parent.Height+1)
	if len(restricted) == 0 {
		return nil
	}
	state, isKnown := head.state, true
	if parent.Hash != head.PayloadHash() {
		state, isKnown = m.environment.FindSpeculatedState(parent.Hash)
	}
	if !isKnown {
		return nil
	}
	sortRanked(restricted)
	for _, next := range restricted[:min(len(restricted), maxSweepReads)] {
		e := next.entry
		if senders, err := readSenders(state, e.Sender); err == nil && senders[e.Sender].nonce == e.nonce && checkSender(e, senders[e.Sender]) == nil {
			return e
		}
	}
	return nil
}

// listRestrictedEntries ranks the results of findRestrictedEntry for the proposal at height. A block holds only one
// of them, so their arrival share is one block in arrivalShareDivisor, which ignores the tips.
func (m *Machine) listRestrictedEntries(head *chainHead, height protocol.Height) (restricted []rankedEntry) {
	if !head.restrictsDelegated {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, a := range m.table.accounts {
		if e, tip := m.findRestrictedEntry(a, head); e != nil {
			if height%arrivalShareDivisor == 0 {
				tip = 0
			}
			restricted = append(restricted, rankedEntry{entry: e, rank: rank{tip: tip, sequence: e.getTurnSequence()}})
		}
	}
	return restricted
}

// findRestrictedEntry returns the first unordered entry of a and its tip, if only its size above restrictedSenderBytes blocks it.
func (m *Machine) findRestrictedEntry(a *account, head *chainHead) (*entry, int64) {
	for e, tip := range a.iterateRestricted(head) {
		if m.isOrdered(e) {
			continue
		}
		if e.getChargedBytes() > restrictedSenderBytes {
			return e, tip
		}
		break
	}
	return nil, blockedTip
}

// iterateRestricted is iterateExecutable without the restriction. It yields nothing unless a is restricted at head.
func (a *account) iterateRestricted(head *chainHead) iter.Seq2[*entry, int64] {
	return func(yield func(*entry, int64) bool) {
		if a.isDelegated && head.restrictsDelegated {
			a.iterateExecutable(a.nonce, &chainHead{nextBaseFee: head.nextBaseFee}, (*entry).getSelectionPriority)(yield)
		}
	}
}

func isSenderStateError(reason error) bool {
	return errors.Is(reason, core.ErrNonceTooLow) || errors.Is(reason, core.ErrNonceTooHigh) || isBalanceError(reason)
}

func isBalanceError(reason error) bool {
	return errors.Is(reason, core.ErrInsufficientFunds) || errors.Is(reason, core.ErrInsufficientFundsForTransfer)
}
